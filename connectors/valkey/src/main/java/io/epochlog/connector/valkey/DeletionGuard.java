package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/**
 * Stops a grouped sink at a key whose fields another client has deleted, and maintains the {@link
 * KeyList} for one part of a commit. The fields of a sink whose rows are loaded again may be
 * deleted.
 */
final class DeletionGuard {
  private final Jedis client;
  private final ValkeyOptions options;
  private final RowLayout layout;
  private final SharedState shared;
  private final SumRules sumRules;
  private final CommitPart part;
  private final List<Group> missingGroups = new ArrayList<>();

  DeletionGuard(Jedis client, ValkeyOptions options, SumRules sumRules, CommitPart part) {
    this.client = client;
    this.options = options;
    layout = sumRules.layout();
    shared = sumRules.shared();
    this.sumRules = sumRules;
    this.part = part;
  }

  /** Returns the groups whose fields another client has deleted, before any change is merged. */
  List<Group> findMissingGroups(List<Group> groups) throws SinkException {
    if (!layout.isGrouped()) {
      return List.of();
    }
    readEntries(groups, group -> !layout.hasField(group) || !group.isKnownListed);
    List<Group> suspects = new ArrayList<>();
    for (Group group : groups) {
      if (!group.isStaged
          && !layout.hasField(group)
          && (requireNonNull(group.storedEntry).isListed() || sumRules.hasAnyValues(group))) {
        suspects.add(group);
      }
    }
    if (suspects.isEmpty()) {
      return List.of();
    }
    Set<Group> released = readSuspects(suspects);
    Map<String, byte[]> replayMarks = new HashMap<>();
    client
        .hgetAll(KeyList.formatReplayedKey(options.keySpace()).getBytes(UTF_8))
        .forEach((tag, mark) -> replayMarks.put(new String(tag, UTF_8), mark));
    // With several locations, release 0.4.0 may have deleted a sum of 0 by itself.
    boolean trustsCounts = shared.otherCounts().isEmpty() || !replayMarks.isEmpty();
    for (Group group : suspects) {
      if (released.contains(group)) {
        releaseGroup(group);
      } else {
        examineGroup(group, replayMarks);
      }
      if (trustsCounts && group.requireFieldNames().isEmpty() && sumRules.hasAnyValues(group)) {
        sumRules.resetCounts(part, group, shared.countsKeys());
      }
    }
    return missingGroups;
  }

  /** Forgets keys that a user has named in {@link KeyList#formatReleasedKey}. */
  void releaseGroups(List<Group> groups) throws SinkException {
    readEntries(groups, _ -> true);
    for (Group group : readSuspects(groups)) {
      // The key may have been written again since.
      if (requireNonNull(group.storedEntry).fieldsByTag().values().stream()
              .allMatch(field -> field.isEmpty() || group.requireFieldNames().contains(field))
          && !group.requireFieldNames().isEmpty()) {
        deleteRelease(group);
      } else {
        releaseGroup(group);
        shared.keyList().writeEntry(part, group, ListEntry.NONE);
      }
    }
  }

  /** Writes the entries for the state after the commit. */
  void updateEntries(List<Group> groups) throws SinkException {
    readEntries(groups, group -> group.hasDelete);
    ListEntry firstEntry = ListEntry.create(Map.of(layout.tag(), layout.fieldNames().getFirst()));
    for (Group group : groups) {
      ListEntry entry = group.revisedEntry == null ? group.storedEntry : group.revisedEntry;
      if (entry == null) {
        continue;
      }
      if (layout.isGrouped() && !entry.isListed() && group.values[0] != null) {
        shared.keyList().writeEntry(part, group, firstEntry);
      } else if (group.hasDelete
          || group.revisedEntry != null
          || group.isStaged
          || !entry.fieldsByTag().containsKey(layout.tag())) {
        shared.keyList().writeEntry(part, group, computeEntry(entry, group));
      }
    }
  }

