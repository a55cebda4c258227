package io.epochlog.worker.source;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The actors that wait for a poll. While a writer is short of capacity, it shares bytes in
 * proportion to each source's usual rate, so that all fall equally far behind. With equal turns the
 * busiest actor would bear the whole shortage; see journal/measurements/checkpoint-latency.md. The
 * order is that of start-time fair queuing. Not thread-safe.
 */
final class ReadyQueue {
  // Limits of a weight, as a multiple of the mean rate. They keep any actor from starving.
  private static final double MIN_WEIGHT = 0.25;
  private static final double MAX_WEIGHT = 16;

  /** An empty poll counts as this many bytes, so that it cannot repeat without end. */
  private static final long MIN_POLL_BYTES = 64;

  /** The part of its history that a rate keeps with each new sample. */
  private static final double RATE_DECAY = 0.9;

  private static final class Share {
    /** The virtual time at which the actor's next poll is due. */
    private double position;

    private double sampledBytes;
    private double sampledNanos;

    double getBytesPerNano() {
      return sampledNanos == 0 ? 0 : sampledBytes / sampledNanos;
    }
  }

  private record Entry(ScheduledActor actor, double position, long sequence) {}

  private final Map<ScheduledActor, Share> shares = new HashMap<>();
  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingDouble(Entry::position).thenComparingLong(Entry::sequence));
  private double virtualTime;
  private long nextSequence;
  private double totalBytesPerNano;
  private int sampledActorCount;

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int getSize() {
    return entries.size();
  }

  void addActor(ScheduledActor actor) {
    Share share = getShare(actor);
    share.position = Math.max(share.position, virtualTime);
    entries.add(new Entry(actor, share.position, nextSequence++));
  }

  ScheduledActor removeActor() {
    Entry entry = entries.remove();
    virtualTime = entry.position();
    return entry.actor();
  }

  void chargePoll(ScheduledActor actor, long byteCount) {
    Share share = getShare(actor);
    // A source that has never been drained, such as a large file, has no known rate.
    double weight =
        share.sampledNanos == 0 || totalBytesPerNano <= 0
            ? 1
            : share.getBytesPerNano() * sampledActorCount / totalBytesPerNano;
    share.position +=
        (double) Math.max(MIN_POLL_BYTES, byteCount) / Math.clamp(weight, MIN_WEIGHT, MAX_WEIGHT);
  }

  void recordRate(ScheduledActor actor, ScheduledActor.RateSample sample) {
    Share share = getShare(actor);
    sampledActorCount += share.sampledNanos == 0 ? 1 : 0;
    totalBytesPerNano -= share.getBytesPerNano();
    share.sampledBytes = RATE_DECAY * share.sampledBytes + (double) sample.byteCount();
    share.sampledNanos =
        RATE_DECAY * share.sampledNanos + (double) Math.max(1, sample.elapsedNanos());
    totalBytesPerNano += share.getBytesPerNano();
  }

  private Share getShare(ScheduledActor actor) {
    return shares.computeIfAbsent(actor, _ -> new Share());
  }
}
