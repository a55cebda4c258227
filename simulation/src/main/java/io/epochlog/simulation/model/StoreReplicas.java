package io.epochlog.simulation.model;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The servers and backups of one sink, and the ways in which they lose commits. A loss stays within
 * the retention if its first commit was less than a retention before the last successful call.
 */
public final class StoreReplicas {
  /**
   * The data as it was until the change at {@code changeNanos}.
   *
   * @param firstCommitNanos is earlier if that change has undone a restore that nobody had noticed
   */
  private record Backup(SimulatedStore store, long changeNanos, long firstCommitNanos) {
    Backup(SimulatedStore store, long changeNanos) {
      this(store, changeNanos, changeNanos);
    }
  }

  private final World world;
  private final SimulatedSink sink;
  private final List<Backup> backups = new ArrayList<>();
  private SimulatedStore primary = new SimulatedStore();
  private @Nullable SimulatedStore formerPrimary;
  private @Nullable Backup partialRestore;
  private @Nullable Backup lastRestoredBackup;
  private long formerPrimaryDeadlineNanos;
  private long lastCallNanos;
  private int lastTableId;
  private int lossCount;
  private long lossGeneration;
  private long contradictedGeneration;
  private boolean wasRestored;
  private boolean mayHaveGap;

  StoreReplicas(World world, SimulatedSink sink) {
    this.world = world;
    this.sink = sink;
  }

  /** Returns whether the sink has gone back to a standby or a backup. */
  public boolean hasLostCommits() {
    return wasRestored || primary.timeline > 1;
  }

  /** Returns whether a loss has happened that the sink cannot repair by itself. */
  public boolean mayNeedOperator() {
    return wasRestored || mayHaveGap();
  }

  /** Returns the number of restores, and of failovers to a standby that lacks released rows. */
  public int getLossCount() {
    return lossCount;
  }

  /**
   * Returns the last generation in which a claim from before the last loss has changed a primary
   * that contradicted the log, or 0.
   */
  public long getContradictedGeneration() {
    return contradictedGeneration;
  }

  /** Returns whether the primary lacks the progress of a vnode. */
  public boolean lacksProgress() {
    return primary.progressByVnode.size() < sink.getJob().getVnodeCount();
  }

  /** Returns whether the primary is behind {@code state}, or has other tables than it records. */
  public boolean contradictsLog(SinkState state) {
    if (sink.isCoordinated()) {
      return primary.tableProgress.rowCount() < state.getCommittedRowCount();
    }
    return IntStream.range(0, sink.getJob().getVnodeCount())
        .anyMatch(
            vnode -> {
              StoreIdentityMessage recorded =
                  state.getClaims().getStore(new VnodeRange(vnode, vnode + 1));
              return sink.findNextSequence(vnode).orElse(-1)
                      < state.getTruncated().getSequence(vnode)
                  || !recorded.getTableId().equals(String.valueOf(primary.tableId))
                  || !recorded.getProgressId().equals(String.valueOf(primary.progressId));
            });
  }

  /** Returns whether the sink may have lost rows that the log was allowed to release. */
  public boolean mayHaveGap() {
    return mayHaveGap && hasLostCommits();
  }

  /** Returns whether rows and progress match, which an operator knows before a rewind. */
  public boolean isConsistent() {
    return partialRestore == null;
  }

  /** Promotes a standby that lacks the last commits. The former primary goes on answering. */
  public void promoteStandby() {
    promoteStandby(drawBackup(this::isWithinRetention));
  }

  private void promoteStandby(Optional<Backup> standby) {
    if (standby.isEmpty() || sink.isCoordinated()) {
      return;
    }
    formerPrimary = primary;
    formerPrimaryDeadlineNanos = standby.get().changeNanos + getRetentionNanos();
    primary = primary.copyStore();
    primary.timeline++;
    restoreData(standby.get());
    SinkState state = findState();
    // The standby can precede the skip of an accepted gap. The sink repairs any other failover.
    if (mayHaveGap && state != null && lacksReleasedRows(state)) {
      recordLoss();
    }
  }

  /** Like {@link #promoteStandby()}, for a standby from before the sink's first claim. */
  public void promoteEmptyStandby() {
    promoteStandby(
        drawBackup(backup -> backup.store.progressByVnode.isEmpty() && isWithinRetention(backup)));
  }

