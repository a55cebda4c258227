package io.epochlog.client.embedded;

import com.google.common.io.ByteArrayDataOutput;
import java.io.DataInput;
import java.io.IOException;
import java.util.stream.LongStream;

/**
 * Counts the halves of updates that are not paired by key within one cut, since their writers were
 * opened. Over all writers of a log, the halves of key changes and of completed updates cancel out.
 *
 * @param openCount {@code UPDATE_BEFORE} rows that were the last row of their key in a cut
 * @param lastCutOpenCount the part of {@code openCount} that is in the latest cut
 * @param replacedCount {@code UPDATE_BEFORE} rows whose key's next row was no {@code UPDATE_AFTER}
 * @param afterCount {@code UPDATE_AFTER} rows whose key's previous row was no {@code UPDATE_BEFORE}
 */
record UnpairedRowCounts(
    long openCount, long lastCutOpenCount, long replacedCount, long afterCount) {
  static final UnpairedRowCounts ZERO = new UnpairedRowCounts(0, 0, 0, 0);

  static UnpairedRowCounts readFrom(DataInput input) throws IOException {
    return new UnpairedRowCounts(
        input.readLong(), input.readLong(), input.readLong(), input.readLong());
  }

  void writeTo(ByteArrayDataOutput output) {
    LongStream.of(openCount, lastCutOpenCount, replacedCount, afterCount)
        .forEach(output::writeLong);
  }

  UnpairedRowCounts addCounts(UnpairedRowCounts other) {
    return new UnpairedRowCounts(
        openCount + other.openCount,
        lastCutOpenCount + other.lastCutOpenCount,
        replacedCount + other.replacedCount,
        afterCount + other.afterCount);
  }

  /** Surplus {@code UPDATE_AFTER} rows of earlier cuts are no evidence of a key change. */
  boolean mayHaveOpenUpdate() {
    return afterCount < openCount
        || (lastCutOpenCount > 0 && afterCount != openCount + replacedCount);
  }
}
