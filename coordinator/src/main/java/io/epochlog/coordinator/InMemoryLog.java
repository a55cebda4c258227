package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A log without replication or storage, which applies each command in a task of its loop. */
final class InMemoryLog implements ReplicatedLog {
  private final EventLoop loop;
  private final UnaryOperator<byte[]> applyCommand;

  InMemoryLog(EventLoop loop, UnaryOperator<byte[]> applyCommand) {
    this.loop = loop;
    this.applyCommand = applyCommand;
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    return CompletableFuture.supplyAsync(() -> applyCommand.apply(command), loop);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return CompletableFuture.runAsync(() -> {}, loop);
  }

  @Override
  public Optional<NodeId> findLeader() {
    return Optional.empty();
  }

  @Override
  public List<NodeStatus> getMemberStatuses() {
    return List.of();
  }
}
