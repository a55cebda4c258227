package io.epochlog.coordinator;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ratis.RatisLog;
import io.epochlog.coordinator.consensus.storage.GroupConverter;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.core.block.ZstdLibrary;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.storage.DataDirectory;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.exchange.ExchangeServer;
import io.epochlog.rpc.exchange.RelayForwarder;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A coordinator on real sockets and files. */
public final class CoordinatorNode implements AutoCloseable {
  private static final int MAX_IO_THREAD_COUNT = 8;

  /** Applies only if the loop is blocked; {@link Coordinator#prepareHandover} ends earlier. */
  private static final Duration HANDOVER_WAIT_TIMEOUT = Duration.ofSeconds(2);

  private final DataDirectory directory;
  private final NodeRuntime runtime;
  private final RatisLog log;
  private final EventLoop loop;
  private final Coordinator coordinator;
  private final WarmUpScheduler warmUp;
  private boolean closed;

  private CoordinatorNode(
      DataDirectory directory,
      NodeRuntime runtime,
      RatisLog log,
      EventLoop loop,
      Coordinator coordinator,
      WarmUpScheduler warmUp) {
    this.directory = directory;
    this.loop = loop;
    this.coordinator = coordinator;
    this.warmUp = warmUp;
    this.runtime = runtime;
    this.log = log;
  }

  /** Starts a node with the default options, and returns once it listens. */
  public static CoordinatorNode start(NodeConfig config) throws IOException {
    return start(config, CoordinatorOptions.DEFAULTS, RaftOptions.DEFAULTS);
  }

  /** Starts a node, and returns once it listens. It joins the group in the background. */
  public static CoordinatorNode start(
      NodeConfig config, CoordinatorOptions options, RaftOptions raftOptions) throws IOException {
    ZstdLibrary.loadLibrary();
    DataDirectory directory =
        DataDirectory.open(config.dataDirectory(), config.cluster().clusterId(), config.nodeId());
    NettyRuntime runtime = null;
    RatisLog log = null;
    try {
      runtime = new NettyRuntime(config.cluster());
      Endpoint endpoint =
          runtime.createEndpoint(
              "coordinator", Math.min(MAX_IO_THREAD_COUNT, runtime.getProcessorCount() - 1));
      log =
          new RatisLog(
              config.nodeId(),
              getAddresses(config),
              directory.getPath(),
              runtime,
              endpoint,
              raftOptions);
      Coordinator coordinator =
          new Coordinator(
              config.nodeId(), endpoint.getLoop(), runtime.createRandom(), log, options);
      coordinator.setProcessorCount(runtime.getProcessorCount());
      endpoint.listen(
          config.listenAddress(),
          new RelayForwarder(
              endpoint,
              config.cluster(),
              runtime.createRandom().nextLong(),
              new ExchangeServer(endpoint.getLoop(), coordinator, log.routeRequests(coordinator))));
      WarmUpScheduler warmUp = new WarmUpScheduler(runtime, endpoint.getLoop(), coordinator);
      log.setWarmUpCheck(warmUp::isPending);
      log.start(coordinator);
      warmUp.start();
      return new CoordinatorNode(directory, runtime, log, endpoint.getLoop(), coordinator, warmUp);
    } catch (IOException | RuntimeException failure) {
      closeResources(directory, runtime, log);
      throw failure;
    }
  }

  /** Runs {@link GroupConverter} under the data directory's lock, and returns its result. */
  public static boolean convertDirectory(NodeConfig config) throws IOException {
    Membership target =
        new Membership(config.nodeId(), ImmutableSortedMap.copyOf(getAddresses(config)));
    try (DataDirectory directory =
        DataDirectory.open(config.dataDirectory(), config.cluster().clusterId(), config.nodeId())) {
      return GroupConverter.convertDirectory(target, directory.getPath());
    }
  }

  private static Map<NodeId, String> getAddresses(NodeConfig config) {
    return config.cluster().coordinators().stream()
        .collect(Collectors.toMap(CoordinatorAddress::id, CoordinatorAddress::rpcAddress));
  }

  /**
   * Completes with the disk or state machine failure that has stopped this node. The process should
   * then exit. Callbacks run on a thread of the node, where {@link #close} must not be called.
   */
  public CompletableFuture<Throwable> getFailure() {
    return log.getFailure();
  }

  /** Describes this node. The error is empty if it knows a leader, and is ready to succeed it. */
  public CompletableFuture<NodeStatus> describeNode() {
    return CompletableFuture.supplyAsync(
        () -> NodeStatus.newBuilder().setError(findProblem()).build(), loop);
  }

  private String findProblem() {
    String problem = log.findProblem();
    return problem.isEmpty() && warmUp.isPending() ? "warming up the leader's code" : problem;
  }

  /** Answers a request from within this process. It fails with {@code NOT_LEADER} on a follower. */
  public CompletableFuture<Response> answerRequest(Request request) {
    return CompletableFuture.supplyAsync(
            () -> coordinator.handleRequest(request, Unpooled.EMPTY_BUFFER), loop)
        .thenCompose(Function.identity())
        .thenApply(Reply::response);
  }

  /** Completes once the group keeps its majority after {@link #close}, or after a timeout. */
  public CompletableFuture<Void> prepareStop() {
    return log.prepareStop();
  }

  /** Passes any leadership on, closes the files and connections, and unlocks the data directory. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      waitForHandoverTime();
      log.transferLeadership();
      log.leaveGroup();
      closeResources(directory, runtime, log);
    }
  }

  private void waitForHandoverTime() {
    CompletableFuture.supplyAsync(coordinator::prepareHandover, loop)
        .thenCompose(Function.identity())
        .completeOnTimeout(null, HANDOVER_WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  private static void closeResources(
      DataDirectory directory, @Nullable NodeRuntime runtime, @Nullable RatisLog log) {
    try (directory;
        runtime) {
      if (log != null) {
        log.close();
      }
    }
  }
}
