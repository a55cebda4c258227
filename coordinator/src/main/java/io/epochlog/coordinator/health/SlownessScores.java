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
 */
final class SlownessScores {
  /** How a worker compares with its peers. */
  enum Severity {
    /** It is behind, but has more load than its peers. */
    OVERLOADED,
    /** Its peers are saturated too, and it is correct but has less capacity. */
    LOW_CAPACITY,
    SLOW,
    VERY_SLOW
  }

  /**
   * A worker whose score has reached the limit.
   *
   * @param relativeRate its measured capacity, as a part of its peers' rate
   */
  record Finding(WriterSample sample, Severity severity, double relativeRate, String evidence) {}

  /** A segment waits for the fsyncs of earlier appends, and for those that create a blob. */
  static final int SYNCS_PER_SEGMENT = 6;

  private static final long MARGIN_NANOS = Duration.ofMillis(40).toNanos();

  /** Stands for the peers' delay if no other writer has rows. */
  private static final long DEFAULT_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** The excess delay that gets {@link #MAX_POINTS}. */
  private static final double SEVERE_EXCESS_NANOS = 400e6;

  /** The shortfall in rate that gets {@link #MAX_POINTS}. */
  private static final double SEVERE_SHORTFALL = 0.4;

  /** Among saturated writers, processors alone make rates differ by a factor of two. */
  private static final double MIN_SATURATED_RATE = 0.3;

  private static final double OVERLOAD_RATE = 1.25;
  private static final double MAX_SIZE_FACTOR = 4;

  /** The capacity that is assumed of a worker that is late without being saturated. */
  static final double LATE_WORKER_RATE = 0.7;

  // Points are for one second of checkpoints.
  private static final double MIN_POINTS = 1.25;
  private static final double MAX_POINTS = 3;
  private static final double SEVERE_POINTS = 2.1;
  private static final double MAX_SCORE = 5.5;
  private static final double CORROBORATED_POINTS = 4;
  private static final double HALF_LIFE_SECONDS = 8;
  private static final double NEGLIGIBLE_SCORE = 0.001;

  // Packet loss delays too few checkpoints for the score, so these stalls are counted for longer.
  private static final long STALL_EXCESS_NANOS = Duration.ofMillis(75).toNanos();
  private static final double STALL_HALF_LIFE_SECONDS = 60;
  private static final double MAX_STALL_COUNT = 5;
  private static final double STALL_PEER_FACTOR = 4;

  // A hypervisor may take processor time from each worker in turn. Moving work then gains nothing.
  private static final double CONTENTION_HISTORY_SECONDS = 300;
  private static final int MAX_RECOVERED_WORKER_COUNT = 2;

  private static final class Score {
    private double stallCount;
    private double points;
    private double slowSeconds;

    /** The mean over the slow checkpoints, because a late segment takes rows from the next one. */
    private double relativeRate;
  }

  /** The writers with which one is compared. */
  private record Peers(int count, long delayNanos, long storedBytes, boolean saturated) {
    /** Leaves out the slowest writer, which would otherwise be its own peer in a small job. */
    static Peers summarizeSamples(List<WriterSample> samples, NodeHealth health) {
      List<WriterSample> others =
          samples.stream()
              .sorted(Comparator.comparingLong(WriterSample::delayNanos).reversed())
              .skip(1)
              .toList();
      List<WriterSample> unsaturated =
          samples.stream().filter(sample -> !sample.saturated()).toList();
      long delayNanos =
          others.isEmpty()
              ? DEFAULT_DELAY_NANOS * (health.areMostWorkersContended() ? 2 : 1)
              : Quantiles.findUpperValue(others.stream().mapToLong(WriterSample::delayNanos));
      // Peers that are slow themselves share a bottleneck, even if they happen to keep up.
      boolean saturated =
          2 * unsaturated.size() < samples.size() || delayNanos > DEFAULT_DELAY_NANOS;
      return new Peers(
          others.size(),
          delayNanos,
          Quantiles.findMedian(
              (saturated ? samples : unsaturated).stream().mapToLong(WriterSample::storedBytes)),
          saturated);
    }

    double computeRelativeRate(WriterSample sample) {
      return storedBytes == 0 ? 1 : (double) sample.storedBytes() / (double) storedBytes;
    }

    boolean isAheadOf(WriterSample sample) {
      return sample.saturated()
          && count > 0
          && sample.storedBytes() > 0
          && (!saturated || computeRelativeRate(sample) < MIN_SATURATED_RATE);
    }
  }

  private final Map<String, Score> scores = new HashMap<>();
  private final RecentDelays recentDelays = new RecentDelays();
  private final Map<String, Double> secondsSinceContention = new HashMap<>();
  private final NodeHealth health;
  private boolean isContentionTransient;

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
    updateContentionHistory(samples, seconds);
    double totalStallCount = 0;
    for (Score score : scores.values()) {
      score.stallCount *= stallDecay;
      totalStallCount += score.stallCount;
      score.points *= decay;
      score.slowSeconds *= decay;
    }
    scores.values().removeIf(score -> score.points + score.stallCount < NEGLIGIBLE_SCORE);
    // An empty segment needs no upload, so it shows nothing about how long one takes.
    List<WriterSample> uploading =
        samples.stream().filter(sample -> sample.storedBytes() > 0).toList();
    Peers peers = Peers.summarizeSamples(uploading.isEmpty() ? samples : uploading, health);
    List<Finding> findings = new ArrayList<>();
    for (WriterSample sample : samples) {
      double points = computePoints(sample, peers, diskNanos);
      if (points == 0 || isExplained.test(sample)) {
        continue;
      }
      Score score = scores.computeIfAbsent(sample.nodeId(), _ -> new Score());
      score.points += points * seconds;
      score.slowSeconds += seconds;
      score.relativeRate +=
          (peers.computeRelativeRate(sample) - score.relativeRate) * seconds / score.slowSeconds;
      double peerStallCount = (totalStallCount - score.stallCount) / Math.max(1, peers.count());
      double excessNanos = computeExcessNanos(sample, peers, diskNanos);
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
              && !peers.saturated()
              && !sample.saturated()
              && score.relativeRate < OVERLOAD_RATE;
      boolean stallsOften =
          score.stallCount >= MAX_STALL_COUNT + STALL_PEER_FACTOR * peerStallCount
              // Without stalls the worker is only slightly slow, and first gets less work.
              || (hasComparableLoad
                  && score.stallCount >= 1
                  && recentDelays.takeEvidence(sample.nodeId()));
      if (stallsOften) {
        score.stallCount = 0;
      }
      if (score.points >= MAX_SCORE || stallsOften) {
        findings.add(
            createFinding(
                sample,
                peers,
                score.relativeRate,
                stallsOften ? MAX_POINTS : score.points / score.slowSeconds));
        // A worker that stays slow with less work reaches the limit again in half the time.
        score.slowSeconds *= MAX_SCORE / 3 / score.points;
        score.points = MAX_SCORE / 3;
      }
    }
    return findings;
  }

