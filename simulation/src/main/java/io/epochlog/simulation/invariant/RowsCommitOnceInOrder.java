package io.epochlog.simulation.invariant;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.Epoch;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** In each vnode, a sink's committed output is the saved rows in order, with no gap or repeat. */
public final class RowsCommitOnceInOrder extends Invariant {
  private final Map<String, long[]> startingSequencesBySinkId = new HashMap<>();
  private List<Long> sequencesBeforeClaim = List.of();

  /** Creates the invariant. */
  public RowsCommitOnceInOrder(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    sequencesBeforeClaim = listTruncatedSequences(command.getRecordClaim());
  }

  @Override
  public void observeAppliedCommand(Command command) {
    RecordClaim claim = command.getRecordClaim();
    List<Long> sequences = listTruncatedSequences(claim);
    for (int vnode = 0; vnode < sequences.size(); vnode++) {
      if (sequences.get(vnode) < sequencesBeforeClaim.get(vnode)) {
        // The claim may come from a server that a second failover has replaced already. That of a
        // coordinated sink has only the table's row count, whose excess any vnode may hold.
        int index = vnode - claim.getVnodes().getStart();
        long claimedSequence =
            index >= 0 && index < claim.getClaim().getNextSequencesCount()
                ? claim.getClaim().getNextSequences(index)
                : sequences.get(vnode) + countExcessRows(claim);
        world
            .getJob(claim.getLogId())
            .getSink(claim.getSinkId())
            .recordRewind(
                vnode, Math.max(sequences.get(vnode), claimedSequence), claim.getGeneration());
      }
    }
    if (command.hasSubmitJob() || command.hasAddSink()) {
      for (LogState log : world.getMetadata().getLogs()) {
        for (SinkState sink : log.getSinks()) {
          startingSequencesBySinkId.putIfAbsent(
              sink.getId().toString(),
              Longs.toArray(sink.getStartingSequences(log.getAllVnodes())));
        }
      }
    }
  }

  @Override
  public void observeBeforeSinkCommit(SimulatedSink sink, List<SourceRow> rows) {
    long[] nextSequences = new long[sink.getJob().getVnodeCount()];
    Arrays.setAll(nextSequences, vnode -> getNextSequence(sink, vnode));
    for (SourceRow row : rows) {
      long sequence = sink.getJob().getSavedRows().getPosition(row).sequence();
      require(
          sequence == nextSequences[row.vnode()],
          "%s committed sequence %d of vnode %d; expected %d",
          sink.getName(),
          sequence,
          row.vnode(),
          nextSequences[row.vnode()]);
      nextSequences[row.vnode()]++;
    }
  }

  @Override
  public void observeSinkCommit(
      SimulatedSink sink, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {
    if (sink.isCoordinated()) {
      // Its progress is a row count, which the table compares with the rows of each commit.
      return;
    }
    for (int vnode = claim.vnodes().start(); vnode < claim.vnodes().end(); vnode++) {
      require(
          sink.findNextSequence(vnode).orElse(-1) == getNextSequence(sink, vnode),
          "%s holds %d rows of vnode %d, and its progress is %s",
          sink.getName(),
          getNextSequence(sink, vnode),
          vnode,
          sink.findNextSequence(vnode));
    }
  }

  /** Returns whether the sink holds every row that {@code vnode} has up to {@code epoch}. */
  public boolean hasCommitted(SimulatedSink sink, int vnode, long epoch) {
    return getNextSequence(sink, vnode)
        >= sink.getJob().getSavedRows().countRowsThrough(vnode, epoch);
  }

  /** Like {@link #hasCommitted}, but counts the lost commits that the log has not rewound yet. */
  public boolean hasCommittedSinceRewind(SimulatedSink sink, int vnode, long epoch) {
    return hasCommitted(sink, vnode, epoch)
        || sink.getHighestRowEndSinceRewind(vnode)
            >= sink.getJob().getSavedRows().countRowsThrough(vnode, epoch);
  }

  /** Returns the rows of a claimed table beyond the points to which its sink has been rewound. */
  private long countExcessRows(RecordClaim claim) {
    SinkState sink = Objects.requireNonNull(world.findSink(claim.getLogId(), claim.getSinkId()));
    return Math.max(0, claim.getClaim().getTableRowCount() - sink.getCommittedRowCount());
  }

  private List<Long> listTruncatedSequences(RecordClaim claim) {
    SinkState sink = world.findSink(claim.getLogId(), claim.getSinkId());
    return sink == null
        ? List.of()
        : sink.getTruncationPoints(world.getJob(claim.getLogId()).getLog().getAllVnodes())
            .getNextSequencesList();
  }

  private long getNextSequence(SimulatedSink sink, int vnode) {
    return Math.max(
        sink.getRowEnd(vnode),
        Objects.requireNonNull(startingSequencesBySinkId.get(sink.getId()))[vnode]);
  }
}
