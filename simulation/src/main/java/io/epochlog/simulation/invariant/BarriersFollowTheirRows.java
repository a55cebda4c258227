package io.epochlog.simulation.invariant;

import com.google.common.collect.Multimaps;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Epochs only increase, and a transaction ends a vnode's epoch only after all its rows. It may
 * divide its last epoch at a vnode, and the stored epoch of each vnode then has all its rows. A
 * sink task that replays former options ends each vnode where the coordinator's verdict tells it
 * to.
 */
public final class BarriersFollowTheirRows extends Invariant {
  private final RowsCommitOnceInOrder output;
  private final Map<String, Long> lastEpochsByLogId = new HashMap<>();
  private final Map<ClaimedVnode, Long> endSequences = new HashMap<>();

  /** The jobs that have gained a column, which is the only change of rows that is simulated. */
  private final Set<String> changedJobNames = new HashSet<>();

  private record ClaimedVnode(String sinkId, long generation, int vnode) {}

  /** Creates the invariant, which must be notified after {@code output}. */
  public BarriersFollowTheirRows(World world, RowsCommitOnceInOrder output) {
    super(world);
    this.output = output;
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.getUpdateJob().hasAddedColumn()) {
      changedJobNames.add(command.getUpdateJob().getJobName());
    }
    if (command.hasCommitSegments()) {
      ExternalCheckpoint checkpoint = command.getCommitSegments().getCheckpoint();
      lastEpochsByLogId.merge(checkpoint.getLogId(), checkpoint.getId().getEpoch(), Math::max);
    }
    if (command.hasCommitCheckpoint()) {
      PhaseId phase = command.getCommitCheckpoint().getPhase();
      long lastEpoch = lastEpochsByLogId.getOrDefault(phase.getLogId(), 0L);
      require(phase.getEpoch() > lastEpoch, "epoch %d follows %d", phase.getEpoch(), lastEpoch);
      lastEpochsByLogId.put(phase.getLogId(), phase.getEpoch());
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    List<ReportSinkTaskResponse> responses = response.getReportSinkTasks().getSinkTasksList();
    for (int index = 0; index < responses.size(); index++) {
      SinkTaskId task = request.getReportSinkTasks().getSinkTasks(index).getSinkTask();
      int vnode = task.getFirstVnode();
      for (long end : responses.get(index).getClaimVerdict().getEndSequencesList()) {
        endSequences.put(new ClaimedVnode(task.getSinkId(), task.getGeneration(), vnode++), end);
      }
    }
  }

  @Override
  public void observeSinkCommit(
      SimulatedSink sink, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {
    if (!sink.isCoordinated()) {
      checkStoredEpochs(sink, claim.vnodes());
    }
    if (!sink.combinesRows()) {
      checkCommit(sink, claim, claim.vnodes(), rows, barrier);
      return;
    }
    // Each vnode of such a transaction has a barrier of its own.
    Multimaps.asMap(Multimaps.index(rows, SourceRow::vnode))
        .forEach(
            (vnode, vnodeRows) ->
                checkCommit(
                    sink,
                    claim,
                    new VnodeRange(vnode, vnode + 1),
                    vnodeRows,
                    sink.getStoredEpoch(vnode)));
  }

  private void checkStoredEpochs(SimulatedSink sink, VnodeRange vnodes) {
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      long epoch = sink.getStoredEpoch(vnode).value();
      require(
          output.hasCommitted(sink, vnode, epoch),
          "%s stores epoch %d for vnode %d, and lacks rows of it",
          sink.getName(),
          epoch,
          vnode);
    }
  }

  private void checkCommit(
      SimulatedSink sink, SinkClaim claim, VnodeRange vnodes, List<SourceRow> rows, Epoch barrier) {
    long lastEpoch = 0;
    for (SourceRow row : rows) {
      long epoch = sink.getJob().getSavedRows().getPosition(row).epoch();
      require(epoch >= lastEpoch, "%s got epoch %d after %d", sink.getName(), epoch, lastEpoch);
      lastEpoch = epoch;
    }
    long barrierEpoch = barrier.value();
    require(
        barrierEpoch >= lastEpoch
            && barrierEpoch <= lastEpochsByLogId.getOrDefault(sink.getJob().getLogId(), 0L),
        "%s committed rows of epoch %d under the barrier of epoch %d",
        sink.getName(),
        lastEpoch,
        barrierEpoch);
    Set<Integer> updatedVnodes = rows.stream().map(SourceRow::vnode).collect(Collectors.toSet());
    int lastVnode =
        sink.isCoordinated()
            ? vnodes.end()
            : updatedVnodes.stream().max(Integer::compare).orElse(-1);
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      // A store that compares only the updated vnodes commits although it has lost rows of others.
      require(
          updatedVnodes.contains(vnode)
              ? output.hasCommitted(sink, vnode, limitEpoch(sink, claim, vnode, barrierEpoch))
              : mayAssumeCommitted(
                  sink,
                  claim,
                  vnode,
                  limitEpoch(sink, claim, vnode, barrierEpoch - (vnode > lastVnode ? 1 : 0))),
          "%s committed epoch %d without all its rows of vnode %d",
          sink.getName(),
          barrierEpoch,
          vnode);
    }
  }

  /** Returns the last epoch up to {@code epoch} whose rows of {@code vnode} the task may write. */
  private long limitEpoch(SimulatedSink sink, SinkClaim claim, int vnode, long epoch) {
    Long end = endSequences.get(new ClaimedVnode(sink.getId(), claim.generation().value(), vnode));
    SavedRows saved = sink.getJob().getSavedRows();
    if (end == null || saved.countRowsThrough(vnode, epoch) <= end) {
      return epoch;
    }
    long lastEpoch = epoch;
    while (saved.countRowsThrough(vnode, lastEpoch) > end) {
      lastEpoch--;
    }
    require(
        saved.countRowsThrough(vnode, lastEpoch) == end,
        "%s must end vnode %d at sequence %d, which is within an epoch",
        sink.getName(),
        vnode,
        end);
    require(
        sink.getReplicas().hasLostCommits() && changedJobNames.contains(sink.getJob().getName()),
        "%s must end vnode %d at sequence %d, although it has no lost rows from before a change",
        sink.getName(),
        vnode,
        end);
    return lastEpoch;
  }

  /**
   * A restore also restores the stored generation, so a sink task can commit after a later
   * generation has rewound {@code vnode}. It cannot know of that rewind, so its lost commits count.
   */
  private boolean mayAssumeCommitted(SimulatedSink sink, SinkClaim claim, int vnode, long epoch) {
    return output.hasCommittedSinceRewind(sink, vnode, epoch)
        || (claim.generation().value() < sink.getRewindGeneration(vnode)
            && sink.getHighestRowEnd(vnode)
                >= sink.getJob().getSavedRows().countRowsThrough(vnode, epoch));
  }
}
