package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.ratis.RaftWarmUp;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Loads the leader's classes after the start, and has them compiled once the cluster is large. */
record WarmUpScheduler(NodeRuntime runtime, EventLoop loop, Coordinator coordinator) {
  /** Lets the node join its group first. */
  private static final Duration FIRST_DELAY = Duration.ofSeconds(1);

  private static final Duration SIZE_CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final int LARGE_WRITER_COUNT = 32;

  void start() {
    loop.schedule(FIRST_DELAY, () -> warmUpLeader(1));
    loop.schedule(SIZE_CHECK_INTERVAL, this::checkClusterSize);
  }

  private void checkClusterSize() {
    ClusterState state = coordinator.getState();
    if (coordinator.isLeading()
        || state.getWorkers().size() * Math.max(1, state.getLogs().size()) < LARGE_WRITER_COUNT) {
      loop.schedule(SIZE_CHECK_INTERVAL, this::checkClusterSize);
      return;
    }
    TaskExecutor executor = runtime.createBackgroundExecutor("warm-up", 1);
    warmUpLeader(LARGE_WRITER_COUNT)
        .thenRunAsync(WarmUpScheduler::warmUpRaft, executor)
        .whenComplete((_, _) -> executor.close());
  }

  /** The warm-up has its own thread, so that it delays no Raft request. */
  private CompletableFuture<?> warmUpLeader(int workerCount) {
    Endpoint endpoint = runtime.createEndpoint("warm-up");
    return CompletableFuture.supplyAsync(
            () -> new LeaderWarmUp(endpoint.getLoop(), runtime.createRandom(), workerCount),
            endpoint.getLoop())
        .thenCompose(LeaderWarmUp::runTerm)
        .whenComplete((_, _) -> endpoint.close());
  }

  private static void warmUpRaft() {
    try (NodeRuntime threads = new NettyRuntime(new ClusterConfig("warm-up", List.of(), null))) {
      RaftWarmUp.commitCommands(threads);
    }
  }
}
