package io.epochlog.system.operations;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.epochlog.rpc.proto.JobStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each job has a backlog that its sink takes slowly. */
@Tag("wall-clock")
class SlowSinkIT extends WarehouseFixture {
  private static final String SESSIONS_SQL =
      "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'epochlog/%' AND datname = current_database()";

  @Test
  void commitsPartsOfAnEpochAndKeepsOtherSinkTasksWhenAWorkerRestarts() throws Exception {
    createSlowTable("0.01");
    submitRows(6000, 4, formatWarehouse());
    JobStatus first = cluster.waitForJob("a commit", job -> job.getSinks(0).getCommittedRows() > 0);
    assertThat(first.getSinks(0).getCommittedRows()).isLessThan(1000);
    List<String> sessions =
        await().until(() -> executeSql(url, SESSIONS_SQL), pids -> pids.size() == 4);

    cluster.getCluster().getNode("worker-1").killProcess();
    await()
        .until(
            () -> executeSql(url, SESSIONS_SQL),
            pids -> pids.size() == 4 && !sessions.containsAll(pids));
    cluster.getCluster().getNode("worker-1").startProcess();
    cluster.waitForNodeState("worker-1", "up");

    assertThat(executeSql(url, SESSIONS_SQL)).containsAnyElementsOf(sessions);
    waitForCompletion(JOB_NAME);
    assertThat(executeSql(url, "SELECT count(*) FROM events")).containsExactly("6000");
  }

  @Test
  void deliversTheNeighboursOfAHotVnodeWithoutWaitingForIt() throws Exception {
    createSlowTable("0.002");
    writeInput(
        "a.csv",
        IntStream.range(0, 10_000).mapToObj(id -> (id % 3 == 0 ? id : 1) + ",2026-01-01").toList());
    submitJob(
        formatJob(SOURCE + ", rows_per_second: 5000", formatWarehouse())
            .replace("parallelism: 2", "parallelism: 4"));
    cluster.waitForJob("the saved rows", job -> job.getSavedRows() == 10_000);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                executeSql(
                    url,
                    "SELECT count(*) FROM events WHERE _vnode <> (SELECT min(_vnode) FROM events WHERE id = 1)"),
            List.of(countColdRows())::equals);

    assertThat(executeSql(url, "SELECT count(*) < 9500 FROM events")).containsExactly("t");
  }

  @Test
  void obeysTheRateLimit() throws Exception {
    submitRows(25_000, 16, formatSink("warehouse", url, "table: events, rows_per_second: 5000"));
    cluster.waitForJob("the saved rows", job -> job.getSavedRows() > 0);
    Stopwatch stopwatch = Stopwatch.createStarted();

    waitForCompletion(JOB_NAME);

    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(4));
    assertThat(executeSql(url, "SELECT count(*) FROM events")).containsExactly("25000");
  }

  @Test
  void commitsToIcebergAlthoughNoSinkTaskLivesToStageItsRange() throws Exception {
    submitRows(
        200_000,
        2,
        "{name: lake, type: iceberg, table: test.events, uri: 'jdbc:sqlite:%1$s.db', warehouse: '%1$s', rows_per_second: 25000}"
            .formatted(directory.resolve("lake")));

    for (int count = 0;
        count < 20 && cluster.getJob().getSinks(0).getCommittedRows() < 200_000;
        count++) {
      Thread.sleep(2500);
      cluster.runCommand(
          "job",
          "rescale",
          JOB_NAME,
          "--sink",
          "lake",
          "--parallelism",
          Integer.toString(3 - count % 2));
    }

    assertThat(cluster.getJob().getSinks(0).getCommittedRows()).isEqualTo(200_000);
  }

  private String countColdRows() {
    JobStatus job = cluster.getAdmin().getDetailedJobStatus(JOB_NAME);
    return Long.toString(job.getSavedRows() - Collections.max(job.getNextSequencesList()));
  }

  private void createSlowTable(String secondsPerRow) throws SQLException {
    executeSql(
        url,
        """
        CREATE TABLE events (id bigint, name text, day date, _vnode int, _seq bigint, PRIMARY KEY (_vnode, _seq));
        CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(%s); RETURN NEW; END';
        CREATE TRIGGER delay BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION delay()
        """
            .formatted(secondsPerRow));
  }

  private void submitRows(int rowCount, int parallelism, String sink) throws IOException {
    submitJob(
        """
        name: events
        parallelism: %d
        vnodes: 256
        checkpoint_interval: 1s
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}, {name: name, type: string}]}
        source: {type: generator, row_count: %d}
        sinks: [%s]
        """
            .formatted(parallelism, rowCount, sink));
  }
}
