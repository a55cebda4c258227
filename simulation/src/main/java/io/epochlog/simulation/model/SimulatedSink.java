package io.epochlog.simulation.model;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.simulation.model.SimulatedStore.StoredProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A transactional store that checks only what the sink contract asks of it: the compare-and-set.
 */
public final class SimulatedSink {
  /** How the store answers calls. */
  public enum Mode {
    UP,
    /** Calls fail at once. */
    REFUSING,
    /** Calls block until they are aborted. */
    HANGING,
    /** Writes fail as if a row were invalid. */
    REJECTING
  }

  /** The probabilities of faults for each call, while the store is up. */
  public record Faults(double disconnect, double slowCall, double lostReply, double lateCommit) {
    public static final Faults NONE = new Faults(0, 0, 0, 0);
  }

  record Transaction(
      SimulatedStore server,
      SinkClaim claim,
      List<Long> expectedCommitCounts,
      List<SourceRow> rows,
      List<ProgressUpdate> updates) {}

  /** The end of a gap that a verdict has told the sink task of {@code generation} to skip. */
  private record GapEnd(long generation, VnodeProgress progress) {}

  private final Set<GapEnd> gapEnds = new HashSet<>();
  private final World world;
  private final SimulatedJob job;
  private final String id;
  private final String name;
  private final SimulatedTable table;
  private final SimulatedQuery query;
  private final int shardCount;
  private final int maxConnections;
  private final StoreReplicas replicas;

  /**
   * The compare-and-set uses a count of commits, which repeats after a restore, and no sequence.
   */
  private final boolean comparesCommitCounts;

  private final Map<Integer, Long> highestRowEndsByVnode = new HashMap<>();
  private final Map<Integer, Long> highestRowEndsSinceRewindByVnode = new HashMap<>();
  private final Map<Integer, Long> rewindGenerationsByVnode = new HashMap<>();
  private final List<Transaction> commitsInFlight = new ArrayList<>();

  /**
   * Each could as well have come from a frozen reader, which wakes when its commit count repeats.
   */
  private final List<Transaction> failedCommits = new ArrayList<>();

  private final Map<SimulatedConnection, SinkClaim> claimsByConnection = new LinkedHashMap<>();
  private VnodeRange slowVnodes = new VnodeRange(0, 0);
  private Duration rowDelay = Duration.ZERO;
  private final List<Runnable> delayEnds = new ArrayList<>();
  private Mode mode = Mode.UP;
  private Faults faults = Faults.NONE;

  SimulatedSink(World world, SimulatedJob job, String id, String name) {
    this.world = world;
    this.job = job;
    this.id = id;
    this.name = name;
    table = new SimulatedTable(world, this);
    replicas = new StoreReplicas(world, this);
    comparesCommitCounts = world.getDraws().drawChance(0.5);
    shardCount = world.getDraws().drawChance(0.2) ? Math.min(2, job.getVnodeCount()) : 1;
    boolean mayHaveQuery = !isCoordinated();
    // Half of the random ids select a query.
    SimulatedQuery candidate = combinesRows() ? SimulatedQuery.GROUPED : SimulatedQuery.FILTERED;
    query = mayHaveQuery && (id.hashCode() & 4) == 0 ? candidate : SimulatedQuery.NONE;
    maxConnections = world.getDraws().drawInt(1, 4);
  }

  public SimulatedJob getJob() {
    return job;
  }

  public String getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  /** Returns true for a quarter of the random ids. */
  public boolean isCoordinated() {
    return id.hashCode() % 4 == 0;
  }

  /** Returns true for another quarter of the ids. */
  public boolean combinesRows() {
    return Math.floorMod(id.hashCode(), 4) == 1;
  }

  public SimulatedQuery getQuery() {
    return query;
  }

  public Mode getMode() {
    return mode;
  }

  public void setMode(Mode mode) {
    this.mode = mode;
  }

  /** Makes the write of each row of {@code vnodes} take {@code delay}. */
  public void setRowDelay(VnodeRange vnodes, Duration delay) {
    slowVnodes = vnodes;
    rowDelay = delay;
  }

  /** Ends the slowness, also for running writes, whose delays can add up to minutes. */
  public void clearRowDelay() {
    setRowDelay(new VnodeRange(0, 0), Duration.ZERO);
    delayEnds.forEach(Runnable::run);
    delayEnds.clear();
  }

  void delayWrite(Duration delay) {
    delayEnds.add(world.getCluster().delayCurrentTask(delay));
  }

  Duration getRowDelay(int vnode) {
    return slowVnodes.contains(vnode) ? rowDelay : Duration.ZERO;
  }

