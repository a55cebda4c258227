package io.epochlog.coordinator.write.checkpoint;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordCompletion;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Replicates the completion times of one log's checkpoints in the background. Several checkpoints
 * can complete before the next background entry, so it keeps each time until that is applied.
 */
public final class CompletionRecorder {
  private final Term term;
  private final LogState log;
  private final CommandQueue backgroundCommands;
  private final Map<Long, RecordCompletion> pendingByEpoch = new HashMap<>();

  public CompletionRecorder(Term term, LogState log, CommandQueue backgroundCommands) {
    this.term = term;
    this.log = log;
    this.backgroundCommands = backgroundCommands;
  }

  /** Records the current time as the completion of the checkpoint of {@code epoch}. */
  public void recordCompletion(long epoch) {
    RecordCompletion completion =
        RecordCompletion.newBuilder()
            .setLogId(log.getId().toString())
            .setEpoch(epoch)
            .setCompletedAtMs(term.getLoop().getWallTimeMillis())
            .build();
    pendingByEpoch.put(epoch, completion);
    replicateCompletion(completion);
  }

  /** Returns {@code checkpoint} with its completion time, if that is not replicated yet. */
  public CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    RecordCompletion pending = pendingByEpoch.get(checkpoint.getEpoch());
    return pending == null
        ? checkpoint
        : checkpoint.toBuilder().setCompletedAtMs(pending.getCompletedAtMs()).build();
  }

  /** The log can refuse an entry while the term continues, as during a failed handover. */
  private void replicateCompletion(RecordCompletion completion) {
    backgroundCommands
        .deferCommand(Command.newBuilder().setRecordCompletion(completion))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && !term.isStopped()
                  && term.getState().findLog(completion.getLogId()) != null) {
                replicateCompletion(completion);
              } else {
                pendingByEpoch.remove(completion.getEpoch());
              }
            });
  }
}
