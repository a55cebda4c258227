package io.epochlog.cli.admin;

import static io.epochlog.jobs.common.Formats.formatBytes;
import static io.epochlog.jobs.common.Formats.formatCount;

import io.epochlog.cli.common.TextTable;
import io.epochlog.cli.status.StatusJson;
import io.epochlog.cli.status.StatusText;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.coordinator.state.CheckpointHistory;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.jobs.EndedSinks;
import io.epochlog.jobs.JobAdmin;
import io.epochlog.jobs.JobAdmin.Statements;
import io.epochlog.jobs.ReplayGuard;
import io.epochlog.jobs.ShardLayout;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Limits;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog job}. */
@Command(name = "job", description = "Submit, inspect and change jobs.")
public final class JobCommand extends AdminCommand {
  private static final long REMOVE_LIMIT = -1;

  @Command(name = "submit", description = "Create a job from a job file.")
  void submitJob(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--dry-run",
              description =
                  "Only validate the file and the tables that are reachable; needs no cluster.")
          boolean dryRun,
      @Option(names = ReplayGuard.OPTION, description = ReplayGuard.DESCRIPTION)
          boolean allowsReplay,
      @Option(names = ShardLayout.OPTION, description = ShardLayout.DESCRIPTION)
          boolean areRowsMoved) {
    ConnectorRegistry connectors = dryRun ? Plugins.loadConnectors() : loadConnectors();
    SubmitJobRequest request = new JobFileParser(connectors).parseJobFile(file);
    String summary =
        "job %s (splits: %s, sinks: %s)."
            .formatted(
                request.getJob().getName(), request.getSplitIdsCount(), request.getSinksCount());
    if (dryRun) {
      JobAdmin.validateJob(
          connectors, request, new Statements(allowsReplay, areRowsMoved), this::printNotice);
      printLine("Validated " + summary);
      return;
    }
    changeCluster(
        admin ->
            createJobAdmin(admin).submitJob(request, new Statements(allowsReplay, areRowsMoved)),
        "Submitted " + summary);
    printDiskWarning();
  }

  @Command(
      name = "update",
      description = {
        "Change a job to match its edited job file.",
        "The job keeps its source offsets, its backlog and its sinks' progress."
      })
  void updateFromFile(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--dry-run", description = "Only print the changes.") boolean dryRun,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "10s",
              description = "For each request to the cluster. Default: 10s.")
          Duration timeout,
      @Option(names = ReplayGuard.OPTION, description = ReplayGuard.DESCRIPTION)
          boolean allowsReplay) {
    try (AdminClient admin = createAdminClient(timeout)) {
      new JobAdmin(admin, Plugins.loadConnectors(), this::printLine)
          .updateJob(file, dryRun, allowsReplay);
    }
    if (!dryRun) {
      printDiskWarning();
    }
  }

  @Command(
      name = "wait",
      description = {
        "Wait until the source has ended and every sink has committed all rows.",
        "Fails once a split or a sink has been stopped by an error for 5 s."
      })
  void waitForJob(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = DEFAULT_TIMEOUT,
              description = TIMEOUT_DESCRIPTION)
          Duration timeout) {
    EndedInputCheck check = new EndedInputCheck();
    JobPoller poller = new JobPoller(jobName);
    waitForGoal(
        admin -> JobProgress.measureCompletion(check.checkJob(admin, poller.fetchStatus(admin))),
        timeout);
  }

  @Command(name = "rescale", description = "Change the number of writers and readers.")
  void rescaleJob(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(
              names = "--parallelism",
              paramLabel = "N",
              required = true,
              description = "The new number of actors.")
          int parallelism,
      @Option(
              names = "--sink",
              paramLabel = "SINK",
              description = "Change only this sink's readers.")
          @Nullable String sinkName) {
    if (sinkName == null) {
      updateJob(
          createUpdate(jobName).setParallelism(parallelism),
          "Job %s has parallelism %s.".formatted(jobName, parallelism));
      return;
    }
    UpdateSinkRequest request =
        SinkCommand.createUpdate(jobName, sinkName).setParallelism(parallelism).build();
    changeCluster(
        admin -> admin.updateSink(request),
        "Sink %s has parallelism %s.".formatted(sinkName, parallelism));
  }

  @Command(name = "history", description = "Print the recent checkpoints, oldest first.")
  void printHistory(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(names = "--json", description = "Print one JSON object a line.") boolean json,
      @Option(
              names = "--after-epoch",
              paramLabel = "EPOCH",
              description = "Skip this epoch and earlier ones.")
          long afterEpoch) {
    List<CheckpointRecord> checkpoints =
        queryCluster(admin -> admin.getHistory(jobName, afterEpoch));
    checkHistoryStart(checkpoints, afterEpoch);
    if (json) {
      printText(
          checkpoints.stream()
              .map(checkpoint -> StatusJson.formatCheckpoint(checkpoint) + "\n")
              .collect(Collectors.joining()));
      return;
    }
    TextTable table =
        new TextTable().addRow("EPOCH", "GENERATION", "DUE", "LATENCY", "ROWS", "STORED");
    for (CheckpointRecord checkpoint : checkpoints) {
      table.addRow(
          checkpoint.getEpoch(),
          checkpoint.getGeneration(),
          Formats.formatTime(checkpoint.getDueAtMs()),
          StatusText.formatLatency(checkpoint),
          formatCount(checkpoint.getRowCount()),
          formatBytes(checkpoint.getStoredBytes()));
    }
    printText(table.formatRows(""));
  }

  @Command(
      name = "skip",
      description = {
        "Let the source pass records that it rejects.",
        "Valid records among them are still saved."
      })
  void skipRecords(
      @Parameters(paramLabel = "NAME") String jobName,
      @Parameters(
              paramLabel = "RECORD",
              arity = "1..*",
              description = "For Kafka, TOPIC:PARTITION:OFFSET or TOPIC:PARTITION:FIRST-LAST.")
          List<String> records) {
    changeCluster(
        admin -> createJobAdmin(admin).skipRecords(jobName, records),
        "Job %s skips rejected records at %s.".formatted(jobName, String.join(", ", records)));
  }

  @Command(name = "list", description = "List the jobs.")
  void listJobs() {
    TextTable table =
        new TextTable().addRow("JOB", "STATE", "PARALLELISM", "EPOCH", "SAVED", "BACKLOG", "SINKS");
    for (JobStatus job : queryCluster(AdminClient::getStatus).getJobsList()) {
      table.addRow(
          job.getName(),
          job.getState(),
          job.getParallelism(),
          job.getCommittedEpoch(),
          formatCount(job.getSavedRows()),
          formatCount(job.getBacklogRows()),
          job.getSinksCount());
    }
    printText(table.formatRows(""));
  }

  @Command(name = "pause", description = "Stop taking rows from the source. The sinks continue.")
  void pauseJob(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "1m",
              description = "Default: 1m.")
          Duration timeout) {
    JobPoller poller = new JobPoller(jobName);
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      boolean hasSource = poller.fetchStatus(admin).getSpec().hasSource();
      admin.updateJob(createUpdate(jobName).setPaused(true).build());
      if (!hasSource) {
        printNotice("The engine's next checkpoint still saves the rows that it has written.");
      }
    }
    waitForGoal(admin -> JobProgress.measureJobPause(poller.fetchStatus(admin)), timeout);
  }

  @Command(name = "resume", description = "Take rows from the source again.")
  void resumeJob(@Parameters(paramLabel = "NAME") String jobName) {
    updateJob(createUpdate(jobName).setPaused(false), "Resumed job " + jobName + ".");
  }

  @Command(name = "set", description = "Change the limits of a running job.")
  void setLimits(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(names = "--backlog-cap", paramLabel = "SIZE", description = "Such as 200GiB.")
          @Nullable String backlogCap,
      @Option(
              names = "--historical-read-limit",
              paramLabel = "SIZE|none",
              description = "Bytes per second, for the whole cluster.")
          @Nullable String readLimit,
      @Option(names = "--checkpoint-interval", paramLabel = "TIME", description = "Such as 5s.")
          @Nullable String interval,
      @Option(
              names = "--max-barrier-wait",
              paramLabel = "TIME|unlimited",
              description = "How long an epoch waits for late writers.")
          @Nullable String barrierWait,
      @Option(
              names = "--retention",
              paramLabel = "TIME",
              description = "How long committed rows are kept, such as 2d.")
          @Nullable Duration retention) {
    if (backlogCap == null
        && readLimit == null
        && interval == null
        && barrierWait == null
        && retention == null) {
      throw new CommandException(
          "pass --backlog-cap, --historical-read-limit, --checkpoint-interval, --max-barrier-wait or --retention");
    }
    UpdateJobRequest.Builder update = createUpdate(jobName);
    if (interval != null) {
      update.setCheckpointIntervalMs(
          parseOption("--checkpoint-interval", interval, Limits::parseCheckpointInterval)
              .toMillis());
    }
    if (barrierWait != null) {
      update.setMaxBarrierWaitMs(
          parseOption("--max-barrier-wait", barrierWait, Limits::parseBarrierWait)
              .orElse(REMOVE_LIMIT));
    }
    if (retention != null) {
      update.setRetentionMs(retention.toMillis());
    }
    if (backlogCap != null) {
      update.setBacklogCapBytes(parseOption("--backlog-cap", backlogCap, Limits::parseBacklogCap));
    }
    if (readLimit != null) {
      update.setHistoricalReadLimit(
          parseOption("--historical-read-limit", readLimit, Limits::parseReadLimit)
              .orElse(REMOVE_LIMIT));
    }
    updateJob(update, "Updated job " + jobName + ".");
    if (backlogCap != null) {
      printDiskWarning();
    }
  }

  @Command(
      name = "add-column",
      description = {
        "Append a nullable column to the schema of a running job.",
        "Rows that are already saved have null in it."
      })
  void addColumn(
      @Parameters(paramLabel = "NAME") String jobName,
      @Parameters(paramLabel = "COLUMN") String columnName,
      @Parameters(paramLabel = "TYPE", description = "As in a job file, such as int64.")
          String typeName) {
    ColumnMessage column =
        ColumnMessage.newBuilder()
            .setName(columnName)
            .setType(parseOption("TYPE", typeName, ColumnType::parse).toString())
            .build();
    changeCluster(
        admin -> createJobAdmin(admin).addColumn(jobName, column),
        "Job %s has the column %s.".formatted(jobName, columnName));
  }

  @Command(name = "drop", description = "Delete a job and its log. Sinks keep their rows.")
  void dropJob(
      @Parameters(paramLabel = "NAME") String jobName,
      @Option(names = DISCARD_OPTION, description = DISCARD_DESCRIPTION) boolean discard,
      @Option(names = EndedSinks.ABANDON_OPTION, description = EndedSinks.ABANDON_DESCRIPTION)
          boolean abandonsTarget,
      @Option(names = DISCARD_RETAINED_OPTION, description = DISCARD_RETAINED_DESCRIPTION)
          boolean discardsRetained,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = RETENTION_TIMEOUT,
              description = RETENTION_TIMEOUT_DESCRIPTION)
          Duration timeout) {
    removeFromCluster(
        admin -> {
          DropJobRequest request =
              DropJobRequest.newBuilder()
                  .setJobName(jobName)
                  .setDiscardUndelivered(discard)
                  .setDiscardRetained(discardsRetained)
                  .build();
          createJobAdmin(admin).dropJob(request, createRetentionWait(timeout), abandonsTarget);
        },
        "Dropped job " + jobName + ".");
  }

  /** The change has been applied, so a failure here does not fail the command. */
  private void printDiskWarning() {
    try {
      String warning = queryCluster(AdminClient::getStatus).getDiskWarning();
      if (!warning.isEmpty()) {
        printNotice("Warning: " + Formats.formatSingleLine(warning));
      }
    } catch (RpcException failure) {
      printNotice(
          "Warning: cannot compare the backlog caps with the disk space: " + failure.getMessage());
    }
  }

  private static UpdateJobRequest.Builder createUpdate(String jobName) {
    return UpdateJobRequest.newBuilder().setJobName(jobName);
  }

  private void updateJob(UpdateJobRequest.Builder update, String confirmation) {
    changeCluster(admin -> admin.updateJob(update.build()), confirmation);
  }

  /** Throws if checkpoints that follow {@code afterEpoch} may have left the history. */
  static void checkHistoryStart(List<CheckpointRecord> checkpoints, long afterEpoch) {
    if (afterEpoch > 0
        && checkpoints.size() >= CheckpointHistory.CAPACITY
        && checkpoints.getFirst().getEpoch() > afterEpoch + 1) {
      throw new CommandException(
          "the history keeps %s checkpoints, and begins at epoch %d; omit --after-epoch to print them"
              .formatted(
                  formatCount(CheckpointHistory.CAPACITY), checkpoints.getFirst().getEpoch()));
    }
  }
}
