package io.epochlog.simulation.model;

import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One run of a coordinator's view of a {@link ConsensusGroup}. */
public final class ConsensusMember implements ReplicatedLog {
  private final World world;
  private final ConsensusGroup group;
  private final FakeNode node;
  private final EventLoop loop;
  private final List<CompletableFuture<?>> openResults = new ArrayList<>();
  private @Nullable ReplicatedStateMachine stateMachine;
  private int appliedCount;
  private int electionCount;
  private boolean leading;

  /** Another term has started, and the state machine has not been told. */
  private boolean deposed;

  private boolean isolated;
  private boolean stepDownHeld;

  ConsensusMember(World world, ConsensusGroup group, FakeNode node, EventLoop loop) {
    this.world = world;
    this.group = group;
    this.node = node;
    this.loop = loop;
  }

  public void setStateMachine(ReplicatedStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  /** Cuts this member off from the others, and not from its clients. */
  public void setIsolated(boolean isolated) {
    this.isolated = isolated;
  }

  /** While {@code held}, a deposed member goes on answering its clients as the leader. */
  public void setStepDownHeld(boolean held) {
    stepDownHeld = held;
    if (!held && deposed) {
      scheduleStepDown(Duration.ZERO);
    }
  }

  public NodeId getId() {
    return new NodeId(node.getName());
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    CompletableFuture<byte[]> result = openResult();
    if (leading) {
      group.appendEntry(new ConsensusGroup.Entry(command, this, result));
    }
    return result;
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    CompletableFuture<Void> result = openResult();
    loop.execute(
        () -> {
          if (leading && !deposed && group.canCommit(this)) {
            applyEntries();
            result.complete(null);
          } else {
            failResult(result);
          }
        });
    return result;
  }

  @Override
  public Optional<NodeId> findLeader() {
    return isolated ? Optional.empty() : group.findLeader();
  }

  @Override
  public List<NodeStatus> getMemberStatuses() {
    return world.getReleases().describeCoordinators();
  }

  @Override
  public boolean isLossAccepted() {
    return group.isLossAccepted();
  }

  boolean isReachable() {
    return !isolated && !node.isFrozen() && !node.isStopped();
  }

  boolean isDeposed() {
    return deposed;
  }

  ConsensusGroup.Snapshot captureSnapshot() {
    return new ConsensusGroup.Snapshot(
        appliedCount, ConsensusGroup.serializeSnapshot(getStateMachine().captureSnapshot()));
  }

  void scheduleCatchUp() {
    if (appliedCount < group.getCommittedEntries().size()) {
      loop.execute(this::applyEntries);
    }
  }

  void scheduleFailure(CompletableFuture<?> result, Duration delay) {
    loop.schedule(delay, () -> failResult(result));
  }

  void scheduleStepDown(Duration delay) {
    deposed = true;
    int election = ++electionCount;
    loop.schedule(
        delay,
        () -> {
          if (election == electionCount && !stepDownHeld) {
            stepDown();
          }
        });
  }

  void scheduleTakeOver() {
    int election = ++electionCount;
    loop.execute(
        () -> {
          if (election == electionCount) {
            stepDown();
            applyEntries();
            leading = true;
            getStateMachine().startLeading();
          }
        });
  }

  private void stepDown() {
    deposed = false;
    if (leading) {
      leading = false;
      getStateMachine().stopLeading();
      List.copyOf(openResults).forEach(ConsensusMember::failResult);
    }
  }

  /** A deposed leader steps down before it receives an entry of a later term. */
  private void applyEntries() {
    ConsensusGroup.Snapshot snapshot = group.getSnapshot();
    if (!leading && snapshot != null && snapshot.entryCount() > appliedCount) {
      restoreSnapshot(snapshot);
    }
    List<ConsensusGroup.Entry> entries = group.getCommittedEntries();
    while (!deposed && appliedCount < entries.size()) {
      ConsensusGroup.Entry entry = entries.get(appliedCount++);
      byte[] result = getStateMachine().applyCommand(entry.batch());
      if (entry.origin().equals(this)) {
        entry.result().complete(result);
      }
    }
  }

  private void restoreSnapshot(ConsensusGroup.Snapshot snapshot) {
    world.recordCoverage(Coverage.SNAPSHOT_RESTORED);
    try {
      getStateMachine().restoreSnapshot(new ByteArrayInputStream(snapshot.bytes()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    appliedCount = snapshot.entryCount();
  }

  private <T> CompletableFuture<T> openResult() {
    CompletableFuture<T> result = new CompletableFuture<>();
    openResults.add(result);
    result.whenComplete((_, _) -> openResults.removeIf(CompletableFuture::isDone));
    if (!leading) {
      scheduleFailure(result, Duration.ZERO);
    }
    return result;
  }

  private static void failResult(CompletableFuture<?> result) {
    result.completeExceptionally(new RpcException(ErrorCode.NOT_LEADER, "the outcome is unknown"));
  }

  private ReplicatedStateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine);
  }
}