  private void updateContentionHistory(List<WriterSample> samples, double seconds) {
    secondsSinceContention.replaceAll((_, age) -> age + seconds);
    secondsSinceContention.values().removeIf(age -> age > CONTENTION_HISTORY_SECONDS);
    int recoveredCount = 0;
    for (WriterSample sample : samples) {
      if (health.hasCpuContention(sample.nodeId())) {
        secondsSinceContention.put(sample.nodeId(), 0.0);
      } else if (secondsSinceContention.containsKey(sample.nodeId())) {
        recoveredCount++;
      }
    }
    isContentionTransient = recoveredCount > MAX_RECOVERED_WORKER_COUNT;
  }

  private boolean hasLastingContention(WriterSample sample) {
    return !isContentionTransient && health.hasCpuContention(sample.nodeId());
  }

  private double computeExcessNanos(WriterSample sample, Peers peers, long diskNanos) {
    double relativeRate = peers.computeRelativeRate(sample);
    double allowedNanos =
        Math.max(
            2 * Math.clamp(relativeRate, 1, MAX_SIZE_FACTOR) * (double) peers.delayNanos()
                + (double) MARGIN_NANOS / (hasLastingContention(sample) ? 4 : 1),
            (double) (SYNCS_PER_SEGMENT * diskNanos));
    return (double) (sample.delayNanos() - health.getLeaderDelay().estimateReportDelayNanos())
        - allowedNanos;
  }

  private double computePoints(WriterSample sample, Peers peers, long diskNanos) {
    double relativeRate = peers.computeRelativeRate(sample);
    double excessNanos = computeExcessNanos(sample, peers, diskNanos);
    double points = excessNanos > 0 ? interpolatePoints(excessNanos / SEVERE_EXCESS_NANOS) : 0;
    if (peers.isAheadOf(sample)) {
      // A writer above its peers' rate may only be catching up after a recovery.
      points =
          Math.max(
              points,
              peers.saturated() || relativeRate >= 1
                  ? MIN_POINTS / 2
                  : interpolatePoints((1 - relativeRate) / SEVERE_SHORTFALL));
    }
    // A starved worker is only sometimes late, because the scheduler favors threads that have
    // slept.
    boolean isCorroborated =
        hasLastingContention(sample)
            || (!health.isHealthy(sample.nodeId()) && excessNanos > STALL_EXCESS_NANOS);
    return points > 0 && isCorroborated ? CORROBORATED_POINTS : points;
  }

  private static double interpolatePoints(double fraction) {
    return MIN_POINTS + (MAX_POINTS - MIN_POINTS) * Math.min(1, fraction);
  }

  private Finding createFinding(
      WriterSample sample, Peers peers, double relativeRate, double meanPoints) {
    boolean behind = peers.isAheadOf(sample);
    Severity severity = Severity.SLOW;
    if (meanPoints >= SEVERE_POINTS) {
      severity = Severity.VERY_SLOW;
    } else if (relativeRate >= (behind ? 1 : OVERLOAD_RATE)) {
      severity = Severity.OVERLOADED;
    } else if (peers.saturated()) {
      severity = Severity.LOW_CAPACITY;
    } else if (!behind
        && meanPoints >= interpolatePoints(STALL_EXCESS_NANOS / SEVERE_EXCESS_NANOS)) {
      // Less work would not shorten its stalls.
      severity = Severity.VERY_SLOW;
    }
    String evidence =
        "its checkpoint report took " + TimeUnit.NANOSECONDS.toMillis(sample.delayNanos()) + " ms";
    if (peers.count() > 0) {
      evidence +=
          ", against " + TimeUnit.NANOSECONDS.toMillis(peers.delayNanos()) + " ms on its peers";
    }
    if (behind) {
      evidence +=
          ", and it falls behind its input at "
              + Math.round(100 * relativeRate)
              + "% of their rate";
    }
    if (health.hasCpuContention(sample.nodeId())) {
      evidence += ", while other processes take most of its processor time";
    }
    return new Finding(sample, severity, behind ? relativeRate : LATE_WORKER_RATE, evidence);
  }
}
