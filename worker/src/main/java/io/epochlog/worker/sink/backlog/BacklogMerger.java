package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochlog.worker.combine.ChangeMerger;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.combine.TableSize;
import io.epochlog.worker.run.RunReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes of one vnode after the other into tables that fit in memory. It is used off the
 * reader loop, by one thread at a time.
 *
 * <p>A large vnode is divided by the hashes of its keys. If its changes must stay in log order, it
 * is instead merged once for each <i>window</i> of sequences, and only the changes in that window
 * are kept. Either way, a key costs the sink no more than if the vnode had fit.
 */
final class BacklogMerger {
  /** Merged changes of the vnode of {@code input}, after which it may have more. */
  record Slice(VnodeChanges input, ChangeTable table, boolean endsVnode) {}

  /** Leaves room for the error of a sample. */
  private static final double WINDOW_MARGIN = 1.15;

  private final TableDefinition definition;
  private final Queue<VnodeChanges> inputs;
  private final RunReader reader;
  private final MergeSizes sizes;
  private final boolean keepsLogOrder;
  private @Nullable ChangeMerger merger;

  /** The bounds of the remaining windows. It is empty unless the vnode has exceeded the memory. */
  private final Deque<Long> windowBounds = new ArrayDeque<>();

  private @Nullable ChangeTable windowTable;

  BacklogMerger(
      TableDefinition definition,
      List<VnodeChanges> inputs,
      RunReader reader,
      MergeSizes sizes,
      boolean keepsLogOrder) {
    this.definition = definition;
    this.inputs = new ArrayDeque<>(inputs);
    this.reader = reader;
    this.sizes = sizes;
    this.keepsLogOrder = keepsLogOrder;
  }

  boolean hasSlices() {
    return !inputs.isEmpty();
  }

  /** Returns the next slice, or null if the reader must fetch chunks first. */
  @Nullable Slice pollSlice() {
    VnodeChanges input = inputs.element();
    if (input.sections().isEmpty()) {
      return new Slice(inputs.remove(), requireNonNull(input.table()), /* endsVnode= */ true);
    }
    while (true) {
      if (merger == null) {
        merger = createMerger(input);
        windowTable = windowBounds.isEmpty() ? null : merger.createTable();
      }
      if (!merger.mergeChanges()) {
        return null;
      }
      Slice slice = keepsLogOrder ? collectWindow(input, merger) : takeHashRange(input, merger);
      if (slice != null) {
        return slice;
      }
    }
  }

  private @Nullable Slice takeHashRange(VnodeChanges input, ChangeMerger current) {
    if (current.isFinished()) {
      return finishMerger(input, current.takeTable());
    }
    return current.getTableSize().allocatedBytes() >= sizes.sliceBytes()
        ? new Slice(input, current.takeTable(), /* endsVnode= */ false)
        : null;
  }

  private @Nullable Slice collectWindow(VnodeChanges input, ChangeMerger current) {
    if (windowTable != null
        && (current.isFinished()
            || current.getTableSize().allocatedBytes() >= sizes.blockBytes())) {
      windowTable.addChanges(
          current.takeTable(),
          windowBounds.getFirst(),
          requireNonNull(Iterables.get(windowBounds, 1)));
    }
    TableSize size = windowTable == null ? current.getTableSize() : windowTable.getSize();
    if (!current.isFinished()
        && (size.allocatedBytes() < sizes.windowBytes() || size.changeCount() < 2)) {
      return null;
    }
    ChangeTable table = windowTable == null ? current.takeTable() : windowTable;
    if (current.isFinished()) {
      return finishMerger(input, table);
    }
    divideWindow(table.sortSequences(), current.getMergedFraction());
    merger = null;
    return null;
  }

  /** The hashes are random, so {@code sample} shows how the window's changes are distributed. */
  private void divideWindow(long[] sample, double sampledFraction) {
    if (windowBounds.isEmpty()) {
      windowBounds.addAll(List.of(0L, Long.MAX_VALUE));
    }
    long start = windowBounds.removeFirst();
    int windowCount = (int) Math.min(sample.length, Math.ceil(WINDOW_MARGIN / sampledFraction));
    for (int index = windowCount - 1; index > 0; index--) {
      windowBounds.addFirst(sample[(int) ((long) index * sample.length / windowCount)]);
    }
    windowBounds.addFirst(start);
  }

  private Slice finishMerger(VnodeChanges input, ChangeTable table) {
    merger = null;
    windowTable = null;
    windowBounds.pollFirst();
    boolean endsVnode = windowBounds.size() < 2;
    if (endsVnode) {
      windowBounds.clear();
      inputs.remove();
    }
    return new Slice(input, table, endsVnode);
  }

  private ChangeMerger createMerger(VnodeChanges input) {
    List<ChangeMerger.Input> parts = new ArrayList<>();
    for (RunReader.Cursor cursor : reader.openSections(input.sections())) {
      parts.add(new ChangeMerger.Input(cursor::hasChanges, cursor::pollChanges));
    }
    ChangeTable table = input.table();
    if (table != null) {
      ChangeReader changes = ChangeReader.readByHash(definition, table);
      parts.add(
          new ChangeMerger.Input(
              changes::hasChanges, () -> changes.readChanges(Long.MAX_VALUE, sizes.blockBytes())));
    }
    return new ChangeMerger(definition, input.vnode(), input.getFirstSequence(), parts);
  }
}
