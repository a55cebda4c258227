package io.epochlog.connector.valkey;

import static io.epochlog.connector.valkey.DigestUpdate.DIGEST_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Chars;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * A map from the digests of keys to their entries, in two hashes.
 *
 * <p>The first has the buckets of linear hashing. A bucket's field is its index in 4 bytes. Its
 * value is a series of records, each of a digest and the id of an entry. Commits share buckets, and
 * Lua is slow at changing them. So a commit only appends a {@link DigestUpdate} to the second hash,
 * under the next index, and one connection at a time merges those into the buckets.
 */
final class DigestMap {
  /** Exists from the map's creation. */
  static final String BUCKET_COUNT_FIELD = "bucket_count";

  private static final String KEY_COUNT_FIELD = "key_count";
  private static final String ENTRY_COUNT_FIELD = "entry_count";
  private static final String MERGED_INDEX_FIELD = "merged_index";
  private static final String LAST_INDEX_FIELD = "last_index";
  private static final String MERGER_FIELD = "merger";
  private static final byte[] ENTRY_PREFIX = "entry:".getBytes(UTF_8);
  private static final byte[] ID_PREFIX = "id:".getBytes(UTF_8);
  private static final int RECORD_BYTES = DIGEST_BYTES + Integer.BYTES;
  private static final int MEAN_BUCKET_RECORD_COUNT = 16;

  /** A lookup reads this many updates. With more, it has to merge first. */
  private static final int MAX_UPDATE_COUNT = 32;

  /** A merge is due at this many changes, and takes no further update. */
  private static final int MERGE_CHANGE_COUNT = 1024;

  private final Jedis client;
  private final byte[] mapKey;
  private final byte[] updatesKey;
  private final MessageDigest sha256;
  private final Map<Integer, ListEntry> entriesById = new HashMap<>();

  // As of the last read.
  private long bucketCount = 1;
  private long mergedIndex;
  private long lastIndex;
  private boolean isMergeDue;

