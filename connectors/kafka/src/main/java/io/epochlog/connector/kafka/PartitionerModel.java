package io.epochlog.connector.kafka;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/**
 * Tracks which standard partitioners, under which partition counts, would have placed the records
 * that it is given. Not thread-safe.
 */
final class PartitionerModel {
  /** An unrelated partitioner agrees on this many keys with a probability of about 2^-40. */
  private static final int MIN_KEY_COUNT = 40;

  /** The Java client's, librdkafka's and Sarama's default hashes. */
  private static final List<ToLongFunction<byte[]>> HASHES =
      List.of(
          key -> Utils.toPositive(Utils.murmur2(key)),
          PartitionerModel::computeCrc32,
          PartitionerModel::computeFnv1a);

  /** What the records say about one hash. The sets stop growing at {@link #MIN_KEY_COUNT}. */
  private record Evidence(BitSet formerCounts, Set<Long> presentHashes, Set<Long> formerHashes) {}

  private final int partitionCount;
  private final List<Evidence> evidence = new ArrayList<>();
  private boolean hasUnkeyedRecord;

  PartitionerModel(int partitionCount) {
    this.partitionCount = partitionCount;
    for (int index = 0; index < HASHES.size(); index++) {
      BitSet formerCounts = new BitSet();
      formerCounts.set(1, partitionCount);
      evidence.add(new Evidence(formerCounts, new HashSet<>(), new HashSet<>()));
    }
  }

  void addRecord(int partition, byte[] key) {
    hasUnkeyedRecord |= key.length == 0;
    for (int index = 0; index < HASHES.size() && !hasUnkeyedRecord; index++) {
      Evidence current = evidence.get(index);
      BitSet counts = current.formerCounts();
      if (counts.isEmpty()) {
        continue;
      }
      long hash = HASHES.get(index).applyAsLong(key);
      boolean fitsPresent = hash % partitionCount == partition;
      Set<Long> hashes = fitsPresent ? current.presentHashes() : current.formerHashes();
      if (hashes.size() < MIN_KEY_COUNT) {
        hashes.add(hash);
      }
      for (int count = counts.nextSetBit(0);
          count > 0 && !fitsPresent;
          count = counts.nextSetBit(count + 1)) {
        counts.set(count, hash % count == partition);
      }
    }
  }

  void addModel(PartitionerModel other) {
    hasUnkeyedRecord |= other.hasUnkeyedRecord;
    for (int index = 0; index < HASHES.size(); index++) {
      Evidence added = other.evidence.get(index);
      evidence.get(index).formerCounts().and(added.formerCounts());
      evidence.get(index).presentHashes().addAll(added.presentHashes());
      evidence.get(index).formerHashes().addAll(added.formerHashes());
    }
  }

  /** Returns whether a standard partitioner placed all records under the present count. */
  boolean fitsPresentCount() {
    return !hasUnkeyedRecord
        && evidence.stream()
            .anyMatch(
                current ->
                    current.formerHashes().isEmpty()
                        && current.presentHashes().size() >= MIN_KEY_COUNT);
  }

  /** Returns a lower count that explains every record which the present count does not. */
  OptionalInt findFormerCount() {
    return evidence.stream()
        .filter(current -> !hasUnkeyedRecord && current.formerHashes().size() >= MIN_KEY_COUNT)
        .flatMapToInt(current -> current.formerCounts().stream())
        .findFirst();
  }

  private static long computeCrc32(byte[] key) {
    CRC32 checksum = new CRC32();
    checksum.update(key);
    return checksum.getValue();
  }

  private static long computeFnv1a(byte[] key) {
    int hash = 0x811c9dc5;
    for (byte value : key) {
      hash = (hash ^ (value & 0xff)) * 0x01000193;
    }
    return Math.abs((long) hash);
  }
}
