package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Proves that fetched records precede any partition increase. A <em>round</em> takes the high
 * watermarks of the responses so far, runs the {@link EndOffsetProbe} and then the {@link
 * MetadataCheck}, and gives each queue a {@link Confirmation}. Confined to the fetch thread.
 *
 * <p>Safety needs no record to wait: a reader saves the first unconfirmed offset with its rows, and
 * {@code job update} compares the keys from there on. Waiting only avoids a stop at that
 * comparison, for an increase during which the producers were stopped. So records wait only while a
 * stream is new or intermittent, and only briefly for another broker than their own. See
 * journal/decisions/kafka-slow-broker.md.
 */
final class ConfirmationTracker {
  /**
   * A stream without a pause is confirmed in the background after this time, and at this interval.
   */
  private static final long STREAM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Rounds that keep taking longer than this reduce the wait for the other brokers to it. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final TopicGuard guard;
  private final BrokerClient client;
  private final MetadataCheck metadataCheck;
  private final EndOffsetProbe endOffsetProbe;

  /** The high watermarks for the next round. */
  private final Map<ChunkQueue, Long> pendingWatermarks = new HashMap<>();

  /** Those of the running round; empty if there is none. */
  private final Map<ChunkQueue, Long> roundWatermarks = new HashMap<>();

  /** The broker of the last response, which is known to answer. It lists the live brokers. */
  private Node origin = Node.noNode();

  private EndOffsetProbe.@Nullable Result endOffsets;
  private long roundNanos = System.nanoTime();

  /** The start of the running round, or of the first that it has replaced. */
  private long firstAttemptNanos = roundNanos;

  /** The start of the last round that has completed. */
  private long confirmedNanos = roundNanos;

  private long streamStartNanos = roundNanos;
  private long waitNanos = MAX_WAIT_NANOS;
  private boolean isIdle = true;
  private boolean isAwaited;

  ConfirmationTracker(TopicGuard guard, BrokerClient client) {
    this.guard = guard;
    this.client = client;
    metadataCheck = new MetadataCheck(guard, client);
    endOffsetProbe = new EndOffsetProbe(guard.options(), client);
  }

  /** Takes the high watermark of a response, whose partition has unconfirmed records. */
  void addWatermark(Node broker, ChunkQueue queue, long highWatermark) {
    if (guard.limitsPartitions()) {
      origin = broker;
      pendingWatermarks.put(queue, highWatermark);
    }
  }

  /**
   * Returns whether a response with records must wait for {@link #canRelease}.
   *
   * @param isRequired whether it has the first records of a queue, or lacks the topic's id
   */
  boolean holdResponse(boolean isRequired, long nowNanos) {
    if (isIdle) {
      streamStartNanos = nowNanos;
      isIdle = false;
    }
    boolean isHeld =
        guard.limitsPartitions()
            && (isRequired
                || !guard.allowsUnconfirmedRecords()
                || nowNanos - streamStartNanos < STREAM_INTERVAL_NANOS);
    isAwaited |= isHeld;
    return isHeld;
  }

  /**
   * Starts and advances the rounds.
   *
   * @param hasRecords whether the last response for any partition had records
   */
  void advanceRound(Collection<ChunkQueue> queues, boolean hasRecords) {
    isIdle = !hasRecords;
    do {
      long nowNanos = System.nanoTime();
      boolean isRunning = !roundWatermarks.isEmpty();
      // A round that waits for a silent broker is replaced, so that the others report an increase.
      boolean isDue =
          (nowNanos - roundNanos > STREAM_INTERVAL_NANOS
                  && (!isRunning || guard.allowsUnconfirmedRecords()))
              || (!isRunning && (isAwaited || isIdle));
      if (isDue && !pendingWatermarks.isEmpty()) {
        roundWatermarks.putAll(pendingWatermarks);
        pendingWatermarks.clear();
        firstAttemptNanos = isRunning ? firstAttemptNanos : nowNanos;
        roundNanos = nowNanos;
        endOffsets = null;
        isAwaited = false;
      }
    } while (!roundWatermarks.isEmpty() && tryCompleteRound(queues));
  }

  boolean isRoundRunning() {
    return !roundWatermarks.isEmpty();
  }

  /** Returns whether a held response of {@code broker} may be used, or sends a request for that. */
  boolean canRelease(Node broker, long receivedNanos) {
    if (confirmedNanos - receivedNanos >= 0) {
      return true;
    }
    boolean stopsWaiting =
        guard.allowsUnconfirmedRecords()
            && client.getMetadata().fetch().nodes().size() > 1
            && System.nanoTime() - firstAttemptNanos > waitNanos;
    // A broker that is too old to name the topic's id in its response has to confirm that id.
    return (stopsWaiting || !guard.limitsPartitions())
        && metadataCheck.checkBroker(broker, receivedNanos);
  }

  /** Throws if a response of {@code broker} cannot be used because another broker is silent. */
  void checkTimeouts(Node broker) throws IOException {
    if (!guard.allowsUnconfirmedRecords()) {
      metadataCheck.checkTimeouts(broker);
    }
  }

  private boolean tryCompleteRound(Collection<ChunkQueue> queues) {
    if (endOffsets == null) {
      endOffsets =
          guard.needsEndOffsets()
              ? endOffsetProbe.pollResult(roundNanos).orElse(null)
              : new EndOffsetProbe.Result(0, roundNanos);
    }
    EndOffsetProbe.Result ends = endOffsets;
    if (ends == null) {
      if (System.nanoTime() - roundNanos > MetadataCheck.LIST_INTERVAL_NANOS) {
        // This finds an increase, and names a silent broker at the timeout.
        var _ = metadataCheck.checkResponse(origin, roundNanos);
      }
      return false;
    }
    if (!metadataCheck.checkResponse(origin, ends.completedNanos())) {
      return false;
    }
    for (ChunkQueue queue : queues) {
      Confirmation previous = queue.getConfirmation();
      if (roundWatermarks.containsKey(queue)
          || previous.endOffsetSum() == EndOffsetProbe.UNKNOWN_OFFSET) {
        queue.setConfirmation(
            new Confirmation(
                roundWatermarks.getOrDefault(queue, previous.highWatermark()),
                ends.endOffsetSum()));
      }
    }
    roundWatermarks.clear();
    confirmedNanos = roundNanos;
    long elapsedNanos = System.nanoTime() - firstAttemptNanos;
    waitNanos =
        Math.clamp(waitNanos + MIN_WAIT_NANOS - elapsedNanos, MIN_WAIT_NANOS, MAX_WAIT_NANOS);
    return true;
  }
}
