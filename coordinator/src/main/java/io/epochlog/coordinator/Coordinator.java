package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.leader.Leader;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.exchange.ExchangeServer;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RpcError;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator role without I/O: the replicated metadata, and a {@link Leader} while this node
 * leads. Confined to its loop.
 */
public final class Coordinator
    implements ReplicatedStateMachine, RequestHandler, ExchangeServer.Host {

  /** Below the timeout of a probe in release 0.5.0. */
  private static final int MAX_PROBE_HOLD_MILLIS = 900;

  private final NodeId self;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final ReplicatedLog log;
  private final CoordinatorOptions options;
  private final Logger eventLogger;
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final Map<Long, CompletableFuture<Reply>> heldProbes = new LinkedHashMap<>();
  private volatile NodeCounts registeredNodeCounts = NodeCounts.getDefaultInstance();
  private int processorCount = 1;
  private long lastProbeNumber;
  private @Nullable Leader leader;
  private @Nullable RequestScheduler scheduler;
  private @Nullable AnswerGuard answerGuard;

  /** Creates a follower with empty metadata. */
  public Coordinator(
      NodeId self,
      EventLoop loop,
      RandomGenerator random,
      ReplicatedLog log,
      CoordinatorOptions options) {
    this(self, loop, random, log, options, LoggerFactory.getLogger(Term.class));
  }

  Coordinator(
      NodeId self,
      EventLoop loop,
      RandomGenerator random,
      ReplicatedLog log,
      CoordinatorOptions options,
      Logger eventLogger) {
    this.eventLogger = eventLogger;
    this.self = self;
    this.loop = loop;
    this.random = random;
    this.log = log;
    this.options = options;
  }

  /** Returns this node's copy of the metadata. */
  public ClusterState getState() {
    return stateMachine.getState();
  }

  /** A leader with more processors needs relays only at more requests. */
  void setProcessorCount(int count) {
    processorCount = count;
  }

  boolean isLeading() {
    return leader != null;
  }

  @Override
  public byte[] applyCommand(byte[] command) {
    byte[] results = stateMachine.applyBatch(command);
    publishNodeCounts();
    return results;
  }

  @Override
  public NodeCounts getRegisteredNodeCounts() {
    return registeredNodeCounts;
  }

  private void publishNodeCounts() {
    registeredNodeCounts =
        NodeCounts.newBuilder()
            .setWorkerCount(getState().getWorkers().size())
            .setBlobNodeCount(getState().getBlobNodes().size())
            .build();
  }

  @Override
  public Snapshot captureSnapshot() {
    return stateMachine.captureSnapshot();
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    stopLeading();
    stateMachine.restoreSnapshot(input);
    publishNodeCounts();
  }

  @Override
  public void startLeading() {
    stopLeading();
    Term term = new Term(loop, random, log, options, stateMachine, eventLogger);
    log.describeMove().ifPresent(term::recordEvent);
    leader = new Leader(self, term, processorCount);
    term.setTakeoverCheck(new TakeoverGate(term)::isClosed);
    scheduler = new RequestScheduler(term);
    answerGuard = new AnswerGuard(term);
    leader.start();
    // The commit of this term's first entry has just confirmed the leadership.
    Response empty = Response.newBuilder().setEmpty(Empty.getDefaultInstance()).build();
    heldProbes.values().forEach(probe -> probe.complete(new Reply(empty)));
    heldProbes.clear();
  }

  @Override
  public CompletableFuture<Void> prepareHandover() {
    return leader == null ? CompletableFuture.completedFuture(null) : leader.prepareHandover();
  }

  @Override
  public void stopLeading() {
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop();
    }
  }

  @Override
  public boolean acceptsExchanges() {
    return getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6);
  }

  @Override
  public void requireLeadership() {
    getLeader();
  }

  @Override
  public void recordExchange(String workerId) {
    if (leader != null) {
      leader.recordExchange(workerId);
    }
  }

  @Override
  public void releaseHeartbeatEarly(String workerId) {
    getLeader().releaseHeartbeatEarly(workerId);
  }

  @Override
  public Duration getMaxCallDelay() {
    return getLeader().getHeartbeatTimeout();
  }

  @Override
  public Response.Builder addRelay(int nodeHash, Response.Builder response) {
    return leader == null ? response : leader.addRelay(nodeHash, response);
  }

  private Leader getLeader() {
    if (leader == null) {
      throw createNotLeaderError();
    }
    return leader;
  }

  @Override
  public CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    payload.release();
    Optional<CompletableFuture<Void>> release =
        leader == null ? Optional.empty() : Objects.requireNonNull(scheduler).holdRequest(request);
    return release.isPresent()
        ? release.get().thenCompose(_ -> answerRequest(request))
        : answerRequest(request);
  }

  private CompletableFuture<Reply> answerRequest(Request request) {
    if (leader == null) {
      int holdMillis = chooseHoldMillis(request.getProbeLeader());
      return holdMillis > 0
          ? holdProbe(Duration.ofMillis(holdMillis))
          : CompletableFuture.failedFuture(createNotLeaderError());
    }
    CompletableFuture<Response> answer;
    try {
      answer = leader.handleRequest(request).thenApply(Response.Builder::build);
    } catch (RpcException refusal) {
      answer = CompletableFuture.failedFuture(refusal);
    }
    return Objects.requireNonNull(answerGuard).guardAnswer(request, answer).thenApply(Reply::new);
  }

  /**
   * A node's frequent probes show that it does not reach the leader. While there is none, or it is
   * overloaded, every node probes, and would only delay the election and the commits.
   */
  private int chooseHoldMillis(ProbeLeaderRequest probe) {
    boolean isFromNode = probe.hasWorkerId() || probe.hasBlobNodeId();
    return isFromNode && probe.getHoldMs() > 0 && !log.hasResponsiveLeader()
        ? MAX_PROBE_HOLD_MILLIS
        : Math.min(probe.getHoldMs(), MAX_PROBE_HOLD_MILLIS);
  }

  private CompletableFuture<Reply> holdProbe(Duration holdDuration) {
    CompletableFuture<Reply> probe = new CompletableFuture<>();
    long probeNumber = ++lastProbeNumber;
    heldProbes.put(probeNumber, probe);
    loop.schedule(
        holdDuration,
        () -> {
          if (heldProbes.remove(probeNumber) != null) {
            probe.completeExceptionally(createNotLeaderError());
          }
        });
    return probe;
  }

  private RpcException createNotLeaderError() {
    String leaderId = log.findLeader().filter(id -> !id.equals(self)).map(NodeId::value).orElse("");
    return new RpcException(
        RpcError.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setMessage(self + " is not the leader")
            .setLeaderId(leaderId)
            .setWaitReason(
                log.findWaitReason().map(reason -> self + " is waiting: " + reason).orElse(""))
            .build());
  }
}
