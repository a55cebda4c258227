package io.epochlog.connector.flink.source;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.jspecify.annotations.Nullable;

/**
 * Gives each subtask the restored progress of all. A subtask's vnodes follow from its index, but
 * Flink distributes the stored splits without regard to them. Confined to the coordinator's thread.
 */
final class ProgressEnumerator implements SplitEnumerator<ReadProgress, ProgressList> {
  private final SplitEnumeratorContext<ReadProgress> context;

  /** Only from completed checkpoints. Entries may overlap, and the newest counts for a vnode. */
  private final Set<ReadProgress> restored;

  private final EndAgreement end;
  private @Nullable WatermarkAgreement watermarks;
  private final Set<Integer> reportedSubtasks = new HashSet<>();
  private final Set<Integer> waitingSubtasks = new HashSet<>();
  private final Set<Integer> answeredSubtasks = new HashSet<>();

  /** The first checkpoint after all subtasks had their answers. */
  private long distributedCheckpointId = Long.MAX_VALUE;

  /** Whether that checkpoint is complete, so that each subtask's own state suffices. */
  private boolean isDistributed;

  ProgressEnumerator(SplitEnumeratorContext<ReadProgress> context, List<ReadProgress> stored) {
    this.context = context;
    restored = new LinkedHashSet<>(stored);
    end = new EndAgreement(context.currentParallelism(), this::sendEvent);
  }

  @Override
  public void handleSourceEvent(int subtask, SourceEvent event) {
    if (event instanceof EndEvent endEvent) {
      end.handleEvent(subtask, endEvent);
      return;
    }
    if (event instanceof WatermarkEvent.Report report) {
      getWatermarks().handleReport(subtask, report).ifPresent(grant -> sendEvent(subtask, grant));
      return;
    }
    end.startSubtask(subtask);
    if (!JobProperties.readProperties(context).hasCheckpoints()) {
      context.sendEventToSourceReader(subtask, new CheckpointsDisabled());
    }
    if (isDistributed) {
      context.sendEventToSourceReader(subtask, event);
      return;
    }
    restored.addAll(((ProgressList) event).entries());
    reportedSubtasks.add(subtask);
    waitingSubtasks.add(subtask);
    if (reportedSubtasks.size() == context.currentParallelism()) {
      ProgressList answer = new ProgressList(List.copyOf(restored));
      waitingSubtasks.retainAll(context.registeredReaders().keySet());
      answeredSubtasks.addAll(waitingSubtasks);
      waitingSubtasks.forEach(waiting -> context.sendEventToSourceReader(waiting, answer));
      waitingSubtasks.clear();
    }
  }

  /** Flink calls this when it restarts a subtask, which has lost its answer and reports again. */
  @Override
  public void addSplitsBack(List<ReadProgress> splits, int subtask) {
    end.resetSubtask(subtask);
    getWatermarks().resetSubtask(subtask);
    waitingSubtasks.remove(subtask);
    answeredSubtasks.remove(subtask);
    distributedCheckpointId = Long.MAX_VALUE;
  }

  /** Flink delivers each earlier answer before this checkpoint's barrier, or aborts it. */
  @Override
  public ProgressList snapshotState(long checkpointId) {
    getWatermarks().beginCheckpoint(checkpointId);
    if (isDistributed || answeredSubtasks.size() == context.currentParallelism()) {
      distributedCheckpointId = Math.min(distributedCheckpointId, checkpointId);
      return new ProgressList(List.of());
    }
    return new ProgressList(List.copyOf(restored));
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) {
    getWatermarks().completeCheckpoint(checkpointId);
    isDistributed |= checkpointId >= distributedCheckpointId;
  }

  @Override
  public void start() {}

  @Override
  public void addReader(int subtask) {}

  @Override
  public void handleSplitRequest(int subtask, @Nullable String hostname) {}

  @Override
  public void close() {}

  /** A restored enumerator can be constructed before the job's checkpoint settings are known. */
  private WatermarkAgreement getWatermarks() {
    if (watermarks == null) {
      watermarks =
          new WatermarkAgreement(
              context.currentParallelism(), JobProperties.readProperties(context));
    }
    return watermarks;
  }

  /** A subtask that has failed gets the decision at its next start. */
  private void sendEvent(int subtask, SourceEvent event) {
    if (context.registeredReaders().containsKey(subtask)) {
      context.sendEventToSourceReader(subtask, event);
    }
  }
}
