package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.leader.Leader;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RpcError;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator role without I/O: the replicated metadata, and a {@link Leader} while this node
 * leads. Confined to its loop.
 */
public final class Coordinator implements ReplicatedStateMachine, RequestHandler {
  private final NodeId self;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final ReplicatedLog log;
  private final CoordinatorOptions options;
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private @Nullable Leader leader;

  /** Creates a follower with empty metadata. */
  public Coordinator(
      NodeId self,
      EventLoop loop,
      RandomGenerator random,
      ReplicatedLog log,
      CoordinatorOptions options) {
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

  @Override
  public byte[] applyCommand(byte[] command) {
    return stateMachine.applyBatch(command);
  }

  @Override
  public Snapshot captureSnapshot() {
    return stateMachine.captureSnapshot();
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    stopLeading();
    stateMachine.restoreSnapshot(input);
  }

  @Override
  public void startLeading() {
    stopLeading();
    leader = new Leader(self, new Term(loop, random, log, options, stateMachine));
    leader.start();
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
  public CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    payload.release();
    if (leader == null) {
      String leaderId =
          log.findLeader().filter(id -> !id.equals(self)).map(NodeId::value).orElse("");
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcError.newBuilder()
                  .setCode(ErrorCode.NOT_LEADER)
                  .setMessage(self + " is not the leader")
                  .setLeaderId(leaderId)
                  .build()));
    }
    try {
      return leader.handleRequest(request).thenApply(response -> new Reply(response.build()));
    } catch (RpcException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }
}
