package io.epochlog.worker.probe;

import com.google.common.collect.Lists;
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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Times rounds that each resemble a segment: computation, an upload to three blob nodes, which
 * discard it, a few small round trips to each of them, and one to the leader. Confined to the
 * probes' loop.
 */
final class LoadProbe {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int ROUND_COUNT = 9;
  private static final int MIN_DOMAIN_COUNT = 2;

  /** A lost packet stalls a small call for a retransmission timeout. 81 calls show a loss of 2%. */
  private static final int SMALL_CALL_COUNT = 3;

  private static final Duration ROUND_GAP = Duration.ofMillis(100);
  private static final long MAX_DURATION_NANOS = Duration.ofSeconds(2).toNanos();

  /** Takes about half a microsecond, as the encoding of a row does. */
  private static final int STEPS_PER_ROW = 256;

  private final GuardedLoop loop;
  private final Endpoint endpoint;
  private final Supplier<CompletableFuture<?>> leaderPinger;
  private final ProbeLoad load;
  private final TaskExecutor executor;

  /** For each blob node that has answered every call, the time of each round. */
  private final Map<Replica, List<Long>> elapsedNanosByNode = new LinkedHashMap<>();

  private final List<Long> leaderNanos = new ArrayList<>();
  private final CompletableFuture<ProbeResult.Builder> completion = new CompletableFuture<>();
  private final long startNanos;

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
    load.getBlobNodesList().forEach(node -> elapsedNanosByNode.put(node, new ArrayList<>()));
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
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    elapsedNanosByNode.forEach(
        (node, elapsedNanos) -> {
          CompletableFuture<Void> calls = sendPadding(node, value, load.getPayloadBytes());
          for (int count = 0; count < SMALL_CALL_COUNT && !leaderNanos.isEmpty(); count++) {
            calls = calls.thenCompose(_ -> sendPadding(node, value, 0));
          }
          uploads.add(
              calls.whenComplete(
                  (_, failure) -> {
                    elapsedNanos.add(loop.getNanoTime() - dueNanos);
                    if (failure != null) {
                      elapsedNanosByNode.remove(node);
                      uploadError =
                          "an upload to "
                              + node.getNodeId()
                              + " failed: "
                              + describeFailure(failure);
                    }
                  }));
        });
    loop.handleOutcome(
        CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new)),
        _ -> callLeader(),
        _ -> callLeader());
  }

  private CompletableFuture<Void> sendPadding(Replica node, long value, int byteCount) {
    ByteBuf payload =
        endpoint
            .getAllocator()
            .buffer(Long.BYTES + byteCount)
            .writeLong(value)
            .writeZero(byteCount);
    return endpoint
        .call(
            node.getAddress(),
            Request.newBuilder().setWarmUp(Empty.getDefaultInstance()).build(),
            payload,
            CALL_TIMEOUT)
        .thenAccept(reply -> reply.payload().release());
  }

  private void callLeader() {
    if (elapsedNanosByNode.size() < getMajorityCount()) {
      failProbe(uploadError);
      return;
    }
    long callNanos = loop.getNanoTime();
    loop.handleOutcome(
        leaderPinger.get(),
        _ -> endRound(loop.getNanoTime() - callNanos),
        failure -> failProbe(describeFailure(failure)));
  }

  private void endRound(long leaderCallNanos) {
    leaderNanos.add(leaderCallNanos);
    int timedCount = leaderNanos.size() - 1;
    if (timedCount == ROUND_COUNT
        || (timedCount > 0 && loop.getNanoTime() - startNanos > MAX_DURATION_NANOS)) {
      checkReplicaSet();
    } else {
      long dueNanos = loop.getNanoTime() + ROUND_GAP.toNanos();
      loop.schedule(ROUND_GAP, () -> startRound(dueNanos));
    }
  }

  /** An append needs every replica, so a spare must stand in for a node that has not answered. */
  private void checkReplicaSet() {
    List<Replica> reached = new ArrayList<>(elapsedNanosByNode.keySet());
    if (!load.getNeedsReplicaSet() || canHoldBlob(reached)) {
      completion.complete(createResult());
      return;
    }
    CompletableFuture<?>[] calls =
        load.getSpareBlobNodesList().stream()
            .map(
                spare ->
                    sendPadding(spare, 0, 0)
                        .thenRun(
                            () -> {
                              reached.add(spare);
                              if (canHoldBlob(reached)) {
                                completion.complete(createResult());
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    Runnable failUnlessComplete =
        () ->
            failProbe(
                "only the blob nodes %s answer, and a blob needs %d in %d failure domains"
                    .formatted(
                        Lists.transform(reached, Replica::getNodeId),
                        load.getBlobNodesCount(),
                        MIN_DOMAIN_COUNT));
    loop.handleOutcome(
        CompletableFuture.allOf(calls),
        _ -> failUnlessComplete.run(),
        _ -> failUnlessComplete.run());
  }

  private boolean canHoldBlob(List<Replica> nodes) {
    return nodes.size() >= load.getBlobNodesCount()
        && nodes.stream().map(Replica::getFailureDomain).distinct().count() >= MIN_DOMAIN_COUNT;
  }

  /**
   * The faster majority of the blob nodes counts, so that one bad one does not fail this worker.
   */
  private ProbeResult.Builder createResult() {
    List<List<Long>> fastest =
        elapsedNanosByNode.values().stream()
            .sorted(
                Comparator.comparingLong(
                    rounds -> rounds.stream().skip(1).mapToLong(Long::longValue).sum()))
            .limit(getMajorityCount())
            .toList();
    ProbeResult.Builder result = ProbeResult.newBuilder();
    for (int round = 1; round < leaderNanos.size(); round++) {
      long uploadNanos = 0;
      for (List<Long> elapsedNanos : fastest) {
        uploadNanos = Math.max(uploadNanos, elapsedNanos.get(round));
      }
      result.addRoundMicros(TimeUnit.NANOSECONDS.toMicros(uploadNanos + leaderNanos.get(round)));
    }
    return result;
  }

  private int getMajorityCount() {
    return load.getBlobNodesCount() / 2 + 1;
  }

  private void failProbe(String error) {
    completion.complete(ProbeResult.newBuilder().setError(error));
  }

  private static String describeFailure(Throwable failure) {
    return RpcException.convertFailure(failure).getError().getMessage();
  }
}
