package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.window.Buckets;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.WindowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import redis.clients.jedis.Jedis;

/** Plans the compaction or the removal of locked keys. It leaves the fields of other writers. */
record KeySweep(Jedis client, ExpiryRule rule, RowLayout layout, long horizon) {
  /** Those of the {@link RowLayout}, and the history. */
  static final List<byte[]> WINDOW_FIELDS =
      Script.encodeStrings(
          List.of(WindowLayout.BUCKETS, WindowLayout.SWEEP_TIME, WindowLayout.HISTORY));

  private static final Logger LOG = LoggerFactory.getLogger(KeySweep.class);

  /** Without windows, all {@code groups} have expired. */
  void planWrites(List<Group> groups, CommitPart part, SharedState shared) throws SinkException {
    List<Group> expired = rule.windows().isPresent() ? compactGroups(groups, part) : groups;
    shared.keyList().readEntries(client, expired, part);
    for (Group group : expired) {
      part.deleteFields(group.key, rule.windows().isPresent() ? WINDOW_FIELDS : layout.fields());
      new SumRules(layout, shared).resetCounts(part, group, listCountsKeys(shared));
      Map<String, String> otherFields =
          Maps.filterEntries(
              requireNonNull(group.storedEntry).fieldsByTag(),
              entry ->
                  !entry.getKey().equals(layout.tag())
                      && !entry.getValue().equals(ListEntry.NO_FIELD)
                      && !layout.fieldNames().contains(entry.getValue()));
      shared.keyList().writeEntry(part, group, ListEntry.create(otherFields));
    }
  }

  /** Returns the groups that have no bucket left. */
  private List<Group> compactGroups(List<Group> groups, CommitPart part) throws SinkException {
    List<Group> expired = new ArrayList<>();
    ReadBatch batch = new ReadBatch(client, part);
    for (Group group : groups) {
      // A hash that another client has deleted stays listed, so that its next row stops the sink.
      if (group.values[0] != null) {
        batch.readFields(
            group.key,
            WINDOW_FIELDS.subList(2, 3),
            history -> {
              if (!compactGroup(group, MessagePack.decodeString(history.getFirst()), part)) {
                expired.add(group);
              }
            });
      }
    }
    batch.handleReplies();
    return expired;
  }

  private boolean compactGroup(Group group, @Nullable String history, CommitPart part) {
    Buckets buckets = new Buckets(rule.windows().orElseThrow(), horizon);
    try {
      buckets.addText(history).addText(MessagePack.decodeString(group.values[0]));
    } catch (IllegalArgumentException e) {
      LOG.warn("a key is not compacted: {}", e.getMessage());
      return true;
    }
    if (!buckets.isEmpty()) {
      byte[][] values = {
        new byte[0],
        NumberText.formatInteger(buckets.computeSweepTime()),
        buckets.formatText().getBytes(UTF_8)
      };
      part.setFields(group.key, WINDOW_FIELDS, values);
    }
    return !buckets.isEmpty();
  }

  /** Returns the hashes in which any sink counts the values of this one's sums. */
  private Set<String> listCountsKeys(SharedState shared) {
    return Stream.concat(
            Stream.of(layout.countsKey()).filter(_ -> layout.hasCounts()),
            shared.otherCounts().stream().map(CountLayouts.Location::countsKey))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }
}
