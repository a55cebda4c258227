package io.epochlog.system.faults;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import io.epochlog.cli.common.Polling;
import io.epochlog.cli.jobfile.JobFileParser;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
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
import java.util.stream.IntStream;

/** A job of 400 actors from the chained source into PostgreSQL, and the history of its run. */
final class RecordedJob implements AutoCloseable {
  static final String NAME = "chained";
  static final String SINK_NAME = "warehouse";
  static final int PARALLELISM = 400;
  static final long BACKLOG_CAP_BYTES = 1L << 30;

  private static final int VNODE_COUNT = 1024;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final AdminClient admin;
  private final AdminClient recorderAdmin;
  private final JobControl control;
  private final SinkTable table;
  private final BlobWatcher blobWatcher;
  private final Path directory;
  private final List<Observation> history = new ArrayList<>();
  private final ExecutorService recorder = Executors.newSingleThreadExecutor();
  private Future<?> recording = completedFuture(null);

  /** Deletions are observed only in {@code blobDirectories}, which is all of them or none. */
  RecordedJob(ClusterConfig cluster, SinkTable table, List<Path> blobDirectories, Path directory) {
    this.admin = AdminClient.create(cluster, JobControl.PROGRESS_TIMEOUT);
    this.control = new JobControl(admin, NAME);
    this.recorderAdmin = AdminClient.create(cluster, Duration.ofSeconds(2));
    this.table = table;
    this.blobWatcher = new BlobWatcher(blobDirectories);
    this.directory = directory;
  }

  static void printEvent(String message) {
    System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
  }

  /** Submits the job, starts to record, and returns once the sink has rows. */
  void startJob(Workload workload) throws IOException, SQLException {
    table.createTable();
    String jobText =
        """
        {name: %s, parallelism: %s, vnodes: %s, backlog_cap: %s, checkpoint_interval: %s,
         source: {type: %s, rows_per_second: %s},
         sinks: [{name: %s, type: postgres, url: "%s", user: "%s", table: %s, timeout: 10s}]}
        """
            .formatted(
                NAME,
                PARALLELISM,
                VNODE_COUNT,
                BACKLOG_CAP_BYTES,
                workload.getCheckpointInterval(),
                ChainedSourceFactory.TYPE,
                workload.getRowsPerSecond(),
                SINK_NAME,
                table.url(),
                table.user(),
                SinkTable.NAME);
    Path jobFile = Files.writeString(directory.resolve("job.yaml"), jobText);
    admin.submitJob(new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile));
    recording = recorder.submit(this::recordUntilShutdown);
    control.waitForJob("the first commit", job -> job.getSinks(0).getCommittedRows() > 0);
  }

  JobControl getControl() {
    return control;
  }

  /** Call it once all faults have ended. Throws {@link AssertionError} if a promise is broken. */
  void finishAndCheck() throws Exception {
    control.waitForFullReplication();
    // A last generation extends each chain from the checkpointed offset, which verifies that
    // offset.
    JobStatus before = admin.getJobStatus(NAME);
    control.updateJob(
        UpdateJobRequest.newBuilder().setParallelism(before.getSpec().getParallelism() + 1));
    control.waitForJob("a new generation", job -> job.getGeneration() > before.getGeneration());
    control.waitForSavedRows();
    JobStatus last = control.pauseAndDrain();
    recorder.shutdown();
    recording.get();
    recordStatus(admin);
    history.add(table.readProgress());
    HistoryChecker checker =
        new HistoryChecker(
            admin.getHistory(NAME, 0).stream()
                .collect(
                    Collectors.toMap(CheckpointRecord::getEpoch, CheckpointRecord::getRowCount)));
    table.readRows(checker::checkRow);
    Map<HistoryChecker.Promise, String> violations = checker.checkHistory(history);
    if (!violations.isEmpty()) {
      Path historyFile = directory.resolve("history.txt");
      Files.write(historyFile, Lists.transform(history, Observation::toString));
      throw new AssertionError("broken promises: " + violations + "; see " + historyFile);
    }
    printEvent(
        "every promise holds for %s rows in %s generations; observations: %s"
            .formatted(
                last.getSavedRows(),
                last.getGeneration(),
                HashMultiset.create(
                    Lists.transform(history, entry -> entry.getClass().getSimpleName()))));
  }

  @Override
  public void close() {
    recorder.shutdown();
    recorderAdmin.close();
    admin.close();
  }

  private void recordUntilShutdown() {
    while (!recorder.isShutdown()) {
      try {
        recorderAdmin
            .listBlobs(recordStatus(recorderAdmin))
            .forEach(
                (id, blob) -> blobWatcher.recordCommittedLength(id, blob.getCommittedLength()));
      } catch (RpcException _) {
        // Without a leader nothing is acknowledged.
      }
      history.addAll(blobWatcher.scanDisks());
      try {
        history.add(table.readProgress());
      } catch (SQLException _) {
        // The checker compares with the next progress that could be read.
      }
      Polling.sleepFor(SAMPLE_INTERVAL);
    }
  }

  private JobStatus recordStatus(AdminClient client) {
    JobStatus job = client.getDetailedJobStatus(NAME);
    TruncationPoints points = job.getSinks(0).getTruncation();
    history.add(
        new Observation.Status(
            job.getGeneration(),
            job.getNextSequencesList().stream()
                .map(rowCount -> new Position(job.getCommittedEpoch(), rowCount))
                .toList(),
            IntStream.range(0, VNODE_COUNT)
                .mapToObj(
                    vnode -> new Position(points.getEpochs(vnode), points.getNextSequences(vnode)))
                .toList()));
    return job;
  }
}