  /**
   * Ends the connections of earlier generations with a vnode of {@code claim}, as a SQL sink does.
   */
  void evictPredecessors(SinkClaim claim, SimulatedConnection connection) {
    claimsByConnection.keySet().removeIf(other -> !other.isOpen());

    claimsByConnection.forEach(
        (other, earlier) -> {
          if (earlier.generation().value() < claim.generation().value()
              && earlier.vnodes().overlaps(claim.vnodes())) {
            world.notifyObservers(observer -> observer.observeEviction(this, earlier));
            other.abort();
          }
        });
    claimsByConnection.put(connection, claim);
  }

  public void setFaults(Faults faults) {
    this.faults = faults;
  }

  /** Returns the stored next sequence of {@code vnode}, unless it has never been claimed. */
  public OptionalLong findNextSequence(int vnode) {
    StoredProgress stored = replicas.getPrimary().progressByVnode.get(vnode);
    return stored == null
        ? OptionalLong.empty()
        : OptionalLong.of(stored.progress().nextSequence());
  }

  /** Returns the epoch of the stored progress of {@code vnode}, which must have been claimed. */
  public Epoch getStoredEpoch(int vnode) {
    return requireNonNull(replicas.getPrimary().progressByVnode.get(vnode)).progress().epoch();
  }

  /** Returns the sequence that follows the primary's rows of {@code vnode}, or 0 without rows. */
  public long getRowEnd(int vnode) {
    return replicas.getPrimary().rowEndsByVnode.getOrDefault(vnode, 0L);
  }

  /** Like {@link #getRowEnd}, but counts the commits that were lost too. */
  public long getHighestRowEnd(int vnode) {
    return highestRowEndsByVnode.getOrDefault(vnode, 0L);
  }

  /** Like {@link #getHighestRowEnd}, without the lost commits that the log has rewound. */
  public long getHighestRowEndSinceRewind(int vnode) {
    return highestRowEndsSinceRewindByVnode.getOrDefault(vnode, 0L);
  }

  /** Returns the generation of the claim that last rewound {@code vnode}, or 0. */
  public long getRewindGeneration(int vnode) {
    return rewindGenerationsByVnode.getOrDefault(vnode, 0L);
  }

  /** Records that a claim of {@code generation} has rewound {@code vnode} to {@code sequence}. */
  public void recordRewind(int vnode, long sequence, long generation) {
    rewindGenerationsByVnode.put(vnode, generation);
    highestRowEndsSinceRewindByVnode.put(
        vnode, Math.max(Math.min(sequence, getHighestRowEnd(vnode)), getRowEnd(vnode)));
  }

  public StoreReplicas getReplicas() {
    return replicas;
  }

  SimulatedTable getTable() {
    return table;
  }

  int getShardCount() {
    return shardCount;
  }

  int getMaxConnections() {
    return maxConnections;
  }

  Faults getFaults() {
    return faults;
  }

  List<VnodeProgress> claimVnodes(
      SimulatedStore server, SinkClaim claim, List<VnodeProgress> initial) throws SinkException {
    // A commit of an older generation may as well arrive after the claim, and be fenced by it.
    List.copyOf(commitsInFlight).stream()
        .filter(commit -> commit.claim.equals(claim))
        .forEach(this::finishLateCommit);
    long generation = claim.generation().value();
    List<VnodeProgress> result = new ArrayList<>();
    for (VnodeProgress progress : initial) {
      StoredProgress stored =
          server.progressByVnode.getOrDefault(progress.vnode(), new StoredProgress(progress, 0, 0));
      if (stored.generation() > generation) {
        world.recordCoverage(Coverage.SINK_CLAIM_FENCED);
        throw new SinkException(SinkException.Kind.FENCED, "a later generation has claimed", null);
      }
      result.add(stored.progress());
    }
    if (result.stream().noneMatch(VnodeProgress::isMissing)) {
      replicas.prepareChange(server, claim);
      result.forEach(progress -> storeProgress(server, progress, generation));
    }
    return result;
  }

  /** Returns false, and changes nothing, if the compare-and-set fails. */
  boolean commitTransaction(Transaction transaction) {
    if (!isExpected(transaction)) {
      world.recordCoverage(Coverage.SINK_COMMIT_FENCED);
      freezeCommit(transaction);
      return false;
    }
    SimulatedStore server = transaction.server;
    replicas.prepareChange(server, transaction.claim);
    server.progressByVnode.replaceAll(
        (vnode, stored) ->
            transaction.claim.vnodes().contains(vnode)
                ? new StoredProgress(
                    stored.progress(), stored.generation(), stored.commitCount() + 1)
                : stored);
    for (ProgressUpdate update : transaction.updates) {
      server.progressByVnode.computeIfPresent(
          update.progress().vnode(),
          (_, stored) ->
              new StoredProgress(update.progress(), stored.generation(), stored.commitCount()));
    }
    if (skipsLostRows(transaction)) {
      world.recordCoverage(Coverage.SINK_GAP_SKIPPED);
      transaction.updates.forEach(
          update -> setRowEnd(server, update.progress().vnode(), update.progress().nextSequence()));
      return true;
    }
    Epoch epoch =
        transaction.updates.stream()
            .map(update -> update.progress().epoch())
            .max(Comparator.naturalOrder())
            .orElse(new Epoch(0));
    addRows(server, transaction.claim, transaction.rows, epoch);
    wakeReaders(transaction);
    return true;
  }

