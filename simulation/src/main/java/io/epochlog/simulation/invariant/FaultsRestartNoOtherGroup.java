package io.epochlog.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A replacement of writer groups closes the blobs of those groups, and no others. In a scenario
 * with one faulty worker, the groups that the other workers had before the fault are never
 * replaced.
 */
public final class FaultsRestartNoOtherGroup extends Invariant {
  private final Map<String, List<ActorGroup>> protectedGroupsByLogId = new HashMap<>();
  private List<BlobRecord> openBlobs = List.of();

  /** Creates the invariant. */
  public FaultsRestartNoOtherGroup(World world) {
    super(world);
  }

  /**
   * Requires the present groups of {@code log} to go on, unless they are on {@code faultyNodeId}.
   */
  public void protectGroups(LogState log, String faultyNodeId) {
    protectedGroupsByLogId.put(
        log.getId().toString(),
        listGroups(log).stream()
            .filter(group -> !group.getWorker().getNodeId().equals(faultyNodeId))
            .toList());
  }

  /** Ends {@link #protectGroups}. */
  public void releaseGroups() {
    protectedGroupsByLogId.clear();
  }

  @Override
  public void observeBeforeCommand(Command command) {
    LogState log = world.getMetadata().findLog(command.getReplaceGroups().getLogId());
    openBlobs = log == null ? List.of() : world.getMetadata().getBlobs().listOpenBlobs(log);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasReplaceGroups()) {
      world.recordCoverage(Coverage.GROUP_REPLACED_BESIDE_RUNNING_GROUPS);
      checkGroups(command.getReplaceGroups().getLogId());
    } else if (command.hasStartGeneration() && command.getStartGeneration().getSinkId().isEmpty()) {
      checkGroups(command.getStartGeneration().getLogId());
    }
  }

  private static List<ActorGroup> listGroups(LogState log) {
    PlanState writers = log.getWriters();
    return writers.getPlan().getGroupsList().stream()
        .map(group -> group.toBuilder().setGeneration(writers.getGroupGeneration(group)).build())
        .toList();
  }

  private void checkGroups(String logId) {
    List<ActorGroup> groups = listGroups(world.getJob(logId).getLog());
    for (BlobRecord blob : openBlobs) {
      boolean continues =
          groups.stream()
              .anyMatch(
                  group ->
                      group.getGeneration() == blob.getGeneration()
                          && PhasePlan.getGroupRange(group)
                              .equals(VnodeRanges.fromMessage(blob.getVnodes())));
      require(
          requireNonNull(world.getMetadata().getBlobs().findBlob(blob.getBlobId())).getClosed()
              != continues,
          "blob %d of generation %d is %s",
          blob.getBlobId(),
          blob.getGeneration(),
          continues
              ? "closed, although its group continues"
              : "open, although its group was replaced");
    }
    for (ActorGroup group : protectedGroupsByLogId.getOrDefault(logId, List.of())) {
      require(
          groups.contains(group),
          "the group of generation %d on the healthy %s was replaced",
          group.getGeneration(),
          group.getWorker().getNodeId());
    }
  }
}
