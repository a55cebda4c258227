package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The workers' heartbeats that a member holds, or has just answered. Thread-safe. */
final class WorkerHeartbeats {
  /** A worker searches for the leader once its heartbeat has had no answer for this long. */
  private static final long LATE_NANOS =
      CoordinatorClient.Options.DEFAULT.leaderProbeDelay().toNanos();

  private record Heartbeat(String workerId, long arrivalNanos) {}

  private final Multiset<Heartbeat> heldHeartbeats = ConcurrentHashMultiset.create();
  private final AtomicBoolean hasNewAnswer = new AtomicBoolean();

  /** Records a heartbeat, which is held until {@code reply} completes. */
  void recordHeartbeat(String workerId, long nowNanos, CompletableFuture<?> reply) {
    Heartbeat heartbeat = new Heartbeat(workerId, nowNanos);
    heldHeartbeats.add(heartbeat);
    reply.whenComplete(
        (_, _) -> {
          hasNewAnswer.set(true);
          heldHeartbeats.remove(heartbeat);
        });
  }

  /** Returns whether a heartbeat has been held at any time since the last call. */
  boolean takeActivity() {
    boolean isHolding = !heldHeartbeats.isEmpty();
    return hasNewAnswer.getAndSet(false) || isHolding;
  }

  /**
   * Adds the workers whose answer is late to {@code reachedNodes}. A worker learns of a survey from
   * that answer. If the leader holds it, as it does until a majority has confirmed it, the link is
   * not at fault.
   */
  void countLateWorkers(long nowNanos, ProbeCounter reachedNodes, long activeNanos) {
    for (Heartbeat heartbeat : heldHeartbeats) {
      if (nowNanos - heartbeat.arrivalNanos() >= LATE_NANOS) {
        reachedNodes.recordProbe(
            activeNanos, ProbeLeaderRequest.newBuilder().setWorkerId(heartbeat.workerId()).build());
      }
    }
  }
}
