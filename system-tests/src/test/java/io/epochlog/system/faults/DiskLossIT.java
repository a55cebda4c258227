package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sequences of disk losses that a random schedule does not reach. */
class DiskLossIT {
  /** More than ten election timeouts. */
  private static final Duration ELECTION_PERIOD = Duration.ofSeconds(8);

  @AutoClose private final FaultCluster cluster = new FaultCluster();

  private final JobControl job = cluster.getJob();

  DiskLossIT() throws Exception {}

  @Test
  void electsNoLeaderWithoutTheCommitsThatAnEmptyOrOlderDiskHasLost() throws Exception {
    for (boolean isWiped : List.of(true, false)) {
      job.waitForFullReplication();
      LocalNode leader = cluster.getLeader();
      List<LocalNode> followers = new ArrayList<>(cluster.getNodes(Role.COORDINATOR));
      followers.remove(leader);
      LocalNode returning = followers.getFirst();
      long savedRows;
      try (FaultProxy.Removal _ = cluster.isolateNode(followers.getLast())) {
        if (!isWiped) {
          NodeDisks.takeSnapshot(returning);
        }
        job.waitForSavedRows();
        savedRows = job.waitForSavedRows().getSavedRows();
        returning.killProcess();
        leader.killProcess();
        // The appends that the proxy holds back must not reach the lagging member.
        cluster.getProxy().refuseConnections(_ -> true).close();
      }
      if (isWiped) {
        NodeDisks.wipeDisk(returning);
      } else {
        NodeDisks.restoreSnapshot(returning);
      }
      returning.startProcess();

      try (AdminClient admin = AdminClient.create(cluster.readClientConfig(), ELECTION_PERIOD)) {
        assertThatThrownBy(admin::getStatus).hasMessageContaining("no coordinator leader");
      }
      leader.startProcess();
      assertThat(job.getStatus().getSavedRows()).isGreaterThanOrEqualTo(savedRows);
    }
    cluster.finishAndCheck();
  }

  @Test
  void stopsReadersAtABlobWithoutACopyAndContinuesOnceOneIsRestored() throws Exception {
    job.updateSink(UpdateSinkRequest.newBuilder().setPaused(true));
    // A new generation writes new blobs, none of whose rows the sink has.
    JobStatus paused = job.waitForSavedRows();
    job.updateJob(UpdateJobRequest.newBuilder().setParallelism(RecordedJob.PARALLELISM - 1));
    job.waitForJob("a new generation", next -> next.getGeneration() > paused.getGeneration());
    job.waitForSavedRows();
    List<LocalNode> blobNodes = cluster.getNodes(Role.BLOB);
    // The newest file could be an uncommitted copy that a switch of blobs has left behind.
    long blobId =
        Collections.max(
                job.admin().listBlobs(job.waitForSavedRows()).values(),
                Comparator.comparingLong(BlobLocation::getGeneration)
                    .thenComparingLong(BlobLocation::getCommittedLength))
            .getBlobId();
    job.waitForSavedRows();
    job.waitForSavedRows();
    blobNodes.forEach(LocalNode::killProcess);
    List<Path> copies =
        listBlobFiles(blobNodes).stream().filter(file -> file.endsWith(blobId + ".blob")).toList();
    byte[] backup =
        Files.readAllBytes(
            Collections.max(copies, Comparator.comparingLong(copy -> copy.toFile().length())));
    for (Path copy : copies) {
      Files.delete(copy);
    }
    cluster.startNodes(blobNodes);
    job.updateSink(UpdateSinkRequest.newBuilder().setPaused(false));

    GetStatusResponse status =
        job.waitForStatus(
            "an error that names blob " + blobId,
            next ->
                next.getUnavailableBlobs() == 1
                    && next.getJobs(0).getSinks(0).getLastError().contains("blob " + blobId));
    String error = status.getJobs(0).getSinks(0).getLastError();
    assertThat(error).containsPattern("epochs? \\d+");
    job.waitForSavedRows();
    assertThat(job.waitForSavedRows().getSinks(0).getTruncatedEpoch())
        .isLessThan(status.getJobs(0).getCommittedEpoch());

    blobNodes.forEach(LocalNode::killProcess);
    Files.write(copies.getFirst(), backup);
    cluster.startNodes(blobNodes);
    // The test's own deletion is the one violation, which also shows that the recorder sees it.
    assertThatThrownBy(cluster::finishAndCheck)
        .hasMessageStartingWith("broken promises: {DELETION_AFTER_COMMIT=" + blobId + ".blob ");
    cluster.markSucceeded();
  }

  @Test
  void deletesNoBlobWhileTheCoordinatorsHaveLostTheirMetadata() throws Exception {
    job.updateSink(UpdateSinkRequest.newBuilder().setPaused(true));
    job.waitForSavedRows();
    job.waitForSavedRows();
    List<LocalNode> coordinators = cluster.getNodes(Role.COORDINATOR);
    coordinators.forEach(LocalNode::killProcess);
    for (LocalNode coordinator : coordinators) {
      NodeDisks.takeSnapshot(coordinator);
      NodeDisks.wipeDisk(coordinator);
    }
    List<Path> blobFiles = listBlobFiles(cluster.getNodes(Role.BLOB));
    cluster.startNodes(coordinators);

    GetStatusResponse status =
        job.waitForStatus(
            "the reason why blobs are left alone",
            next ->
                next.getEventsList().stream()
                    .anyMatch(event -> event.getMessage().contains("holds blobs of metadata")));
    assertThat(status.getJobsList()).isEmpty();
    Polling.sleepFor(Duration.ofSeconds(3));
    assertThat(listBlobFiles(cluster.getNodes(Role.BLOB))).isNotEmpty().containsAll(blobFiles);

    coordinators.forEach(LocalNode::killProcess);
    for (LocalNode coordinator : coordinators) {
      NodeDisks.restoreSnapshot(coordinator);
    }
    cluster.startNodes(coordinators);
    job.updateSink(UpdateSinkRequest.newBuilder().setPaused(false));
    cluster.finishAndCheck();
  }

  private static List<Path> listBlobFiles(List<LocalNode> nodes) {
    return nodes.stream()
        .flatMap(node -> BlobWatcher.listBlobFiles(node.getDataDirectory()).stream())
        .toList();
  }
}
