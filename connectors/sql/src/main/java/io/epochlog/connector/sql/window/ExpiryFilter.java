package io.epochlog.connector.sql.window;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Turns the output of one connection's query into the rows that its target stores. It drops and
 * counts the rows that are too old or far in the future, and appends the others to their windows.
 * Not thread-safe.
 */
public final class ExpiryFilter {
  private final ExpiryRule rule;
  private final ExpiryContext context;
  private final boolean samplesCompactions;
  private long horizon;
  private long targetTime;
  private long expiredRowCount;
  private long futureRowCount;

  /**
   * Creates a filter, which needs {@link #setTimes} before the first row.
   *
   * @param samplesCompactions whether some rows get {@link WindowLayout#COMPACTION_DUE}, because a
   *     commit does not learn their length
   */
  public ExpiryFilter(ExpiryRule rule, ExpiryContext context, boolean samplesCompactions) {
    this.samplesCompactions = samplesCompactions;
    this.rule = rule;
    this.context = context;
  }

  public long getHorizon() {
    return horizon;
  }

  /** Returns the horizon of a target without rows, in which it deletes nothing. */
  public long computeFirstHorizon(long now) {
    return rule.computeHorizon(now, context.getCoordinatorTime());
  }

  /** Returns the horizon that the target may have when its clock is at {@code now}. */
  public long computeNextHorizon(long now) {
    return rule.computeHorizon(now, context.getCommittedTime());
  }

  /** {@code storedHorizon} must be committed in the target, whose clock is at {@code now}. */
  public void setTimes(long storedHorizon, long now) {
    horizon = storedHorizon;
    targetTime = now;
  }

  /** Returns at most one row for each of {@code rows}, with its position. */
  public RowBatch convertRows(RowBatch rows) {
    int[] selected = selectRows(rows, /* isCombined= */ false);
    if (rule.windows().isPresent()) {
      return new BucketEncoder(rule, horizon, samplesCompactions).encodeRows(rows, selected);
    }
    if (selected.length == rows.getRowCount()) {
      return rows;
    }
    RowBatch copy = new RowBatch(rows.getSchema());
    copy.setEpoch(rows.getEpoch());
    appendRows(rows, selected, copy);
    return copy;
  }

  /**
   * Returns the changes of the stored rows.
   *
   * @param mergesVnodes whether one change may stand for those of several vnodes
   */
  public ChangeBatch convertChanges(ChangeBatch changes, boolean mergesVnodes) {
    RowBatch rows = changes.getRows();
    int[] selected = selectRows(rows, /* isCombined= */ true);
    if (rule.windows().isPresent()) {
      return new BucketEncoder(rule, horizon, samplesCompactions)
          .encodeChanges(changes, selected, mergesVnodes);
    }
    if (selected.length == rows.getRowCount()) {
      return changes;
    }
    ChangeBatch copy = new ChangeBatch(rows.getSchema());
    appendRows(rows, selected, copy.getRows());
    for (int row = 0; row < selected.length; row++) {
      copy.setEpoch(row, changes.getEpoch(selected[row]));
      for (int column = 0; column < rows.getSchema().getColumnCount(); column++) {
        BigDecimal sum = changes.findWideSum(column, selected[row]);
        if (sum != null) {
          copy.setWideSum(column, row, sum);
        }
      }
    }
    return copy;
  }

  /** Reports the counts of a transaction that has committed. */
  public void reportCounts() {
    context.recordUntimelyRows(expiredRowCount, futureRowCount);
    discardCounts();
  }

  /** Forgets the counts of a transaction that was rolled back. */
  public void discardCounts() {
    expiredRowCount = 0;
    futureRowCount = 0;
  }

  private int[] selectRows(RowBatch rows, boolean isCombined) {
    ColumnVector times = rows.getColumn(rule.timeIndex());
    long oldestTime = rule.computeOldestTime(horizon);
    long newestTime =
        Math.max(targetTime, context.getCoordinatorTime().getEpochSecond())
            + rule.getFutureSeconds();
    int[] selected = new int[rows.getRowCount()];
    int selectedCount = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      // Without windows, null is a group of its own, which never expires.
      boolean isNull = times.isNull(row);
      boolean isExpired =
          isNull ? rule.windows().isPresent() : ExpiryRule.readTime(times, row) < oldestTime;
      boolean isFuture = !isNull && ExpiryRule.readTime(times, row) > newestTime;
      if (isExpired) {
        expiredRowCount += countRows(rows, row, isCombined);
      } else if (isFuture) {
        futureRowCount += countRows(rows, row, isCombined);
      }
      if (!isExpired && (!isFuture || rule.keepsFutureRows())) {
        selected[selectedCount++] = row;
      }
    }
    return Arrays.copyOf(selected, selectedCount);
  }

  private long countRows(RowBatch rows, int row, boolean isCombined) {
    return isCombined && rule.rowCountIndex() >= 0
        ? Math.abs(rows.getColumn(rule.rowCountIndex()).getLong(row))
        : 1;
  }

  private static void appendRows(RowBatch source, int[] selected, RowBatch target) {
    for (int row : selected) {
      target.appendRows(source, row, row + 1);
    }
  }
}
