package io.epochlog.testing;

import static java.util.Objects.requireNonNull;

import io.epochlog.core.row.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a seeded changelog for the tables of {@link KeyedTables}. Low ids are the busiest, and
 * only every third id is ever removed, so a wrong delete of another shows in its child row.
 */
public final class RandomChangelog {
  static final int KEY_COUNT = 600;

  /** One row of the log. Only a tombstone has no version. */
  public record Change(
      Operation operation,
      long id,
      @Nullable Long version,
      @Nullable Long amount,
      @Nullable String note) {
    /** Returns the row that each table has for {@code id} before the job starts. */
    static Change createInitial(long id) {
      return new Change(Operation.INSERT, id, 0L, 0L, null);
    }

    boolean isRetraction() {
      return operation == Operation.DELETE || operation == Operation.UPDATE_BEFORE;
    }
  }

  private final Random random;
  private final List<Change> changes = new ArrayList<>();
  private final Map<Long, Change> latestRowsById = new TreeMap<>();
  private final Set<Long> removedIds = new HashSet<>();
  private final Set<Long> formerIds = new HashSet<>();
  private final SequencedMap<Long, Change> delayedUpdatesById = new LinkedHashMap<>();
  private long lastVersion;
  private Operation oldKeyOperation = Operation.UPDATE_BEFORE;

  private RandomChangelog(long seed) {
    random = new Random(seed);
  }

  /** Returns the seeds 1 to {@code -Dchangelog.seeds}, or to {@code defaultCount}. */
  public static LongStream listSeeds(int defaultCount) {
    return LongStream.rangeClosed(1, Integer.getInteger("changelog.seeds", defaultCount));
  }

  /** Returns whether a changelog may remove {@code id}. */
  public static boolean isRemovable(long id) {
    return id % 3 == 0;
  }

  /** Returns changes with all four operations, with other keys between the halves of an update. */
  public static List<Change> generateWithRetractions(long seed, int minChangeCount) {
    return generateWithRetractions(seed, minChangeCount, Operation.UPDATE_BEFORE);
  }

  /** Returns such changes, in which a key change removes its old key by {@code oldKeyOperation}. */
  public static List<Change> generateWithRetractions(
      long seed, int minChangeCount, Operation oldKeyOperation) {
    RandomChangelog changelog = new RandomChangelog(seed);
    changelog.oldKeyOperation = oldKeyOperation;
    while (changelog.changes.size() < minChangeCount) {
      changelog.addAnyChange();
    }
    changelog.changes.addAll(changelog.delayedUpdatesById.values());
    return changelog.changes;
  }

  /** Returns inserts, and deletes that have only their key, as a Kafka topic holds them. */
  public static List<Change> generateWithTombstones(long seed, int changeCount) {
    RandomChangelog changelog = new RandomChangelog(seed);
    while (changelog.changes.size() < changeCount) {
      changelog.addValueOrTombstone();
    }
    return changelog.changes;
  }

  private void addValueOrTombstone() {
    long id = drawId();
    int choice = random.nextInt(10);
    if (choice < 2 && isRemovable(id)) {
      removedIds.add(id);
      changes.add(new Change(Operation.DELETE, id, null, null, null));
    } else if (choice == 2 && !removedIds.contains(id)) {
      changes.add(createStaleRow(Operation.INSERT, id));
    } else {
      changes.add(createLatestRow(Operation.INSERT, id));
    }
  }

  private void addAnyChange() {
    while (!delayedUpdatesById.isEmpty() && random.nextInt(delayedUpdatesById.size() + 4) > 3) {
      changes.add(delayedUpdatesById.pollFirstEntry().getValue());
    }
    long id = drawId();
    int choice = random.nextInt(12);
    if (choice == 0) {
      boolean deletes = isRemovable(id) && random.nextBoolean();
      changes.add(createStaleRow(deletes ? Operation.DELETE : Operation.INSERT, id));
    } else if (choice == 1 || removedIds.contains(id)) {
      addUpsert(random.nextBoolean() ? Operation.INSERT : Operation.UPDATE_AFTER, id);
    } else if (choice == 2 && isRemovable(id)) {
      addRetraction(Operation.DELETE, id);
    } else if (choice == 3 && isRemovable(id)) {
      addKeyChange(id);
    } else {
      addRetraction(Operation.UPDATE_BEFORE, id);
      delayedUpdatesById.put(id, createLatestRow(Operation.UPDATE_AFTER, id));
    }
  }

  private void addKeyChange(long oldId) {
    addRetraction(oldKeyOperation, oldId);
    formerIds.add(oldId);
    addUpsert(Operation.UPDATE_AFTER, drawId());
  }

  /**
   * The old id of a key change returns with an INSERT. An UPDATE_AFTER would complete an update or
   * follow a delete, depending on the time between the two.
   */
  private void addUpsert(Operation operation, long id) {
    changes.add(createLatestRow(formerIds.remove(id) ? Operation.INSERT : operation, id));
  }

  private void addRetraction(Operation operation, long id) {
    Change row = latestRowsById.getOrDefault(id, Change.createInitial(id));
    removedIds.add(id);
    changes.add(new Change(operation, id, row.version(), row.amount(), row.note()));
  }

  /** Completes the id's open update, so that the caller's change follows it. */
  private long drawId() {
    long id = (long) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
    Change delayed = delayedUpdatesById.remove(id);
    if (delayed != null) {
      changes.add(delayed);
    }
    return id;
  }

  private Change createLatestRow(Operation operation, long id) {
    Change row = drawRow(operation, id, ++lastVersion);
    latestRowsById.put(id, row);
    removedIds.remove(id);
    return row;
  }

  private Change createStaleRow(Operation operation, long id) {
    Change latest = latestRowsById.getOrDefault(id, Change.createInitial(id));
    return drawRow(operation, id, requireNonNull(latest.version()) - 1);
  }

  private Change drawRow(Operation operation, long id, long version) {
    return new Change(
        operation,
        id,
        version,
        random.nextInt(8) == 0 ? null : Long.valueOf(random.nextInt()),
        random.nextBoolean() ? null : "note-" + changes.size());
  }
}
