package io.epochlog.client.writer;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.client.blob.LatencyEstimator;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Decides whether a writer waits for a replica, rotates to another blob, or switches to one and
 * sends its frames again, and which nodes it then avoids. A replica is judged only against the
 * others of the same append, so a slow writer or a slowdown of every disk blames nobody.
 *
 * <p>The class has no clock, timer or I/O. The writers of a process share one instance across jobs
 * and generations, on their loop. See journal/decisions/slow-replica.md.
 */
final class SlowReplicaPolicy {
  /** What a writer should do about its blob. */
  sealed interface Decision {}

  /** Keep the blob, and ask again after {@code delayNanos} or an acknowledgement. */
  record Wait(long delayNanos) implements Decision {}

  /** Send later appends to a blob that avoids {@code replica}, and nothing again. */
  record Rotate(Replica replica) implements Decision {}

  /**
   * Send the appends in flight again, to a blob that avoids {@code replicas}.
   *
   * @param silent whether they have sent nothing, not even a keepalive
   */
  record Switch(List<Replica> replicas, boolean silent, long lagNanos) implements Decision {
    /** Returns whether the replicas are of no use, and not merely slower than others. */
    boolean isFailure() {
      return silent || lagNanos > FAILURE_LAG_NANOS;
    }
  }

  /** A timer that is this late means that this process was paused, and has replies to read. */
  private static final long PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  private static final Wait WAIT_FOR_ACKNOWLEDGEMENT = new Wait(Long.MAX_VALUE);

  /** A large append gets the time that it needs at 32 MB/s, a replica's share of 1 Gbit/s. */
  private static final long NANOS_PER_BYTE = 31;

  /** Five keepalives, which exceeds the pauses of a blob node's garbage collector. */
  private static final long MIN_SILENCE_NANOS = 5 * Endpoint.KEEPALIVE_INTERVAL.toNanos();

  private static final int CHECKPOINT_DELAY_DIVISOR = 4;

  /** A replica that keeps acknowledging earlier appends is saturated, and resending adds load. */
  private static final int PROGRESSING_DELAY_FACTOR = 4;

  /** More recent switches than this raise a delay above its usual maximum. */
  private static final int TOLERATED_SWITCH_COUNT = 4;

  /** A lag below this is no reason to leave a node, however long it lasts. */
  private static final long MIN_PERSISTENT_LAG_NANOS = Duration.ofMillis(10).toNanos();

  private static final int PERSISTENT_LAG_SCORE = 4;
  private static final long PERSISTENT_LAG_SPAN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long FAILURE_LAG_NANOS = Duration.ofSeconds(1).toNanos();

  /** Long enough for the coordinator to list a failed node as unusable. */
  private static final long FAILURE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_SUSPICION_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_DOUBLING_COUNT = 3;

  /** How long after its end a suspicion lengthens the next one of the same node. */
  private static final long HISTORY_NANOS = Duration.ofSeconds(90).toNanos();

  /** So many suspected nodes within the window, in several domains, have a common cause. */
  private static final int COMMON_CAUSE_NODE_COUNT = 3;

  /** On healthy one-core machines, a writer leaves about one node a minute. */
  private static final long COMMON_CAUSE_WINDOW_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long UNEXPLAINED_NANOS = Duration.ofSeconds(60).toNanos();

  /**
   * Segments at a shorter interval meet so many stalls of healthy nodes that the two durations
   * above are divided by {@link #SHORT_INTERVAL_DIVISOR}.
   */
  private static final long SHORT_INTERVAL_NANOS = Duration.ofMillis(150).toNanos();

  private static final int SHORT_INTERVAL_DIVISOR = 10;

  /** A replica that is not silent may then lag for two retransmission timeouts in a row. */
  private static final int COMMON_CAUSE_LAG_FACTOR = 3;

