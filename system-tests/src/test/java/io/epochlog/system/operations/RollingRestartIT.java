package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.system.CardEventJob;
import io.epochlog.system.CardEventJob.TestSink;
import io.epochlog.system.TestCluster;
import java.util.Comparator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every node is stopped with SIGTERM and started again, one at a time, under 400 actors. */
@Tag("wall-clock")
class RollingRestartIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void keepsEveryCheckpointWithinTheBound() throws Exception {
    CardEventJob job =
        new CardEventJob(
            cluster, CardEventJob.ROWS_PER_SECOND / 4, TestSink.createOnSqlite("digest", cluster));
    long startMillis = System.currentTimeMillis();
    // The leader is last, so that the run has exactly one planned election.
    String leaderId = cluster.getAdmin().getStatus().getLeader();
    for (LocalNode node :
        cluster.getCluster().getNodes().stream()
            .sorted(Comparator.comparing(node -> node.getId().value().equals(leaderId)))
            .toList()) {
      node.stopProcess();
      cluster.waitForNodeState(node.getId().value(), "down");
      node.startProcess();
      cluster.waitForNodeState(node.getId().value(), "up");
      cluster.waitForStatus("healthy replication", status -> status.getUnderReplicatedBlobs() == 0);
      assertThat(node.getLogFile()).content().contains("Stopped");
    }
    cluster.assertCheckpointsWithinBound("during a rolling restart", startMillis);
    job.assertExactOutput();
  }
}