  /** Stores the keys in a hash, because an error must not contain a value of a row. */
  SinkException reportMissingGroups() {
    KeySpace keySpace = options.keySpace();
    String reportKey =
        keySpace.formatMetadataKey("missing-keys", Integer.toString(keySpace.keyColumnCount()));
    CommandArguments command = new CommandArguments(Protocol.Command.HSET).add(reportKey);
    missingGroups.forEach(group -> command.add(group.key).add(""));
    client.getConnection().executeCommand(command);
    String acceptance =
        options.hasLockingWorkers()
            ? "HSET %s KEY 1".formatted(KeyList.formatReleasedKey(keySpace))
            : Stream.concat(
                    Stream.of(KeyList.formatListKey(keySpace)), shared.countsKeys().stream())
                .map("HDEL %s KEY"::formatted)
                .collect(Collectors.joining(" and "));
    return new SinkException(
        SinkException.Kind.REJECTED,
        "another client has deleted or expired hashes with aggregates, which HKEYS %s lists. Write their values again; or, to aggregate only later rows, run %s for each. Then run UNLINK %s"
            .formatted(reportKey, acceptance, reportKey),
        null);
  }

  private void readEntries(List<Group> groups, Predicate<Group> isNeeded) throws SinkException {
    List<Group> unread = new ArrayList<>();
    for (Group group : groups) {
      if (group.storedEntry == null && isNeeded.test(group)) {
        unread.add(group);
      }
    }
    shared.keyList().readEntries(client, unread, part);
  }

  /** Sets {@link Group#storedFieldNames}, and returns the groups that a user has released. */
  private Set<Group> readSuspects(List<Group> groups) throws SinkException {
    Set<Group> released = new HashSet<>();
    ReadBatch batch = new ReadBatch(client, null);
    batch.readMetadata(
        KeyList.formatReleasedKey(options.keySpace()),
        groups,
        (group, value) -> {
          if (value != null) {
            released.add(group);
          }
        });
    groups.forEach(batch::readFieldNames);
    batch.handleReplies();
    return released;
  }

  private void releaseGroup(Group group) {
    deleteRelease(group);
    group.revisedEntry = ListEntry.NONE;
    sumRules.resetCounts(part, group, shared.countsKeys());
  }

  private void deleteRelease(Group group) {
    part.deleteField(KeyList.formatReleasedKey(options.keySpace()).getBytes(UTF_8), group.key);
  }

  /**
   * Examines a key without any of this sink's fields. The replayed sinks whose fields are gone
   * leave its entry, and the key is missing if the field of any other sink is gone.
   */
  private void examineGroup(Group group, Map<String, byte[]> replayMarks) {
    boolean hasNoHash = group.requireFieldNames().isEmpty();
    Map<String, String> stored = requireNonNull(group.storedEntry).fieldsByTag();
    Map<String, String> remaining = new HashMap<>(stored);
    Set<String> obsoleteCountsKeys = new TreeSet<>();
    boolean isMissing = false;
    boolean wasReplayed = false;
    boolean wasCleared = false;
    for (Map.Entry<String, String> listed : stored.entrySet()) {
      String field = listed.getValue();
      boolean isDeleted =
          layout.fieldNames().contains(field)
              ? !sumRules.areAllFieldsNull(group)
              : !field.equals(ListEntry.NO_FIELD) && hasNoHash;
      byte[] mark =
          group.requireFieldNames().contains(field) || listed.getKey().equals(layout.tag())
              ? null
              : replayMarks.get(listed.getKey());
      if (mark != null && mark.length > 0) {
        remaining.remove(listed.getKey());
        obsoleteCountsKeys.addAll(ClearedWriters.unpackCountsKeys(mark));
        wasCleared = true;
      } else if (mark != null && isDeleted) {
        remaining.remove(listed.getKey());
        wasReplayed = true;
      } else {
        isMissing |= isDeleted;
      }
    }
    if (hasNoHash && (wasReplayed || (wasCleared && remaining.isEmpty()))) {
      obsoleteCountsKeys.addAll(shared.countsKeys());
    }
    sumRules.resetCounts(part, group, obsoleteCountsKeys);
    group.revisedEntry = ListEntry.create(remaining);
    if (isMissing) {
      missingGroups.add(group);
    }
  }

  private ListEntry computeEntry(ListEntry previous, Group group) {
    String ownField = layout.findField(group);
    Map<String, String> fieldsByTag = new HashMap<>(previous.fieldsByTag());
    if (layout.isGrouped()) {
      fieldsByTag.put(layout.tag(), ownField);
    }
    fieldsByTag.replaceAll(
        (_, field) -> {
          int column = layout.fieldNames().indexOf(field);
          return column >= 0 && group.values[column] == null ? ownField : field;
        });
    return layout.hasCounts() || !fieldsByTag.values().stream().allMatch(ListEntry.NO_FIELD::equals)
        ? ListEntry.create(fieldsByTag)
        : ListEntry.NONE;
  }
}