  private final long minDelayNanos;
  private final long maxDelayNanos;
  private final LatencyEstimator lag = new LatencyEstimator();
  private final SwitchBackoff lagBackoff = new SwitchBackoff();
  private final SwitchBackoff silenceBackoff = new SwitchBackoff();
  private final Map<String, Suspicion> suspicionsByNodeId = new TreeMap<>();
  private final Map<String, LagScore> lagScoresByNodeId = new HashMap<>();
  private long meanLatencyNanos;
  private long meanSegmentIntervalNanos = 2 * SHORT_INTERVAL_NANOS;
  private long suspicionVersion;

  /** When this process last resumed from a pause. The lag of an earlier append says nothing. */
  private long resumeNanos;

  SlowReplicaPolicy(UploadOptions options, long nowNanos) {
    minDelayNanos = options.minHedgeDelay().toNanos();
    maxDelayNanos = options.maxHedgeDelay().toNanos();
    resumeNanos = nowNanos - PAUSE_NANOS;
  }

  /** All writers of a new generation upload their backlog at once, and replicas lag for a while. */
  void recordWriterStart() {
    lag.raiseDeviation(minDelayNanos / 2);
  }

  /** Records the time between two consecutive segments of one writer. */
  void recordSegmentInterval(long intervalNanos) {
    meanSegmentIntervalNanos +=
        (Math.min(intervalNanos, 2 * SHORT_INTERVAL_NANOS) - meanSegmentIntervalNanos) / 8;
  }

  /** Detects a pause of this process from a timer that has not run by {@code nowNanos}. */
  void recordPendingTimer(long dueNanos, long nowNanos) {
    if (nowNanos - dueNanos > PAUSE_NANOS) {
      resumeNanos = nowNanos;
    }
  }

  /** Decides about the replica that has just acknowledged {@code append} as the last one. */
  Decision evaluateCompletedAppend(Append append, int replicaIndex, long nowNanos) {
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    long limitNanos =
        Math.min(computeLagLimitNanos(false, nowNanos), maxDelayNanos)
            + append.getLength() * NANOS_PER_BYTE;
    updateEstimates(nowNanos - append.sentNanos, lagNanos);
    if (append.sentNanos - resumeNanos < 0) {
      return WAIT_FOR_ACKNOWLEDGEMENT;
    }
    // The copies share the writer's link, which alone delays the last one by up to a half.
    boolean lagging =
        lagNanos
            > Math.max(
                MIN_PERSISTENT_LAG_NANOS, append.lastAcknowledgementNanos - append.sentNanos);
    boolean persistent = updateLagScores(append, lagging ? replicaIndex : -1, nowNanos);
    return persistent || (lagging && lagNanos > limitNanos && !hasCommonCause(nowNanos))
        ? new Rotate(append.blob.replicas.get(replicaIndex))
        : WAIT_FOR_ACKNOWLEDGEMENT;
  }

  /**
   * Decides about the oldest append in flight, which some replicas have acknowledged.
   *
   * @param silenceNanos gives the time since a node last sent anything
   */
  Decision evaluatePendingAppend(
      Append append,
      boolean checkpointWaiting,
      ToLongFunction<Replica> silenceNanos,
      long nowNanos) {
    TargetBlob blob = append.blob;
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    long minLimitNanos =
        hasCommonCause(nowNanos)
            ? Math.max(maxDelayNanos, append.lastAcknowledgementNanos - append.sentNanos)
            : 0;
    // An overloaded replica gets the full delay, which includes the wait before a resend.
    long lagLimitNanos =
        append.missingReplicaCount
            * (Math.max(
                    COMMON_CAUSE_LAG_FACTOR * minLimitNanos,
                    computeLagLimitNanos(checkpointWaiting && !append.wasWithheld(), nowNanos))
                + append.getLength() * NANOS_PER_BYTE);
    long silenceLimitNanos = Math.max(minLimitNanos, computeSilenceLimitNanos(nowNanos));
    long remainingNanos = PROGRESSING_DELAY_FACTOR * lagLimitNanos - lagNanos;
    List<Replica> awaited = new ArrayList<>();
    List<Replica> silent = new ArrayList<>();
    for (int index = 0; index < blob.replicas.size(); index++) {
      if (!append.isAwaiting(index)) {
        continue;
      }
      Replica replica = blob.replicas.get(index);
      awaited.add(replica);
      long stallNanos =
          blob.acknowledgedLengths[index] == 0
              ? lagNanos
              : Math.min(lagNanos, nowNanos - blob.acknowledgementNanos[index]);
      remainingNanos = Math.min(remainingNanos, lagLimitNanos - stallNanos);
      // A replica that has refused an append sends no keepalives while the resend is delayed.
      if (!blob.resendScheduled[index]) {
        long silentNanos =
            Math.min(nowNanos - append.replicaSentNanos[index], silenceNanos.applyAsLong(replica));
        // After a stall of all replicas, those that have not answered yet are about to.
        long untilSilentNanos =
            Math.max(silenceLimitNanos - silentNanos, silenceLimitNanos / 2 - lagNanos);
        remainingNanos = Math.min(remainingNanos, untilSilentNanos);
        if (untilSilentNanos <= 0) {
          silent.add(replica);
        }
      }
    }
    if (remainingNanos > 0) {
      return new Wait(remainingNanos);
    }
    if (nowNanos - resumeNanos < PAUSE_NANOS && !append.deferred) {
      append.deferred = true;
      return new Wait(PAUSE_NANOS);
    }
    return new Switch(silent.isEmpty() ? awaited : silent, !silent.isEmpty(), lagNanos);
  }

