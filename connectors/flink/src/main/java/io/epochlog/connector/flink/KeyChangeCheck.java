package io.epochlog.connector.flink;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides whether the {@code UPDATE_BEFORE} records that have timed out belong to key changes. A
 * key change has an unpaired {@code UPDATE_AFTER} in some subtask, in the same interval between
 * barriers or a later one. A stalled source has none, and neither has a filtered update.
 *
 * <p>Second halves are assigned to the newest records, or a flow of key changes would explain a
 * stalled update. While the halves in the input are adjacent, their tags name the record instead.
 */
final class KeyChangeCheck {
  /** The records of one interval that any {@link UpdatePairer} holds. */
  private static final class HeldRecords {
    long heldCount;

    /** The records for which no {@code UPDATE_AFTER} of any key has arrived. */
    long unexplainedCount;

    /** Set if the input had more second halves than first, since they then prove no key change. */
    boolean isAmbiguous;
  }

  private final NavigableMap<Long, HeldRecords> heldRecordsByInterval = new TreeMap<>();
  private final NavigableMap<Long, List<byte[]>> reportsByBarrierId = new TreeMap<>();

  /** The held records that the {@code UPDATE_AFTER} with their tag has not followed yet. */
  private final Map<Long, Long> intervalsByOpenTag = new HashMap<>();

  private boolean hasDistantHalves;

  /** The first halves that were saved while the job had no upsert sink, and lack their second. */
  private long unheldBeforeCount;

  /** Restores a result of {@link #toState}. */
  void restoreState(long[] state) {
    HeldRecords held = getHeldRecords(UpdateReport.RESTORED_INTERVAL);
    held.heldCount = state[0];
    held.unexplainedCount = state[1];
    held.isAmbiguous = state[2] != 0;
    unheldBeforeCount = state.length > 3 ? state[3] : 0;
  }

  long[] toState() {
    Collection<HeldRecords> all = heldRecordsByInterval.values();
    return new long[] {
      all.stream().mapToLong(held -> held.heldCount).sum(),
      all.stream().mapToLong(held -> held.unexplainedCount).sum(),
      all.stream().filter(held -> held.isAmbiguous).count(),
      unheldBeforeCount
    };
  }

  void addReport(long barrierId, byte[] report) {
    reportsByBarrierId.computeIfAbsent(barrierId, unused -> new ArrayList<>()).add(report);
  }

  /** Applies the reports up to {@code barrierId}. Returns false if an update could be a delete. */
  boolean tryApplyReports(long barrierId) {
    UpdateReport total = new UpdateReport();
    Map<Long, List<byte[]>> dueReports = reportsByBarrierId.headMap(barrierId, true);
    dueReports.values().forEach(reports -> reports.forEach(total::addSerialized));
    dueReports.clear();

    hasDistantHalves |= total.hasDistantHalves;
    unheldBeforeCount += total.unheldBeforeCount;
    long completedUnheldCount = Math.min(unheldBeforeCount, total.unpairedAfterCount);
    unheldBeforeCount -= completedUnheldCount;
    long unpairedAfterCount = total.unpairedAfterCount - completedUnheldCount;
    for (long interval : total.countsByInterval.keySet()) {
      UpdateReport.Counts counts = total.getCounts(interval);
      HeldRecords held = getHeldRecords(interval);
      held.heldCount += counts.arrivedCount - counts.emittedCount;
      held.unexplainedCount += counts.arrivedCount;
      // A record that was explained already is completed when another row takes over its key.
      unpairedAfterCount += explainRecords(interval, counts.completedCount);
    }
    unpairedAfterCount -= explainAdjacentRecords(total, completedUnheldCount > 0);
    unpairedAfterCount += explainReusedKeys(total);
    if (explainRecords(Long.MAX_VALUE, unpairedAfterCount) > 0) {
      heldRecordsByInterval.values().forEach(held -> held.isAmbiguous = true);
    }
    boolean isSafe = true;
    for (long interval : total.countsByInterval.keySet()) {
      HeldRecords held = getHeldRecords(interval);
      isSafe &=
          total.getCounts(interval).expiredCount == 0
              || (held.unexplainedCount == 0 && !held.isAmbiguous);
    }
    heldRecordsByInterval.values().removeIf(held -> held.heldCount <= 0);
    intervalsByOpenTag.values().retainAll(heldRecordsByInterval.keySet());
    return isSafe;
  }

  /**
   * Assigns second halves to the records that they directly followed, and returns their number. It
   * assigns none if {@code completesUnheldRecord}, since any of them could be that record's.
   */
  private long explainAdjacentRecords(UpdateReport total, boolean completesUnheldRecord) {
    if (hasDistantHalves) {
      return 0;
    }
    total.countsByInterval.forEach(
        (interval, counts) ->
            counts.heldTags.forEach(tag -> intervalsByOpenTag.put(tag, interval)));
    if (completesUnheldRecord) {
      total.unpairedAfterTags.forEach(intervalsByOpenTag::remove);
      return 0;
    }
    long explainedCount =
        total.leadingAfterCount
            - explainRecords(UpdateReport.RESTORED_INTERVAL, total.leadingAfterCount);
    for (long tag : total.unpairedAfterTags) {
      explainedCount += tryExplainRecord(tag) ? 1 : 0;
    }
    return explainedCount;
  }

  /**
   * Assigns the second halves that followed a held record with another tag, and returns the rest.
   * One completes that record only if the record may still lack its own second half.
   */
  private long explainReusedKeys(UpdateReport total) {
    long remainingCount = 0;
    for (long interval : total.countsByInterval.keySet()) {
      for (List<Long> tags : Lists.partition(total.getCounts(interval).reusedKeyTags, 2)) {
        if (hasDistantHalves || intervalsByOpenTag.remove(tags.get(0)) != null) {
          remainingCount += explainRecords(interval, 1);
        } else if (!tryExplainRecord(tags.get(1))) {
          remainingCount++;
        }
      }
    }
    return remainingCount;
  }

  private boolean tryExplainRecord(long tag) {
    Long interval = intervalsByOpenTag.remove(tag);
    if (interval == null || getHeldRecords(interval).unexplainedCount == 0) {
      return false;
    }
    getHeldRecords(interval).unexplainedCount--;
    return true;
  }

  /**
   * Assigns second halves to records up to {@code lastInterval}, newest first. Returns the rest.
   */
  private long explainRecords(long lastInterval, long afterCount) {
    long remainingCount = afterCount;
    for (HeldRecords held :
        heldRecordsByInterval.headMap(lastInterval, true).descendingMap().values()) {
      long explainedCount = Math.min(remainingCount, held.unexplainedCount);
      held.unexplainedCount -= explainedCount;
      remainingCount -= explainedCount;
    }
    return remainingCount;
  }

  private HeldRecords getHeldRecords(long interval) {
    return heldRecordsByInterval.computeIfAbsent(interval, unused -> new HeldRecords());
  }
}
