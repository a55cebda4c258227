package io.epochlog.simulation.raft;

import com.google.common.collect.Comparators;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Answers heartbeats and probes as a coordinator does, without its metadata. */
record HeartbeatServer(EventLoop loop, BooleanSupplier leading, RaftGroupModel group)
    implements RequestHandler {
  private static final Duration POLL_HOLD = Duration.ofMillis(250);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  @Override
  public CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    if (request.hasPollAssignments()) {
      Duration confirmationDelay =
          Duration.ofNanos(group.confirmationNanos - group.world.getCluster().getNanoTime());
      holdRequest(reply, Comparators.max(POLL_HOLD, confirmationDelay), true);
    } else {
      holdRequest(reply, Duration.ofMillis(request.getProbeLeader().getHoldMs()), false);
    }
    return reply;
  }

  private void holdRequest(
      CompletableFuture<Reply> reply, Duration remaining, boolean whileLeading) {
    if (remaining.isPositive() && leading.getAsBoolean() == whileLeading) {
      loop.schedule(
          CHECK_INTERVAL, () -> holdRequest(reply, remaining.minus(CHECK_INTERVAL), whileLeading));
    } else if (leading.getAsBoolean()) {
      reply.complete(new Reply(Response.getDefaultInstance()));
    } else {
      reply.completeExceptionally(new RpcException(ErrorCode.NOT_LEADER, "not the leader"));
    }
  }
}
