package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.proto.JobRecord;
import java.util.ArrayList;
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
 * <p>The <i>compact</i> form has digests of the keys; see {@link DigestMap}. The form of release
 * 0.5.0 has a field for each key, and a key space that has it keeps it.
 */
final class KeyList {
  private static final int TAG_LENGTH = 12;

  private final KeySpace keySpace;
  private final @Nullable DigestMap digests;
  private final ListedKeyCache cache;

  /** Few entries differ, and neighbors are mostly equal. */
  private ListEntry lastEntry = ListEntry.NONE;

  private byte[] lastPackedEntry = lastEntry.packFields();

  private KeyList(Jedis client, KeySpace keySpace, ListedKeyCache cache) {
    this.keySpace = keySpace;
    this.cache = cache;
    digests =
        client.hexists(formatDigestsKey(keySpace), DigestMap.BUCKET_COUNT_FIELD)
            ? new DigestMap(client, keySpace)
            : null;
  }

  static KeyList openForReads(Jedis client, KeySpace keySpace) {
    return new KeyList(client, keySpace, new ListedKeyCache());
  }

  /** Creates the compact form if there is no list. */
  static KeyList openForCommits(Jedis client, ValkeyOptions options, ListedKeyCache cache) {
    KeySpace keySpace = options.keySpace();
    if (options.hasLockingWorkers()
        && options.aggregation().isPresent()
        && client.hlen(formatListKey(keySpace)) == 0) {
      client.hsetnx(formatDigestsKey(keySpace), DigestMap.BUCKET_COUNT_FIELD, "1");
    }
    cache.clearKeys();
    return new KeyList(client, keySpace, cache);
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

  static String formatUpdatesKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("key-updates", Integer.toString(keySpace.keyColumnCount()));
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

  /**
   * Adds the reads of the entries that are not known to name the sink, which saves {@link
   * #readEntries} a round trip.
   */
  void addReads(ReadBatch batch, List<Group> groups) {
    if (digests == null) {
      batch.readMetadata(formatListKey(keySpace), groups, this::assignEntry);
      return;
    }
    List<Group> unknown = new ArrayList<>();
    for (Group group : groups) {
      group.isKnownListed = cache.containsKey(group.key);
      if (!group.isKnownListed) {
        unknown.add(group);
      }
    }
    if (!unknown.isEmpty()) {
      digests.addReads(batch, unknown);
    }
  }

  /** Does the work that commits have deferred, if that is due. */
  void mergeDueUpdates() {
    if (digests != null) {
      digests.mergeDueUpdates();
    }
  }

  /** Remembers the entries that a commit has read or written. */
  void recordCommit(List<Group> groups, String tag) {
    for (Group group : groups) {
      if (digests != null
          && group.storedEntry != null
          && group.storedEntry.fieldsByTag().containsKey(tag)) {
        cache.addKey(group.key);
      }
    }
  }

  /**
   * Sets {@link Group#storedEntry}.
   *
   * @param dependentPart see {@link ReadBatch}; release 0.5.0 does not write the compact form
   */
  void readEntries(Jedis client, List<Group> groups, @Nullable CommitPart dependentPart)
      throws SinkException {
    if (digests == null) {
      ReadBatch batch = new ReadBatch(client, dependentPart);
      addReads(batch, groups);
      batch.handleReplies();
    } else {
      digests.readEntries(groups);
    }
  }

  void writeEntry(CommitPart part, Group group, ListEntry entry) {
    ListEntry previous = group.storedEntry;
    if (entry.equals(previous)) {
      return;
    }
    group.storedEntry = entry;
    if (digests != null) {
      byte[] digest = group.digest == null ? digests.computeDigest(group.key) : group.digest;
      part.getDigestUpdate().addChange(digest, entry, previous == null || previous.isListed());
    } else if (entry.isListed()) {
      if (!entry.equals(lastEntry)) {
        lastEntry = entry;
        lastPackedEntry = entry.packFields();
      }
      part.setMetadata(formatListKey(keySpace), group.key, lastPackedEntry);
    } else {
      part.deleteField(formatListKey(keySpace).getBytes(UTF_8), group.key);
    }
  }

  /** Returns the distinct entries, and reports each page of the scan as a step of a claim. */
  Set<ListEntry> scanEntries(Jedis client, Consumer<String> stepListener) {
    Set<ListEntry> entries = new HashSet<>();
    String step = "scanning the list of keys with the prefix " + keySpace.prefix();
    if (digests != null) {
      digests.mergeAllUpdates(() -> stepListener.accept(step));
    }
    byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
    do {
      stepListener.accept(step);
      ScanResult<Map.Entry<byte[], byte[]>> page =
          client.hscan(
              (digests == null ? formatListKey(keySpace) : formatDigestsKey(keySpace))
                  .getBytes(UTF_8),
              cursor,
              new ScanParams().count(ServerChecks.SCAN_KEY_COUNT));
      cursor = page.getCursorAsBytes();
      for (Map.Entry<byte[], byte[]> field : page.getResult()) {
        entries.addAll(
            digests == null ? Set.of(unpackEntry(field.getValue())) : digests.listEntries(field));
      }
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
}