  /** A node that is suspected again soon after its return is avoided for twice as long. */
  void suspectReplica(Replica replica, boolean failed, long nowNanos) {
    removeOldSuspicions(nowNanos);
    Suspicion suspicion = suspicionsByNodeId.get(replica.getNodeId());
    if (suspicion == null) {
      suspicion = new Suspicion(replica);
      suspicionsByNodeId.put(replica.getNodeId(), suspicion);
      suspicionVersion++;
    } else if (!suspicion.isActive(nowNanos)) {
      suspicion.doublingCount = Math.min(MAX_DOUBLING_COUNT, suspicion.doublingCount + 1);
      suspicion.confirmed = false;
      suspicionVersion++;
    } else if (failed && !suspicion.isFailure(nowNanos)) {
      suspicionVersion++;
    }
    suspicion.failed = failed || suspicion.isFailure(nowNanos);
    suspicion.recordedNanos = nowNanos;
  }

  /** Records the coordinator's verdict, which shows that these nodes were at fault themselves. */
  void recordUnusableNodes(List<String> nodeIds) {
    suspicionsByNodeId.forEach(
        (nodeId, suspicion) -> suspicion.confirmed |= nodeIds.contains(nodeId));
  }

  /** Records that a writer has carried out {@code decision} about {@code append}. */
  void recordSwitch(Switch decision, Append append, long nowNanos) {
    lagBackoff.recordSwitch(decision, append, nowNanos);
    if (decision.silent()) {
      silenceBackoff.recordSwitch(decision, append, nowNanos);
    }
  }

