package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one transaction. Those in runs are merged while the sink writes the previous ones.
 * Confined to the reader loop.
 */
public final class SelectedChanges {
  private final TableDefinition definition;
  private final Runnable onChange;
  private final List<ChangeTable> readyTables = new ArrayList<>();
  private ChangeReader current;

  /** Present while tables remain to be merged. */
  private @Nullable Merge merge;

  private boolean isMerging;
  private @Nullable RunException failure;

  /** Creates changes that are in memory, or that {@link #startMerge} adds. */
  SelectedChanges(TableDefinition definition, List<ChangeTable> tables, Runnable onChange) {
    this.definition = definition;
    this.onChange = onChange;
    current = new ChangeReader(definition, tables);
  }

  /** Returns a reader with changes, or null if none is available now. The last one must be idle. */
  public @Nullable ChangeReader findReader() {
    if (!current.hasChanges() && !readyTables.isEmpty()) {
      current = new ChangeReader(definition, List.copyOf(readyTables));
      readyTables.clear();
      resumeMerge();
    }
    return current.hasChanges() ? current : null;
  }

  /** Returns whether no change will become available after those of {@link #findReader}. */
  public boolean isMerged() {
    return merge == null;
  }

  /** Returns why the remaining changes will never be available. */
  public @Nullable RunException getFailure() {
    return failure;
  }

  /** Merges no further changes. */
  public void cancelMerge() {
    if (merge != null) {
      CompletableFuture<?> _ = merge.steps().cancelSteps();
    }
  }

  void startMerge(Merge newMerge) {
    merge = newMerge;
    resumeMerge();
  }

  void recordFailure(RunException cause) {
    failure = cause;
    onChange.run();
  }

  private void resumeMerge() {
    if (merge == null || isMerging) {
      return;
    }
    long freeBytes =
        merge.sizes().sliceBytes()
            - readyTables.stream().mapToLong(table -> table.getSize().allocatedBytes()).sum();
    if (freeBytes > 0 || readyTables.isEmpty()) {
      BacklogMerger merger = merge.merger();
      List<ChangeTable> tables = new ArrayList<>();
      isMerging = true;
      merge.steps().runStep(() -> mergeTables(merger, freeBytes, tables), () -> addTables(tables));
    }
  }

  private static void mergeTables(BacklogMerger merger, long freeBytes, List<ChangeTable> tables) {
    long byteCount = 0;
    do {
      BacklogMerger.Slice slice = merger.pollSlice();
      if (slice == null) {
        return;
      }
      tables.add(slice.table());
      byteCount += slice.table().getSize().allocatedBytes();
    } while (merger.hasSlices() && byteCount < freeBytes);
  }

  private void addTables(List<ChangeTable> tables) {
    isMerging = false;
    readyTables.addAll(tables);
    merge = requireNonNull(merge).merger().hasSlices() ? merge : null;
    resumeMerge();
    if (!tables.isEmpty()) {
      onChange.run();
    }
  }
}
