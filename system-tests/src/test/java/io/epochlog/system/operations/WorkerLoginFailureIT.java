package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One of three workers has a wrong password for the warehouse. */
class WorkerLoginFailureIT {
  private static final String VARIABLE = "EPOCHLOG_TEST_SECRET";
  private static final String SUSPECT = "worker-1";

  private final LocalClusterOptions options =
      TestCluster.createMinimalLayout(3).setEnvironmentVariable(VARIABLE, "correct");

  @RegisterExtension final TestCluster cluster = new TestCluster(options);
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  WorkerLoginFailureIT() throws IOException {}

  @Test
  void movesItsSinkTasksAndNamesItUntilItIsRepaired() throws Exception {
    postgres.executeSql("CREATE ROLE loader SUPERUSER LOGIN PASSWORD 'correct'");
    restartSuspect("wrong");
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, 200_000).mapToObj("{\"id\": %d}"::formatted).toList());
    cluster.submitJob(
        """
        name: events
        parallelism: 6
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: file, path: input.jsonl, rows_per_second: 200}
        sinks: [{name: warehouse, type: postgres, url: '%s', user: loader, password_env: %s, table: events}]
        """
            .formatted(postgres.getUrl(), VARIABLE));

    waitForHealth("degraded");
    long epoch = cluster.getJob().getCommittedEpoch();
    cluster.waitForJob(
        "a commit in every vnode", job -> job.getSinks(0).getTruncatedEpoch() > epoch);

    assertThat(cluster.runCommand("status"))
        .contains(SUSPECT + " is degraded: ", "password authentication failed");
    assertThat(cluster.runCommand("status", "--json")).containsPattern("\"health\": ?\"degraded\"");
    assertThat(cluster.getJob().getRollbackCount()).isZero();
    restartSuspect("correct");
    waitForHealth("healthy");
    NumberedJob.assertEachIdOnce(postgres, "events", NumberedJob.pauseAndDrain(cluster));
  }

  private void restartSuspect(String password) throws IOException {
    options.setEnvironmentVariable(VARIABLE, password);
    cluster.getCluster().getNode(SUSPECT).stopProcess();
    cluster.waitForNodeState(SUSPECT, "down");
    cluster.getCluster().getNode(SUSPECT).startProcess();
    cluster.waitForNodeState(SUSPECT, "up");
  }

  private void waitForHealth(String health) {
    cluster.waitForStatus(
        SUSPECT + " is " + health,
        status ->
            status.getNodesList().stream()
                .anyMatch(node -> node.getId().equals(SUSPECT) && node.getHealth().equals(health)));
  }
}
