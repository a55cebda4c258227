package io.epochlog.cli.report;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.cli.status.StatusJson;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog record}. */
@Command(
    name = "record",
    description = "Record a job's status, checkpoints and events until it ends, for 'report'.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
public final class RecordCommand extends ClientCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final long MAX_SAMPLE_GAP_MILLIS = 1500;

  @Parameters(paramLabel = "JOB", description = "The job's name.")
  private String jobName;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The directory of the recording. Existing files are extended.")
  private Path outputDirectory;

  // These two describe the producers of benchmarks/cluster, whose schedule gives save delays.
  @Option(names = "--partitions", hidden = true)
  private int partitionCount;

  @Option(names = "--generator", split = ",", hidden = true)
  private Map<String, String> generatorOptions = new LinkedHashMap<>();

  private final Set<ClusterEvent> recordedEvents = new HashSet<>();
  private long recordedEpoch;
  private long sampledEpoch;
  private long sampledMillis;

  private record Event(long timeMs, String message) {}

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(outputDirectory);
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      Sampler sampler =
          partitionCount > 0
              ? new Sampler(
                  Optional.of(GeneratorJob.createSource(generatorOptions, partitionCount)),
                  partitionCount)
              : new Sampler(GeneratorJob.findSource(admin.getJobStatus(jobName).getSpec()), 0);
      while (!pollJob(admin, sampler)) {
        Polling.sleepFor(POLL_INTERVAL);
      }
    }
    return 0;
  }

  /** Takes one sample for each checkpoint, and returns whether the job has finished. */
  private boolean pollJob(AdminClient admin, Sampler sampler) throws IOException {
    try {
      JobStatus job = admin.getDetailedJobStatus(jobName);
      long nowMillis = System.currentTimeMillis();
      boolean finished = job.getState().equals("finished");
      if (finished
          || job.getCommittedEpoch() != sampledEpoch
          || nowMillis - sampledMillis >= MAX_SAMPLE_GAP_MILLIS) {
        sampledEpoch = job.getCommittedEpoch();
        sampledMillis = nowMillis;
        GetStatusResponse cluster = admin.getStatus();
        appendValue(RecordingFiles.SAMPLES, sampler.createSample(nowMillis, cluster, job));
        recordEvents(cluster.getEventsList());
        recordCheckpoints(admin.getHistory(jobName, recordedEpoch));
      }
      return finished;
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      printNotice("epochlog: " + e.getMessage());
      return false;
    }
  }

  private void recordEvents(List<ClusterEvent> events) throws IOException {
    for (ClusterEvent event : events) {
      if (!recordedEvents.contains(event)) {
        appendValue(RecordingFiles.EVENTS, new Event(event.getTimeMs(), event.getMessage()));
      }
    }
    recordedEvents.clear();
    recordedEvents.addAll(events);
  }

  /** The last checkpoints are deferred while they may still get their completion times. */
  private void recordCheckpoints(List<CheckpointRecord> checkpoints) throws IOException {
    int count = checkpoints.size();
    while (count > 0 && !checkpoints.get(count - 1).hasCompletedAtMs()) {
      count--;
    }
    for (CheckpointRecord checkpoint : checkpoints.subList(0, count)) {
      RecordingFiles.appendLine(
          outputDirectory.resolve(RecordingFiles.CHECKPOINTS),
          StatusJson.formatCheckpoint(checkpoint));
      recordedEpoch = checkpoint.getEpoch();
    }
  }

  private void appendValue(String fileName, Object value) throws IOException {
    RecordingFiles.appendLine(
        outputDirectory.resolve(fileName), RecordingFiles.MAPPER.writeValueAsString(value));
  }
}
