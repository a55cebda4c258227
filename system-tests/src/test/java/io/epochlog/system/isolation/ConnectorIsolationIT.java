package io.epochlog.system.isolation;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs one job for each way in which a plug-in can fail, all on one worker at the same time. */
class ConnectorIsolationIT {
  private static final long ROW_COUNT = 2000;

  private enum Side {
    SOURCE,
    SINK,
    COORDINATED_SINK
  }

  /** {@code expectedError} is empty for a fault that does not delay the job. */
  private record FaultCase(Side side, String faults, String expectedError) {}

  private static final List<FaultCase> CASES =
      List.of(
          new FaultCase(Side.SINK, "writeRows=hang abort=error", "not answered a write"),
          new FaultCase(Side.SINK, "writeRows=hang abort=hang", "not answered a write"),
          new FaultCase(Side.SINK, "commitRows=hang", "not answered a commit"),
          new FaultCase(Side.SINK, "claimVnodes=hang", "not answered a claim"),
          new FaultCase(Side.SINK, "createConnection=hang", "not answered"),
          new FaultCase(Side.SINK, "createSink=hang", "not answered"),
          new FaultCase(Side.COORDINATED_SINK, "stageRows=hang", "not answered a request to stage"),
          new FaultCase(Side.SOURCE, "createSource=hang", "not answered"),
          new FaultCase(Side.SOURCE, "isSelfPaced=hang", "not answered"),
          new FaultCase(Side.SOURCE, "canAddSplits=true discoverSplits=hang", "not answered"),
          new FaultCase(Side.SOURCE, "createReader=hang", "not answered a poll"),
          new FaultCase(Side.SOURCE, "pollRows=hang", "not answered a poll"),
          new FaultCase(Side.SOURCE, "getOffsets=hang", "not answered a poll"),
          new FaultCase(Side.SOURCE, "close=hang", ""),
          new FaultCase(Side.SOURCE, "canAddSplits=true discoverSplits=null", "NullPointer"),
          new FaultCase(Side.SOURCE, "canAddSplits=error", "InternalError"),
          new FaultCase(Side.SOURCE, "createSource=unprintable", "UnprintableException"),
          new FaultCase(Side.SOURCE, "pollRows=quote", "NumberFormatException"),
          new FaultCase(Side.SOURCE, "getErrors=error close=error", "InternalError"),
          new FaultCase(Side.SINK, "createSink=error", "InternalError"),
          new FaultCase(Side.SINK, "writeRows=error close=hang", "InternalError"),
          new FaultCase(Side.SINK, "writeRows=quote close=error", "NumberFormatException"),
          new FaultCase(Side.SINK, "commitRows=unprintable", "UnprintableException"),
          new FaultCase(Side.COORDINATED_SINK, "stageRows=null", "NullPointer"),
          new FaultCase(Side.COORDINATED_SINK, "commitStagedRows=error", "InternalError"));

  private final Path flagFile = Files.createTempFile("epochlog-faults-", ".flag");

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          TestCluster.createMinimalLayout(1)
              .addJvmOptions(
                  Role.WORKER, "-D" + FaultyConnectorFactory.FLAG_PROPERTY + "=" + flagFile));

  ConnectorIsolationIT() throws IOException {}

  @Test
  void confinesEachFaultToItsJobAndResumesAfterIt() throws Exception {
    for (FaultCase faultCase : CASES) {
      submitJob(getJobName(faultCase), faultCase);
    }
    List<FaultCase> unreported = new ArrayList<>(CASES);
    waitUntilAsserted(
        () -> {
          unreported.removeIf(next -> readErrors(getJobName(next)).contains(next.expectedError()));
          assertThat(unreported).isEmpty();
        });
    submitJob("healthy", new FaultCase(Side.SINK, "", ""));
    waitForRows("healthy");
    assertExactTable("healthy");
    assertThat(cluster.getAdmin().getStatus() + Files.readString(getWorker().getLogFile()))
        .doesNotContain(FaultyConnectorFactory.ROW_VALUE);

    for (FaultCase faultCase : CASES) {
      JobStatus job = cluster.getAdmin().getJobStatus(getJobName(faultCase));
      assertThat(job.getCommittedEpoch()).as("checkpoints with %s", faultCase).isPositive();
    }

    // The calls that hang now never return.
    Files.delete(flagFile);
    for (FaultCase faultCase : CASES) {
      String jobName = getJobName(faultCase);
      waitForRows(jobName);
      assertThat(cluster.getAdmin().getJobStatus(jobName).getLastCheckpoint().getGeneration())
          .as(jobName)
          .isOne();
      if (faultCase.side() != Side.COORDINATED_SINK) {
        assertExactTable(jobName);
      }
    }
  }

  @Test
  void keepsTheWorkerWhenAPluginEndsTheJvm() throws Exception {
    submitJob("exiting", new FaultCase(Side.SINK, "writeRows=exit", ""));

    assertFailsWith(
        "the worker has exited",
        () -> waitUntilAsserted(() -> assertThat(readErrors("exiting")).contains("exit")));
  }

  private static String getJobName(FaultCase faultCase) {
    return "job-" + CASES.indexOf(faultCase);
  }

  private void submitJob(String name, FaultCase faultCase) throws IOException {
    String sink =
        faultCase.side() == Side.COORDINATED_SINK
            ? "delegate: iceberg, table: test.events, commit_interval: 1s,"
                + " uri: 'jdbc:sqlite:PATH.db', warehouse: 'PATH'"
            : "delegate: sqlite, table: events, path: 'PATH.db'";
    cluster.submitJob(
        """
        name: %s
        parallelism: 2
        vnodes: 8
        backlog_cap: 16MiB
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: faulty, faults: '%s', delegate: generator, row_count: %d}
        sinks: [{name: out, type: faulty, faults: '%s', %s}]
        """
            .formatted(
                name,
                faultCase.side() == Side.SOURCE ? faultCase.faults() : "",
                ROW_COUNT,
                faultCase.side() == Side.SOURCE ? "" : faultCase.faults(),
                sink.replace("PATH", cluster.getDirectory().resolve(name).toString())));
  }

  private String readErrors(String jobName) {
    JobStatus job = cluster.getAdmin().getJobStatus(jobName);
    return job.getLastError() + job.getSinks(0).getLastError();
  }

  private void waitForRows(String jobName) {
    waitUntilAsserted(
        () -> {
          JobStatus job = cluster.getAdmin().getJobStatus(jobName);
          assertThat(job.getSinks(0).getCommittedRows()).as("%s", job).isEqualTo(ROW_COUNT);
        });
  }

  private void assertExactTable(String jobName) throws SQLException {
    String url = "jdbc:sqlite:" + cluster.getDirectory().resolve(jobName + ".db");
    String query = "SELECT count(*), count(DISTINCT _vnode || ':' || _seq) FROM events";
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet result = connection.createStatement().executeQuery(query)) {
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getLong(1), result.getLong(2))).as(jobName).containsOnly(ROW_COUNT);
    }
  }

  private LocalNode getWorker() {
    return cluster.getCluster().getNode("worker-0");
  }

  private void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofMinutes(2))
        .failFast("the worker has exited", () -> !getWorker().isRunning())
        .untilAsserted(assertion);
  }
}
