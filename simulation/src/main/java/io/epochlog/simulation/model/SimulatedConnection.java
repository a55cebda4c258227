package io.epochlog.simulation.model;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A connection to a {@link SimulatedSink}, with the faults of a network between them. */
final class SimulatedConnection implements SinkConnection {
  /** The chance that a constraint accepts each row of a change, and refuses the change. */
  private static final double REFUSAL_PROBABILITY = 0.05;

  private final World world;
  private final Draws draws;
  private final SimulatedSink sink;
  private final SinkClaim claim;
  private final SimulatedStore server;
  private final List<SinkChange> writtenChanges = new ArrayList<>();
  private List<Long> commitCounts = List.of();
  private List<SourceRow> writtenRows = new ArrayList<>();
  private @Nullable Runnable unblockCall;
  private boolean broken;
  private LongConsumer epochListener = _ -> {};
  private boolean open = true;

  SimulatedConnection(World world, SimulatedSink sink, SinkClaim claim) {
    this.world = world;
    this.draws = world.getDraws();
    this.sink = sink;
    this.claim = claim;
    server = sink.getReplicas().drawServer();
  }

  /** Sets what gets the epoch of each written batch or change. */
  void setEpochListener(LongConsumer listener) {
    epochListener = listener;
  }

  boolean isOpen() {
    return open;
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    injectCallFaults();
    if (draws.drawChance(0.5)) {
      sink.evictPredecessors(claim, this);
    }
    List<VnodeProgress> progress = sink.claimVnodes(server, claim, initial);
    commitCounts = server.listCommitCounts(claim.vnodes());
    return progress;
  }

  @Override
  public StoreIdentity identifyStore() {
    return server.getIdentity();
  }

  /** The sinks with one connection cannot read again, like a plug-in without this method. */
  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    if (sink.getMaxConnections() == 1) {
      return List.of();
    }
    injectCallFaults();
    return IntStream.range(claim.vnodes().start(), claim.vnodes().end())
        .mapToObj(vnode -> Objects.requireNonNull(server.progressByVnode.get(vnode)).progress())
        .toList();
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    injectCallFaults();
    if (sink.getMode() == SimulatedSink.Mode.REJECTING) {
      throw breakConnection(SinkException.Kind.REJECTED);
    }
    world.notifyObservers(observer -> observer.observeSinkWrite(sink, rows));
    epochListener.accept(rows.getEpoch().value());
    List<SourceRow> producedRows = sink.getJob().getSource().getProducedRows();
    Duration delay = Duration.ZERO;
    for (int row = 0; row < rows.getRowCount(); row++) {
      delay = delay.plus(sink.getRowDelay(rows.getVnode(row)));
      writtenRows.add(producedRows.get((int) rows.getColumn(0).getLong(row)));
    }
    if (!delay.isZero()) {
      sink.delayWrite(delay);
    }
  }

  @Override
  public boolean writeChanges(ChangeBatch changes) throws SinkException {
    injectCallFaults();
    if (sink.getMode() == SimulatedSink.Mode.REJECTING || draws.drawChance(REFUSAL_PROBABILITY)) {
      world.recordCoverage(Coverage.CHANGE_REFUSED);
      writtenChanges.clear();
      if (draws.drawChance(0.2)) {
        throw breakConnection(SinkException.Kind.REJECTED);
      }
      return false;
    }
    for (int row = 0; row < changes.getRows().getRowCount(); row++) {
      writtenChanges.add(SinkChange.readChange(changes, row));
      epochListener.accept(changes.getEpoch(row));
    }
    return true;
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    if (!writtenChanges.isEmpty()) {
      world.notifyObservers(
          observer -> observer.observeChanges(sink, List.copyOf(writtenChanges), updates));
      writtenChanges.clear();
      updates.forEach(update -> writtenRows.addAll(sink.getJob().getSavedRows().listRows(update)));
    } else if (sink.getQuery() != SimulatedQuery.NONE
        && !(writtenRows.isEmpty() && sink.isAcceptedGap(claim, updates))) {
      addFilteredRows(updates);
    }
    SimulatedSink.Transaction transaction =
        new SimulatedSink.Transaction(
            server, claim, commitCounts, takeWrittenRows(), List.copyOf(updates));
    try {
      injectCallFaults();
    } catch (SinkException failure) {
      sink.freezeCommit(transaction);
      throw failure;
    }
    commitCounts = commitCounts.stream().map(count -> count + 1).toList();
    runCommit(
        () -> sink.commitTransaction(transaction), () -> sink.scheduleLateCommit(transaction));
  }

  /**
   * Counts the rows that the query has removed as written, if exactly the others were. Otherwise
   * the invariants find rows that do not match the progress.
   */
  private void addFilteredRows(List<ProgressUpdate> updates) {
    SavedRows saved = sink.getJob().getSavedRows();
    List<SourceRow> rows = new ArrayList<>();
    updates.forEach(update -> rows.addAll(saved.listRows(update)));
    if (Multimaps.index(writtenRows, SourceRow::vnode)
        .equals(
            Multimaps.index(
                Iterables.filter(rows, sink.getQuery()::selectsRow), SourceRow::vnode))) {
      world.recordCoverage(Coverage.FILTERED_ROWS_COMMITTED);
      rows.sort(Comparator.comparingLong(row -> saved.getPosition(row).epoch()));
      writtenRows = rows;
    } else if (!writtenRows.stream().allMatch(sink.getQuery()::selectsRow)) {
      writtenRows.clear();
    }
  }

  List<SourceRow> takeWrittenRows() {
    List<SourceRow> rows = writtenRows;
    writtenRows = new ArrayList<>();
    return rows;
  }

  /** Runs {@code commit}, which returns whether it applied, or fails after {@code deferCommit}. */
  void runCommit(BooleanSupplier commit, Runnable deferCommit) throws SinkException {
    if (draws.drawChance(sink.getFaults().lateCommit())) {
      deferCommit.run();
      throw breakConnection(SinkException.Kind.RETRYABLE);
    }
    if (!commit.getAsBoolean()) {
      throw breakConnection(SinkException.Kind.FENCED);
    }
    if (draws.drawChance(sink.getFaults().lostReply())) {
      world.recordCoverage(Coverage.SINK_COMMIT_REPLY_LOST);
      throw breakConnection(SinkException.Kind.RETRYABLE);
    }
  }

  @Override
  public void abort() {
    broken = true;
    if (unblockCall != null) {
      world.recordCoverage(Coverage.SINK_CALL_ABORTED);
      unblockCall.run();
      unblockCall = null;
    }
  }

  @Override
  public void close() {
    open = false;
    broken = true;
  }

  void injectCallFaults() throws SinkException {
    SimulatedSink.Mode mode = sink.getMode();
    if (mode == SimulatedSink.Mode.HANGING && !broken) {
      unblockCall = world.getCluster().blockCurrentTask();
    }
    if (broken
        || mode == SimulatedSink.Mode.HANGING
        || mode == SimulatedSink.Mode.REFUSING
        || draws.drawChance(sink.getFaults().disconnect())
        || !sink.getReplicas().acceptCall(server, claim.vnodes())) {
      throw breakConnection(SinkException.Kind.RETRYABLE);
    }
    if (draws.drawChance(sink.getFaults().slowCall())) {
      // This delay follows those of the task's rows, so it must end when they are cut short.
      sink.delayWrite(draws.drawMillis(1, 1000));
    }
  }

  private SinkException breakConnection(SinkException.Kind kind) {
    broken = true;
    return new SinkException(kind, SimulatedSource.INJECTED_FAULT, null);
  }
}
