package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.proto.JobRecord;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * The keys that grouped sinks have written, each with a {@link ListEntry}. With it, {@link
 * DeletionGuard} notices that another client has deleted a sink's fields.
 *
 * <p>The <i>compact</i> form has digests of the keys; see {@code digests.lua}. The form of release
 * 0.5.0 has a field for each key, and a key space that has it keeps it.
 */
final class KeyList {
  private static final int TAG_LENGTH = 12;
  private static final int DIGEST_BYTES = 10;

  /** The tag of the sink that, with those it has replaced, wrote every key; or an empty string. */
  private static final String SOLE_WRITER_FIELD = "sole_writer";

  /** Bounds the scan that shows a new key space to be empty. */
  private static final int MAX_SCAN_PAGE_COUNT = 1000;

  private final KeySpace keySpace;
  private final List<byte[]> scriptKeys;
  private final boolean isCompact;
  private final boolean isSoleWriter;
  private final MessageDigest sha256;

  /** Few entries differ, and neighbors are mostly equal. */
  private ListEntry lastEntry = ListEntry.NONE;

  private byte[] lastPackedEntry = lastEntry.packFields();

  private KeyList(KeySpace keySpace, SinkClaim claim, boolean isCompact, boolean isSoleWriter) {
    this.keySpace = keySpace;
    scriptKeys = CommitKeys.listKeys(keySpace, claim);
    this.isCompact = isCompact;
    this.isSoleWriter = isSoleWriter;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static KeyList openForReads(Jedis client, KeySpace keySpace, SinkClaim claim) {
    return new KeyList(
        keySpace, claim, client.hexists(formatDigestsKey(keySpace), SOLE_WRITER_FIELD), false);
  }

  /**
   * Creates the compact form if there is no list, and records that the claim's sink writes keys.
   */
  static KeyList openForCommits(
      Jedis client, ValkeyOptions options, SinkClaim claim, boolean hasUnknownWriters) {
    KeySpace keySpace = options.keySpace();
    String digestsKey = formatDigestsKey(keySpace);
    String tag = formatTag(claim.sinkId().toString());
    if (options.hasLockingWorkers()
        && options.aggregation().isPresent()
        && !client.hexists(digestsKey, SOLE_WRITER_FIELD)
        && client.hlen(formatListKey(keySpace)) == 0) {
      boolean isSoleWriter =
          !hasUnknownWriters && ServerChecks.isKnownEmpty(client, keySpace, MAX_SCAN_PAGE_COUNT);
      client.hsetnx(digestsKey, SOLE_WRITER_FIELD, isSoleWriter ? tag : "");
    }
    String soleTag = client.hget(digestsKey, SOLE_WRITER_FIELD);
    boolean isSoleWriter =
        !hasUnknownWriters
            && options.aggregation().isPresent()
            && (tag.equals(soleTag)
                || listReplacedIds(claim).stream().anyMatch(id -> formatTag(id).equals(soleTag)));
    String nextTag = isSoleWriter ? tag : "";
    if (soleTag != null && !soleTag.equals(nextTag)) {
      client.hset(digestsKey, SOLE_WRITER_FIELD, nextTag);
    }
    return new KeyList(keySpace, claim, soleTag != null, isSoleWriter);
  }

  static String formatDigestsKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("key-digests", Integer.toString(keySpace.keyColumnCount()));
  }