  DigestMap(Jedis client, KeySpace keySpace) {
    this.client = client;
    mapKey = KeyList.formatDigestsKey(keySpace).getBytes(UTF_8);
    updatesKey = KeyList.formatUpdatesKey(keySpace).getBytes(UTF_8);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  byte[] computeDigest(byte[] key) {
    return Arrays.copyOf(sha256.digest(key), DIGEST_BYTES);
  }

  /**
   * Adds the reads that set {@link Group#storedEntry}. It stays null if the map has changed too
   * much since the last read.
   */
  void addReads(ReadBatch batch, List<Group> groups) {
    List<byte[]> fields =
        new ArrayList<>(Script.encodeStrings(List.of(BUCKET_COUNT_FIELD, MERGED_INDEX_FIELD)));
    for (Group group : groups) {
      group.digest = computeDigest(group.key);
      fields.add(formatBucketField(group.digest));
    }
    long firstIndex = mergedIndex + 1;
    // An update that is gone at the first read is in the buckets at the second.
    List<@Nullable Object> updates = new ArrayList<>();
    batch.readUncompared(updatesKey, listUpdateFields(firstIndex), updates::addAll);
    batch.readUncompared(
        mapKey,
        fields,
        values -> {
          bucketCount = Math.max(1, parseCount(values.get(0)));
          mergedIndex = parseCount(values.get(1));
          lastIndex = parseCount(updates.getLast());
          if (firstIndex <= mergedIndex + 1 && lastIndex < firstIndex + MAX_UPDATE_COUNT) {
            for (int index = 0; index < groups.size(); index++) {
              byte[] digest = requireNonNull(groups.get(index).digest);
              if (Arrays.equals(fields.get(2 + index), formatBucketField(digest))) {
                groups.get(index).storedEntry = findEntry((byte[]) values.get(2 + index), digest);
              }
            }
            applyUpdates(groups, updates, firstIndex);
          }
        });
  }

  /** Sets {@link Group#storedEntry}, where it is null. */
  void readEntries(List<Group> groups) throws SinkException {
    List<Group> unread = new ArrayList<>(groups);
    while (!unread.isEmpty()) {
      if (lastIndex - mergedIndex > MAX_UPDATE_COUNT) {
        mergeAllUpdates(() -> {});
      }
      ReadBatch batch = new ReadBatch(client, null);
      addReads(batch, unread);
      batch.handleReplies();
      unread.removeIf(group -> group.storedEntry != null);
    }
  }

  /** Merges if the last lookup has found many updates, unless another connection has begun to. */
  void mergeDueUpdates() {
    if (isMergeDue && client.hsetnx(updatesKey, MERGER_FIELD.getBytes(UTF_8), new byte[0]) == 1) {
      mergeAllUpdates(() -> {});
    }
    isMergeDue = false;
  }

  /** Merges at least the updates that exist now. */
  void mergeAllUpdates(Runnable stepListener) {
    mergeNextUpdates();
    for (long targetIndex = lastIndex; mergedIndex < targetIndex && mergedIndex < lastIndex; ) {
      stepListener.run();
      mergeNextUpdates();
    }
  }

  /** Returns the distinct entries of the keys in one field of the hash of buckets. */
  Set<ListEntry> listEntries(Map.Entry<byte[], byte[]> field) {
    Set<ListEntry> entries = new HashSet<>();
    byte[] records = field.getKey().length == Integer.BYTES ? field.getValue() : new byte[0];
    for (int offset = 0; offset < records.length; offset += RECORD_BYTES) {
      entries.add(readEntry(records, offset));
    }
    return entries;
  }

  private void applyUpdates(List<Group> groups, List<?> updates, long firstIndex) {
    // Most changes are of other keys, and the first bytes of their digests show that.
    BitSet prefixes = new BitSet(1 << Character.SIZE);
    Map<ByteBuffer, Group> groupsByDigest = HashMap.newHashMap(groups.size());
    for (Group group : groups) {
      byte[] digest = requireNonNull(group.digest);
      prefixes.set(Chars.fromByteArray(digest));
      groupsByDigest.put(ByteBuffer.wrap(digest), group);
    }
    int changeCount = 0;
    for (long index = mergedIndex + 1; index <= lastIndex; index++) {
      changeCount +=
          DigestUpdate.unpackChanges(
              (byte[]) updates.get((int) (index - firstIndex)),
              (digests, offset, entry) -> {
                if (prefixes.get(Chars.fromBytes(digests[offset], digests[offset + 1]))) {
                  Group group = groupsByDigest.get(ByteBuffer.wrap(digests, offset, DIGEST_BYTES));
                  if (group != null) {
                    group.storedEntry = entry;
                  }
                }
              });
    }
    isMergeDue =
        changeCount >= MERGE_CHANGE_COUNT || lastIndex - mergedIndex >= MAX_UPDATE_COUNT / 2;
  }

  /** The script changes nothing if another connection has merged since the first read. */
  private void mergeNextUpdates() {
    List<byte[]> counts =
        readFields(
            mapKey,
            Script.encodeStrings(
                List.of(
                    MERGED_INDEX_FIELD, BUCKET_COUNT_FIELD, KEY_COUNT_FIELD, ENTRY_COUNT_FIELD)));
    long previousIndex = parseCount(counts.get(0));
    mergedIndex = previousIndex;
    bucketCount = Math.max(1, parseCount(counts.get(1)));
    List<byte[]> updates = readFields(updatesKey, listUpdateFields(previousIndex + 1));
    lastIndex = parseCount(updates.getLast());
    Merge merge = new Merge(parseCount(counts.get(2)), parseCount(counts.get(3)));
    int updateCount = 0;
    while (updateCount < MAX_UPDATE_COUNT
        && updates.get(updateCount) != null
        && merge.changes.size() < MERGE_CHANGE_COUNT) {
      DigestUpdate.unpackChanges(updates.get(updateCount++), merge::addChange);
    }
    List<byte[]> arguments = new ArrayList<>();
    arguments.add(NumberText.formatInteger(previousIndex));
    arguments.add(NumberText.formatInteger(previousIndex + updateCount));
    merge.addAssignments(arguments);
    if (!Script.MERGE_UPDATES
        .runScript(client, List.of(mapKey, updatesKey), arguments)
        .equals(1L)) {
      return;
    }
    if (updateCount == 0 && lastIndex > previousIndex) {
      throw new JedisDataException(
          "REJECTED another client has deleted fields of " + new String(updatesKey, UTF_8));
    }
    mergedIndex += updateCount;
  }

  /** The new fields of the hash of buckets, for some changes. */
  private final class Merge {
    private final Map<ByteString, ListEntry> changes = new LinkedHashMap<>();
    private final Map<Integer, byte[]> buckets = new HashMap<>();
    private final Map<ListEntry, byte[]> idsByEntry = new HashMap<>();
    private long keyCount;
    private long entryCount;

    Merge(long keyCount, long entryCount) {
      this.keyCount = keyCount;
      this.entryCount = entryCount;
    }

    void addChange(byte[] digests, int offset, ListEntry entry) {
      changes.put(ByteString.copyFrom(digests, offset, DIGEST_BYTES), entry);
    }

    void addAssignments(List<byte[]> assignments) {
      readBuckets(changes.keySet().stream().mapToInt(digest -> findBucket(digest.toByteArray())));
      changes.forEach((digest, entry) -> applyChange(digest.toByteArray(), entry, assignments));
      long targetCount = Math.ceilDiv(keyCount, MEAN_BUCKET_RECORD_COUNT);
      readBuckets(LongStream.range(bucketCount, targetCount).mapToInt(DigestMap::findSourceBucket));
      while (bucketCount < targetCount) {
        addBucket();
      }
      buckets.forEach(
          (index, records) -> Collections.addAll(assignments, Ints.toByteArray(index), records));
      Map.of(
              BUCKET_COUNT_FIELD,
              bucketCount,
              KEY_COUNT_FIELD,
              keyCount,
              ENTRY_COUNT_FIELD,
              entryCount)
          .forEach(
              (field, count) ->
                  Collections.addAll(
                      assignments, field.getBytes(UTF_8), NumberText.formatInteger(count)));
    }

    private void readBuckets(IntStream indexes) {
      List<Integer> unread = indexes.filter(index -> !buckets.containsKey(index)).boxed().toList();
      List<byte[]> values = readFields(mapKey, Lists.transform(unread, Ints::toByteArray));
      for (int index = 0; index < unread.size(); index++) {
        buckets.put(unread.get(index), Objects.requireNonNullElse(values.get(index), new byte[0]));
      }
    }

    private void applyChange(byte[] digest, ListEntry entry, List<byte[]> assignments) {
      byte[] records = requireNonNull(buckets.get(findBucket(digest)));
      int offset = findRecord(records, digest);
      if (offset >= 0) {
        records =
            Bytes.concat(
                Arrays.copyOf(records, offset),
                Arrays.copyOfRange(records, offset + RECORD_BYTES, records.length));
        keyCount--;
      }
      if (entry.isListed()) {
        byte[] id = idsByEntry.computeIfAbsent(entry, _ -> registerEntry(entry, assignments));
        records = Bytes.concat(records, digest, id);
        keyCount++;
      }
      buckets.put(findBucket(digest), records);
    }

    private byte[] registerEntry(ListEntry entry, List<byte[]> assignments) {
      byte[] idField = Bytes.concat(ID_PREFIX, entry.packFields());
      byte[] id = client.hget(mapKey, idField);
      if (id == null) {
        id = Ints.toByteArray((int) ++entryCount);
        Collections.addAll(
            assignments, idField, id, Bytes.concat(ENTRY_PREFIX, id), entry.packFields());
      }
      return id;
    }

    private void addBucket() {
      int sourceIndex = findSourceBucket(bucketCount);
      int addedIndex = (int) bucketCount++;
      byte[] records = requireNonNull(buckets.get(sourceIndex));
      ByteArrayOutputStream kept = new ByteArrayOutputStream(records.length);
      ByteArrayOutputStream moved = new ByteArrayOutputStream(records.length);
      for (int offset = 0; offset < records.length; offset += RECORD_BYTES) {
        int index = findBucket(Arrays.copyOfRange(records, offset, offset + Integer.BYTES));
        (index == sourceIndex ? kept : moved).write(records, offset, RECORD_BYTES);
      }
      buckets.put(sourceIndex, kept.toByteArray());
      buckets.put(addedIndex, moved.toByteArray());
    }
  }

  /** Returns the bucket that gives about half of its records to a new one. */
  private static int findSourceBucket(long addedIndex) {
    return (int) (addedIndex - Long.highestOneBit(addedIndex));
  }

  private int findBucket(byte[] digest) {
    long power = Long.highestOneBit(bucketCount);
    long index = Integer.toUnsignedLong(Ints.fromByteArray(digest)) & (2 * power - 1);
    return (int) (index < bucketCount ? index : index - power);
  }

  private byte[] formatBucketField(byte[] digest) {
    return Ints.toByteArray(findBucket(digest));
  }

  /** The last field is that of the last update's index. */
  private static List<byte[]> listUpdateFields(long firstIndex) {
    List<byte[]> fields = new ArrayList<>();
    for (int index = 0; index < MAX_UPDATE_COUNT; index++) {
      fields.add(NumberText.formatInteger(firstIndex + index));
    }
    fields.add(LAST_INDEX_FIELD.getBytes(UTF_8));
    return fields;
  }

  private List<byte[]> readFields(byte[] key, List<byte[]> fields) {
    return fields.isEmpty() ? List.of() : client.hmget(key, fields.toArray(byte[][]::new));
  }

  private static long parseCount(@Nullable Object text) {
    return text instanceof byte[] bytes ? Long.parseLong(new String(bytes, UTF_8)) : 0;
  }

  /** Returns the offset of the digest's record, or -1. */
  private static int findRecord(byte @Nullable [] records, byte[] digest) {
    for (int offset = 0; records != null && offset < records.length; offset += RECORD_BYTES) {
      if (records[offset] == digest[0]
          && Arrays.equals(records, offset, offset + DIGEST_BYTES, digest, 0, DIGEST_BYTES)) {
        return offset;
      }
    }
    return -1;
  }

  private ListEntry findEntry(byte @Nullable [] records, byte[] digest) {
    int offset = findRecord(records, digest);
    return offset < 0 ? ListEntry.NONE : readEntry(requireNonNull(records), offset);
  }

  private ListEntry readEntry(byte[] records, int offset) {
    return entriesById.computeIfAbsent(
        ByteBuffer.wrap(records).getInt(offset + DIGEST_BYTES),
        id ->
            ListEntry.unpackFields(
                client.hget(mapKey, Bytes.concat(ENTRY_PREFIX, Ints.toByteArray(id)))));
  }
}
