package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Epoch;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private final ScriptedCoordinator scripted = new ScriptedCoordinator(job -> job);
  private final Coordinator coordinator = scripted.getCoordinator();

  @Test
  void answersHeldProbeWhenElected() {
    coordinator.stopLeading();
    CompletableFuture<Response> probe = sendProbe(500);
    scripted.runFor(Duration.ofMillis(400));
    assertThat(probe).isNotDone();

    coordinator.startLeading();

    assertThat(probe).isCompletedWithValueMatching(Response::hasEmpty);
  }

  @Test
  void refusesProbeAfterLimitedHoldDuration() {
    coordinator.stopLeading();
    assertThat(sendProbe(0)).isCompletedExceptionally();
    CompletableFuture<Response> probe = sendProbe(Integer.MAX_VALUE);

    scripted.runFor(Duration.ofMillis(1001));

    assertThat(RpcException.convertFailure(probe.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void waitsForOpenCheckpointAndReplicatesItsCompletionTime() {
    scripted.sendReport(scripted.awaitBarrier("worker-0"));
    ReportPhaseRequest.Builder lastReport = scripted.awaitBarrier("worker-1");
    CompletableFuture<Void> prepared = coordinator.prepareHandover();
    scripted.runFor(Duration.ofMillis(300));
    assertThat(prepared).isNotDone();

    scripted.sendReport(lastReport);
    scripted.runFor(Duration.ofMillis(20));

    assertThat(prepared).isDone();
    assertThat(scripted.getState().getJob("job").getHistory().getRecordsAfter(new Epoch(0)))
        .singleElement()
        .matches(checkpoint -> checkpoint.hasCompletedAtMs());
  }

  @Test
  void stopsWaitingForCheckpointThatDoesNotComplete() {
    scripted.awaitBarrier("worker-0");
    CompletableFuture<Void> prepared = coordinator.prepareHandover();

    scripted.runFor(Duration.ofMillis(1300));

    assertThat(prepared).isDone();
  }

  private void takeOverManyWorkers() {
    scripted.commitBlob(100);
    for (int index = 0; index < 40; index++) {
      scripted.sendRequest(
          Request.newBuilder()
              .setPollAssignments(
                  PollAssignmentsRequest.newBuilder()
                      .setNodeVersion(NodeVersions.CURRENT)
                      .setWorker(ScriptedCoordinator.getWorker("added-" + index))));
    }
    scripted.runFor(Duration.ofSeconds(1));
    coordinator.startLeading();
  }

  @Test
  void defersOnlyTheInventoriesOfIntactNodesDuringATakeover() {
    takeOverManyWorkers();

    assertThat(isInventoryRequested("intact", 1, true)).isFalse();
    assertThat(isInventoryRequested("damaged", 1, false)).isTrue();
    scripted.runFor(Duration.ofMillis(2200));
    assertThat(isInventoryRequested("intact", 2, true)).isTrue();
  }

  private boolean isInventoryRequested(String nodeId, int heartbeatNumber, boolean isIntact) {
    BlobHeartbeatRequest.Builder heartbeat =
        BlobHeartbeatRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setNode(Replica.newBuilder().setNodeId(nodeId))
            .setHeartbeatNumber(heartbeatNumber)
            .setFirstNewBlobId(1)
            .setNoDamagedReplica(isIntact);
    return scripted
        .call(Request.newBuilder().setBlobHeartbeat(heartbeat))
        .getBlobHeartbeat()
        .getSendFullInventory();
  }

  @Test
  void answersAPingAheadOfABurstOfSinkTaskRequests() {
    List<CompletableFuture<Response>> polls =
        Stream.generate(() -> Request.newBuilder().setPollLog(PollLogRequest.getDefaultInstance()))
            .limit(1000)
            .map(scripted::sendRequest)
            .toList();

    assertThat(scripted.sendRequest(Request.newBuilder().setPingLeader(Empty.getDefaultInstance())))
        .isCompleted();
    assertThat(polls.getLast()).isNotDone();
    scripted.runFor(Duration.ofMillis(1));
    assertThat(polls).allMatch(CompletableFuture::isDone);
  }

  @Test
  void holdsSinkTaskRequestsOnlyForLimitedTimeAfterTakeoverOfManyWorkers() {
    takeOverManyWorkers();

    CompletableFuture<Response> poll =
        scripted.sendRequest(Request.newBuilder().setPollLog(PollLogRequest.getDefaultInstance()));
    scripted.runFor(Duration.ofSeconds(1));
    assertThat(poll).isNotDone();

    scripted.runFor(Duration.ofMillis(1200));
    assertThat(poll).isDone();
  }

  @Test
  void warmUpCommitsRowsOfEveryWorker() {
    CompletableFuture<ClusterState> state =
        new LeaderWarmUp(new FakeCluster(1).createNode("a"), scripted.getLoop(), 4, 1).runTerms();

    scripted.runFor(Duration.ofSeconds(4));

    LogState log = Iterables.getOnlyElement(state.resultNow().getLogs());
    assertThat(log.getWriters().getPlan().getGroupsCount()).isEqualTo(4);
    assertThat(log.getWriters().getGeneration().value()).isOne();
    assertThat(log.getSaved().getSequence(0)).isGreaterThanOrEqualTo(20);
    assertThat(log.getBacklogRows()).isLessThan(log.getSaved().getTotalRows() / 2);
    assertThat(state.resultNow().getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
  }

  @Test
  void warmUpWithManyJobsCommitsAfterEachAdoption() {
    CompletableFuture<ClusterState> state =
        new LeaderWarmUp(new FakeCluster(1).createNode("a"), scripted.getLoop(), 3, 64).runTerms();

    scripted.runFor(Duration.ofSeconds(4));

    assertThat(state.resultNow().getLogs())
        .hasSize(64)
        .allSatisfy(
            log -> {
              assertThat(log.getWriters().getGeneration().value()).isOne();
              assertThat(log.getSaved().getSequence(0)).isGreaterThan(8);
            });
  }

  private CompletableFuture<Response> sendProbe(int holdMillis) {
    return scripted.sendRequest(
        Request.newBuilder().setProbeLeader(ProbeLeaderRequest.newBuilder().setHoldMs(holdMillis)));
  }
}
