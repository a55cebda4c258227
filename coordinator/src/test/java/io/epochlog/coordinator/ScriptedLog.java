package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.NodeVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A local log whose member a test can depose without its knowledge. */
final class ScriptedLog implements ReplicatedLog {
  private final InMemoryLog local;
  private final List<byte[]> undecidedEntries = new ArrayList<>();
  private boolean losingOutcomes;
  private boolean deposed;
  private List<NodeStatus> memberStatuses = List.of();
  private boolean lossAccepted;
  private long appliedIndex = 1;
  private CompletableFuture<Void> nextConfirmationDelay = CompletableFuture.completedFuture(null);

  ScriptedLog(InMemoryLog local) {
    this.local = local;
  }

  /** Keeps a new cluster at the oldest feature level. */
  void setFollowerVersion(NodeVersion version) {
    memberStatuses =
        List.of(
            NodeStatus.newBuilder()
                .setId("coordinator-1")
                .setRole("coordinator")
                .setState("up")
                .setVersion(version)
                .build());
  }

  void acceptLoss() {
    lossAccepted = true;
  }

  @Override
  public boolean isLossAccepted() {
    return lossAccepted;
  }

  /** Counts the entry with which a term starts. */
  void startTerm() {
    appliedIndex++;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Holds the next confirmation of the leadership until the result is completed. */
  CompletableFuture<Void> delayNextConfirmation() {
    nextConfirmationDelay = new CompletableFuture<>();
    return nextConfirmationDelay;
  }

  /** Fails each append, whose entry {@link #commitUndecidedEntries} commits nevertheless. */
  void loseOutcomes() {
    losingOutcomes = true;
  }

  void commitUndecidedEntries() {
    losingOutcomes = false;
    undecidedEntries.forEach(this::appendCommand);
    undecidedEntries.clear();
  }

  void deposeLeader() {
    deposed = true;
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    if (losingOutcomes) {
      undecidedEntries.add(command);
      return CompletableFuture.failedFuture(Term.createNotLeaderError());
    }
    return deposed
        ? new CompletableFuture<>()
        : local.appendCommand(command).whenComplete((_, _) -> appliedIndex++);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    CompletableFuture<Void> delay = nextConfirmationDelay;
    nextConfirmationDelay = CompletableFuture.completedFuture(null);
    return deposed
        ? CompletableFuture.failedFuture(Term.createNotLeaderError())
        : delay.thenCompose(_ -> local.confirmLeadership());
  }

  @Override
  public Optional<NodeId> findLeader() {
    return local.findLeader();
  }

  @Override
  public List<NodeStatus> getMemberStatuses() {
    return memberStatuses;
  }
}
