package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.World;
import java.util.HashSet;
import java.util.Set;

/**
 * The level rises only after every node was upgraded. From then on no worker of the previous
 * release gets an actor, and no actor that has started at the previous level commits or claims.
 */
public final class ActorsFollowTheFeatureLevel extends Invariant {
  private record GenerationId(String logId, String sinkId, long generation) {}

  private final Set<GenerationId> previousLevelGenerations = new HashSet<>();

  /** Creates the check. */
  public ActorsFollowTheFeatureLevel(World world) {
    super(world);
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    WorkerIdentity worker = request.getPollAssignments().getWorker();
    response
        .getPollAssignments()
        .getWritersList()
        .forEach(
            writer -> checkAssignment(worker, writer.getStartPhase(), writer.getFeatureLevel()));
    response
        .getPollAssignments()
        .getReadersList()
        .forEach(
            reader -> checkAssignment(worker, reader.getStartPhase(), reader.getFeatureLevel()));
    if (response.getError().getMessage().contains("does not support the cluster's feature level")) {
      world.recordCoverage(Coverage.PREVIOUS_RELEASE_REFUSED);
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    switch (command.getBodyCase()) {
      case RAISE_FEATURE_LEVEL -> {
        if (FeatureLevel.fromNumber(command.getRaiseFeatureLevel()) != FeatureLevel.PREVIOUS) {
          checkFinalization();
        }
      }
      case COMMIT_CHECKPOINT ->
          checkGeneration(identifyGeneration(command.getCommitCheckpoint().getPhase()));
      case RECORD_CLAIM ->
          checkGeneration(
              new GenerationId(
                  command.getRecordClaim().getLogId(),
                  command.getRecordClaim().getSinkId(),
                  command.getRecordClaim().getGeneration()));
      default -> {}
    }
  }

  private void checkFinalization() {
    world.recordCoverage(Coverage.UPGRADE_FINALIZED);
    Set<String> nodeIds = new HashSet<>(world.getReleases().getNeverUpgradedNodeIds());
    nodeIds.removeIf(nodeId -> !isRegistered(nodeId));
    require(nodeIds.isEmpty(), "the level has risen before the upgrade of %s", nodeIds);
  }

  private boolean isRegistered(String nodeId) {
    return nodeId.startsWith("coordinator-")
        || world.getMetadata().getWorkers().containsKey(nodeId)
        || world.getMetadata().getBlobNodes().containsKey(nodeId);
  }

  private void checkAssignment(WorkerIdentity worker, PhaseId startPhase, int levelNumber) {
    if (FeatureLevel.fromNumber(levelNumber) == FeatureLevel.PREVIOUS) {
      previousLevelGenerations.add(identifyGeneration(startPhase));
    } else {
      require(
          !world.getReleases().runsPreviousRelease(worker.getNodeId(), worker.getIncarnation()),
          "%s runs the previous release, and got an assignment of level number %d",
          worker.getNodeId(),
          levelNumber);
    }
  }

  private void checkGeneration(GenerationId generation) {
    require(
        world.getMetadata().getFeatureLevel() == FeatureLevel.PREVIOUS
            || !previousLevelGenerations.contains(generation),
        "%s has started at the previous level, and is still active",
        generation);
  }

  private static GenerationId identifyGeneration(PhaseId phase) {
    return new GenerationId(phase.getLogId(), phase.getSinkId(), phase.getGeneration());
  }
}
