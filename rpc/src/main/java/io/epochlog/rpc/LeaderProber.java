package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RpcError;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Asks every coordinator whether it leads, with at most one open probe for each, for as long as a
 * {@link CoordinatorClient} searches for the leader. The probes of a worker or a blob node also
 * show each coordinator that it reaches this node. Confined to the endpoint's loop.
 */
final class LeaderProber {
  private final Endpoint endpoint;
  private final EventLoop loop;
  private final List<CoordinatorAddress> coordinators;
  private final CoordinatorClient.Options options;
  private final IntPredicate searching;
  private final IntConsumer onLeader;

  /** By coordinator index, whether a probe is open or its interval has not passed. */
  private final boolean[] active;

  private final Map<Integer, String> waitReasonsByIndex = new TreeMap<>();
  private ProbeLeaderRequest template = ProbeLeaderRequest.getDefaultInstance();
  private long answeredSurveyNumber;

  /** {@code onLeader} receives the index of a coordinator that answers during the search. */
  LeaderProber(
      Endpoint endpoint,
      List<CoordinatorAddress> coordinators,
      CoordinatorClient.Options options,
      IntPredicate searching,
      IntConsumer onLeader) {
    this.endpoint = endpoint;
    this.loop = endpoint.getLoop();
    this.coordinators = coordinators;
    this.options = options;
    this.searching = searching;
    this.onLeader = onLeader;
    this.active = new boolean[coordinators.size()];
  }

  /** Names this node in later probes, if {@code request} is its heartbeat. */
  void identifySender(Request request) {
    if (sendsHeartbeats()) {
      return;
    }
    if (request.hasPollAssignments()) {
      template =
          template.toBuilder()
              .setWorkerId(request.getPollAssignments().getWorker().getNodeId())
              .build();
    } else if (request.hasBlobHeartbeat()) {
      template =
          template.toBuilder()
              .setBlobNodeId(request.getBlobHeartbeat().getNode().getNodeId())
              .build();
    }
  }

  boolean sendsHeartbeats() {
    return template.hasWorkerId() || template.hasBlobNodeId();
  }

  /** Completes a round trip with each coordinator and tells it so, if {@code number} is new. */
  void answerSurvey(long number) {
    if (number == 0 || number == answeredSurveyNumber) {
      return;
    }
    answeredSurveyNumber = number;
    for (CoordinatorAddress coordinator : coordinators) {
      sendProbe(coordinator, template.toBuilder().setSurvey(true))
          .thenRun(
              () ->
                  sendProbe(
                      coordinator, template.toBuilder().setSurvey(true).setPreviousAnswered(true)));
    }
  }

  /** Returns why coordinators wait to join, as they answered in this search, or an empty string. */
  String describeWaitReasons() {
    return waitReasonsByIndex.values().stream()
        .filter(reason -> !reason.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Probes the coordinators until {@code searching} returns false. */
  void startProbes() {
    for (int index = 0; index < active.length; index++) {
      if (!active[index]) {
        probeIfSearching(index, false);
      }
    }
  }

  private void probeIfSearching(int index, boolean previousAnswered) {
    active[index] = searching.test(index);
    if (!active[index]) {
      waitReasonsByIndex.remove(index);
      return;
    }
    long nextProbeNanos = loop.getNanoTime() + options.probeInterval().toNanos();
    int holdMillis = (int) options.probeHoldDuration().toMillis();
    sendProbe(
            coordinators.get(index),
            template.toBuilder().setHoldMs(holdMillis).setPreviousAnswered(previousAnswered))
        .whenComplete(
            (ignored, failure) -> {
              if (failure == null && searching.test(index)) {
                onLeader.accept(index);
              }
              RpcError error =
                  failure == null
                      ? RpcError.getDefaultInstance()
                      : RpcException.convertFailure(failure).getError();
              boolean answered = failure == null || error.getCode() == ErrorCode.NOT_LEADER;
              waitReasonsByIndex.put(index, error.getWaitReason());
              loop.schedule(
                  Duration.ofNanos(Math.max(0, nextProbeNanos - loop.getNanoTime())),
                  () -> probeIfSearching(index, answered));
            });
  }

  private CompletableFuture<Void> sendProbe(
      CoordinatorAddress coordinator, ProbeLeaderRequest.Builder probe) {
    return endpoint
        .callUntilLost(
            coordinator.rpcAddress(),
            Request.newBuilder().setProbeLeader(probe).build(),
            options.attemptTimeout(),
            CoordinatorClient.MAX_POLL_ATTEMPT_DURATION)
        .thenAccept(reply -> reply.payload().release());
  }
}
