package io.epochlog.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Workers have a quarter of the default heap, so that a small backlog reaches the budget. */
class MemoryBudgetIT {
  private static final int JOB_COUNT = 3;
  private static final int SINKS_PER_JOB = 4;

  /** Rows of 1 KiB, of which each of a sink's 8 sink tasks gets about one default buffer. */
  private static final long ROW_COUNT = 32_768;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          TestCluster.createMinimalLayout(2)
              .addJvmOptions(Role.WORKER, "-Xmx256m", "-XX:ActiveProcessorCount=8"));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew("max_connections=200");
  private final List<String> tables = new ArrayList<>();

  MemoryBudgetIT() throws IOException {}

  @Test
  void survivingWorkerCatchesUpEverySinkWithinItsHeap() throws Exception {
    postgres.stop();
    for (int job = 0; job < JOB_COUNT; job++) {
      submitJob("job" + job);
    }
    waitForJobs(job -> job.getSavedRows() == ROW_COUNT);
    cluster.getCluster().getNode("worker-1").killProcess();
    cluster.waitForNodeState("worker-1", "down");

    postgres.start();
    waitForJobs(job -> job.getBacklogRows() == 0);

    for (String table : tables) {
      assertExactTable(table);
    }
  }

  private void submitJob(String name) throws IOException {
    StringBuilder yaml =
        new StringBuilder(
            """
            name: %s
            parallelism: 8
            backlog_cap: 64MiB
            source: {type: generator, shape: incompressible, row_bytes: 1KiB, row_count: %d}
            sinks:
            """
                .formatted(name, ROW_COUNT));
    for (int sink = 0; sink < SINKS_PER_JOB; sink++) {
      tables.add(name + "_" + sink);
      yaml.append(
          "  - {name: sink%d, type: postgres, url: '%s', user: %s, table: %s}\n"
              .formatted(sink, postgres.getUrl(), PostgresServer.USER, tables.getLast()));
    }
    cluster.submitJob(yaml.toString());
  }

  private void waitForJobs(Predicate<JobStatus> condition) {
    await()
        .atMost(Duration.ofMinutes(3))
        .failFast(
            "worker-0 has exited", () -> !cluster.getCluster().getNode("worker-0").isRunning())
        .untilAsserted(
            () -> assertThat(cluster.getAdmin().getStatus().getJobsList()).allMatch(condition));
  }

  private void assertExactTable(String table) throws SQLException {
    String query = "SELECT count(*), count(DISTINCT (_vnode, _seq)) FROM " + table;
    try (Connection connection = postgres.openConnection();
        ResultSet result = connection.createStatement().executeQuery(query)) {
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getLong(1), result.getLong(2))).as(table).containsOnly(ROW_COUNT);
    }
  }
}
