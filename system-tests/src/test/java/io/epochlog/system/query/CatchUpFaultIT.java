package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.connector.sql.Statements;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Injects faults in a seeded order under load, into a table that is large enough for updates by
 * ctid, and then checks every key. {@code -DseedOffset=N} selects another seed.
 */
class CatchUpFaultIT {
  private enum Fault {
    KILL_WORKER,
    CRASH_SERVER,
    TERMINATE_SESSIONS,
    REWRITE_TABLE,
    RESCALE
  }

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer server = PostgresServer.startNew("fsync = off");

  private final long seed = 1 + Long.getLong("seedOffset", 0);
  private final Random random = new Random(seed);
  private final List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

  CatchUpFaultIT() throws IOException {}

  @BeforeEach
  void startJob() throws Exception {
    Collections.shuffle(faults, random);
    server.executeSql(
        "CREATE TABLE features (card_token uuid PRIMARY KEY, event_count bigint, amount_cents bigint, event_time timestamptz) WITH (fillfactor = 45)");
    cluster.submitJob(
        """
        {name: %s, parallelism: 4, vnodes: 64, backlog_cap: 1GiB, checkpoint_interval: 100ms,
         source: {type: generator, seed: %d, key_count: 500000, partitioned_by_key: true, rows_per_second: 60000},
         sinks: [{name: features, type: postgres, url: "%s", user: postgres, table: features, max_connections: 2, query: "%s"}]}
        """
            .formatted(JOB_NAME, seed, server.getUrl(), FeatureTable.QUERY));
    waitForCommit();
    cluster.runCommand("sink", "pause", JOB_NAME, "features");
    verifyFeatures("--load-keys");
    server.executeSql("ANALYZE features");
    cluster.runCommand("sink", "resume", JOB_NAME, "features");
  }

  @Test
  void addsEachRowOnceDespiteFaultsWhileItUpdatesByRowId() throws Exception {
    // A rewrite suspends the lookups of its connections for a minute.
    faults.sort(Comparator.comparing(Fault.REWRITE_TABLE::equals));
    for (Fault fault : faults) {
      waitForUpdatesByRowId();
      injectFault(fault);
    }

    checkTable();
  }

  @Test
  void addsEachRowOnceDespiteFaultsWhileItCommitsRuns() throws Exception {
    server.stopImmediately();
    await("runs of every sink task")
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.sumBlobCounters(BlobNodeCounters::getRunAppendedBytes) > 8 << 20);
    setRowsPerSecond("4000");
    List<LocalNode> workers = cluster.getCluster().getNodes(Role.WORKER);
    workers.forEach(LocalNode::killProcess);
    server.start();
    cluster.getCluster().startNodes();

    for (Fault fault : faults) {
      long readBytes = cluster.sumBlobCounters(BlobNodeCounters::getRunReadBytes);
      await("a read of runs before " + fault)
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.sumBlobCounters(BlobNodeCounters::getRunReadBytes) > readBytes);
      injectFault(fault);
    }
    setRowsPerSecond("none");

    checkTable();
  }

  private void setRowsPerSecond(String limit) {
    cluster.runCommand("sink", "set", JOB_NAME, "features", "--rows-per-second", limit);
  }

  private void injectFault(Fault fault) throws IOException, SQLException {
    switch (fault) {
      case KILL_WORKER -> EventWriter.crashNode(cluster, "worker-" + random.nextInt(2));
      case CRASH_SERVER -> {
        server.stopImmediately();
        server.start();
      }
      case TERMINATE_SESSIONS ->
          server.executeSql(
              "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'epochlog%'");
      case REWRITE_TABLE -> server.executeSql("CLUSTER features USING features_pkey");
      case RESCALE -> cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", "3");
    }
  }

  /** Every other update looks its key up in the index. */
  private void waitForUpdatesByRowId() throws SQLException {
    long initialCount = countUpdatesByRowId();
    await("updates by ctid")
        .atMost(Duration.ofMinutes(2))
        .until(() -> countUpdatesByRowId() > initialCount + 5000);
  }

  private long countUpdatesByRowId() throws SQLException {
    try (Connection connection = server.openConnection()) {
      String sql =
          "SELECT n_tup_upd - idx_scan FROM pg_stat_user_tables WHERE relname = 'features'";
      return Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst();
    }
  }

  private void waitForCommit() {
    cluster.waitForJob("a commit", job -> job.getSinks(0).getCommittedRows() > 0);
  }

  private void checkTable() {
    cluster.runCommand("job", "pause", JOB_NAME);
    cluster.waitForJob(
        "every row in the sink", job -> job.getSinks(0).getCommittedRows() == job.getSavedRows());
    assertThat(verifyFeatures("--part=0"))
        .contains("\"verified_rows\":" + cluster.getJob().getSavedRows() + ",");
  }

  private String verifyFeatures(String flag) {
    return cluster.runCommand(
        "verify",
        "features",
        JOB_NAME,
        "--url",
        server.getUrl(),
        "--user=postgres",
        "--table=features",
        flag);
  }
}