  /**
   * Returns the name of the hash in which users name the keys that they have deleted on purpose.
   */
  static String formatReleasedKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("deleted-keys", Integer.toString(keySpace.keyColumnCount()));
  }

  static String formatListKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("keys", Integer.toString(keySpace.keyColumnCount()));
  }

  /**
   * Returns the name of the hash whose fields are the tags of the replayed sinks. The value is
   * empty, except for {@link ClearedWriters}.
   */
  static String formatReplayedKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("replayed", Integer.toString(keySpace.keyColumnCount()));
  }

  /** Returns the random end of a sink's id, which stands for it in each key's entry. */
  static String formatTag(String sinkId) {
    return sinkId.substring(sinkId.length() - TAG_LENGTH);
  }

  /** Returns the ended writers that no sink continues, for a claim with a new replay permit. */
  static List<RecordedWriter> listReplayedWriters(
      SinkClaim claim, List<RecordedWriter> others, List<JobRecord> catalog) {
    Set<String> replacedIds = listReplacedIds(claim);
    return others.stream()
        .filter(writer -> writer.hasEndedIn(catalog))
        .filter(writer -> !writer.hasSuccessorIn(catalog, claim.sinkId()))
        .filter(writer -> !replacedIds.contains(writer.record().getSinkId()))
        .toList();
  }

  static void markReplayed(Transaction transaction, RecordedWriter writer) {
    transaction.hsetnx(
        formatReplayedKey(writer.getKeySpace()), formatTag(writer.record().getSinkId()), "");
  }

  /** Returns whether every key that has one of the sink's fields is known to be listed. */
  boolean isSoleWriter() {
    return isSoleWriter;
  }

  /**
   * Sets {@link Group#storedEntry}.
   *
   * @param dependentPart see {@link ReadBatch}; release 0.5.0 does not write the compact form
   */
  void readEntries(Jedis client, List<Group> groups, @Nullable CommitPart dependentPart)
      throws SinkException {
    if (!isCompact) {
      ReadBatch batch = new ReadBatch(client, dependentPart);
      batch.readMetadata(formatListKey(keySpace), groups, this::assignEntry);
      batch.handleReplies();
    } else if (!groups.isEmpty()) {
      byte[] digests = MessagePack.packValues(Lists.transform(groups, this::computeDigest));
      List<?> entries =
          (List<?>) Script.READ_ENTRIES.runScript(client, scriptKeys, List.of(digests));
      for (int index = 0; index < groups.size(); index++) {
        assignEntry(groups.get(index), (byte[]) entries.get(index));
      }
    }
  }

  void writeEntry(CommitPart part, Group group, ListEntry entry) {
    if (!group.isAssumedUnlisted && entry.equals(group.storedEntry)) {
      return;
    }
    group.storedEntry = entry;
    if (!entry.equals(lastEntry)) {
      lastEntry = entry;
      lastPackedEntry = entry.packFields();
    }
    if (isCompact) {
      part.setDigestEntry(
          computeDigest(group), entry.isListed() ? lastPackedEntry : null, group.isAssumedUnlisted);
    } else if (entry.isListed()) {
      part.setMetadata(formatListKey(keySpace), group.key, lastPackedEntry);
    } else {
      part.deleteField(formatListKey(keySpace).getBytes(UTF_8), group.key);
    }
  }

  /** Returns the distinct entries, and reports each page of the scan as a step of a claim. */
  Set<ListEntry> scanEntries(Jedis client, Consumer<String> stepListener) {
    Set<ListEntry> entries = new HashSet<>();
    byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
    do {
      stepListener.accept("scanning the list of keys with the prefix " + keySpace.prefix());
      List<?> values;
      if (isCompact) {
        List<?> page = (List<?>) Script.SCAN_ENTRIES.runScript(client, scriptKeys, List.of(cursor));
        cursor = (byte[]) page.getFirst();
        values = page.subList(1, page.size());
      } else {
        ScanResult<Map.Entry<byte[], byte[]>> page =
            client.hscan(
                formatListKey(keySpace).getBytes(UTF_8),
                cursor,
                new ScanParams().count(ServerChecks.SCAN_KEY_COUNT));
        cursor = page.getCursorAsBytes();
        values = Lists.transform(page.getResult(), Map.Entry::getValue);
      }
      values.forEach(packed -> entries.add(unpackEntry((byte[]) packed)));
    } while (!Arrays.equals(cursor, ScanParams.SCAN_POINTER_START_BINARY));
    return entries;
  }

  private static Set<String> listReplacedIds(SinkClaim claim) {
    return claim.predecessors().stream()
        .filter(sink -> sink.kind().isReplaced())
        .map(sink -> sink.sinkId().toString())
        .collect(Collectors.toSet());
  }

  private void assignEntry(Group group, byte @Nullable [] packed) {
    group.storedEntry = packed == null ? ListEntry.NONE : unpackEntry(packed);
  }

  private ListEntry unpackEntry(byte[] packed) {
    if (!Arrays.equals(packed, lastPackedEntry)) {
      lastEntry = ListEntry.unpackFields(packed);
      lastPackedEntry = packed;
    }
    return lastEntry;
  }

  private byte[] computeDigest(Group group) {
    return Arrays.copyOf(sha256.digest(group.key), DIGEST_BYTES);
  }
}
