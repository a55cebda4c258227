package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides the nodes of a busy cluster among the followers, which relay their periodic requests. The
 * share of a follower that is down or degraded comes to the leader directly, so that no other
 * follower is overloaded.
 */
final class RelayChooser {
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);

  /** Lets the nodes find a new leader first. */
  private static final Duration FIRST_REVIEW_DELAY = Duration.ofSeconds(1);

  private static final int HEARTBEATS_PER_SECOND = 3;

  /** The reports of a worker's jobs share exchanges, because barriers are aligned to 25 ms. */
  private static final int MAX_EXCHANGES_PER_SECOND = 40;

  /** A relayed request waits for several of the leader's passes, each of which delays a tick. */
  private static final int PASSES_PER_REPLY = 6;

  /** The longest delay of a tick fades within a few times this many ticks. */
  private static final int DECAY_TICK_COUNT = 50;

  private static final long MAX_DELAY_MILLIS = 3_000;

  private final NodeId self;
  private final Term term;
  private final WorkerRegistry workers;
  private final int processorCount;

  /** One for each follower, which is empty if that should not relay. */
  private List<String> relayIds = List.of();

  private long reviewActiveNanos;
  private long tickNanos;
  private long peakTickDelayNanos;

  RelayChooser(NodeId self, Term term, WorkerRegistry workers, int processorCount) {
    this.processorCount = processorCount;
    this.self = self;
    this.term = term;
    this.workers = workers;
    tickNanos = term.getLoop().getNanoTime();
  }

  void recordTick() {
    long previousNanos = tickNanos;
    tickNanos = term.getLoop().getNanoTime();
    peakTickDelayNanos =
        Math.max(
            peakTickDelayNanos - peakTickDelayNanos / DECAY_TICK_COUNT,
            tickNanos - previousNanos - term.getOptions().tickInterval().toNanos());
  }

  /** Nodes that left their relays because the leader is slow would make it slower. */
  Response.Builder addRelay(int nodeHash, Response.Builder response) {
    String relayId = chooseRelay(nodeHash);
    return relayId.isEmpty()
        ? response
        : response
            .setRelayId(relayId)
            .setLeaderDelayMs(
                (int)
                    Math.min(
                        MAX_DELAY_MILLIS,
                        TimeUnit.NANOSECONDS.toMillis(PASSES_PER_REPLY * peakTickDelayNanos)));
  }

  private String chooseRelay(int nodeHash) {
    if (term.hasElapsed(0, FIRST_REVIEW_DELAY)
        && term.hasElapsed(reviewActiveNanos, REVIEW_INTERVAL)) {
      reviewActiveNanos = term.getActiveNanos();
      relayIds =
          needsRelays()
              ? term.getLog().getMemberStatuses().stream()
                  .filter(member -> !member.getId().equals(self.value()))
                  .map(member -> canRelay(member) ? member.getId() : "")
                  .toList()
              : List.of();
    }
    return relayIds.isEmpty() ? "" : relayIds.get(Math.floorMod(nodeHash, relayIds.size()));
  }

  private static boolean canRelay(NodeStatus member) {
    return member.getState().equals("up") && member.getHealth().equals("healthy");
  }

  private boolean needsRelays() {
    double reportsPerSecond = 0;
    for (LogState log : term.getState().getLogs()) {
      reportsPerSecond +=
          log.getWriters().getPlan().getGroupsCount()
              * 1000.0
              / Math.max(1, log.getSpec().getCheckpointIntervalMs());
    }
    double workerCount = workers.estimateAvailableCount();
    return term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6)
        && term.getOptions()
            .pollTimeouts()
            .needsRelays(
                Math.clamp(
                        reportsPerSecond,
                        HEARTBEATS_PER_SECOND * workerCount,
                        MAX_EXCHANGES_PER_SECOND * workerCount)
                    / processorCount);
  }
}
