package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * The replayed writers of those jobs of which no listed field remains. Their internal counts are
 * obsolete, also for a null sum, which has no field to delete.
 *
 * @param exclusiveCountsKeys the hashes of counts that no present sink uses, and no ended one with
 *     fields
 */
record ClearedWriters(List<RecordedWriter> writers, List<String> exclusiveCountsKeys) {
  static final ClearedWriters NONE = new ClearedWriters(List.of(), List.of());

  /** Compares the input of the claiming sink with that of an ended one. */
  interface InputCheck {
    boolean repeatsInput(RecordedWriter writer) throws SinkException, IOException;
  }

  /** The tags of the sinks with a list entry that names no field, any field, or an existing one. */
  private record ListedTags(
      Set<String> withoutField, Set<String> withField, Set<String> existing) {}

  /** Only the input shows whether a job is loaded again if all its sums were null. */
  static ClearedWriters findClearedWriters(
      Jedis client,
      KeySpace keySpace,
      List<RecordedWriter> replayed,
      InputCheck inputCheck,
      Consumer<String> stepListener)
      throws SinkException, IOException {
    List<RecordedWriter> candidates = new ArrayList<>();
    for (RecordedWriter writer : replayed) {
      // A later sink has taken over the hashes of counts that an earlier mark names.
      if (writer.getKeySpace().equals(keySpace)
          && client.hstrlen(KeyList.formatReplayedKey(keySpace), formatTag(writer)) == 0) {
        candidates.add(writer);
      }
    }
    List<RecordedWriter> remaining = RecordedWriter.readWriters(client, keySpace);
    // A cleared writer without counts is marked too, so that its keys keep those of the others.
    if (candidates.isEmpty() || readCountsKeys(client, remaining).isEmpty()) {
      return NONE;
    }
    ListedTags tags = scanList(client, keySpace, listTags(replayed), stepListener);
    List<RecordedWriter> cleared = new ArrayList<>();
    for (RecordedWriter writer : candidates) {
      List<String> jobTags =
          listTags(
              replayed.stream()
                  .filter(other -> other.record().getLogId().equals(writer.record().getLogId()))
                  .toList());
      if (Collections.disjoint(jobTags, tags.existing)
          && (!Collections.disjoint(jobTags, tags.withField)
              || (!Collections.disjoint(jobTags, tags.withoutField)
                  && inputCheck.repeatsInput(writer)))) {
        cleared.add(writer);
      }
    }
    remaining.removeIf(
        writer -> replayed.contains(writer) && !tags.existing.contains(formatTag(writer)));
    Set<String> exclusiveKeys = readCountsKeys(client, cleared);
    exclusiveKeys.removeAll(readCountsKeys(client, remaining));
    return new ClearedWriters(cleared, List.copyOf(exclusiveKeys));
  }

  /** {@link DeletionGuard} resets the counts of each of their keys at its next row. */
  void markCleared(Transaction transaction) {
    for (RecordedWriter writer : writers) {
      transaction.hset(
          KeyList.formatReplayedKey(writer.getKeySpace()).getBytes(UTF_8),
          formatTag(writer).getBytes(UTF_8),
          MessagePack.packValues(exclusiveCountsKeys));
    }
  }

  /** Returns the {@link #exclusiveCountsKeys} of a mark that {@link #markCleared} has stored. */
  static List<String> unpackCountsKeys(byte[] mark) {
    return ((List<?>) requireNonNull(MessagePack.unpackValues(mark).getFirst()))
        .stream().map(name -> new String((byte[]) name, UTF_8)).toList();
  }

  private static Set<String> readCountsKeys(Jedis client, List<RecordedWriter> writers)
      throws IOException {
    Set<String> keys = new HashSet<>();
    for (RecordedWriter writer : writers) {
      keys.addAll(CountLayouts.readCountsKeys(client, writer));
    }
    return keys;
  }

  private static ListedTags scanList(
      Jedis client, KeySpace keySpace, List<String> tags, Consumer<String> stepListener)
      throws SinkException {
    ListedTags found = new ListedTags(new HashSet<>(), new HashSet<>(), new HashSet<>());
    KeyList list = KeyList.openForReads(client, keySpace);
    for (ListEntry entry : list.scanEntries(client, stepListener)) {
      entry
          .fieldsByTag()
          .forEach(
              (tag, field) ->
                  (field.equals(ListEntry.NO_FIELD) ? found.withoutField : found.withField)
                      .add(tag));
    }
    found.withField.retainAll(tags);
    Iterator<List<byte[]>> pages = ServerChecks.scanKeys(client, keySpace, stepListener);
    while (!found.existing.containsAll(found.withField) && pages.hasNext()) {
      List<Group> groups = pages.next().stream().map(key -> new Group(key, 0)).toList();
      list.readEntries(client, groups, null);
      groups =
          groups.stream().filter(group -> requireNonNull(group.storedEntry).isListed()).toList();
      ReadBatch batch = new ReadBatch(client, null);
      groups.forEach(batch::readFieldNames);
      batch.handleReplies();
      for (Group group : groups) {
        found.existing.addAll(
            Maps.filterValues(
                    requireNonNull(group.storedEntry).fieldsByTag(),
                    group.requireFieldNames()::contains)
                .keySet());
      }
    }
    return found;
  }

  private static List<String> listTags(List<RecordedWriter> writers) {
    return writers.stream().map(ClearedWriters::formatTag).toList();
  }

  private static String formatTag(RecordedWriter writer) {
    return KeyList.formatTag(writer.record().getSinkId());
  }
}
