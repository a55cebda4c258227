package io.epochlog.client.embedded;

import com.google.common.io.ByteArrayDataOutput;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The halves of updates in each cut of one writer, as they stand at its latest cut. Over all
 * writers of a log, the halves of key changes and of completed updates cancel out.
 *
 * @param cuts in ascending order, without those whose counts are 0
 */
record UnpairedRowCounts(List<Cut> cuts) {
  static final UnpairedRowCounts ZERO = new UnpairedRowCounts(List.of());

  /**
   * The counts of one cut. The first entry may include earlier cuts.
   *
   * @param openCount its {@code UPDATE_BEFORE} rows that are still the last row of their key
   * @param surplusCount its {@code UPDATE_AFTER} rows minus its {@code UPDATE_BEFORE} rows
   */
  record Cut(long number, long openCount, long surplusCount) {}

  static UnpairedRowCounts readFrom(DataInput input) throws IOException {
    List<Cut> cuts = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      cuts.add(new Cut(input.readLong(), input.readLong(), input.readLong()));
    }
    return new UnpairedRowCounts(cuts);
  }

  void writeTo(ByteArrayDataOutput output) {
    output.writeInt(cuts.size());
    for (Cut cut : cuts) {
      output.writeLong(cut.number());
      output.writeLong(cut.openCount());
      output.writeLong(cut.surplusCount());
    }
  }

  long countOpenRowsAfter(long segmentNumber) {
    return cuts.stream()
        .filter(cut -> cut.number() > segmentNumber)
        .mapToLong(Cut::openCount)
        .sum();
  }

  long countSurplusRowsAfter(long segmentNumber) {
    return cuts.stream()
        .filter(cut -> cut.number() > segmentNumber)
        .mapToLong(Cut::surplusCount)
        .sum();
  }
}