  /** Like {@link #promoteStandby()}, for a standby that lacks nothing. */
  public void promoteCurrentStandby() {
    backups.add(new Backup(primary.copyStore(), world.getCluster().getNanoTime()));
    promoteStandby(Optional.of(backups.getLast()));
  }

  /** Notes that a leader has answered a read of the table with {@code rowCount} rows. */
  public void recordTableRead(long rowCount) {
    if (lastRestoredBackup != null
        && lastRestoredBackup.store.tableProgress.rowCount() == rowCount) {
      lastRestoredBackup = null;
    }
  }

  /** Shuts the former primary down. */
  public void stopFormerPrimary() {
    formerPrimary = null;
  }

  /** Restores rows and progress in the running primary, whose connections stay open. */
  public void restoreBackup(boolean withinRetention) {
    drawBackup(backup -> hasAllProgress(backup) && isWithinRetention(backup) == withinRetention)
        .ifPresent(this::restoreBackup);
  }

  private void restoreBackup(Backup backup) {
    wasRestored = true;
    recordLoss();
    mayHaveGap |= lastCallNanos - backup.firstCommitNanos >= getRetentionNanos();
    lastRestoredBackup = backup;
    restoreData(backup);
    formerPrimary = null;
  }

  /**
   * Restores a backup within the retention, and returns an action that restores the later state
   * again. The action does nothing unless the coordinator has seen the loss and no row was written
   * since. After {@code lossDelay}, the rows are lost a second time.
   */
  public Runnable restoreBackupTemporarily(Duration lossDelay) {
    SimulatedStore later = primary.copyStore();
    Optional<Backup> backup = drawBackup(any -> hasAllProgress(any) && isWithinRetention(any));
    if (backup.isEmpty()) {
      return () -> {};
    }
    restoreBackup(backup.get());
    int expectedLossCount = lossCount;
    return () -> {
      if (lossCount == expectedLossCount
          && primary.timeline == later.timeline
          && primary.rowEndsByVnode.equals(backup.get().store.rowEndsByVnode)
          && isLossRecorded(later)) {
        restoreLaterState(later, lossDelay);
      }
    };
  }

  private boolean isLossRecorded(SimulatedStore later) {
    SinkState state = findState();
    return state != null
        && later.rowEndsByVnode.entrySet().stream()
            .allMatch(
                rowEnd ->
                    rowEnd.getValue() == sink.getRowEnd(rowEnd.getKey())
                        || state
                            .getClaims()
                            .hasContradiction(
                                new VnodeRange(rowEnd.getKey(), rowEnd.getKey() + 1)));
  }

  private void restoreLaterState(SimulatedStore later, Duration lossDelay) {
    Backup earlier = new Backup(primary.copyStore(), world.getCluster().getNanoTime());
    SinkState state = findState();
    contradictedGeneration = state == null ? 0 : state.getReaders().getGeneration().value();
    backups.add(earlier);
    primary.replaceRows(later);
    primary.replaceProgress(later);
    world
        .getCluster()
        .schedule(
            lossDelay,
            () -> {
              if (findState() != null
                  && isConsistent()
                  && backups.contains(earlier)
                  && isWithinRetention(earlier)) {
                restoreBackup(earlier);
              }
            });
  }

  /**
   * Restores only the progress, as the restore of another sink with the same progress table does.
   * It either replaces that table or goes back behind the truncation points; nothing reveals any
   * other such restore.
   */
  public void restoreProgress() {
    SinkState state = findState();
    VnodeRange vnodes = new VnodeRange(0, sink.getJob().getVnodeCount());
    if (state == null
        || sink.isCoordinated()
        || mayNeedOperator()
        || primary.timeline > 1
        || !state.getClaims().isAccepted(vnodes)) {
      return;
    }
    boolean replacesTable = world.getDraws().drawChance(0.5);
    drawBackup(
            backup ->
                hasAllProgress(backup)
                    && isWithinRetention(backup)
                    && (replacesTable || isBehind(backup, state)))
        .ifPresent(
            backup -> {
              wasRestored = true;
              recordLoss();
              partialRestore = backup;
              // A new object ends the connections.
              primary = primary.copyStore();
              primary.replaceProgress(backup.store);
              primary.progressId = replacesTable ? ++lastTableId : primary.progressId;
            });
  }

