package io.epochlog.system.faults;

import com.google.errorprone.annotations.FormatMethod;
import io.epochlog.system.faults.Observation.Position;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks a history and the sink's final rows against the promises in docs/guarantees.md. */
final class HistoryChecker {
  /** A checked promise. */
  enum Promise {
    EXACTLY_ONCE_IN_ORDER,
    NO_UNCOMMITTED_ROW,
    UNALTERED_VALUES,
    INCREASING_EPOCHS,
    BARRIER_AFTER_ROWS,
    DURABLE_CHECKPOINTS,
    TRUNCATION_AFTER_COMMIT,
    DELETION_AFTER_COMMIT
  }

  private final Map<Long, Long> checkpointRowCounts;
  private final Map<Long, Long> sinkRowCounts = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, Long>> epochEnds = new HashMap<>();
  private final Map<Promise, String> violations = new EnumMap<>(Promise.class);
  private final Map<Integer, SinkRow> lastRowsByVnode = new HashMap<>();
  private final Map<Integer, SinkRow> lastRowsBySplit = new HashMap<>();

  /** By split and index, the first row of each epoch. */
  private final Map<Integer, NavigableMap<Long, SinkRow>> epochStartsBySplit = new HashMap<>();

  private final @Nullable IntUnaryOperator expectedVnodeMapping;

  /**
   * Creates a checker for one sink.
   *
   * @param checkpointRowCounts the row count of each epoch in the job's final checkpoint history
   * @param expectedVnodeMapping the vnode of each split, or null if any fixed vnode is valid
   */
  HistoryChecker(
      Map<Long, Long> checkpointRowCounts, @Nullable IntUnaryOperator expectedVnodeMapping) {
    this.checkpointRowCounts = checkpointRowCounts;
    this.expectedVnodeMapping = expectedVnodeMapping;
  }

  /** Takes the rows of each vnode in the order of insertion. */
  void checkRow(SinkRow row) {
    SinkRow previous = lastRowsByVnode.put(row.vnode(), row);
    long index = countRowsThrough(row.vnode(), Long.MAX_VALUE);
    getEpochEnds(row.vnode()).put(row.epoch(), index + 1);
    sinkRowCounts.merge(row.epoch(), 1L, Long::sum);
    if (row.sequence() != index) {
      addViolation(Promise.EXACTLY_ONCE_IN_ORDER, "expected sequence %s, got %s", index, row);
    }
    SinkRow previousOfSplit = lastRowsBySplit.put(row.split(), row);
    checkChain(row, previousOfSplit);
    if (previousOfSplit == null || previousOfSplit.epoch() != row.epoch()) {
      epochStartsBySplit
          .computeIfAbsent(row.split(), _ -> new TreeMap<>())
          .put(row.splitIndex(), row);
    }
    if (!checkpointRowCounts.containsKey(row.epoch())) {
      addViolation(Promise.NO_UNCOMMITTED_ROW, "no checkpoint has the epoch of %s", row);
    }
    if (!row.payload().equals(ChainedSourceFactory.computePayload(row.digest()))) {
      addViolation(Promise.UNALTERED_VALUES, "the payload of %s was not offered", row);
    }
    if (previous != null && row.epoch() < previous.epoch()) {
      addViolation(Promise.INCREASING_EPOCHS, "%s follows %s", row, previous);
    }
    if (previous != null
        && row.epoch() == previous.epoch()
        && row.transactionId() != previous.transactionId()) {
      addViolation(Promise.BARRIER_AFTER_ROWS, "two transactions wrote %s and %s", previous, row);
    }
  }

  /** Call it after the last row. Returns the first violation of each broken promise. */
  Map<Promise, String> checkHistory(List<Observation> history) {
    checkpointRowCounts.forEach(
        (epoch, savedCount) -> {
          long sinkCount = sinkRowCounts.getOrDefault(epoch, 0L);
          if (sinkCount != savedCount) {
            addViolation(
                Promise.EXACTLY_ONCE_IN_ORDER,
                "epoch %s saved %s rows, and the sink has %s",
                epoch,
                savedCount,
                sinkCount);
          }
        });
    Observation.Status laterStatus = null;
    Observation.SinkProgress laterProgress = null;
    for (Observation observation : history.reversed()) {
      switch (observation) {
        case Observation.Status status -> {
          checkStatus(status, laterStatus == null ? status : laterStatus, laterProgress);
          laterStatus = status;
        }
        case Observation.SinkProgress progress -> {
          checkProgress(progress, laterStatus);
          laterProgress = progress;
        }
        case Observation.Deletion deletion -> checkDeletion(deletion, laterProgress);
      }
    }
    return violations;
  }

  private void checkChain(SinkRow row, @Nullable SinkRow previous) {
    if (row.splitIndex() != (previous == null ? 0 : previous.splitIndex() + 1)
        || (previous != null && row.vnode() != previous.vnode())
        || (expectedVnodeMapping != null
            && row.vnode() != expectedVnodeMapping.applyAsInt(row.split()))) {
      addViolation(Promise.EXACTLY_ONCE_IN_ORDER, "%s follows %s in its split", row, previous);
    }
    long previousDigest = previous == null ? 0 : previous.digest();
    if (row.digest()
        != ChainedSourceFactory.computeDigest(previousDigest, row.attempt(), row.split())) {
      addViolation(Promise.NO_UNCOMMITTED_ROW, "%s was not offered after %s", row, previous);
    }
  }