  /** Records that the sink task of {@code generation} may skip to {@code end} without rows. */
  public void recordAcceptedGap(long generation, TruncationPoints end) {
    for (int index = 0; index < end.getNextSequencesCount(); index++) {
      gapEnds.add(
          new GapEnd(
              generation,
              new VnodeProgress(
                  end.getVnodes().getStart() + index,
                  new Epoch(end.getEpochs(index)),
                  end.getNextSequences(index))));
    }
  }

  boolean isAcceptedGap(SinkClaim claim, List<ProgressUpdate> updates) {
    return updates.stream()
        .allMatch(
            update -> gapEnds.contains(new GapEnd(claim.generation().value(), update.progress())));
  }

  /** An accepted gap covers only rows that were once committed. */
  private boolean skipsLostRows(Transaction transaction) {
    return transaction.rows.isEmpty()
        && replicas.mayHaveGap()
        && isAcceptedGap(transaction.claim, transaction.updates)
        && transaction.updates.stream()
            .map(ProgressUpdate::progress)
            .allMatch(progress -> progress.nextSequence() <= getHighestRowEnd(progress.vnode()));
  }

  void freezeCommit(Transaction transaction) {
    failedCommits.add(transaction);
  }

  private void wakeReaders(Transaction committed) {
    for (Transaction frozen : List.copyOf(failedCommits)) {
      if (frozen.claim.generation().value() < committed.claim.generation().value()
          && frozen.claim.vnodes().equals(committed.claim.vnodes())
          && frozen.expectedCommitCounts.equals(
              committed.server.listCommitCounts(frozen.claim.vnodes()))) {
        world.recordCoverage(Coverage.COMMIT_COUNT_REPEATED);
        failedCommits.remove(frozen);
        commitTransaction(
            new Transaction(
                committed.server,
                frozen.claim,
                frozen.expectedCommitCounts,
                frozen.rows,
                frozen.updates));
      }
    }
  }

  /** Observers see only the primary's commits. */
  void addRows(SimulatedStore server, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {
    if (server.equals(replicas.getPrimary())) {
      world.notifyObservers(observer -> observer.observeBeforeSinkCommit(this, rows));
    }
    rows.forEach(
        row -> setRowEnd(server, row.vnode(), job.getSavedRows().getPosition(row).sequence() + 1));
    if (server.equals(replicas.getPrimary())) {
      world.notifyObservers(observer -> observer.observeSinkCommit(this, claim, rows, barrier));
    }
  }

  void setRowEnd(SimulatedStore server, int vnode, long sequence) {
    server.rowEndsByVnode.put(vnode, sequence);
    highestRowEndsByVnode.merge(vnode, sequence, Math::max);
    highestRowEndsSinceRewindByVnode.merge(vnode, sequence, Math::max);
  }

  void scheduleLateCommit(Transaction transaction) {
    commitsInFlight.add(transaction);
    world
        .getCluster()
        .schedule(world.getDraws().drawMillis(1, 4000), () -> finishLateCommit(transaction));
  }

  private void finishLateCommit(Transaction transaction) {
    if (commitsInFlight.remove(transaction)
        && replicas.acceptCall(transaction.server, transaction.claim.vnodes())
        && commitTransaction(transaction)) {
      world.recordCoverage(Coverage.SINK_COMMIT_APPLIED_LATE);
    }
  }

  private boolean isExpected(Transaction transaction) {
    SimulatedStore server = transaction.server;
    if (comparesCommitCounts
        && !server
            .listCommitCounts(transaction.claim.vnodes())
            .equals(transaction.expectedCommitCounts)) {
      return false;
    }
    return transaction.updates.stream()
        .allMatch(
            update -> {
              StoredProgress stored = server.progressByVnode.get(update.progress().vnode());
              return stored != null
                  && stored.generation() == transaction.claim.generation().value()
                  && (comparesCommitCounts
                      || stored.progress().nextSequence() == update.expectedSequence());
            });
  }

  private static void storeProgress(
      SimulatedStore server, VnodeProgress progress, long generation) {
    server.progressByVnode.compute(
        progress.vnode(),
        (_, stored) ->
            new StoredProgress(progress, generation, stored == null ? 0 : stored.commitCount()));
  }
}
