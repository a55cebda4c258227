package io.epochlog.coordinator;

import static io.epochlog.core.feature.FeatureLevel.LATEST;
import static io.epochlog.core.feature.FeatureLevel.PREVIOUS;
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
import io.epochlog.rpc.proto.QueryExpression;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FeatureLevelTest {
  private static final NodeVersion PREVIOUS_VERSION =
      NodeVersions.createVersion("0.5.0", FeatureLevel.OLDEST, PREVIOUS);

  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(PREVIOUS, sink -> sink);

  @Test
  void newClusterStartsAtTheHighestLevelThatEveryCoordinatorSupports() {
    assertThat(coordinator.getStatus().getFeatureLevel()).isEqualTo(PREVIOUS.getNumber());
    assertThat(new ScriptedCoordinator(job -> job).getStatus().getFeatureLevel())
        .isEqualTo(LATEST.getNumber());
  }

  @Test
  void refusesAnExpressionUntilTheRaise() {
    LogState log = coordinator.getState().getLogs().iterator().next();
    addColumn(log);
    Request.Builder addition = Request.newBuilder();
    addition
        .getAddSinkBuilder()
        .setJobName(log.getSpec().getName())
        .getSinkBuilder()
        .setSinkId(UUID.randomUUID().toString())
        .setSpec(log.getSinks().iterator().next().getSpec().toBuilder().setName("view"))
        .getSpecBuilder()
        .getConnectorBuilder()
        .getQueryBuilder()
        .addColumnsBuilder()
        .setName("nothing")
        .getValueBuilder()
        .setOperator(QueryExpression.Operator.LITERAL)
        .setType("int64");

    assertThatThrownBy(() -> coordinator.call(addition))
        .hasMessageContaining("an expression in a query requires feature level 0.6");
    finalizeUpgrade();
    coordinator.call(addition);
  }

  @Test
  void keepsAQueryInSnapshots() throws IOException {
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

    addColumn(log);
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

  @ParameterizedTest
  @EnumSource(names = {"V0_3", "V0_4"})
  void runsNoJobOfAnOlderLevelUntilTheFinalization(FeatureLevel level) {
    ScriptedCoordinator held = new ScriptedCoordinator(level, sink -> sink);
    held.runFor(Duration.ofSeconds(5));
    Request.Builder description = Request.newBuilder();
    description.getDescribeLogBuilder().setJobName("job");

    assertThat(held.getStatus().getFeatureLevel()).isEqualTo(level.getNumber());
    assertThat(held.getJob().getGeneration()).isZero();
    assertThat(held.getJob().getLastError()).contains("level " + level, "finalize-upgrade");
    assertThat(held.getAssignments("worker-0").getWritersList()).isEmpty();
    assertThat(held.getAssignments("worker-0").getReadersList()).isEmpty();
    assertThatThrownBy(() -> held.call(description)).hasMessageContaining("finalize-upgrade");

    held.getLog().setFollowerVersion(NodeVersions.CURRENT);
    held.call(createRaise(LATEST.getNumber()));
    held.runFor(Duration.ofMillis(300));
    held.reportStart();
    held.commitBlob(100);

    assertThat(held.getJob().getSavedRows()).isPositive();
    assertThat(held.getJob().getLastError()).isEmpty();
  }

  @Test
  void refusesANodeOfAnOlderReleaseAtItsOwnLevel() {
    ScriptedCoordinator held = new ScriptedCoordinator(FeatureLevel.V0_4, sink -> sink);
    Request.Builder heartbeat =
        Request.newBuilder()
            .setBlobHeartbeat(
                held.getHeartbeat("blob-0")
                    .setNodeVersion(
                        NodeVersions.createVersion(
                            "0.4.0", FeatureLevel.OLDEST, FeatureLevel.V0_4)));

    assertThatThrownBy(() -> held.call(heartbeat))
        .hasMessageContaining("blob-0 runs release 0.4.0, which cannot run beside release 0.6.0");
  }

  @Test
  void restartKeepsTheLevel() throws IOException {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(PREVIOUS);

    finalizeUpgrade();
    coordinator.restartFromSnapshot();

    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(LATEST);
  }

  @Test
  void raiseNamesTheNodesThatAreOutdatedOrDown() {
    coordinator.setWorkerVersion("worker-0", PREVIOUS_VERSION);
    coordinator.getHeartbeat("blob-1").setNodeVersion(PREVIOUS_VERSION);
    coordinator.stopNode("blob-2");
    coordinator.stopNode("worker-1");
    coordinator.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> coordinator.call(createRaise(LATEST.getNumber())))
        .hasMessageContaining(
            "Upgrade these nodes: coordinator-1 (0.5.0), blob-1 (0.5.0), worker-0 (0.5.0). Start")
        .hasMessageEndingWith(": blob-2, worker-1");
    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(PREVIOUS);
  }

  @Test
  void newLeaderWaitsForHeartbeatsBeforeItChecksARaise() {
    coordinator.restartLeadership();

    finalizeUpgrade();

    assertThat(coordinator.getState().getFeatureLevel()).isEqualTo(LATEST);
  }

  @Test
  void raiseRestartsWritersAndSinkTasksOnce() {
    PollAssignmentsResponse before = coordinator.getAssignments("worker-0");
    assertThat(before.getWriters(0).getFeatureLevel()).isEqualTo(PREVIOUS.getNumber());
    assertThat(before.getReaders(0).getFeatureLevel()).isEqualTo(PREVIOUS.getNumber());

    finalizeUpgrade();

    PollAssignmentsResponse after = coordinator.getAssignments("worker-0");
    assertThat(after.getWriters(0).getFeatureLevel()).isEqualTo(LATEST.getNumber());
    assertThat(after.getReaders(0).getFeatureLevel()).isEqualTo(LATEST.getNumber());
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
    ScriptedCoordinator consumed =
        new ScriptedCoordinator(PREVIOUS, sink -> sink.setConsumer(true));
    SinkState consumer = consumed.getState().getJob("job").getSinks().iterator().next();
    long generation = consumer.getReaders().getGeneration().value();

    consumed.getLog().setFollowerVersion(NodeVersions.CURRENT);
    consumed.call(createRaise(LATEST.getNumber()));

    assertThat(consumed.getState().getFeatureLevel()).isEqualTo(LATEST);
    assertThat(consumer.getReaders().getGeneration().value()).isEqualTo(generation);
  }

  @Test
  void refusesNodesOfThePreviousReleaseAfterTheRaise() {
    finalizeUpgrade();

    assertThatThrownBy(() -> coordinator.call(createOutdatedPoll()))
        .hasMessageContaining(
            "worker-0 runs release 0.5.0, which does not support the cluster's feature level 0.6");
    assertThatThrownBy(
            () ->
                coordinator.call(
                    Request.newBuilder()
                        .setBlobHeartbeat(
                            coordinator.getHeartbeat("blob-0").setNodeVersion(PREVIOUS_VERSION))))
        .hasMessageContaining("blob-0 runs release 0.5.0");
    assertThat(coordinator.getStatus().getNodesList())
        .anyMatch(node -> node.getError().startsWith("blob-0 runs release 0.5.0"));
  }

  @Test
  void refusesTheHeldPollOfAWorkerThatIsDowngradedDuringTheRaise() {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.sendRequest(createRaise(LATEST.getNumber()));
    CompletableFuture<Response> poll = coordinator.sendRequest(createOutdatedPoll());
    assertThat(poll).isNotDone();

    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(poll.exceptionNow()).hasMessageContaining("worker-0 runs release 0.5.0");
  }

  @Test
  void refusesANewFeatureUntilTheRaise() {
    assertThatThrownBy(() -> coordinator.getState().requireFeatureLevel(LATEST, "the command"))
        .hasMessageContainingAll(
            "the command requires feature level 0.6", "cluster finalize-upgrade");

    finalizeUpgrade();

    coordinator.getState().requireFeatureLevel(LATEST, "the command");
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

  private void addColumn(LogState log) {
    Request.Builder widening = Request.newBuilder();
    widening
        .getUpdateJobBuilder()
        .setJobName(log.getSpec().getName())
        .getAddedColumnBuilder()
        .setName("amount")
        .setType("int64");
    coordinator.call(widening);
  }

  private void finalizeUpgrade() {
    coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
    coordinator.call(createRaise(LATEST.getNumber()));
    coordinator.runFor(Duration.ofMillis(300));
  }

  private Request.Builder createOutdatedPoll() {
    return Request.newBuilder()
        .setPollAssignments(
            PollAssignmentsRequest.newBuilder()
                .setWorker(ScriptedCoordinator.getWorker("worker-0"))
                .setNodeVersion(PREVIOUS_VERSION)
                .setVersion(coordinator.getAssignments("worker-0").getVersion()));
  }

  private static Request.Builder createRaise(int levelNumber) {
    return Request.newBuilder()
        .setRaiseFeatureLevel(RaiseFeatureLevelRequest.newBuilder().setFeatureLevel(levelNumber));
  }
}
