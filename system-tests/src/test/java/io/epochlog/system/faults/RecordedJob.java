package io.epochlog.system.faults;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.faults.Observation.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** A job of 400 actors from a chained input into one or more sinks, and the history of its run. */
final class RecordedJob implements AutoCloseable {
  static final String NAME = "chained";
  static final int PARALLELISM = 400;
  static final long BACKLOG_CAP_BYTES = 1L << 30;
  static final int VNODE_COUNT = 1024;

  /** Short disks may shorten a longer retention to this. */
  static final Duration DEFAULT_RETENTION = Duration.ofSeconds(60);

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final Workload workload;
  private final RecordedSource source;
  private final AdminClient admin;
  private final AdminClient recorderAdmin;
  private final JobControl control;
  private final BlobWatcher blobWatcher;
  private final Path directory;
  private final Duration retention;
  private final List<SinkHistory> histories = new ArrayList<>();
  private final ExecutorService recorder = Executors.newSingleThreadExecutor();
  private final boolean expectsRetainedDeletion;
  private volatile boolean hasSeenDeletedRows;
  private Future<?> recording = completedFuture(null);

  /** Deletions are observed only in {@code blobDirectories}, which is all of them or none. */
  RecordedJob(Path clientConfigFile, Workload workload, List<Path> blobDirectories, Path directory)
      throws Exception {
    ClusterConfig cluster = ClusterConfig.readFile(clientConfigFile);
    this.workload = workload;
    this.source = workload.getSource().createSource(workload, clientConfigFile, directory);
    this.admin = AdminClient.create(cluster, JobControl.PROGRESS_TIMEOUT);
    this.control = new JobControl(admin, NAME);
    this.recorderAdmin = AdminClient.create(cluster, Duration.ofSeconds(2));
    // The block of an external writer names its segment, which is not its epoch.
    List<Path> watchedDirectories =
        workload.getSource() == SourceKind.EXTERNAL ? List.of() : blobDirectories;
    this.blobWatcher = new BlobWatcher(watchedDirectories);
    // With a short retention, deletions happen during the faults of a short run too.
    this.retention =
        workload
            .findRetention()
            .orElse(watchedDirectories.isEmpty() ? Duration.ofSeconds(2) : Duration.ZERO);
    this.expectsRetainedDeletion =
        !watchedDirectories.isEmpty() && retention.equals(DEFAULT_RETENTION);
    this.directory = directory;
  }

  static void printEvent(String message) {
    System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
  }

  /**
   * Submits the job, starts to record, and returns once every sink has rows.
   *
   * @param database an empty PostgreSQL database, beside which further sinks get their own
   */
  void startJob(SinkShards database) throws IOException, SQLException {
    SinkTable table = new SinkTable(database);
    addSink("warehouse", table);
    for (SinkKind kind : workload.getAddedSinks()) {
      addSink(kind.getSinkName(), kind.createSink(table, directory));
    }
    String jobText =
        """
        {name: %s, parallelism: %s, vnodes: %s, backlog_cap: %s, checkpoint_interval: %sms,
         max_barrier_wait: %s, retention: %sms,
         schema: {key: [split], columns: %s},
         source: {%s},
         sinks: %s}
        """
            .formatted(
                NAME,
                PARALLELISM,
                VNODE_COUNT,
                BACKLOG_CAP_BYTES,
                workload.getCheckpointInterval().toMillis(),
                workload.getMaxBarrierWait(),
                retention.toMillis(),
                Lists.transform(
                    ChainedSourceFactory.SCHEMA.columns(),
                    column -> "{name: %s, type: %s}".formatted(column.name(), column.type())),
                source.formatJobFields(),
                Lists.transform(histories, SinkHistory::formatJobEntry));
    Path jobFile = Files.writeString(directory.resolve("job.yaml"), jobText);
    admin.submitUncheckedJob(new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile));
    recording = recorder.submit(this::recordUntilShutdown);
    source.startInput();
    control.waitForJob(
        "the first commits",
        job -> job.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() > 0));
  }

  JobControl getControl() {
    return control;
  }

  RecordedSource getSource() {
    return source;
  }

  /** Call it once all faults have ended. Throws {@link AssertionError} if a promise is broken. */
  void finishAndCheck() throws Exception {
    control.waitForFullReplication();
    JobStatus last = source.finishInput(control);
    if (expectsRetainedDeletion) {
      control.waitForStatus("a deletion after the retention", _ -> hasSeenDeletedRows);
    }
    recorder.shutdown();
    recording.get();
    recordStatus(admin);

    Map<Long, Long> checkpointRowCounts =
        admin.getHistory(NAME, 0).stream()
            .collect(Collectors.toMap(CheckpointRecord::getEpoch, CheckpointRecord::getRowCount));
    for (SinkHistory history : histories) {
      // An engine's later attempt does not fence an earlier one, so it proves nothing.
      if (workload.getSource() != SourceKind.EXTERNAL) {
        history.removeAbortedDeletions(blobWatcher::isReplayed);
      }
      history.checkPromises(
          new HistoryChecker(
              checkpointRowCounts, workload.getSource().createVnodeMapping(workload)),
          directory);
    }
    printEvent(
        "checked %s rows in %s generations".formatted(last.getSavedRows(), last.getGeneration()));
  }

  @Override
  public void close() {
    source.close();
    recorder.shutdown();
    recorderAdmin.close();
    admin.close();
  }

  private void addSink(String name, RecordedSink sink) throws SQLException {
    sink.createTables();
    histories.add(new SinkHistory(name, sink));
  }

  private void recordUntilShutdown() {
    while (!recorder.isShutdown()) {
      try {
        JobStatus job = recordStatus(recorderAdmin);
        Map<Long, BlobLocation> blobs = recorderAdmin.listBlobs(job);
        blobWatcher.recordListing(
            job.getCommittedEpoch(), Maps.transformValues(blobs, BlobLocation::getCommittedLength));
        if (!workload.getMaxBarrierWait().equals("unlimited")) {
          blobWatcher.recordLateWriters(blobs.values());
        }
      } catch (RpcException _) {
        // Without a leader nothing is acknowledged.
      }
      List<Observation.Deletion> deletions = blobWatcher.scanDisks();
      if (deletions.stream().anyMatch(deletion -> !deletion.vnodesByEpoch().isEmpty())) {
        hasSeenDeletedRows = true;
      }
      for (SinkHistory history : histories) {
        history.recordDeletions(deletions, Comparators.min(retention, DEFAULT_RETENTION));
        try {
          history.recordProgress();
        } catch (SQLException | IOException _) {
          // The checker compares with the next progress that could be read.
        }
      }
      Polling.sleepFor(SAMPLE_INTERVAL);
    }
  }

  private JobStatus recordStatus(AdminClient client) {
    JobStatus job = client.getDetailedJobStatus(NAME);
    List<Position> saved =
        job.getNextSequencesList().stream()
            .map(rowCount -> new Position(job.getCommittedEpoch(), rowCount))
            .toList();
    histories.forEach(history -> history.recordStatus(job, saved));
    return job;
  }
}