  /** Restores the rows from the backup of {@link #restoreProgress}. */
  public void finishRestore() {
    Backup backup = partialRestore;
    if (backup != null) {
      partialRestore = null;
      recordLoss();
      mayHaveGap |= !isWithinRetention(backup);
      primary.tableId = primary.progressId;
      restoreData(backup);
    }
  }

  SimulatedStore getPrimary() {
    return primary;
  }

  /** Returns the server that a new connection reaches. */
  SimulatedStore drawServer() {
    return formerPrimary != null && world.getDraws().drawChance(0.5) ? formerPrimary : primary;
  }

  /**
   * Returns whether {@code server} answers a call. Until the coordinator knows of its successor, a
   * former primary cannot be told from a healthy one, so it answers only within the retention.
   */
  boolean acceptCall(SimulatedStore server, VnodeRange vnodes) {
    long nowNanos = world.getCluster().getNanoTime();
    if (server.equals(formerPrimary)) {
      SinkState state = findState();
      if (state != null && state.getClaims().getStore(vnodes).getTimeline() > server.timeline) {
        return true;
      }
    }
    boolean answers =
        server.equals(primary)
            || (server.equals(formerPrimary) && nowNanos < formerPrimaryDeadlineNanos);
    lastCallNanos = answers ? nowNanos : lastCallNanos;
    return answers;
  }

  /** Keeps the data of {@code server} from before a change under {@code claim}. */
  void prepareChange(SimulatedStore server, SinkClaim claim) {
    if (server.equals(primary)) {
      SinkState state = findState();
      if (state != null && claim.generation().value() <= lossGeneration && contradictsLog(state)) {
        contradictedGeneration = state.getReaders().getGeneration().value();
      }
      long nowNanos = world.getCluster().getNanoTime();
      backups.add(
          new Backup(
              primary.copyStore(),
              nowNanos,
              lastRestoredBackup != null && state != null && isLossUnnoticed(state)
                  ? lastRestoredBackup.firstCommitNanos
                  : nowNanos));
    }
  }

  /** A table is not read before each commit, so a late one can put the lost rows back unseen. */
  private boolean isLossUnnoticed(SinkState state) {
    return sink.isCoordinated()
        && contradictsLog(state)
        && !state.getClaims().hasContradiction(sink.getJob().getLog().getAllVnodes());
  }

  private void recordLoss() {
    SinkState state = findState();
    lossCount++;
    lossGeneration = state == null ? 0 : state.getReaders().getGeneration().value();
  }

  private boolean lacksReleasedRows(SinkState state) {
    int vnodeCount = sink.getJob().getVnodeCount();
    List<Long> released =
        state.getReleasedPoints(new VnodeRange(0, vnodeCount)).getNextSequencesList();
    return IntStream.range(0, vnodeCount)
        .anyMatch(vnode -> sink.findNextSequence(vnode).orElse(0) < released.get(vnode));
  }

  private void restoreData(Backup backup) {
    primary.replaceRows(backup.store);
    primary.replaceProgress(backup.store);
    backups.subList(backups.indexOf(backup), backups.size()).clear();
  }

  private Optional<Backup> drawBackup(Predicate<Backup> isSuitable) {
    List<Backup> candidates = backups.stream().filter(isSuitable).toList();
    return candidates.isEmpty() || !isConsistent()
        ? Optional.empty()
        : Optional.of(world.getDraws().drawElement(candidates));
  }

  private boolean isWithinRetention(Backup backup) {
    return lastCallNanos - backup.changeNanos < getRetentionNanos();
  }

  private boolean hasAllProgress(Backup backup) {
    return sink.isCoordinated()
        || backup.store.progressByVnode.size() == sink.getJob().getVnodeCount();
  }

  private boolean isBehind(Backup backup, SinkState state) {
    return backup.store.progressByVnode.values().stream()
        .map(SimulatedStore.StoredProgress::progress)
        .allMatch(
            old ->
                sink.findNextSequence(old.vnode()).orElse(-1) == old.nextSequence()
                    || old.nextSequence() < state.getTruncated().getSequence(old.vnode()));
  }

  private long getRetentionNanos() {
    return JobRetention.getDuration(sink.getJob().getLog().getSpec()).toNanos();
  }

  private @Nullable SinkState findState() {
    return world.findSink(sink.getJob().getLogId(), sink.getId());
  }
}
