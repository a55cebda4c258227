package io.epochlog.simulation.model;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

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

  record Transaction(SinkClaim claim, List<SourceRow> rows, List<ProgressUpdate> updates) {}

  private record StoredProgress(VnodeProgress progress, long generation) {}

  private final World world;
  private final SimulatedJob job;
  private final String id;
  private final String name;
  private final SimulatedTable table;
  private final int shardCount;
  private final int maxConnections;
  private final Map<Integer, StoredProgress> progressByVnode = new HashMap<>();
  private final List<Transaction> commitsInFlight = new ArrayList<>();
  private Mode mode = Mode.UP;
  private Faults faults = Faults.NONE;

  SimulatedSink(World world, SimulatedJob job, String id, String name) {
    this.world = world;
    this.job = job;
    this.id = id;
    this.name = name;
    table = new SimulatedTable(world, this);
    shardCount = world.getDraws().drawChance(0.2) ? Math.min(2, job.getVnodeCount()) : 1;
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

  public Mode getMode() {
    return mode;
  }

  public void setMode(Mode mode) {
    this.mode = mode;
  }

  public void setFaults(Faults faults) {
    this.faults = faults;
  }

  /** Returns the stored next sequence of {@code vnode}, unless it has never been claimed. */
  public OptionalLong findNextSequence(int vnode) {
    StoredProgress stored = progressByVnode.get(vnode);
    return stored == null ? OptionalLong.empty() : OptionalLong.of(stored.progress.nextSequence());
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

  List<VnodeProgress> claimVnodes(SinkClaim claim, List<VnodeProgress> initial)
      throws SinkException {
    // A commit of an older generation may as well arrive after the claim, and be fenced by it.
    List.copyOf(commitsInFlight).stream()
        .filter(commit -> commit.claim.equals(claim))
        .forEach(this::finishLateCommit);
    long generation = claim.generation().value();
    List<VnodeProgress> result = new ArrayList<>();
    for (VnodeProgress progress : initial) {
      StoredProgress stored =
          progressByVnode.getOrDefault(progress.vnode(), new StoredProgress(progress, 0));
      if (stored.generation > generation) {
        world.recordCoverage(Coverage.SINK_CLAIM_FENCED);
        throw new SinkException(SinkException.Kind.FENCED, "a later generation has claimed", null);
      }
      result.add(stored.progress);
    }
    result.forEach(progress -> storeProgress(progress, claim));
    return result;
  }

  /** Returns false, and changes nothing, if the compare-and-set fails. */
  boolean commitTransaction(Transaction transaction) {
    if (!transaction.updates.stream().allMatch(update -> isExpected(transaction.claim, update))) {
      world.recordCoverage(Coverage.SINK_COMMIT_FENCED);
      return false;
    }
    transaction.updates.forEach(update -> storeProgress(update.progress(), transaction.claim));
    Epoch epoch =
        transaction.updates.stream()
            .map(update -> update.progress().epoch())
            .max(Comparator.naturalOrder())
            .orElse(new Epoch(0));
    world.notifyObservers(
        observer -> observer.observeSinkCommit(this, transaction.claim, transaction.rows, epoch));
    return true;
  }

  void scheduleLateCommit(Transaction transaction) {
    commitsInFlight.add(transaction);
    world
        .getCluster()
        .schedule(world.getDraws().drawMillis(1, 4000), () -> finishLateCommit(transaction));
  }

  private void finishLateCommit(Transaction transaction) {
    if (commitsInFlight.remove(transaction) && commitTransaction(transaction)) {
      world.recordCoverage(Coverage.SINK_COMMIT_APPLIED_LATE);
    }
  }

  private boolean isExpected(SinkClaim claim, ProgressUpdate update) {
    StoredProgress stored = progressByVnode.get(update.progress().vnode());
    return stored != null
        && stored.generation == claim.generation().value()
        && stored.progress.nextSequence() == update.expectedSequence();
  }

  private void storeProgress(VnodeProgress progress, SinkClaim claim) {
    progressByVnode.put(progress.vnode(), new StoredProgress(progress, claim.generation().value()));
  }
}
