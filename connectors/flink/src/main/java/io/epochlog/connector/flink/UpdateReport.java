package io.epochlog.connector.flink;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Counts what one {@link UpdatePairer} has done since its last barrier. A held record is counted
 * under its <i>interval</i>: the id of the last barrier before its arrival.
 */
final class UpdateReport {
  /** The interval of all records that were restored from state. */
  static final long RESTORED_INTERVAL = -1;

  /** The events of the {@code UPDATE_BEFORE} records of one interval. */
  static final class Counts {
    long arrivedCount;

    /** All that were emitted, including the completed and the expired. */
    long emittedCount;

    /** Those that were followed by the {@code UPDATE_AFTER} of their key. */
    long completedCount;

    long expiredCount;
  }

  final NavigableMap<Long, Counts> countsByInterval = new TreeMap<>();

  /** The {@code UPDATE_AFTER} records whose key had no held record. */
  long unpairedAfterCount;

  Counts getCounts(long interval) {
    return countsByInterval.computeIfAbsent(interval, unused -> new Counts());
  }

  boolean isEmpty() {
    return countsByInterval.isEmpty() && unpairedAfterCount == 0;
  }

  byte[] toBytes() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeLong(unpairedAfterCount);
    countsByInterval.forEach(
        (interval, counts) ->
            LongStream.of(
                    interval,
                    counts.arrivedCount,
                    counts.emittedCount,
                    counts.completedCount,
                    counts.expiredCount)
                .forEach(output::writeLong));
    return output.toByteArray();
  }

  /** Adds a result of {@link #toBytes}. */
  void addSerialized(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    unpairedAfterCount += input.getLong();
    while (input.hasRemaining()) {
      Counts counts = getCounts(input.getLong());
      counts.arrivedCount += input.getLong();
      counts.emittedCount += input.getLong();
      counts.completedCount += input.getLong();
      counts.expiredCount += input.getLong();
    }
  }
}
