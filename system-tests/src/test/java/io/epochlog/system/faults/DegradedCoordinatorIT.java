package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.tls.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** One cluster goes through the faults in turn, because its start takes longer than any of them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("wall-clock")
class DegradedCoordinatorIT {
  @AutoClose private final FaultCluster cluster = new FaultCluster();
  private final JobControl job = cluster.getJob();

  DegradedCoordinatorIT() throws Exception {}

  @BeforeEach
  void waitForHealthyCluster() {
    job.waitForFullReplication();
    job.waitForSavedRows();
  }

  @AfterAll
  void checkRows() throws Exception {
    cluster.finishAndCheck();
  }

  @Test
  void replacesLeaderThatHearsNoWorker() {
    String leader = cluster.getLeader().getId().value();
    long segmentEndMillis = System.currentTimeMillis();
    try (FaultProxy.Removal _ =
        cluster
            .getProxy()
            .blockTraffic(
                route -> route.from().startsWith("worker") && route.to().equals(leader))) {
      waitForMove(leader, "workers");
      job.assertCheckpointsWithinBound("while the leader hears no worker", segmentEndMillis);
    }
  }

  @Test
  void replacesLeaderWhoseRepliesReachNoBlobNode() {
    String leader = cluster.getLeader().getId().value();
    long segmentEndMillis = System.currentTimeMillis();
    try (FaultProxy.Removal _ =
        cluster
            .getProxy()
            .blockTraffic(route -> route.from().equals(leader) && route.to().startsWith("blob"))) {
      waitForMove(leader, "blob nodes");
      job.assertCheckpointsWithinBound("while the leader reaches no blob node", segmentEndMillis);
    }
  }

  @Test
  void keepsLeaderUntilOnlyItsDiskIsSlow() {
    LocalNode leader = cluster.getLeader();
    List<LocalNode> coordinators = cluster.getNodes(Role.COORDINATOR);
    ClusterEvent election = getElectionEvent();
    try {
      coordinators.forEach(node -> setSyncDelay(node, 550));
      for (int count = 0; count < 6; count++) {
        job.waitForSavedRows();
        assertThat(getElectionEvent()).isEqualTo(election);
      }

      coordinators.forEach(node -> setSyncDelay(node, node.equals(leader) ? 550 : 0));
      waitForMove(leader.getId().value(), "its Raft log writes take");
      job.waitForStatus(
          "the evidence against " + leader.getId(),
          status ->
              status.getNodesList().stream()
                  .anyMatch(
                      node ->
                          node.getId().equals(leader.getId().value())
                              && node.toString().contains("its Raft log writes take")));
    } finally {
      coordinators.forEach(node -> setSyncDelay(node, 0));
    }
  }

  @Test
  void rejoinsAfterCleanStopAndExplainsWaitAfterCrashWhileOneIsDown() throws Exception {
    List<LocalNode> coordinators = cluster.getNodes(Role.COORDINATOR);
    LocalNode second = coordinators.get(1);
    coordinators.getFirst().killProcess();
    try {
      second.stopProcess();
      second.startProcess();
      job.waitForSavedRows();

      second.killProcess();
      second.startProcess();
      try (AdminClient admin =
          AdminClient.create(cluster.readClientConfig(), Duration.ofSeconds(2))) {
        await()
            .atMost(JobControl.PROGRESS_TIMEOUT)
            .untilAsserted(
                () ->
                    assertThatThrownBy(admin::getStatus)
                        .hasMessageContainingAll(
                            "coordinator-1 is waiting: no answer from [coordinator-0]",
                            "Start every coordinator",
                            "force-join"));
      }
    } finally {
      coordinators.getFirst().startProcess();
    }
  }

  private void setSyncDelay(LocalNode node, int millis) {
    cluster.getControl(node).setValue(FaultControl.Setting.SYNC_DELAY_MILLIS, millis);
  }

  private ClusterEvent getElectionEvent() {
    return job.admin().getStatus().getEventsList().stream()
        .filter(event -> event.getMessage().endsWith(" is the leader"))
        .findFirst()
        .orElseThrow();
  }

  private void waitForMove(String leader, String reason) {
    String message = leader + " gave up the leadership: .*" + reason + ".*";
    job.waitForStatus(
        message,
        status ->
            status.getEventsList().stream().anyMatch(event -> event.getMessage().matches(message)));
    job.waitForSavedRows();
  }
}
