package io.epochlog.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.simulation.model.Coverage;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of the simulator. */
@Command(
    name = "simulate",
    description =
        "Runs seeded simulations of a cluster under faults. Exits with 1 if a seed fails.",
    sortOptions = false,
    showDefaultValues = true)
public final class SimulatorCommand implements Callable<Integer> {
  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}.")
  private Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--first-seed", paramLabel = "N", description = "The first seed.")
  private long firstSeed;

  @Option(names = "--seeds", paramLabel = "N", description = "How many consecutive seeds to run.")
  private int seedCount = 1000;

  @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failures.")
  private int maxFailureCount = 10;

  @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, with its log.")
  private @Nullable Long replayedSeed;

  @Option(names = "--messages", description = "With --replay, also log each request and response.")
  private boolean logsMessages;

  @SuppressWarnings("UnusedVariable") // Picocli reads it.
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  private boolean showsHelp;

  private final Multiset<Coverage> seedCountsByBranch = EnumMultiset.create(Coverage.class);
  private int finishedCount;
  private int failureCount;
  private long eventCount;
  private Duration simulatedTime = Duration.ZERO;

  /** Runs the simulator. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (replayedSeed != null) {
      ((LoggerContext) LoggerFactory.getILoggerFactory())
          .getLogger("io.epochlog")
          .setLevel(logsMessages ? Level.DEBUG : Level.INFO);
      recordResult(Simulation.runSeed(scenario, replayedSeed));
    } else {
      runSeeds();
    }
    System.out.printf(
        "%d seeds, %d failed, %d events, %d s of simulated time%n",
        finishedCount, failureCount, eventCount, simulatedTime.toSeconds());
    // A seed that throws outside its simulation has no result.
    return failureCount == 0 && (replayedSeed != null || finishedCount == seedCount) ? 0 : 1;
  }

  private void runSeeds() {
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeed + index;
        threads.execute(
            () -> {
              if (!hasReachedFailureLimit()) {
                recordResult(Simulation.runSeed(scenario, seed));
              }
            });
      }
    }
    for (Coverage branch : Coverage.values()) {
      System.out.printf("%9d seeds reached %s%n", seedCountsByBranch.count(branch), branch);
    }
  }

  private synchronized boolean hasReachedFailureLimit() {
    return failureCount >= maxFailureCount;
  }

  private synchronized void recordResult(SeedResult result) {
    finishedCount++;
    eventCount += result.eventCount();
    simulatedTime = simulatedTime.plus(result.simulatedTime());
    seedCountsByBranch.addAll(result.coverage().elementSet());
    if (result.violation() != null) {
      failureCount++;
      System.out.printf("seed %d FAILED: %s%n", result.seed(), result.violation());
    }
  }
}
