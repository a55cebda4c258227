package io.epochlog.coordinator.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Compares the writers of each checkpoint of one log, and sums the evidence against each worker
 * with exponential decay. Two very slow seconds in a row reach the limit, as do six slightly slow
 * ones, and a single pause of any length does not.
 *
 * <p>Only late reports count, because every checkpoint waits for them. A worker that is behind its
 * input gives splits away instead.
 */
final class SlownessScores {
  /** A worker whose score has reached the limit. */
  record Finding(WriterSample sample, String evidence) {}

  /** A segment waits for the fsyncs of earlier appends, and for those that create a blob. */
  static final int SYNCS_PER_SEGMENT = 6;

  private static final long MARGIN_NANOS = Duration.ofMillis(40).toNanos();

  /** Stands for the peers' delay if no other writer has rows. */
  private static final long DEFAULT_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** The excess delay that gets {@link #MAX_POINTS}. */
  private static final double SEVERE_EXCESS_NANOS = 400e6;

  private static final double OVERLOAD_RATE = 1.25;
  private static final double MAX_SIZE_FACTOR = 4;

  // Points are for one second of checkpoints.
  private static final double MIN_POINTS = 1.25;
  private static final double MAX_POINTS = 3;
  private static final double SEVERE_POINTS = 2.1;
  private static final double MAX_SCORE = 5.5;

  private static final double HALF_LIFE_SECONDS = 8;
  private static final double NEGLIGIBLE_SCORE = 0.001;

  // Packet loss delays too few checkpoints for the score, so these stalls are counted for longer.
  private static final long STALL_EXCESS_NANOS = Duration.ofMillis(75).toNanos();
  private static final double STALL_HALF_LIFE_SECONDS = 60;
  private static final double MAX_STALL_COUNT = 5;
  private static final double STALL_PEER_FACTOR = 4;

  private static final class Score {
    private double stallCount;
    private double points;
    private double slowSeconds;

    /** The mean over the slow checkpoints, because a late segment takes rows from the next one. */
    private double relativeRate;
  }

  /** The writers with which one is compared. */
  private record Peers(int count, long delayNanos, long storedBytes) {
    /** Leaves out the slowest writer, which would otherwise be its own peer in a small job. */
    static Peers summarizeSamples(List<WriterSample> samples, NodeHealth health) {
      List<WriterSample> others =
          samples.stream()
              .sorted(Comparator.comparingLong(WriterSample::delayNanos).reversed())
              .skip(1)
              .toList();

      long delayNanos =
          others.isEmpty()
              ? DEFAULT_DELAY_NANOS * (health.areMostWorkersContended() ? 2 : 1)
              : Quantiles.findUpperValue(others.stream().mapToLong(WriterSample::delayNanos));
      return new Peers(
          others.size(),
          delayNanos,
          Quantiles.findMedian(samples.stream().mapToLong(WriterSample::storedBytes)));
    }

    double computeRelativeRate(WriterSample sample) {
      return storedBytes == 0 ? 1 : (double) sample.storedBytes() / (double) storedBytes;
    }
  }

  private final Map<String, Score> scores = new HashMap<>();
  private final RecentDelays recentDelays = new RecentDelays();

  private final NodeHealth health;

  SlownessScores(NodeHealth health) {
    this.health = health;
  }

  /**
   * Adds the reports of one checkpoint.
   *
   * @param seconds the time that the checkpoint stands for, at most 1
   * @param isExplained whether a sample's slowness is known to be that of its data
   */
  List<Finding> addCheckpoint(
      List<WriterSample> samples,
      double seconds,
      long diskNanos,
      Predicate<WriterSample> isExplained) {
    double decay = StrictMath.pow(0.5, seconds / HALF_LIFE_SECONDS);
    double stallDecay = StrictMath.pow(0.5, seconds / STALL_HALF_LIFE_SECONDS);
    recentDelays.advanceWindow(seconds);

    double totalStallCount = 0;
    for (Score score : scores.values()) {
      score.stallCount *= stallDecay;
      totalStallCount += score.stallCount;
      score.points *= decay;
      score.slowSeconds *= decay;
    }
    scores.values().removeIf(score -> score.points + score.stallCount < NEGLIGIBLE_SCORE);
    if (2 * samples.stream().filter(WriterSample::saturated).count() > samples.size()) {
      // The job needs every worker, and a report's delay shows only who got the processor.
      return List.of();
    }
    // An empty segment needs no upload, so it shows nothing about how long one takes.
    List<WriterSample> uploading =
        samples.stream().filter(sample -> sample.storedBytes() > 0).toList();
    Peers peers = Peers.summarizeSamples(uploading.isEmpty() ? samples : uploading, health);
    List<Finding> findings = new ArrayList<>();
    for (WriterSample sample : samples) {
      double excessNanos = computeExcessNanos(sample, peers, diskNanos);
      if (excessNanos <= 0 || isCatchingUp(sample, peers) || isExplained.test(sample)) {
        continue;
      }
      Score score = scores.computeIfAbsent(sample.nodeId(), _ -> new Score());
      score.points +=
          seconds
              * (MIN_POINTS
                  + (MAX_POINTS - MIN_POINTS) * Math.min(1, excessNanos / SEVERE_EXCESS_NANOS));
      score.slowSeconds += seconds;
      score.relativeRate +=
          (peers.computeRelativeRate(sample) - score.relativeRate) * seconds / score.slowSeconds;
      double peerStallCount = (totalStallCount - score.stallCount) / Math.max(1, peers.count());
      if (excessNanos > STALL_EXCESS_NANOS
          && peers.count() > 0
          && peers.computeRelativeRate(sample) < OVERLOAD_RATE) {
        score.stallCount += seconds;
      }
      if (excessNanos > MARGIN_NANOS) {
        recentDelays.addDelay(sample.nodeId(), seconds);
      }
      boolean hasComparableLoad =
          peers.count() > 0
              && peers.delayNanos() <= DEFAULT_DELAY_NANOS
              && !sample.saturated()
              && score.relativeRate < OVERLOAD_RATE;
      boolean stallsOften =
          score.stallCount >= MAX_STALL_COUNT + STALL_PEER_FACTOR * peerStallCount
              || (hasComparableLoad
                  && score.stallCount >= 1
                  && recentDelays.takeEvidence(sample.nodeId()));
      if (stallsOften || score.points >= MAX_SCORE) {
        scores.remove(sample.nodeId());
        // A worker with more load than its peers may be somewhat later than they are.
        if (stallsOften
            || score.relativeRate < OVERLOAD_RATE
            || score.points / score.slowSeconds >= SEVERE_POINTS) {
          findings.add(new Finding(sample, describeDelay(sample, peers)));
        }
      }
    }
    return findings;
  }

  private static boolean isCatchingUp(WriterSample sample, Peers peers) {
    return sample.saturated() && peers.computeRelativeRate(sample) >= OVERLOAD_RATE;
  }

  private double computeExcessNanos(WriterSample sample, Peers peers, long diskNanos) {
    double relativeRate = peers.computeRelativeRate(sample);
    double allowedNanos =
        Math.max(
            2 * Math.clamp(relativeRate, 1, MAX_SIZE_FACTOR) * (double) peers.delayNanos()
                + MARGIN_NANOS,
            (double) (SYNCS_PER_SEGMENT * diskNanos));
    return (double) (sample.delayNanos() - health.getLeaderDelay().estimateReportDelayNanos())
        - allowedNanos;
  }

  private static String describeDelay(WriterSample sample, Peers peers) {
    String evidence =
        "its checkpoint report took " + TimeUnit.NANOSECONDS.toMillis(sample.delayNanos()) + " ms";
    if (peers.count() > 0) {
      evidence +=
          ", against " + TimeUnit.NANOSECONDS.toMillis(peers.delayNanos()) + " ms on its peers";
    }
    return evidence;
  }
}
