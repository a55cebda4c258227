package io.epochlog.connector.valkey;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commands of one part of a commit, as {@code part.lua} takes them. */
final class CommitPart {
  /** A Lua call takes fewer than 8,000 arguments. */
  private static final int COMMAND_FIELD_COUNT = 1000;

  private static final int EXPECTED_BYTES_PER_KEY = 96;

  private final MessagePack reads = new MessagePack();
  private final MessagePack deletes = new MessagePack();
  private final MessagePack assignments;
  private final MessagePack digestEntries = new MessagePack();
  private final Map<String, List<byte[]>> metadataByKey = new HashMap<>();
  private final String digestsKey;

  CommitPart(KeySpace keySpace, int expectedKeyCount) {
    assignments = new MessagePack(EXPECTED_BYTES_PER_KEY * expectedKeyCount);
    digestsKey = KeyList.formatDigestsKey(keySpace);
  }

  /** Splits fields into lists that one command of a script can take. */
  static <T> List<List<T>> partitionFields(List<T> fields) {
    return Lists.partition(fields, COMMAND_FIELD_COUNT);
  }

  /** Makes the commit depend on {@code HMGET} still returning {@code values}. */
  void requireValues(byte[] key, List<byte[]> fields, List<?> values) {
    reads.addInteger(fields.size());
    reads.addString(key);
    fields.forEach(reads::addString);
    values.forEach(value -> reads.addString((byte[]) value));
  }

  /** Deletes precede all assignments. */
  void deleteKey(byte[] key) {
    deletes.addValue(List.of("DEL", key));
  }

  void deleteField(byte[] key, byte[] field) {
    deleteFields(key, List.of(field));
  }

  void deleteFields(byte[] key, List<byte[]> fields) {
    List<Object> command = new ArrayList<>(List.of("HDEL", key));
    command.addAll(fields);
    deletes.addValue(command);
  }

  /** Assigns those of the first {@code values} that are not null to {@code fields}. */
  void setFields(byte[] key, List<byte[]> fields, byte[] @Nullable [] values) {
    int valueCount = 0;
    for (int index = 0; index < fields.size(); index++) {
      valueCount += values[index] == null ? 0 : 1;
    }
    if (valueCount > 0) {
      assignments.addInteger(1 + 2 * valueCount);
      assignments.addString(key);
      for (int index = 0; index < fields.size(); index++) {
        if (values[index] != null) {
          assignments.addString(fields.get(index));
          assignments.addString(values[index]);
        }
      }
    }
  }

  /** Assigns a field of a hash that has one for each key. */
  void setMetadata(String hashKey, byte[] field, byte[] value) {
    Collections.addAll(
        metadataByKey.computeIfAbsent(hashKey, _ -> new ArrayList<>()), field, value);
  }

  /** A null removes the digest. With {@code mustBeAbsent}, the commit depends on its absence. */
  void setDigestEntry(byte[] digest, byte @Nullable [] entry, boolean mustBeAbsent) {
    digestEntries.addString(digest);
    digestEntries.addString(entry);
    digestEntries.addValue(mustBeAbsent);
  }

  byte[] packCommands() {
    metadataByKey.forEach(
        (hashKey, items) -> {
          for (List<byte[]> pairs : partitionFields(items)) {
            assignments.addInteger(1 + pairs.size());
            assignments.addValue(hashKey);
            pairs.forEach(assignments::addString);
          }
        });
    metadataByKey.clear();
    return MessagePack.packValues(reads, deletes, assignments, digestsKey, digestEntries);
  }
}
