package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/** Reads the keys of some changes, merges the changes into them, and plans the writes. */
final class PartPlanner {
  private final Jedis client;
  private final ValkeyOptions options;
  private final RowLayout layout;
  private final @Nullable ChangeFilter filter;
  private final List<Change> changes;
  private final Map<ByteString, Group> groupsByKey;

  /** The group of each of {@link #changes}. */
  private final List<Group> changeGroups;

  private final CommitPart part;
  private @Nullable DeletionGuard stoppingGuard;

  PartPlanner(
      Jedis client,
      ValkeyOptions options,
      RowLayout layout,
      @Nullable ChangeFilter filter,
      List<Change> changes) {
    this.client = client;
    this.options = options;
    this.layout = layout;
    this.filter = filter;
    this.changes = changes;
    groupsByKey = LinkedHashMap.newLinkedHashMap(changes.size());
    changeGroups = new ArrayList<>(changes.size());
    changes.forEach(change -> changeGroups.add(addGroup(change.key())));
    part = new CommitPart(options.keySpace(), groupsByKey.size());
  }

  Group addGroup(ByteString key) {
    return groupsByKey.computeIfAbsent(
        key, _ -> new Group(key.toByteArray(), layout.getColumnCount()));
  }

  List<Group> listGroups() {
    return new ArrayList<>(groupsByKey.values());
  }

  List<Group> listGroups(Predicate<ByteString> isSelected) {
    return new ArrayList<>(Maps.filterKeys(groupsByKey, isSelected::test).values());
  }

  CommitPart getPart() {
    return part;
  }

  /** Adds the reads of the groups that are not staged. The caller handles the replies. */
  ReadBatch addReads(ReadBatch batch, SharedState shared) {
    List<Group> groups = listGroups();
    groups.removeIf(group -> group.isStaged);
    if (layout.isGrouped()) {
      requestValues(batch, groups, shared);
      shared.keyList().addReads(batch, groups);
    } else {
      requestFieldNames(batch, groups, shared);
    }
    if (filter != null) {
      batch.readMetadata(
          filter.getStatesKey(), groups, (group, state) -> group.filterState = state);
    }
    return batch;
  }

  /** Plans the writes of the changes, once the replies of {@link #addReads} are handled. */
  void planChanges(SharedState shared) throws SinkException {
    List<Change> selected = changes;
    List<Group> selectedGroups = changeGroups;
    if (filter != null && !changes.isEmpty()) {
      selected = selectChanges(filter);
      selectedGroups = Lists.transform(selected, change -> addGroup(change.key()));
    }
    List<Group> changedGroups = new ArrayList<>();
    for (Group group : selectedGroups) {
      if (!group.isChanged) {
        group.isChanged = true;
        changedGroups.add(group);
      }
    }
    SumRules sumRules = new SumRules(layout, shared);
    DeletionGuard guard = new DeletionGuard(client, options, sumRules, part);
    if (!guard.findMissingGroups(changedGroups).isEmpty()) {
      stoppingGuard = guard;
      throw new SinkException(SinkException.Kind.REJECTED, "hashes are missing", null);
    }
    for (int index = 0; index < selected.size(); index++) {
      if (layout.isGrouped()) {
        mergeChange(selectedGroups.get(index), selected.get(index), sumRules);
      } else {
        replaceValues(selectedGroups.get(index), selected.get(index));
      }
    }
    for (Group group : changedGroups) {
      if (!layout.isGrouped() && !group.hasDelete) {
        deleteNullFields(group);
      }
      updateStatistics(group);
    }
    guard.updateEntries(changedGroups);
    for (Group group : changedGroups) {
      part.setFields(group.key, layout.fields(), group.values);
      if (layout.hasCounts()) {
        part.setMetadata(layout.countsKey(), group.key, layout.joinCounts(group));
      }
    }
  }

  /** Plans to forget the groups, which a user has deleted on purpose. */
  void planReleases(SharedState shared) throws SinkException {
    new DeletionGuard(client, options, new SumRules(layout, shared), part)
        .releaseGroups(listGroups());
  }

  /** Completes a failure of {@link #planChanges}, once its reads are known to be consistent. */
  SinkException reportFailure(SinkException failure) {
    return stoppingGuard == null ? failure : stoppingGuard.reportMissingGroups();
  }

  private void requestValues(ReadBatch batch, List<Group> groups, SharedState shared) {
    List<CountLayouts.Location> locations = shared.otherCounts();
    List<byte[]> fields = new ArrayList<>(layout.fields());
    List<Integer> fieldLocationIndexes = new ArrayList<>();
    ListMultimap<String, Integer> locationIndexesByKey = ArrayListMultimap.create();
    for (int index = 0; index < locations.size(); index++) {
      CountLayouts.Location location = locations.get(index);
      if (location.countsKey() == null) {
        fields.add(requireNonNull(location.field()).getBytes(UTF_8));
        fieldLocationIndexes.add(index);
      } else {
        locationIndexesByKey.put(location.countsKey(), index);
      }
    }
    int fieldCount = layout.fields().size();
    for (Group group : groups) {
      group.otherCounts = new byte[locations.size()][];
      batch.readFields(
          group.key,
          fields,
          values -> {
            for (int index = 0; index < values.size(); index++) {
              if (index < fieldCount) {
                group.values[index] = (byte[]) values.get(index);
              } else {
                group.otherCounts[fieldLocationIndexes.get(index - fieldCount)] =
                    (byte[]) values.get(index);
              }
            }
          });
    }
    for (String countsKey : locationIndexesByKey.keySet()) {
      batch.readMetadata(
          countsKey,
          groups,
          (group, text) -> {
            List<byte[]> counts = RowLayout.splitCounts(text);
            for (int index : locationIndexesByKey.get(countsKey)) {
              group.otherCounts[index] =
                  Iterables.get(counts, locations.get(index).position() - 1, null);
            }
          });
    }
    if (layout.hasCounts()) {
      batch.readMetadata(layout.countsKey(), groups, this::assignCounts);
    }
  }