  private void checkStatus(
      Observation.Status status,
      Observation.Status later,
      Observation.@Nullable SinkProgress laterProgress) {
    if (later.generation() < status.generation()) {
      addViolation(
          Promise.INCREASING_EPOCHS,
          "generation %s follows %s",
          later.generation(),
          status.generation());
    }
    for (int vnode = 0; vnode < status.saved().size(); vnode++) {
      Position saved = status.saved().get(vnode);
      Position laterSaved = later.saved().get(vnode);
      if (laterSaved.epoch() < saved.epoch()) {
        addViolation(Promise.INCREASING_EPOCHS, "checkpoint %s follows %s", laterSaved, saved);
      }
      if ((saved.epoch() != 0 && !checkpointRowCounts.containsKey(saved.epoch()))
          || countRowsThrough(vnode, saved.epoch()) != saved.rowCount()) {
        addViolation(
            Promise.DURABLE_CHECKPOINTS, "vnode %s lost the acknowledged %s", vnode, saved);
      }
      Position truncated = status.truncated().get(vnode);
      long committedCount = getCommitted(laterProgress, vnode).rowCount();
      if (truncated.rowCount() > committedCount
          || countRowsThrough(vnode, truncated.epoch()) != truncated.rowCount()
          || later.truncated().get(vnode).epoch() < truncated.epoch()) {
        addViolation(
            Promise.TRUNCATION_AFTER_COMMIT,
            "vnode %s was truncated at %s, then at %s; the sink had %s rows",
            vnode,
            truncated,
            later.truncated().get(vnode),
            committedCount);
      }
    }
  }

  private void checkProgress(
      Observation.SinkProgress progress, Observation.@Nullable Status laterStatus) {
    progress
        .committed()
        .forEach(
            (vnode, committed) -> {
              if (countRowsThrough(vnode, committed.epoch()) != committed.rowCount()) {
                addViolation(
                    Promise.BARRIER_AFTER_ROWS,
                    "vnode %s committed %s, which is not the end of that epoch",
                    vnode,
                    committed);
              }
              if (laterStatus != null
                  && committed.epoch() > laterStatus.saved().get(vnode).epoch()) {
                addViolation(
                    Promise.NO_UNCOMMITTED_ROW,
                    "vnode %s committed %s before its checkpoint",
                    vnode,
                    committed);
              }
            });
  }

  private void checkDeletion(
      Observation.Deletion deletion, Observation.@Nullable SinkProgress laterProgress) {
    if (deletion.requiredEpoch() != null
        && !checkpointRowCounts.containsKey(deletion.requiredEpoch())) {
      return;
    }
    deletion
        .lastIndexesBySplit()
        .forEach(
            (split, index) ->
                findEpochStart(split, index)
                    .filter(row -> getCommitted(laterProgress, row.vnode()).epoch() < row.epoch())
                    .ifPresent(
                        row ->
                            addViolation(
                                Promise.DELETION_AFTER_COMMIT,
                                "%s was deleted with row %s of split %s in epoch %s, and the sink was at %s",
                                deletion.blobName(),
                                index,
                                split,
                                row.epoch(),
                                getCommitted(laterProgress, row.vnode()))));
    for (Map.Entry<Long, BitSet> entry : deletion.vnodesByEpoch().entrySet()) {
      long epoch = entry.getKey();
      for (int vnode : entry.getValue().stream().toArray()) {
        Position committed = getCommitted(laterProgress, vnode);
        if (checkpointRowCounts.containsKey(epoch) && committed.epoch() < epoch) {
          addViolation(
              Promise.DELETION_AFTER_COMMIT,
              "%s was deleted with epoch %s of vnode %s, and the sink was at %s",
              deletion.blobName(),
              epoch,
              vnode,
              committed);
        }
      }
    }
  }

  /**
   * Returns the first row of {@code split} in the epoch that has saved {@code index}, if any has.
   */
  private Optional<SinkRow> findEpochStart(int split, long index) {
    return Optional.ofNullable(lastRowsBySplit.get(split))
        .filter(last -> index <= last.splitIndex())
        .map(_ -> epochStartsBySplit.get(split))
        .map(starts -> starts.floorEntry(index))
        .map(Map.Entry::getValue);
  }

  private static Position getCommitted(Observation.@Nullable SinkProgress progress, int vnode) {
    Position start = new Position(0, 0);
    return progress == null ? start : progress.committed().getOrDefault(vnode, start);
  }

  private long countRowsThrough(int vnode, long epoch) {
    Map.Entry<Long, Long> end = getEpochEnds(vnode).floorEntry(epoch);
    return end == null ? 0 : end.getValue();
  }

  private NavigableMap<Long, Long> getEpochEnds(int vnode) {
    return epochEnds.computeIfAbsent(vnode, _ -> new TreeMap<>());
  }

  @FormatMethod
  private void addViolation(Promise promise, String format, @Nullable Object... arguments) {
    violations.computeIfAbsent(promise, _ -> String.format(format, arguments));
  }
}
