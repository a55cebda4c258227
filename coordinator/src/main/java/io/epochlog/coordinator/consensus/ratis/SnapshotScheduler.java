package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.consensus.storage.SnapshotStore;
import io.epochlog.core.runtime.EventLoop;
import java.util.concurrent.Executor;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/** Takes a snapshot whenever the log has grown enough, then compacts it. Confined to the loop. */
final class SnapshotScheduler {
  private final EventLoop loop;
  private final Executor writeExecutor;
  private final RaftMember member;
  private final SnapshotStore snapshots;
  private final StopSignal stopSignal;
  private final long thresholdBytes;
  private long logBytes;
  private boolean writing;

  SnapshotScheduler(
      EventLoop loop,
      Executor writeExecutor,
      RaftMember member,
      SnapshotStore snapshots,
      StopSignal stopSignal,
      long thresholdBytes) {
    this.loop = loop;
    this.writeExecutor = writeExecutor;
    this.member = member;
    this.snapshots = snapshots;
    this.stopSignal = stopSignal;
    this.thresholdBytes = thresholdBytes;
  }

  /** Must be called when {@code entry} is the last one that {@code stateMachine} has applied. */
  void recordAppliedEntry(LogEntryProto entry, ReplicatedStateMachine stateMachine) {
    logBytes += entry.getSerializedSize() + RaftOptions.ENTRY_OVERHEAD_BYTES;
    // Waiting for as many bytes as a snapshot has keeps write amplification at two or less.
    if (writing || logBytes < Math.max(thresholdBytes, snapshots.getSizeBytes())) {
      return;
    }
    writing = true;
    logBytes = 0;
    TermIndex position = TermIndex.valueOf(entry);
    ReplicatedStateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
    stopSignal.submitStep(
        writeExecutor,
        () -> {
          snapshots.writeTemporaryFile(position, snapshot);
          member.publishSnapshot(position, () -> loop.execute(() -> writing = false));
        });
  }
}