  /**
   * Returns whether so many nodes were slow that the cause is this writer, or the whole cluster.
   * Another blob would then be no faster.
   */
  boolean hasCommonCause(long nowNanos) {
    if (suspicionsByNodeId.size() < COMMON_CAUSE_NODE_COUNT) {
      return false;
    }
    long windowNanos = scaleToSegmentInterval(COMMON_CAUSE_WINDOW_NANOS);
    List<Suspicion> recent =
        suspicionsByNodeId.values().stream()
            .filter(suspicion -> isUnexplained(suspicion, nowNanos))
            .toList();
    for (Suspicion first : recent) {
      List<String> domains =
          recent.stream()
              .filter(
                  other ->
                      other.recordedNanos - first.recordedNanos >= 0
                          && other.recordedNanos - first.recordedNanos < windowNanos)
              .map(other -> other.replica.getFailureDomain())
              .toList();
      if (domains.size() >= COMMON_CAUSE_NODE_COUNT && Set.copyOf(domains).size() > 1) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnexplained(Suspicion suspicion, long nowNanos) {
    return !suspicion.confirmed
        && nowNanos - suspicion.recordedNanos < scaleToSegmentInterval(UNEXPLAINED_NANOS);
  }

  private long scaleToSegmentInterval(long durationNanos) {
    return meanSegmentIntervalNanos < SHORT_INTERVAL_NANOS
        ? durationNanos / SHORT_INTERVAL_DIVISOR
        : durationNanos;
  }

  /** Returns a number that changes when a node becomes suspected, or a suspected one fails. */
  long getSuspicionVersion() {
    return suspicionVersion;
  }

  /** Returns the nodes and domains that a new blob should avoid. */
  BlobConstraint describeSuspects(long nowNanos) {
    removeOldSuspicions(nowNanos);
    BlobConstraint.Builder constraint = BlobConstraint.newBuilder();
    suspicionsByNodeId.forEach(
        (nodeId, suspicion) -> {
          if (suspicion.isFailure(nowNanos)) {
            constraint.addFailedNodeIds(nodeId);
          } else if (suspicion.isActive(nowNanos)) {
            constraint.addSlowNodeIds(nodeId);
          }
        });
    return constraint.addAllFailedDomains(listFailedDomains(nowNanos)).build();
  }

  /** Returns whether {@code standby} is likely to be faster than a blob on {@code replicas}. */
  boolean isAlternative(TargetBlob standby, List<Replica> replicas, boolean silent, long nowNanos) {
    // A node that failed earlier may be back, so it is a better choice than one that is silent now.
    return standby.warm
        && !standby.hasReplicaOn(Lists.transform(replicas, Replica::getNodeId))
        && !isInFailedDomain(standby, nowNanos)
        && (silent
            || streamSuspicions(standby).noneMatch(suspicion -> suspicion.isFailure(nowNanos)));
  }

  /** Returns 0 for a blob without a suspected replica, and more for a stronger suspicion. */
  long computeSuspicionScore(TargetBlob blob, long nowNanos) {
    if (suspicionsByNodeId.isEmpty()) {
      return 0;
    }
    return isInFailedDomain(blob, nowNanos)
        ? Long.MAX_VALUE
        : streamSuspicions(blob).mapToLong(suspicion -> suspicion.computeScore(nowNanos)).sum();
  }

  private void removeOldSuspicions(long nowNanos) {
    suspicionsByNodeId.values().removeIf(old -> nowNanos - old.getEndNanos() > HISTORY_NANOS);
  }

  private Stream<Suspicion> streamSuspicions(TargetBlob blob) {
    return blob.nodeIds.stream().map(suspicionsByNodeId::get).filter(Objects::nonNull);
  }

  private boolean isInFailedDomain(TargetBlob blob, long nowNanos) {
    List<String> domains = listFailedDomains(nowNanos);
    return blob.replicas.stream().map(Replica::getFailureDomain).anyMatch(domains::contains);
  }

  /** With three zones, every standby has a replica in a lost one, so trying each takes too long. */
  private List<String> listFailedDomains(long nowNanos) {
    Multiset<String> domains = listDomains(suspicion -> suspicion.isFailure(nowNanos));
    return domains.elementSet().stream().filter(domain -> domains.count(domain) > 1).toList();
  }

  private Multiset<String> listDomains(Predicate<Suspicion> filter) {
    return suspicionsByNodeId.values().stream()
        .filter(filter)
        .map(suspicion -> suspicion.replica.getFailureDomain())
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  private void updateEstimates(long latencyNanos, long lagNanos) {
    meanLatencyNanos += (Math.min(latencyNanos, 2 * maxDelayNanos) - meanLatencyNanos) / 8;
    lag.addSample(Math.min(lagNanos, maxDelayNanos));
  }

  /**
   * The estimates adapt to a node that is always a little late, and every checkpoint would wait for
   * it. Returns whether the replica at {@code laggingIndex} is such a node.
   */
  private boolean updateLagScores(Append append, int laggingIndex, long nowNanos) {
    for (int index = 0; index < append.blob.nodeIds.size(); index++) {
      if (index != laggingIndex) {
        lagScoresByNodeId.computeIfPresent(
            append.blob.nodeIds.get(index), (nodeId, score) -> --score.value == 0 ? null : score);
      }
    }
    if (laggingIndex < 0) {
      return false;
    }
    Replica replica = append.blob.replicas.get(laggingIndex);
    LagScore score =
        lagScoresByNodeId.computeIfAbsent(replica.getNodeId(), nodeId -> new LagScore(nowNanos));
    score.value = Math.min(2 * PERSISTENT_LAG_SCORE, score.value + 1);
    // If a whole zone is distant, its next node is as late, so each rotation delays the next.
    int suspectCount =
        listDomains(other -> isUnexplained(other, nowNanos) && !other.replica.equals(replica))
            .size();
    return score.value >= PERSISTENT_LAG_SCORE
        && nowNanos - score.startNanos
            >= PERSISTENT_LAG_SPAN_NANOS << Math.min(MAX_DOUBLING_COUNT, suspectCount);
  }

  private long computeLagLimitNanos(boolean checkpointWaiting, long nowNanos) {
    long floorNanos = checkpointWaiting ? minDelayNanos / CHECKPOINT_DELAY_DIVISOR : minDelayNanos;
    // Resending takes about as long as an append, so an earlier switch would rarely finish sooner.
    return Math.max(
        2 * meanLatencyNanos,
        lagBackoff.extendDelay(Math.max(floorNanos, lag.estimateMaxNanos()), nowNanos));
  }

  /**
   * Waiting for a silent replica is no alternative to resending, so the latency of appends has no
   * influence. The lag allows for a replica that is distant, or often waits for a processor.
   */
  private long computeSilenceLimitNanos(long nowNanos) {
    long expectedNanos = lag.estimateMaxNanos() + Endpoint.KEEPALIVE_INTERVAL.toNanos();
    return silenceBackoff.extendDelay(Math.max(MIN_SILENCE_NANOS, expectedNanos), nowNanos);
  }

  /** The last time that a node was slow, silent or returned an error. */
  private static final class Suspicion {
    final Replica replica;
    long recordedNanos;
    int doublingCount;
    boolean failed;

    /** Whether the coordinator has listed the node as unusable since. */
    boolean confirmed;

    Suspicion(Replica replica) {
      this.replica = replica;
    }

    long getEndNanos() {
      return recordedNanos + (MIN_SUSPICION_NANOS << doublingCount);
    }

    boolean isActive(long nowNanos) {
      return getEndNanos() - nowNanos > 0;
    }

    boolean isFailure(long nowNanos) {
      return failed && nowNanos - recordedNanos < FAILURE_NANOS;
    }

    long computeScore(long nowNanos) {
      return Math.max(0, getEndNanos() - nowNanos) + (isFailure(nowNanos) ? HISTORY_NANOS : 0);
    }
  }

  /**
   * The appends on which a node lagged since {@code startNanos}, less those on which it did not.
   */
  private static final class LagScore {
    final long startNanos;
    int value;

    LagScore(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /**
   * Doubles a delay with each recent switch, because resending adds load to a saturated cluster.
   */
  private final class SwitchBackoff {
    private static final long DECAY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_SWITCH_COUNT = 8;

    private int switchCount;
    private long lastSwitchNanos;
    private List<Replica> lastReplicas = List.of();

    /** Jobs that switch at the same time, or from the same node, count once. */
    void recordSwitch(Switch decision, Append append, long nowNanos) {
      int recentCount = countRecentSwitches(nowNanos);
      if (recentCount == 0
          || (append.sentNanos - lastSwitchNanos >= 0
              && !decision.replicas().equals(lastReplicas))) {
        switchCount = Math.min(MAX_SWITCH_COUNT, recentCount + 1);
        lastSwitchNanos = nowNanos;
        lastReplicas = decision.replicas();
      }
    }

    long extendDelay(long baseNanos, long nowNanos) {
      int recentCount = countRecentSwitches(nowNanos);
      return Math.min(
          baseNanos << recentCount,
          maxDelayNanos << Math.max(0, recentCount - TOLERATED_SWITCH_COUNT));
    }

    private int countRecentSwitches(long nowNanos) {
      return switchCount == 0
          ? 0
          : (int) Math.max(0, switchCount - (nowNanos - lastSwitchNanos) / DECAY_NANOS);
    }
  }
}
