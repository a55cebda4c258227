package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Cuts off the leader's zone, of three that are the failure domains, during a sink's outage. */
@Timeout(600)
@Tag("wall-clock")
class ZoneLossIT {
  @Test
  void savesRowsInTwoZonesAndRestoresSpreadAfterwards() throws Exception {
    try (TemporaryCluster temporary =
        new TemporaryCluster(null, "epochlog-zones-", RecordedJob::printEvent)) {
      ProxiedCluster cluster =
          ProxiedCluster.startCluster(
              temporary,
              ImmutableMap.of(Role.COORDINATOR, 3, Role.BLOB, 6, Role.WORKER, 3),
              null,
              new LocalClusterOptions().setZoneCount(3));
      try (FaultProxy _ = cluster.proxy();
          AdminClient admin =
              AdminClient.create(
                  cluster.cluster().readClientConfig(), JobControl.PROGRESS_TIMEOUT)) {
        DigestJob job =
            DigestJob.submitJob(admin, temporary.getDirectory(), Map.of("rows_per_second", 20_000));
        job.control().updateSink(UpdateSinkRequest.newBuilder().setPaused(true));
        job.control().waitForJob("a backlog", status -> status.getBacklogRows() > 40_000);
        // The first checkpoints of cold JVMs can take seconds without any fault.
        job.control().waitForJob("the warm-up", status -> status.getCommittedEpoch() >= 10);
        String lostZone = getZone(cluster.cluster().getNode(admin.getStatus().getLeader()));

        long lossMillis = System.currentTimeMillis();
        try (FaultProxy.Removal _ = cutOffZone(cluster, lostZone)) {
          checkTwoZones(job.control(), lostZone);
          job.control().assertCheckpointsWithinBound("without the leader's zone", lossMillis);
        }

        job.control().waitForFullReplication();
        job.control()
            .waitForStatus(
                "every blob to span three zones",
                status ->
                    status.getReducedSpreadBlobs() == 0 && status.getSpreadWarning().isEmpty());
        // Only the restored zone can now serve the backlog.
        job.control().updateJob(UpdateJobRequest.newBuilder().setPaused(true));
        long pausedEpoch = job.control().getStatus().getCommittedEpoch();
        job.control()
            .waitForJob(
                "an empty checkpoint",
                status ->
                    status.getCommittedEpoch() > pausedEpoch + 2
                        && status.getLastCheckpoint().getRowCount() == 0);
        cluster.cluster().getNodes(Role.BLOB).stream()
            .filter(node -> !getZone(node).equals(lostZone))
            .forEach(LocalNode::killProcess);
        job.control().updateSink(UpdateSinkRequest.newBuilder().setPaused(false));
        assertThat(job.drainAndCheck()).isTrue();
      }
      temporary.markSucceeded();
    }
  }

  private static void checkTwoZones(JobControl job, String lostZone) {
    job.waitForStatus(
        "a warning that names " + lostZone, status -> status.getSpreadWarning().contains(lostZone));
    job.waitForSavedRows();
    GetStatusResponse repaired =
        job.waitForStatus(
            "three replicas of every blob in two zones",
            status -> status.getUnderReplicatedBlobs() == 0 && status.getReducedSpreadBlobs() > 0);
    assertThat(repaired.getRepairError()).isEmpty();
    job.waitForSavedRows();
  }

  private static FaultProxy.Removal cutOffZone(ProxiedCluster cluster, String zone) {
    Set<String> nodeIds =
        cluster.cluster().getNodes().stream()
            .filter(node -> getZone(node).equals(zone))
            .map(node -> node.getId().value())
            .collect(Collectors.toSet());
    return cluster
        .proxy()
        .blockTraffic(route -> nodeIds.contains(route.from()) != nodeIds.contains(route.to()));
  }

  private static String getZone(LocalNode node) {
    return node.readConfig().failureDomain();
  }
}
