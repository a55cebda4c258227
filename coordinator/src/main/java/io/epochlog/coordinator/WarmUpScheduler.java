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
final class WarmUpScheduler {
  /** Lets the node join its group first. */
  private static final Duration FIRST_DELAY = Duration.ofSeconds(1);

  private static final Duration SIZE_CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final int LARGE_WRITER_COUNT = 32;

  /** So many jobs share log entries, which takes other code. */
  private static final int LARGE_JOB_COUNT = 64;

  private static final int WORKERS_PER_JOB = 3;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Coordinator coordinator;
  private volatile boolean hasWarmedUpWriters;
  private volatile boolean hasWarmedUpJobs;

  WarmUpScheduler(NodeRuntime runtime, EventLoop loop, Coordinator coordinator) {
    this.runtime = runtime;
    this.loop = loop;
    this.coordinator = coordinator;
  }

  void start() {
    loop.schedule(FIRST_DELAY, () -> warmUpLeader(1, 1));
    loop.schedule(SIZE_CHECK_INTERVAL, this::checkClusterSize);
  }

  /** Returns whether this follower of a large cluster has yet to finish its warm-up. */
  boolean isPending() {
    return needsWriterWarmUp() || needsJobWarmUp();
  }

  private boolean needsWriterWarmUp() {
    ClusterState state = coordinator.getState();
    return !hasWarmedUpWriters
        && !coordinator.isLeading()
        && state.getWorkers().size() * Math.max(1, state.getLogs().size()) >= LARGE_WRITER_COUNT;
  }

  private boolean needsJobWarmUp() {
    return !hasWarmedUpJobs
        && !coordinator.isLeading()
        && coordinator.getState().getLogs().size() >= LARGE_JOB_COUNT;
  }

  private void checkClusterSize() {
    if (needsWriterWarmUp()) {
      TaskExecutor executor = runtime.createBackgroundExecutor("warm-up", 1);
      warmUpLeader(LARGE_WRITER_COUNT, 1)
          .thenRunAsync(WarmUpScheduler::warmUpRaft, executor)
          .whenComplete(
              (_, _) -> {
                hasWarmedUpWriters = true;
                executor.close();
                loop.execute(this::checkClusterSize);
              });
    } else if (needsJobWarmUp()) {
      warmUpLeader(WORKERS_PER_JOB, LARGE_JOB_COUNT)
          .whenComplete(
              (_, _) -> {
                hasWarmedUpJobs = true;
                loop.execute(this::checkClusterSize);
              });
    } else {
      loop.schedule(SIZE_CHECK_INTERVAL, this::checkClusterSize);
    }
  }

  /** The warm-up has its own thread of the lowest priority, so that it delays no Raft request. */
  @SuppressWarnings("ThreadPriorityCheck") // The priority affects only latency.
  private CompletableFuture<?> warmUpLeader(int workerCount, int jobCount) {
    Endpoint endpoint = runtime.createEndpoint("warm-up");
    endpoint.getLoop().execute(() -> Thread.currentThread().setPriority(Thread.MIN_PRIORITY));
    return CompletableFuture.supplyAsync(
            () -> new LeaderWarmUp(runtime, endpoint.getLoop(), workerCount, jobCount),
            endpoint.getLoop())
        .thenCompose(LeaderWarmUp::runTerms)
        .whenComplete((_, _) -> endpoint.close());
  }

  private static void warmUpRaft() {
    try (NodeRuntime threads = new NettyRuntime(new ClusterConfig("warm-up", List.of(), null))) {
      RaftWarmUp.commitCommands(threads);
    }
  }
}
