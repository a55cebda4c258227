package io.epochlog.system.faults;

import io.epochlog.jobs.common.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the recorded job on an existing cluster, into which something else injects faults. */
@Command(
    name = "observe",
    mixinStandardHelpOptions = true,
    description = "Record and check a job on an existing, otherwise unused cluster.")
final class ObserveCommand implements Callable<Void> {
  @Option(names = "--config", required = true, description = "The cluster's client.yaml.")
  private Path configFile = Path.of("");

  @Option(names = "--sink", required = true, description = "The JDBC URL of an empty database.")
  private String sinkUrl = "";

  @Option(names = "--sink-user", description = "A PostgreSQL user that needs no password.")
  private String sinkUser = "postgres";

  @Mixin private Workload workload = new Workload();

  @Option(names = "--seconds", description = "The time by which all faults have ended.")
  private long durationSeconds = 300;

  @Option(names = "--dir", description = "Where the job file and a failed history are written.")
  private Path directory = Path.of("");

  @Override
  public Void call() throws Exception {
    try (RecordedJob job = new RecordedJob(configFile, workload, List.of(), directory)) {
      job.startJob(new SinkShards(List.of(sinkUrl), sinkUser));
      RecordedJob.printEvent("recording");
      Polling.sleepFor(Duration.ofSeconds(durationSeconds));
      job.finishAndCheck();
    }
    return null;
  }
}
