package io.epochlog.simulation.model;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A source whose replay has the same number of rows as the first attempt, and other contents. */
public final class SimulatedSource {
  /** Marks the exceptions that the simulation throws on purpose. */
  public static final String INJECTED_FAULT = "injected fault";

  public static final int MAX_PADDING_BYTES = 3000;

  /** A worker reports the class of a source's exception, and not its message. */
  public static final class InjectedPollException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    InjectedPollException() {
      super(INJECTED_FAULT);
    }
  }

  private static final double LARGE_ROW_PROBABILITY = 0.02;

  private final World world;
  private final Draws draws;
  private final boolean canAddSplits;

  private final List<SourceRow> rows = new ArrayList<>();
  private final List<Integer> offeredRowCounts = new ArrayList<>();
  private final Table<Integer, Integer, SourceRow> lastRowsBySplitAndPosition =
      HashBasedTable.create();
  private double failureProbability;
  private int maxPaddingBytes = MAX_PADDING_BYTES;
  private int fixedPaddingBytes;
  private int maxRowsPerSecond = Integer.MAX_VALUE;
  private boolean ended;

  SimulatedSource(World world, int splitCount) {
    this.world = world;
    this.draws = world.getDraws();
    this.canAddSplits = draws.drawChance(0.3);

    IntStream.range(0, splitCount).forEach(_ -> offeredRowCounts.add(0));
  }

  /** Returns the id of the last row before {@code offset}, or {@link SourceRow#NONE}. */
  public static int parseOffset(ByteString offset) {
    return offset.isEmpty() ? SourceRow.NONE : Ints.fromByteArray(offset.toByteArray());
  }

  /** Makes rows available in a random split; low splits get the most. */
  public void offerRows(int rowCount) {
    if (!ended) {
      offerRows(draws.drawInt(0, draws.drawInt(0, offeredRowCounts.size() - 1)), rowCount);
    }
  }

  /** Makes rows available in one split. */
  public void offerRows(int splitIndex, int rowCount) {
    offeredRowCounts.set(splitIndex, offeredRowCounts.get(splitIndex) + rowCount);
  }

  /** Returns the number of a split's rows that precede {@code offset}. */
  public int countRowsBefore(ByteString offset) {
    return offset.isEmpty() || parseOffset(offset) < 0
        ? 0
        : rows.get(parseOffset(offset)).position() + 1;
  }

  /** Gives every later row the same size. */
  public void setFixedPaddingBytes(int byteCount) {
    fixedPaddingBytes = byteCount;
  }

  /** Adds a split, if this source is of the kind that finds splits later. */
  public void addSplit() {
    if (canAddSplits && !ended) {
      offeredRowCounts.add(0);
    }
  }

  /** Makes each split end after the rows that it has now, unless splits can be added. */
  public void endInput() {
    ended = !canAddSplits;
  }

  /** Returns whether {@link #endInput} has taken effect. */
  public boolean hasEnded() {
    return ended;
  }

  public void setMaxPaddingBytes(int maxPaddingBytes) {
    this.maxPaddingBytes = maxPaddingBytes;
  }

  /** Limits the rows that each worker can read, as its processor would. */
  public void setMaxRowsPerSecond(int rowsPerSecond) {
    maxRowsPerSecond = rowsPerSecond;
  }

  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  public long getOfferedRowCount() {
    return offeredRowCounts.stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the rows of all attempts, indexed by id. */
  public List<SourceRow> getProducedRows() {
    return rows;
  }

  /** Lists the ids of the splits. */
  public List<String> discoverSplits() {
    return IntStream.range(0, offeredRowCounts.size()).mapToObj(Integer::toString).toList();
  }

  /** Creates a reader for an outside engine. */
  public SourceReader createReader(List<Split> splits) {
    return createView(() -> false).createReader(splits);
  }

  /** Returns this source for one worker, on which polls fail while {@code isUnreachable}. */
  Source createView(BooleanSupplier isUnreachable) {
    WorkerRate rate = new WorkerRate();
    return new Source() {
      @Override
      public List<String> discoverSplits() {
        return SimulatedSource.this.discoverSplits();
      }

      @Override
      public boolean canAddSplits() {
        return canAddSplits;
      }

      @Override
      public SourceReader createReader(List<Split> splits) {
        return new Reader(splits.stream().map(Cursor::new).toList(), isUnreachable, rate);
      }
    };
  }

  private final class Cursor {
    private final String splitId;
    private final int splitIndex;
    private final VnodeRange vnodes;
    private int lastRowId;

    Cursor(Split split) {
      splitId = split.id();
      splitIndex = Integer.parseInt(splitId);
      vnodes = split.vnodes();
      lastRowId = parseOffset(split.offset());
    }

    int getPosition() {
      return lastRowId == SourceRow.NONE ? 0 : rows.get(lastRowId).position() + 1;
    }

    boolean hasRows() {
      return getPosition() < offeredRowCounts.get(splitIndex);
    }

    SourceRow produceRow(int columnCount) {
      int vnode = draws.drawInt(vnodes.start(), vnodes.end() - 1);
      int paddingBytes =
          fixedPaddingBytes > 0
              ? fixedPaddingBytes
              : draws.drawInt(1, draws.drawChance(LARGE_ROW_PROBABILITY) ? maxPaddingBytes : 40);
      rows.add(
          new SourceRow(rows.size(), lastRowId, getPosition(), vnode, paddingBytes, columnCount));
      SourceRow row = rows.getLast();
      SourceRow replaced = lastRowsBySplitAndPosition.put(splitIndex, row.position(), row);
      if (replaced != null && replaced.getKey() != row.getKey() && replaced.vnode() != vnode) {
        world.recordCoverage(Coverage.REPLAY_CHANGED_KEY);
      }
      lastRowId = row.id();
      return row;
    }
  }

  /** A token bucket for the rows of one worker, which holds those of a second. */
  private final class WorkerRate {
    private long lastNanos;
    private double allowedRowCount;

    boolean tryTakeRow() {
      long nowNanos = world.getCluster().getNanoTime();
      allowedRowCount =
          Math.min(
              maxRowsPerSecond,
              allowedRowCount + (double) (nowNanos - lastNanos) / 1e9 * maxRowsPerSecond);
      lastNanos = nowNanos;
      if (allowedRowCount < 1 && maxRowsPerSecond < Integer.MAX_VALUE) {
        return false;
      }
      allowedRowCount--;
      return true;
    }
  }

  private final class Reader implements SourceReader {
    private final List<Cursor> cursors;

    private final BooleanSupplier isUnreachable;

    private final WorkerRate rate;

    Reader(List<Cursor> cursors, BooleanSupplier isUnreachable, WorkerRate rate) {
      this.rate = rate;
      this.isUnreachable = isUnreachable;
      this.cursors = cursors;
    }

    @Override
    public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
      if (isUnreachable.getAsBoolean()) {
        throw new InjectedPollException();
      }
      int rowCount = 0;
      long byteCount = 0;
      for (Cursor cursor : cursors) {
        for (; cursor.hasRows() && rowCount < maxRowCount; rowCount++) {
          if ((rowCount > 0 && byteCount >= maxBytes) || !rate.tryTakeRow()) {
            break;
          }
          cursor.produceRow(output.getSchema().getColumnCount()).appendTo(output);
          byteCount += output.getValueBytes(output.getRowCount() - 1);
        }
      }
      if (rowCount > 0 && draws.drawChance(failureProbability)) {
        world.recordCoverage(Coverage.SOURCE_POLL_FAILED);
        throw new InjectedPollException();
      }
    }

    @Override
    public Map<String, ByteString> getOffsets() {
      Map<String, ByteString> offsets = new LinkedHashMap<>();
      for (Cursor cursor : cursors) {
        offsets.put(cursor.splitId, ByteString.copyFrom(Ints.toByteArray(cursor.lastRowId)));
      }
      return offsets;
    }

    @Override
    public boolean hasBlockedInput() {
      return cursors.stream().anyMatch(Cursor::hasRows);
    }

    /** Like the file source, one that can add splits does not count its rows, unless it is slow. */
    @Override
    public Map<String, Long> getUnreadRowCounts() {
      Map<String, Long> counts = new LinkedHashMap<>();
      for (Cursor cursor :
          canAddSplits && maxRowsPerSecond == Integer.MAX_VALUE ? List.<Cursor>of() : cursors) {
        counts.put(
            cursor.splitId, (long) offeredRowCounts.get(cursor.splitIndex) - cursor.getPosition());
      }
      return counts;
    }

    @Override
    public int getUnfinishedSplitCount() {
      return ended ? (int) cursors.stream().filter(Cursor::hasRows).count() : cursors.size();
    }

    @Override
    public void close() {}
  }
}
