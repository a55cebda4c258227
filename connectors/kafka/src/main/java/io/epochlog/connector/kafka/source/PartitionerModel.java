package io.epochlog.connector.kafka.source;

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
  /**
   * Lower counts explain this many keys of an unrelated, even partitioner with a probability near
   * 2^-40.
   */
  private static final int MIN_KEY_COUNT = 40;

  /** The Java client's, librdkafka's and Sarama's default hashes. */
  private static final List<ToLongFunction<byte[]>> HASHES =
      List.of(
          key -> Utils.toPositive(Utils.murmur2(key)),
          PartitionerModel::computeCrc32,
          PartitionerModel::computeFnv1a);

  /** The mask that has the bit of each hash. */
  static final int ALL_HASHES = (1 << HASHES.size()) - 1;

  /** What the records that do not fit the present count say about one hash. */
  private static final class Evidence {
    /** Stops growing at {@link #MIN_KEY_COUNT}. */
    private final Set<Long> formerHashes = new HashSet<>();

    /** The highest count that one of them needs, or the present one if none explains it. */
    private int formerCount = 1;
  }

  private final int partitionCount;
  private final List<Evidence> evidence = HASHES.stream().map(_ -> new Evidence()).toList();
  private boolean hasUnkeyedRecord;

  PartitionerModel(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the bits of {@code hashMask} whose hashes put {@code key} into {@code partition}. */
  static int findMatchingHashes(int hashMask, byte[] key, int partition, int partitionCount) {
    int mask = hashMask;
    for (int index = 0; index < HASHES.size(); index++) {
      if ((mask & (1 << index)) != 0
          && HASHES.get(index).applyAsLong(key) % partitionCount != partition) {
        mask &= ~(1 << index);
      }
    }
    return mask;
  }

  void addRecord(int partition, byte[] key) {
    hasUnkeyedRecord |= key.length == 0;
    for (int index = 0; index < HASHES.size() && !hasUnkeyedRecord; index++) {
      Evidence current = evidence.get(index);
      if (current.formerCount == partitionCount) {
        continue;
      }
      long hash = HASHES.get(index).applyAsLong(key);
      if (hash % partitionCount == partition) {
        continue;
      }
      if (current.formerHashes.size() < MIN_KEY_COUNT) {
        current.formerHashes.add(hash);
      }
      if (hash % current.formerCount != partition) {
        int count = partition + 1;
        while (count < partitionCount && hash % count != partition) {
          count++;
        }
        current.formerCount = Math.max(current.formerCount, count);
      }
    }
  }

  void addModel(PartitionerModel other) {
    hasUnkeyedRecord |= other.hasUnkeyedRecord;
    for (int index = 0; index < HASHES.size(); index++) {
      Evidence merged = evidence.get(index);
      merged.formerCount = Math.max(merged.formerCount, other.evidence.get(index).formerCount);
      merged.formerHashes.addAll(other.evidence.get(index).formerHashes);
    }
  }

  /** Returns the mask of the hashes that explain each record by the present or a lower count. */
  int getFittingHashes() {
    int mask = 0;
    for (int index = 0; index < HASHES.size() && !hasUnkeyedRecord; index++) {
      mask |= evidence.get(index).formerCount < partitionCount ? 1 << index : 0;
    }
    return mask;
  }

  /** Returns a former count, if lower counts explain every record that the present one does not. */
  OptionalInt findFormerCount() {
    return evidence.stream()
        .filter(current -> !hasUnkeyedRecord && current.formerHashes.size() >= MIN_KEY_COUNT)
        .mapToInt(current -> current.formerCount)
        .filter(count -> count < partitionCount)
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