  /**
   * The names only spare a row with nulls the deletion of absent fields. The commit script could
   * not compare them.
   */
  private void requestFieldNames(ReadBatch batch, List<Group> groups, SharedState shared) {
    Set<Group> withNulls = new HashSet<>();
    for (int index = 0; index < changes.size() && !shared.comparesReads(); index++) {
      if (!changes.get(index).isRetraction() && changes.get(index).values().contains(null)) {
        withNulls.add(changeGroups.get(index));
      }
    }
    for (Group group : groups) {
      if (withNulls.contains(group)) {
        batch.readFieldNames(group);
      } else {
        batch.checkType(group);
      }
    }
  }

  private void assignCounts(Group group, byte @Nullable [] text) {
    List<byte[]> counts = RowLayout.splitCounts(text);
    int fieldCount = layout.fields().size();
    for (int column = fieldCount; column < group.values.length; column++) {
      group.values[column] = Iterables.get(counts, column - fieldCount, null);
    }
  }

  private List<Change> selectChanges(ChangeFilter changeFilter) throws SinkException {
    Map<ByteString, ByteString> states =
        Maps.transformValues(
            groupsByKey,
            group ->
                group.filterState == null
                    ? ByteString.EMPTY
                    : ByteString.copyFrom(group.filterState));
    ChangeFilter.Selection selection =
        changeFilter.selectChanges(
            client,
            changes,
            new ChangeFilter.KeyStates(
                states, Maps.filterValues(groupsByKey, group -> group.isStaged).keySet()));
    String statesKey = changeFilter.getStatesKey();
    selection
        .nextStates()
        .forEach(
            (key, state) -> {
              Group group = addGroup(key);
              group.filterState = state.toByteArray();
              part.setMetadata(statesKey, group.key, group.filterState);
            });
    for (ByteString key : selection.movedKeys()) {
      part.setMetadata(
          PositionFilter.formatMovedKey(options.keySpace(), changeFilter.logId()),
          key.toByteArray(),
          new byte[0]);
    }
    return selection.changes();
  }

  private void replaceValues(Group group, Change change) {
    if (change.isRetraction()) {
      part.deleteKey(group.key);
      Arrays.fill(group.values, null);
      group.hasDelete = true;
      group.revisedEntry = ListEntry.NONE;
      return;
    }
    change.values().toArray(group.values);
  }

  /** Deletes the fields of an upsert's nulls, unless they are known to be absent. */
  private void deleteNullFields(Group group) {
    List<byte[]> fields = new ArrayList<>();
    for (int column = 0; column < group.values.length; column++) {
      if (group.values[column] == null
          && (group.storedFieldNames == null
              || group.storedFieldNames.contains(layout.fieldNames().get(column)))) {
        fields.add(layout.fields().get(column));
      }
    }
    if (!fields.isEmpty()) {
      part.deleteFields(group.key, fields);
      group.hasDelete = true;
    }
  }

  private void updateStatistics(Group group) throws SinkException {
    try {
      for (int column : layout.dependentFields().updateStatistics(group.values)) {
        part.deleteField(group.key, layout.fields().get(column));
        group.hasDelete = true;
      }
    } catch (NumberFormatException _) {
      throw createTypeError("with a count or a sum");
    }
  }

  private SinkException createTypeError(String fieldName) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        "field %s of a key with the prefix %s has a value of another type"
            .formatted(fieldName, options.keySpace().prefix()),
        null);
  }

  private void mergeChange(Group group, Change change, SumRules sumRules) throws SinkException {
    layout.dependentFields().mergeOrderedValues(group.values, change.values());
    for (int column = 0; column < group.values.length; column++) {
      byte[] stored = group.values[column];
      byte[] value = change.values().get(column);
      if (value != null) {
        group.values[column] =
            stored == null ? value : layout.mergers().get(column).mergeValue(stored, value);
        if (group.values[column] == null) {
          throw createTypeError(
              column < layout.fieldNames().size()
                  ? layout.fieldNames().get(column)
                  : "of internal counts");
        }
      }
    }
    for (RowLayout.CountedSum sum : layout.sums()) {
      byte[] value = group.values[sum.column()];
      boolean isNull = NumberText.isZero(value) && sumRules.hasOnlyNulls(group, sum);
      if (isNull && value != null) {
        part.deleteField(group.key, layout.fields().get(sum.column()));
        group.hasDelete = true;
        group.values[sum.column()] = null;
      } else if (!isNull && value == null) {
        group.values[sum.column()] = NumberText.formatInteger(0);
      }
    }
  }
}
