package io.epochlog.connector.flink;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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

    /** The {@link UpdateTagger} tags of those that are held at the end of their interval. */
    final List<Long> heldTags = new ArrayList<>();

    /**
     * Two tags for each that an {@code UPDATE_AFTER} with another tag has followed, as when a key
     * change reuses its key: its own, and that one. They are not in {@link #completedCount}.
     */
    final List<Long> reusedKeyTags = new ArrayList<>();
  }

  final NavigableMap<Long, Counts> countsByInterval = new TreeMap<>();

  /** The {@code UPDATE_AFTER} records whose key had no held record. */
  long unpairedAfterCount;

  /**
   * The {@code UPDATE_BEFORE} records that were not held, and that no record of their key followed.
   */
  long unheldBeforeCount;

  /**
   * The unpaired {@code UPDATE_AFTER} records with the tag {@link
   * UpdateTagger#UNKNOWN_PREDECESSOR}.
   */
  long leadingAfterCount;

  /** The tags of those that directly followed an {@code UPDATE_BEFORE}. */
  final List<Long> unpairedAfterTags = new ArrayList<>();

  /** Whether any {@code UPDATE_AFTER} had the tag {@link UpdateTagger#NO_PREDECESSOR}. */
  boolean hasDistantHalves;

  /** Adds an {@code UPDATE_AFTER} whose key had a held record of {@code interval}. */
  void addPairedAfter(long tag, long interval, long heldTag) {
    if (tag == heldTag
        || tag == UpdateTagger.NO_PREDECESSOR
        || tag == UpdateTagger.UNKNOWN_PREDECESSOR) {
      getCounts(interval).completedCount++;
    } else {
      getCounts(interval).reusedKeyTags.addAll(List.of(heldTag, tag));
    }
  }

  void addUnpairedAfter(long tag) {
    unpairedAfterCount++;
    if (tag == UpdateTagger.UNKNOWN_PREDECESSOR) {
      leadingAfterCount++;
    } else if (tag != UpdateTagger.NO_PREDECESSOR) {
      unpairedAfterTags.add(tag);
    }
  }

  Counts getCounts(long interval) {
    return countsByInterval.computeIfAbsent(interval, unused -> new Counts());
  }

  boolean isEmpty() {
    return countsByInterval.isEmpty() && unpairedAfterCount == 0 && unheldBeforeCount == 0;
  }

  byte[] toBytes() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeLong(unpairedAfterCount);
    output.writeLong(unheldBeforeCount);
    output.writeLong(leadingAfterCount);
    output.writeBoolean(hasDistantHalves);
    writeTags(unpairedAfterTags, output);
    countsByInterval.forEach(
        (interval, counts) -> {
          LongStream.of(
                  interval,
                  counts.arrivedCount,
                  counts.emittedCount,
                  counts.completedCount,
                  counts.expiredCount)
              .forEach(output::writeLong);
          writeTags(counts.heldTags, output);
          writeTags(counts.reusedKeyTags, output);
        });
    return output.toByteArray();
  }

  /** Adds a result of {@link #toBytes}. */
  void addSerialized(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    unpairedAfterCount += input.getLong();
    unheldBeforeCount += input.getLong();
    leadingAfterCount += input.getLong();
    hasDistantHalves |= input.get() != 0;
    readTags(input, unpairedAfterTags);
    while (input.hasRemaining()) {
      Counts counts = getCounts(input.getLong());
      counts.arrivedCount += input.getLong();
      counts.emittedCount += input.getLong();
      counts.completedCount += input.getLong();
      counts.expiredCount += input.getLong();
      readTags(input, counts.heldTags);
      readTags(input, counts.reusedKeyTags);
    }
  }

  private static void writeTags(List<Long> tags, ByteArrayDataOutput output) {
    output.writeInt(tags.size());
    tags.forEach(output::writeLong);
  }

  private static void readTags(ByteBuffer input, List<Long> tags) {
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      tags.add(input.getLong());
    }
  }
}
