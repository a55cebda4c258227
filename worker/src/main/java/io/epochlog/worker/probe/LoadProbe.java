package io.epochlog.worker.probe;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ProbeLoad;
import io.epochlog.rpc.proto.ProbeResult;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Times rounds that each resemble a cut: computation, an upload to three blob nodes, which discard
 * it, and a call to the leader. Confined to the probes' loop.
 */
final class LoadProbe {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int ROUND_COUNT = 9;
  private static final Duration ROUND_GAP = Duration.ofMillis(100);
  private static final long MAX_DURATION_NANOS = Duration.ofSeconds(2).toNanos();

  /** Takes about half a microsecond, as the encoding of a row does. */
  private static final int STEPS_PER_ROW = 256;

  private final GuardedLoop loop;
  private final Endpoint endpoint;
  private final Supplier<CompletableFuture<?>> leaderPinger;
  private final ProbeLoad load;
  private final TaskExecutor executor;
  private final List<Replica> reachableNodes;
  private final ProbeResult.Builder result = ProbeResult.newBuilder();
  private final CompletableFuture<ProbeResult.Builder> completion = new CompletableFuture<>();
  private final long startNanos;
  private boolean connected;
  private String uploadError = "no blob node is up";

  LoadProbe(
      GuardedLoop loop,
      NodeRuntime runtime,
      Endpoint endpoint,
      Supplier<CompletableFuture<?>> leaderPinger,
      ProbeLoad load) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.leaderPinger = leaderPinger;
    this.load = load;
    executor = runtime.createExecutor("probe-load", 1);
    reachableNodes = new ArrayList<>(load.getBlobNodesList());
    startNanos = loop.getNanoTime();
  }

  /** Returns a future that completes normally, on the loop. */
  CompletableFuture<ProbeResult.Builder> runRounds() {
    startRound(startNanos);
    return completion.whenComplete((_, _) -> executor.close());
  }

  private void startRound(long dueNanos) {
    executor.execute(
        () -> {
          long value = computeValue(dueNanos);
          loop.execute(() -> uploadPayload(value, dueNanos));
        });
  }

  /**
   * Stands in for the encoder. Synthetic rows would invalidate the encoder's compiled code on a
   * worker that also has real rows.
   */
  private long computeValue(long seed) {
    long value = seed;
    for (int step = load.getRowCount() * STEPS_PER_ROW; step > 0; step--) {
      value = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L + step;
    }
    return value;
  }

  private void uploadPayload(long value, long dueNanos) {
    ByteBuf payload =
        endpoint
            .getAllocator()
            .buffer(Long.BYTES + load.getPayloadBytes())
            .writeLong(value)
            .writeZero(load.getPayloadBytes());
    Request request = Request.newBuilder().setWarmUp(Empty.getDefaultInstance()).build();
    List<Long> elapsedNanos = new ArrayList<>();
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    for (Replica node : List.copyOf(reachableNodes)) {
      uploads.add(
          endpoint
              .call(node.getAddress(), request, payload.retainedDuplicate(), CALL_TIMEOUT)
              .whenComplete(
                  (reply, failure) -> {
                    if (failure == null) {
                      reply.payload().release();
                      elapsedNanos.add(loop.getNanoTime() - dueNanos);
                    } else {
                      reachableNodes.remove(node);
                      uploadError =
                          "an upload to "
                              + node.getNodeId()
                              + " failed: "
                              + describeFailure(failure);
                    }
                  }));
    }
    payload.release();
    loop.handleOutcome(
        CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new)),
        _ -> callLeader(elapsedNanos),
        _ -> callLeader(elapsedNanos));
  }

  /** A majority of the uploads counts, so that one bad blob node does not fail this worker. */
  private void callLeader(List<Long> elapsedNanos) {
    int majorityIndex = load.getBlobNodesCount() / 2;
    if (elapsedNanos.size() <= majorityIndex) {
      completion.complete(result.setError(uploadError));
      return;
    }
    long callNanos = loop.getNanoTime();
    loop.handleOutcome(
        leaderPinger.get(),
        _ -> endRound(elapsedNanos.get(majorityIndex) + loop.getNanoTime() - callNanos),
        failure -> completion.complete(result.setError(describeFailure(failure))));
  }

  private void endRound(long durationNanos) {
    if (connected) {
      result.addRoundMicros(TimeUnit.NANOSECONDS.toMicros(durationNanos));
    }
    connected = true;
    int roundCount = result.getRoundMicrosCount();
    if (roundCount == ROUND_COUNT
        || (roundCount > 0 && loop.getNanoTime() - startNanos > MAX_DURATION_NANOS)) {
      completion.complete(result);
    } else {
      long dueNanos = loop.getNanoTime() + ROUND_GAP.toNanos();
      loop.schedule(ROUND_GAP, () -> startRound(dueNanos));
    }
  }

  private static String describeFailure(Throwable failure) {
    return RpcException.convertFailure(failure).getError().getMessage();
  }
}
