package io.epochlog.system.faults;

import com.google.common.base.Ascii;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.report.HealthPeriod;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Holds a cluster with one degraded node at a time to the bounds of docs/failure-modes.md. */
@Command(
    name = "degraded",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure checkpoints while a node is slow or half-connected, or a zone is lost.")
final class DegradedCommand implements Callable<Integer> {
  private static final long MAX_CHECKPOINT_MILLIS = 3_000;
  private static final long MAX_SAVE_DELAY_MILLIS = 4_000;
  private static final long MAX_ROLLBACKS = 2;

  private enum Target {
    WORKER,
    BLOB,
    LEADER,
    FOLLOWER,
    ZONE,
    ALL_DISKS,
    NONE
  }

  @Option(names = "--targets", split = ",", description = "Among ${COMPLETION-CANDIDATES}.")
  private List<Target> targets = List.of(Target.values());

  @Option(
      names = "--faults",
      split = ",",
      description = "Of single nodes, among ${COMPLETION-CANDIDATES}.")
  private List<Degradation> degradations = List.of(Degradation.values());

  @Option(names = "--seconds", description = "The duration of each fault.")
  private int faultSeconds = 30;

  @Option(names = "--healthy-seconds", description = "The time without a fault, after the warm-up.")
  private int healthySeconds = 60;

  @Option(names = "--warm-up-seconds", description = "The time before the measurement.")
  private int warmUpSeconds = 20;

  @Option(names = "--nodes", description = "The number of workers, and of blob nodes.")
  private int nodeCount = 6;

  @Option(names = "--rate-per-worker", description = "Rows per second for each worker.")
  private long rowsPerSecondPerWorker = 16_667;

  @Option(names = "--source-option", description = "A further option of the generator.")
  private Map<String, String> sourceOptions = new LinkedHashMap<>();

  @Option(names = "--base-port", description = "The nodes' lowest port. By default, a free one.")
  private @Nullable Integer basePort;

  @Option(names = "--dir", description = "The parent of the cluster's directory.")
  private @Nullable Path directory;

  /** Returns 1, and keeps the logs and the recording, if a row is wrong or a bound is missed. */
  @Override
  public Integer call() throws Exception {
    sourceOptions.put("rows_per_second", Long.toString(rowsPerSecondPerWorker * nodeCount));
    try (DegradedRun run = new DegradedRun(directory, basePort, nodeCount, sourceOptions)) {
      Polling.sleepFor(Duration.ofSeconds(warmUpSeconds));
      run.endWarmUp();
      Polling.sleepFor(Duration.ofSeconds(healthySeconds));
      HealthPeriod healthy = run.readPeriods().getFirst();
      boolean holds = printPeriod(healthy, findMissesOfHealthyNodes(healthy));
      for (Target target : targets) {
        holds &= measureTarget(run, target, healthy);
      }
      if (!run.drainAndCheck() || !holds) {
        return 1;
      }
      run.markSucceeded();
      return 0;
    }
  }

  private boolean measureTarget(DegradedRun run, Target target, HealthPeriod healthy)
      throws IOException {
    Duration duration = Duration.ofSeconds(faultSeconds);
    return switch (target) {
      case WORKER -> measureNodes(run, target, Role.WORKER, healthy);
      case BLOB -> measureNodes(run, target, Role.BLOB, healthy);
      case LEADER, FOLLOWER -> measureNodes(run, target, Role.COORDINATOR, healthy);
      case ZONE -> {
        HealthPeriod period = run.loseZone(duration);
        yield printPeriod(period, findMisses(period, healthy));
      }
      case ALL_DISKS -> {
        List<LocalNode> nodes =
            Stream.of(Role.COORDINATOR, Role.BLOB)
                .flatMap(role -> run.getNodes(role).stream())
                .toList();
        HealthPeriod period =
            run.degradeNodes("every disk slow", nodes, Degradation.SLOW_DISK, duration);
        yield printPeriod(period, findMissesOfHealthyNodes(period));
      }
      case NONE -> true;
    };
  }

  private boolean measureNodes(DegradedRun run, Target target, Role role, HealthPeriod healthy)
      throws IOException {
    boolean holds = true;
    for (Degradation degradation : degradations) {
      if (degradation.appliesTo(role)) {
        LocalNode leader = run.getLeader();
        List<LocalNode> candidates =
            run.getNodes(role).stream()
                .filter(node -> node.equals(leader) == (target == Target.LEADER))
                .toList();
        LocalNode node = candidates.get(degradations.indexOf(degradation) % candidates.size());
        String label = Ascii.toLowerCase("%s %s %s".formatted(target, node.getId(), degradation));
        HealthPeriod period =
            run.degradeNodes(label, List.of(node), degradation, Duration.ofSeconds(faultSeconds));
        holds &= printPeriod(period, findMisses(period, healthy));
      }
    }
    return holds;
  }

  /** Checks a period in which no node is worse than its peers. */
  private static List<String> findMissesOfHealthyNodes(HealthPeriod period) {
    List<String> misses = new ArrayList<>(findMissedDeadlines(period));
    if (!period.unhealthyNodes().isEmpty() || period.rollbacks() > 0) {
      misses.add("false alarm");
    }
    return misses;
  }

  private static List<String> findMissedDeadlines(HealthPeriod period) {
    Map<String, Boolean> misses = new LinkedHashMap<>();
    misses.put("longest checkpoint", period.maxCheckpointMs() > MAX_CHECKPOINT_MILLIS);
    misses.put(
        "save delay",
        Objects.requireNonNullElse(period.maxSaveDelayMs(), Long.MAX_VALUE)
            > MAX_SAVE_DELAY_MILLIS);
    return misses.keySet().stream().filter(misses::get).toList();
  }

  private static List<String> findMisses(HealthPeriod period, HealthPeriod healthy) {
    Map<String, Boolean> misses = new LinkedHashMap<>();
    findMissedDeadlines(period).forEach(name -> misses.put(name, true));
    misses.put("p99", period.settledMs().p99() > 2 * healthy.settledMs().p99());
    misses.put("rollbacks", period.rollbacks() > MAX_ROLLBACKS);
    misses.put(
        "return",
        Objects.requireNonNullElse(period.secondsUntilHealthy(), Long.MAX_VALUE)
            > DegradedRun.RETURN_TIMEOUT.toSeconds());
    return misses.keySet().stream().filter(misses::get).toList();
  }

  /** Returns whether {@code misses} is empty. */
  private static boolean printPeriod(HealthPeriod period, List<String> misses) {
    RecordedJob.printEvent(
        "%s: longest %d ms; settled p50 %d, p99 %d ms; save delay %d ms; %d rollbacks, %d leader changes; named %s; healthy after %d s; %s"
            .formatted(
                period.label(),
                period.maxCheckpointMs(),
                period.settledMs().p50(),
                period.settledMs().p99(),
                period.maxSaveDelayMs(),
                period.rollbacks(),
                period.leaderChanges(),
                period.unhealthyNodes(),
                period.secondsUntilHealthy(),
                misses.isEmpty() ? "holds" : "MISSES " + misses));
    return misses.isEmpty();
  }
}
