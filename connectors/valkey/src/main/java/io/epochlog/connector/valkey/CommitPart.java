package io.epochlog.connector.valkey;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reads and the commands of one part of a commit, as {@code part.lua} takes them. */
final class CommitPart {
  /** A Lua call takes fewer than 8,000 arguments. */
  private static final int COMMAND_FIELD_COUNT = 1000;

  private static final int EXPECTED_BYTES_PER_KEY = 96;

  /** Fields of one hash. Each of the first {@code values} is a byte array, or null for none. */
  record FieldValues(byte[] key, List<byte[]> fields, List<?> values) {
    byte @Nullable [] getValue(int index) {
      return (byte[]) values.get(index);
    }
  }

  /** An assignment, and a read whose first fields are those of the assignment. */
  record FieldUpdate(FieldValues stored, FieldValues assigned) {
    boolean changesField(int index) {
      byte[] value = assigned.getValue(index);
      return value != null && !Arrays.equals(value, stored.getValue(index));
    }
  }

  private final List<FieldValues> groupReads;
  private final List<FieldValues> stagedReads = new ArrayList<>();
  private final List<FieldValues> metadataReads = new ArrayList<>();
  private final List<FieldValues> groupAssignments;
  private final MessagePack deletes = new MessagePack();
  private final Set<ByteBuffer> keysWithDeletes = new HashSet<>();
  private final DigestUpdate digestUpdate = new DigestUpdate();
  private final Map<String, List<byte[]>> metadataByKey = new HashMap<>();
  private final String updatesKey;

  CommitPart(KeySpace keySpace, int expectedKeyCount) {
    groupReads = new ArrayList<>(expectedKeyCount);
    groupAssignments = new ArrayList<>(expectedKeyCount);
    updatesKey = KeyList.formatUpdatesKey(keySpace);
  }

  /** Splits fields into lists that one command of a script can take. */
  static <T> List<List<T>> partitionFields(List<T> fields) {
    return Lists.partition(fields, COMMAND_FIELD_COUNT);
  }

  /** Packs reads. A list of fields precedes the first of the hashes that have it in common. */
  static MessagePack packReads(List<FieldValues> reads) {
    MessagePack packed = new MessagePack(EXPECTED_BYTES_PER_KEY * reads.size());
    List<byte[]> fields = List.of();
    for (FieldValues read : reads) {
      if (!fields.equals(read.fields())) {
        fields = read.fields();
        packed.addValue(fields);
      }
      packed.addString(read.key());
      for (int index = 0; index < fields.size(); index++) {
        packed.addString(read.getValue(index));
      }
    }
    return packed;
  }

  /** Makes the commit depend on a group's hash still having these values. */
  void requireValues(FieldValues read) {
    groupReads.add(read);
  }

  /** Is {@link #requireValues} for a hash that only sinks write. */
  void requireMetadata(FieldValues read) {
    metadataReads.add(read);
  }

  /** Is {@link #requireValues} for the values that the earlier parts of the commit leave. */
  void requireStagedValues(FieldValues read) {
    stagedReads.add(read);
  }

  /** Deletes precede all assignments. */
  void deleteKey(byte[] key) {
    keysWithDeletes.add(ByteBuffer.wrap(key));
    deletes.addValue(List.of("DEL", key));
  }

  void deleteField(byte[] key, byte[] field) {
    deleteFields(key, List.of(field));
  }

  void deleteFields(byte[] key, List<byte[]> fields) {
    keysWithDeletes.add(ByteBuffer.wrap(key));
    List<Object> command = new ArrayList<>(List.of("HDEL", key));
    command.addAll(fields);
    deletes.addValue(command);
  }

  /** Assigns those of the first {@code values} that are not null to {@code fields}. */
  void setFields(byte[] key, List<byte[]> fields, byte[] @Nullable [] values) {
    groupAssignments.add(
        new FieldValues(key, fields, Arrays.asList(Arrays.copyOf(values, fields.size()))));
  }

  /** Assigns a field of a hash that has one for each key. */
  void setMetadata(String hashKey, byte[] field, byte[] value) {
    Collections.addAll(
        metadataByKey.computeIfAbsent(hashKey, _ -> new ArrayList<>()), field, value);
  }

  DigestUpdate getDigestUpdate() {
    return digestUpdate;
  }

  /** Removes and returns the assignments that the values which were read can undo. */
  List<FieldUpdate> takeReversibleUpdates() {
    IdentityHashMap<byte[], FieldValues> readsByKey = new IdentityHashMap<>(groupReads.size());
    groupReads.forEach(read -> readsByKey.putIfAbsent(read.key(), read));
    List<FieldUpdate> updates = new ArrayList<>(groupAssignments.size());
    List<FieldValues> remaining = new ArrayList<>();
    for (FieldValues assigned : groupAssignments) {
      FieldValues stored = readsByKey.remove(assigned.key());
      if (stored != null
          && startsWith(stored.fields(), assigned.fields())
          && (keysWithDeletes.isEmpty()
              || !keysWithDeletes.contains(ByteBuffer.wrap(assigned.key())))) {
        updates.add(new FieldUpdate(stored, assigned));
      } else {
        remaining.add(assigned);
      }
    }
    groupAssignments.clear();
    groupAssignments.addAll(remaining);
    return updates;
  }

  /**
   * Packs the commands for a script that compares the reads.
   *
   * @param followsEarlierParts whether the comparison runs after the writes of the earlier parts.
   *     Only a commit whose lock protects the metadata does that.
   */
  byte[] packWithReads(boolean followsEarlierParts) {
    List<FieldValues> reads = new ArrayList<>(groupReads);
    reads.addAll(followsEarlierParts ? stagedReads : metadataReads);
    return packCommands(packReads(reads));
  }

  byte[] packWithoutReads() {
    return packCommands(new MessagePack());
  }

  private byte[] packCommands(MessagePack reads) {
    MessagePack assignments = new MessagePack(EXPECTED_BYTES_PER_KEY * groupAssignments.size());
    for (FieldValues assigned : groupAssignments) {
      int valueCount = assigned.values().size() - Collections.frequency(assigned.values(), null);
      if (valueCount > 0) {
        assignments.addInteger(1 + 2 * valueCount);
        assignments.addString(assigned.key());
        for (int index = 0; index < assigned.fields().size(); index++) {
          if (assigned.getValue(index) != null) {
            assignments.addString(assigned.fields().get(index));
            assignments.addString(assigned.getValue(index));
          }
        }
      }
    }
    metadataByKey.forEach(
        (hashKey, items) -> {
          for (List<byte[]> pairs : partitionFields(items)) {
            assignments.addInteger(1 + pairs.size());
            assignments.addValue(hashKey);
            pairs.forEach(assignments::addString);
          }
        });
    return MessagePack.packValues(
        deletes,
        assignments,
        updatesKey,
        digestUpdate.packChanges(),
        digestUpdate.hasReplacement(),
        reads);
  }

  private static boolean startsWith(List<byte[]> fields, List<byte[]> prefix) {
    for (int index = 0; index < prefix.size(); index++) {
      if (index == fields.size() || !Arrays.equals(fields.get(index), prefix.get(index))) {
        return false;
      }
    }
    return true;
  }
}
