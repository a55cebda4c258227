package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/** Reads the map from the digests of keys to their entries that {@code digests.lua} writes. */
final class DigestMap {
  /** Exists from the map's creation. */
  static final String BUCKET_COUNT_FIELD = "bucket_count";

  private static final int DIGEST_BYTES = 10;
  private static final int RECORD_BYTES = 14;
  private static final byte[] ENTRY_PREFIX = "entry:".getBytes(UTF_8);

  private final byte[] mapKey;
  private final MessageDigest sha256;
  private final Map<Integer, ListEntry> entriesById = new HashMap<>();
  private long bucketCount = 1;

  DigestMap(String mapKey) {
    this.mapKey = mapKey.getBytes(UTF_8);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  byte[] computeDigest(byte[] key) {
    return Arrays.copyOf(sha256.digest(key), DIGEST_BYTES);
  }

  /** Sets {@link Group#storedEntry}. A key whose bucket was split meanwhile is read again. */
  void readEntries(Jedis client, List<Group> groups) {
    for (List<Group> unread = groups; !unread.isEmpty(); ) {
      byte[][] digests =
          unread.stream().map(group -> computeDigest(group.key)).toArray(byte[][]::new);
      byte[][] fields = new byte[digests.length + 1][];
      Arrays.setAll(
          fields,
          index ->
              index < digests.length
                  ? formatBucketField(digests[index])
                  : BUCKET_COUNT_FIELD.getBytes(UTF_8));
      List<byte[]> values = client.hmget(mapKey, fields);
      bucketCount =
          values.getLast() == null ? 1 : Long.parseLong(new String(values.getLast(), UTF_8));
      List<Group> moved = new ArrayList<>();
      for (int index = 0; index < digests.length; index++) {
        if (Arrays.equals(fields[index], formatBucketField(digests[index]))) {
          unread.get(index).storedEntry = findEntry(client, values.get(index), digests[index]);
        } else {
          moved.add(unread.get(index));
        }
      }
      unread = moved;
    }
  }

  /** Returns the distinct entries of the keys in one field of the map's hash. */
  Set<ListEntry> listEntries(Jedis client, Map.Entry<byte[], byte[]> field) {
    Set<ListEntry> entries = new HashSet<>();
    byte[] records = field.getKey().length == Integer.BYTES ? field.getValue() : new byte[0];
    for (int offset = 0; offset < records.length; offset += RECORD_BYTES) {
      entries.add(readEntry(client, records, offset));
    }
    return entries;
  }

  private byte[] formatBucketField(byte[] digest) {
    long power = Long.highestOneBit(bucketCount);
    long index = Integer.toUnsignedLong(Ints.fromByteArray(digest)) % (2 * power);
    return Ints.toByteArray((int) (index < bucketCount ? index : index - power));
  }

  private ListEntry findEntry(Jedis client, byte @Nullable [] records, byte[] digest) {
    for (int offset = 0; records != null && offset < records.length; offset += RECORD_BYTES) {
      if (Arrays.equals(records, offset, offset + DIGEST_BYTES, digest, 0, DIGEST_BYTES)) {
        return readEntry(client, records, offset);
      }
    }
    return ListEntry.NONE;
  }

  private ListEntry readEntry(Jedis client, byte[] records, int offset) {
    return entriesById.computeIfAbsent(
        ByteBuffer.wrap(records).getInt(offset + DIGEST_BYTES),
        id ->
            ListEntry.unpackFields(
                client.hget(mapKey, Bytes.concat(ENTRY_PREFIX, Ints.toByteArray(id)))));
  }
}
