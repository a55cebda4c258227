package io.epochlog.system.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the seeded fault test on a temporary local cluster. */
@Command(
    name = "run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Inject seeded faults into a temporary local cluster, and check its history.")
final class RunCommand implements Callable<Void> {
  @Option(names = "--seed", description = "Decides the faults, their order and their targets.")
  private long seed = 1;

  @Option(names = "--seconds", description = "For how long faults are injected.")
  private long durationSeconds = 600;

  @Option(names = "--coordinators", description = "3 or 5.")
  private int coordinatorCount = 3;

  @Mixin private Workload workload = new Workload();

  @Option(names = "--dir", description = "The parent of the cluster's directory.")
  private @Nullable Path directory;

  @Option(
      names = "--base-port",
      description = "The first port; each node takes two. Default: a free range.")
  private @Nullable Integer basePort;

  @Override
  public Void call() throws Exception {

    try (FaultCluster cluster = new FaultCluster(directory, coordinatorCount, basePort, workload)) {
      new FaultRun(cluster, seed).runAndCheck(Duration.ofSeconds(durationSeconds));
    }
    return null;
  }
}
