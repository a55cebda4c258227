package io.epochlog.coordinator;

import static io.epochlog.core.feature.FeatureLevel.V0_3;
import static io.epochlog.core.feature.FeatureLevel.V0_4;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.RaiseFeatureLevelRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  /** What a node of release 0.3.0 sends. */
  private static final NodeVersion UNSET_VERSION = NodeVersion.getDefaultInstance();

  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(V0_3, sink -> sink);

  @Test
  void newClusterStartsAtTheHighestLevelThatEveryCoordinatorSupports() {
    assertThat(coordinator.getStatus().getFeatureLevel()).isEqualTo(V0_3.getNumber());
    assertThat(new ScriptedCoordinator(V0_4, sink -> sink).getStatus().getFeatureLevel())
        .isEqualTo(V0_4.getNumber());
    assertThat(new ScriptedCoordinator(job -> job).getStatus().getFeatureLevel())
        .isEqualTo(FeatureLevel.LATEST.getNumber());
  }

  @Test
  void holdsASinkThatChecksKeyOrderUntilTheRaise() {
    ScriptedCoordinator keyed =
        new ScriptedCoordinator(V0_3, sink -> sink.addInputRequirements("KEY_ORDER"));
    keyed.commitBlob(100);
    assertThat(pollThroughEpoch(keyed)).isZero();
    assertThat(keyed.getStatus().getJobs(0).getSinks(0).getLastError())
        .contains("check of key order", "cluster finalize-upgrade");

    keyed.getLog().setFollowerVersion(NodeVersions.CURRENT);
    keyed.call(createRaise(V0_4.getNumber()));
    keyed.runFor(Duration.ofMillis(300));

    assertThat(pollThroughEpoch(keyed)).isPositive();
  }

  @Test
  void acceptsQueryOnlyAfterTheRaiseAndKeepsItInSnapshots() throws IOException {
    coordinator.commitBlob(100);
    LogState log = coordinator.getState().getLogs().iterator().next();
    SinkSpec.Builder spec = log.getSinks().iterator().next().getSpec().toBuilder().setName("view");
    spec.getConnectorBuilder()
        .getQueryBuilder()
        .addColumnsBuilder()
        .setName("copy")
        .getValueBuilder();
    String sinkId = UUID.randomUUID().toString();
    Request.Builder addition = Request.newBuilder();
    addition
        .getAddSinkBuilder()
        .setJobName(log.getSpec().getName())
        .getSinkBuilder()
        .setSinkId(sinkId)
        .setSpec(spec);

    assertThatThrownBy(() -> coordinator.call(addition))
        .hasMessageContaining("query of sink view requires feature level 0.4");
    finalizeUpgrade();
    Request.Builder widening = Request.newBuilder();
    widening
        .getUpdateJobBuilder()
        .setJobName(log.getSpec().getName())
        .getAddedColumnBuilder()
        .setName("amount")
        .setType("int64");
    coordinator.call(widening);
    coordinator.call(addition);
    coordinator.restartFromSnapshot();

    assertThat(coordinator.getState().getJob(log.getSpec().getName()).getSinks())
        .extracting(SinkState::getSpec)
        .contains(spec.build());

    // The command line of release 0.3.0 knows no query.
    spec.getConnectorBuilder().clearQuery();
    Request.Builder replacement = Request.newBuilder();
    replacement
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .setJobName(log.getSpec().getName())
        .setStart(SinkStart.START_REPLACING_SINK)
        .setOtherSinkName("view")
        .setInheritsProgress(true)
        .getSinkBuilder()
        .setSinkId(UUID.randomUUID().toString())
        .setSpec(spec);
    assertThatThrownBy(() -> coordinator.call(replacement))
        .hasMessageContaining("sink view has another query than its replacement");
  }

  private static long pollThroughEpoch(ScriptedCoordinator leader) {
    Request.Builder poll = Request.newBuilder();
    poll.getPollLogBuilder()
        .setSinkTask(
            ScriptedCoordinator.getSinkTaskId(
                "worker-0", leader.getAssignments("worker-0").getReaders(0)));
    return leader.call(poll).getPollLog().getThroughEpoch();
  }

  @Test
  void restartKeepsTheLevel() throws IOException {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(V0_3);

    finalizeUpgrade();
    coordinator.restartFromSnapshot();

    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(V0_4);
  }

  @Test
  void raiseNamesTheNodesThatAreOutdatedOrDown() {
    coordinator.setWorkerVersion("worker-0", UNSET_VERSION);
    coordinator.getHeartbeat("blob-1").clearNodeVersion();
    coordinator.stopNode("blob-2");
    coordinator.stopNode("worker-1");
    coordinator.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> coordinator.call(createRaise(V0_4.getNumber())))
        .hasMessageContaining(
            "Upgrade these nodes: coordinator-1 (0.3.0), blob-1 (0.3.0), worker-0 (0.3.0). Start")
        .hasMessageEndingWith(": blob-2, worker-1");
    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(V0_3);
  }

  @Test
  void newLeaderWaitsForHeartbeatsBeforeItChecksARaise() {
    coordinator.restartLeadership();

    finalizeUpgrade();

    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(V0_4);
  }

  @Test
  void raiseRestartsWritersAndSinkTasksOnce() {
    PollAssignmentsResponse before = coordinator.getAssignments("worker-0");
    assertThat(before.getWriters(0).getFeatureLevel()).isEqualTo(V0_3.getNumber());
    assertThat(before.getReaders(0).getFeatureLevel()).isEqualTo(V0_3.getNumber());

    finalizeUpgrade();

    PollAssignmentsResponse after = coordinator.getAssignments("worker-0");
    assertThat(after.getWriters(0).getFeatureLevel()).isEqualTo(V0_4.getNumber());
    assertThat(after.getReaders(0).getFeatureLevel()).isEqualTo(V0_4.getNumber());
    assertThat(after.getWriters(0).getStartPhase().getGeneration())
        .isGreaterThan(before.getWriters(0).getStartPhase().getGeneration());
    assertThat(after.getReaders(0).getStartPhase().getGeneration())
        .isGreaterThan(before.getReaders(0).getStartPhase().getGeneration());
    coordinator.reportStart();
    finalizeUpgrade();
    assertThat(coordinator.getJob().getGeneration())
        .isEqualTo(after.getWriters(0).getStartPhase().getGeneration());
  }

  @Test
  void raiseLeavesTheReadersOfAConsumerRunning() {
    ScriptedCoordinator consumed = new ScriptedCoordinator(V0_4, sink -> sink.setConsumer(true));
    SinkState consumer = consumed.getState().getJob("job").getSinks().iterator().next();
    long generation = consumer.getReaders().getGeneration().value();

    consumed.getLog().setFollowerVersion(NodeVersions.CURRENT);
    consumed.call(createRaise(FeatureLevel.V0_5.getNumber()));

    assertThat(consumed.getState().getFeatureLevel()).isEqualTo(FeatureLevel.V0_5);
    assertThat(consumer.getReaders().getGeneration().value()).isEqualTo(generation);
  }

  @Test
  void refusesNodesOfThePreviousReleaseAfterTheRaise() {
    finalizeUpgrade();

    assertThatThrownBy(() -> coordinator.call(createOutdatedPoll()))
        .hasMessageContaining(
            "worker-0 runs release 0.3.0, which does not support the cluster's feature level 0.4");
    assertThatThrownBy(
            () ->
                coordinator.call(
                    Request.newBuilder()
                        .setBlobHeartbeat(coordinator.getHeartbeat("blob-0").clearNodeVersion())))
        .hasMessageContaining("blob-0 runs release 0.3.0");
    assertThat(coordinator.getStatus().getNodesList())
        .anyMatch(node -> node.getError().startsWith("blob-0 runs release 0.3.0"));
  }

  @Test
  void refusesTheHeldPollOfAWorkerThatIsDowngradedDuringTheRaise() {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.sendRequest(createRaise(V0_4.getNumber()));
    CompletableFuture<Response> poll = coordinator.sendRequest(createOutdatedPoll());
    assertThat(poll).isNotDone();

    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(poll.exceptionNow()).hasMessageContaining("worker-0 runs release 0.3.0");
  }

  @Test
  void refusesANewFeatureUntilTheRaise() {
    assertThatThrownBy(() -> coordinator.getState().requireFeatureLevel(V0_4, "the command"))
        .hasMessageContainingAll(
            "the command requires feature level 0.4", "cluster finalize-upgrade");

    finalizeUpgrade();

    coordinator.getState().requireFeatureLevel(V0_4, "the command");
  }

  @Test
  void neitherProposesNorSkipsTheLevelOfALaterRelease() {
    int laterNumber = NodeVersions.CURRENT.getMaxFeatureLevel() + 1;

    assertThatThrownBy(() -> coordinator.call(createRaise(laterNumber)))
        .hasMessageContaining("cannot raise the feature level");
    assertThatThrownBy(
            () ->
                new MetadataStateMachine()
                    .applyCommand(Command.newBuilder().setRaiseFeatureLevel(laterNumber).build()))
        .hasMessageContaining("upgrade this coordinator");
  }

  private void finalizeUpgrade() {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.call(createRaise(V0_4.getNumber()));
    coordinator.runFor(Duration.ofMillis(300));
  }

  private Request.Builder createOutdatedPoll() {
    return Request.newBuilder()
        .setPollAssignments(
            PollAssignmentsRequest.newBuilder()
                .setWorker(ScriptedCoordinator.getWorker("worker-0"))
                .setVersion(coordinator.getAssignments("worker-0").getVersion()));
  }

  private static Request.Builder createRaise(int levelNumber) {
    return Request.newBuilder()
        .setRaiseFeatureLevel(RaiseFeatureLevelRequest.newBuilder().setFeatureLevel(levelNumber));
  }
}
