package io.epochlog.coordinator.health;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.epochlog.coordinator.proto.ConnectorExclusion;
import io.epochlog.coordinator.proto.NodeHealthRecord;
import io.epochlog.rpc.VnodeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a source's splits or a sink's sink tasks off a worker on which that connector fails while
 * it works on others. The worker keeps its other work.
 *
 * <p>A source's splits move as soon as another worker reads without an error, because rows are
 * waiting. A sink's sink tasks may be idle, so a probe on another worker must first show that it is
 * no outage. The verdict is withdrawn if the error follows the vnodes.
 */
public final class ConnectorHealth {
  /** A probe of the connector of {@code use}, to be run on {@code nodeId}. */
  record ConnectorProbe(String nodeId, ConnectorUse use) {}

  /** Exceeds a connector's retry delay, so that the end of an outage has reached every worker. */
  private static final long MIN_STATE_NANOS = Duration.ofMillis(1500).toNanos();

  /** A use without a report for this long has ended. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * How long after a move an error may follow, and after the last error the data stays at fault.
   */
  private static final long MOVE_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long COMPARISON_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Reports from {@code firstNanos} to {@code lastNanos} all had an error, or all had none. */
  private record UseState(String error, long firstNanos, long lastNanos) {
    boolean isStable() {
      return lastNanos - firstNanos >= MIN_STATE_NANOS;
    }
  }

  private static final class Exclusion {
    private final ConnectorUse use;
    private final String error;
    private final long probationNanos;
    private Set<String> workingNodeIds = Set.of();
    private long changeNanos;

    /** Null once the worker has returned. */
    private @Nullable Probation probation;

    Exclusion(ConnectorUse use, String error, long probationNanos, long nowNanos) {
      this.use = use;
      this.error = error;
      this.probationNanos = probationNanos;
      changeNanos = nowNanos;
      probation = new Probation(probationNanos, nowNanos);
    }
  }

  /** A series of probes, which must fail on the suspect and pass on any other worker. */
  private record Comparison(
      ConnectorUse use, String error, Set<String> workingNodeIds, List<String> remainingNodeIds) {}

  private static final class Owner {
    private final Map<ConnectorUse, UseState> uses = new LinkedHashMap<>();
    private final SortedMap<String, Exclusion> exclusions = new TreeMap<>();
    private @Nullable Comparison comparison;
    private long nextComparisonNanos;
    private long nextSearchNanos;
    private int comparisonCount;
    private long lastErrorNanos = -MOVE_NANOS;
    private boolean dataAtFault;
    private boolean source;

    /** Until then, a passed probe may only mean that the sink has no check of its access. */
    private boolean probeHasFailed;
  }

  private final LongSupplier clock;
  private final Consumer<String> changeListener;
  private final SuspectWorkers suspects;
  private final SortedMap<String, Owner> owners = new TreeMap<>();
  private long nextExpiryNanos;

  ConnectorHealth(LongSupplier clock, Consumer<String> changeListener, SuspectWorkers suspects) {
    this.suspects = suspects;
    this.clock = clock;
    this.changeListener = changeListener;
  }

  /**
   * Records that a connector works, or why it fails. The state expires unless it is repeated within
   * 3 s.
   */
  public void recordState(ConnectorUse use, String error) {
    long nowNanos = clock.getAsLong();
    Owner owner = getOwner(use.ownerId());
    UseState previous = owner.uses.get(use);
    long firstNanos =
        previous != null
                && previous.error().isEmpty() == error.isEmpty()
                && nowNanos - previous.lastNanos() < EXPIRY_NANOS
            ? previous.firstNanos()
            : nowNanos;
    owner.uses.put(use, new UseState(error, firstNanos, nowNanos));
    if (!error.isEmpty()) {
      owner.dataAtFault &= nowNanos - owner.lastErrorNanos < MOVE_NANOS;
      owner.probeHasFailed &= nowNanos - owner.lastErrorNanos < MOVE_NANOS;
      owner.lastErrorNanos = nowNanos;
      if (!owner.source && nowNanos - firstNanos >= MIN_STATE_NANOS) {
        // A sink task also fails if it cannot read the log, which no probe of its sink shows.
        suspects.recordSuspicion(use.nodeId(), "its sink task fails");
      }
    }
  }

  /** Like {@link #recordState}, for a source. */
  public void recordSourceState(ConnectorUse use, String error) {
    getOwner(use.ownerId()).source = true;
    recordState(use, error);
  }

  /** Returns the present errors of the splits and sink tasks on {@code nodeId}. */
  public List<String> listErrors(String nodeId) {
    return owners.values().stream()
        .flatMap(owner -> owner.uses.entrySet().stream())
        .filter(entry -> entry.getKey().nodeId().equals(nodeId))
        .map(entry -> entry.getValue().error())
        .filter(error -> !error.isEmpty())
        .toList();
  }

  /** Returns the workers that should not run the source or sink {@code ownerId}. */
  public Set<String> getExcludedNodeIds(String ownerId) {
    Owner owner = owners.get(ownerId);
    return owner == null || owner.exclusions.isEmpty()
        ? Set.of()
        : Maps.filterValues(owner.exclusions, exclusion -> exclusion.probation != null).keySet();
  }

  /** Returns whether some source or sink is kept off every worker of {@code nodeIds}. */
  boolean failsOnAll(List<String> nodeIds) {
    return !nodeIds.isEmpty()
        && owners.keySet().stream().anyMatch(id -> getExcludedNodeIds(id).containsAll(nodeIds));
  }

  /** Forgets the exclusions of removed workers, jobs or sinks. */
  public void removeExclusions(Predicate<ConnectorUse> isObsolete) {
    for (Exclusion exclusion : listActiveExclusions()) {
      if (isObsolete.test(exclusion.use)) {
        readmitWorker(exclusion, "the exclusion is obsolete");
      }
    }
  }

  void advanceState() {
    long nowNanos = clock.getAsLong();
    if (nowNanos >= nextExpiryNanos) {
      nextExpiryNanos = nowNanos + EXPIRY_NANOS / 4;
      owners.values().removeIf(owner -> removeExpiredEntries(owner, nowNanos));
    }
    for (Owner owner : owners.values()) {
      if (nowNanos - owner.lastErrorNanos < EXPIRY_NANOS && !owner.dataAtFault) {
        judgeErrors(owner);
      }
    }
  }

  /** Returns whether nothing remains of {@code owner}. */
  private static boolean removeExpiredEntries(Owner owner, long nowNanos) {
    owner.uses.values().removeIf(state -> nowNanos - state.lastNanos() >= EXPIRY_NANOS);
    owner
        .exclusions
        .values()
        .removeIf(
            exclusion ->
                exclusion.probation == null
                    && nowNanos - exclusion.changeNanos > Probation.HISTORY_NANOS);
    return owner.uses.isEmpty()
        && owner.exclusions.isEmpty()
        && nowNanos - owner.lastErrorNanos >= MOVE_NANOS;
  }

  private void judgeErrors(Owner owner) {
    ListMultimap<Integer, Map.Entry<ConnectorUse, UseState>> workingByShard =
        ArrayListMultimap.create();
    owner.uses.entrySet().stream()
        .filter(entry -> entry.getValue().error().isEmpty())
        .forEach(entry -> workingByShard.put(entry.getKey().shardIndex(), entry));
    owner.uses.forEach(
        (use, state) -> {
          if (!state.error().isEmpty()
              && state.isStable()
              && !owner.dataAtFault
              && !getExcludedNodeIds(use.ownerId()).contains(use.nodeId())) {
            judgeError(owner, use, state, workingByShard.get(use.shardIndex()));
          }
        });
  }

  private void judgeError(
      Owner owner,
      ConnectorUse use,
      UseState state,
      List<Map.Entry<ConnectorUse, UseState>> working) {
    for (Exclusion earlier : owner.exclusions.values()) {
      if (state.firstNanos() - earlier.changeNanos < MOVE_NANOS
          && earlier.workingNodeIds.contains(use.nodeId())
          && earlier.use.vnodes().overlaps(use.vnodes())) {
        owner.dataAtFault = true;
        readmitWorker(earlier, "the error has followed its vnodes to " + use.nodeId());
      }
    }
    SortedSet<String> workingNodeIds = new TreeSet<>();
    for (Map.Entry<ConnectorUse, UseState> peer : working) {
      long overlapNanos =
          Math.min(state.lastNanos(), peer.getValue().lastNanos())
              - Math.max(state.firstNanos(), peer.getValue().firstNanos());
      if (overlapNanos >= MIN_STATE_NANOS
          || (overlapNanos > 0 && peer.getKey().nodeId().equals(use.nodeId()))) {
        workingNodeIds.add(peer.getKey().nodeId());
      }
    }
    if (!owner.dataAtFault && !workingNodeIds.isEmpty() && !workingNodeIds.contains(use.nodeId())) {
      working.forEach(peer -> workingNodeIds.add(peer.getKey().nodeId()));
      if (owner.source) {
        excludeWorker(owner, use, state.error()).workingNodeIds = workingNodeIds;
      } else if (owner.comparison == null && clock.getAsLong() >= owner.nextComparisonNanos) {
        owner.nextComparisonNanos = clock.getAsLong() + COMPARISON_INTERVAL_NANOS;
        owner.comparison =
            new Comparison(
                use,
                state.error(),
                workingNodeIds,
                owner.probeHasFailed
                    ? List.of(workingNodeIds.getFirst(), use.nodeId())
                    : List.of(workingNodeIds.getFirst()));
      }
    }
  }

  /** Returns the probes that are due. {@code healthyNodeIds} supplies the peers to compare with. */
  List<ConnectorProbe> listDueProbes(Supplier<List<String>> healthyNodeIds) {
    long nowNanos = clock.getAsLong();
    List<ConnectorProbe> probes = new ArrayList<>();
    for (Owner owner : owners.values()) {
      for (Exclusion exclusion : owner.exclusions.values()) {
        if (exclusion.probation != null && exclusion.probation.isProbeDue(nowNanos)) {
          probes.add(new ConnectorProbe(exclusion.use.nodeId(), exclusion.use));
        }
      }
      if (nowNanos - owner.lastErrorNanos >= EXPIRY_NANOS
          || nowNanos - owner.nextComparisonNanos > MOVE_NANOS) {
        owner.comparison = null;
      }
      if (owner.comparison == null
          && nowNanos >= Math.max(owner.nextComparisonNanos, owner.nextSearchNanos)
          && nowNanos - owner.lastErrorNanos < EXPIRY_NANOS) {
        startComparison(owner, healthyNodeIds.get());
      }
      if (owner.comparison != null) {
        probes.add(
            new ConnectorProbe(
                owner.comparison.remainingNodeIds().getFirst(), owner.comparison.use()));
      }
    }
    return probes;
  }

  /** Takes the failing uses, and their peers, in turns. */
  private void startComparison(Owner owner, List<String> healthyNodeIds) {
    List<Map.Entry<ConnectorUse, UseState>> failing =
        owner.uses.entrySet().stream()
            .filter(entry -> !entry.getValue().error().isEmpty() && entry.getValue().isStable())
            .toList();
    if (failing.isEmpty()) {
      return;
    }
    int index = owner.comparisonCount++;
    Map.Entry<ConnectorUse, UseState> suspect = failing.get(index % failing.size());
    ConnectorUse use = suspect.getKey();
    Set<String> excludedIds = getExcludedNodeIds(use.ownerId());
    List<String> peerIds = listPeerIds(owner, use, healthyNodeIds);
    owner.nextSearchNanos = clock.getAsLong() + COMPARISON_INTERVAL_NANOS;
    if (!peerIds.isEmpty() && !excludedIds.contains(use.nodeId())) {
      owner.nextComparisonNanos = owner.nextSearchNanos;
      owner.comparison =
          new Comparison(
              use,
              suspect.getValue().error(),
              Set.of(),
              List.of(use.nodeId(), peerIds.get(index % peerIds.size()), use.nodeId()));
    }
  }

  /**
   * Returns the workers that do not use the shard of {@code use}. If there are none, and the
   * suspect also has a sink task without an error, returns the workers without an error: that sink
   * task may only be idle, and it keeps {@link #judgeError} from starting a comparison.
   */
  private List<String> listPeerIds(Owner owner, ConnectorUse use, List<String> healthyNodeIds) {
    Set<String> workingIds = new TreeSet<>();
    Set<String> failingIds = new TreeSet<>(getExcludedNodeIds(use.ownerId()));
    owner.uses.forEach(
        (other, state) -> {
          if (other.shardIndex() == use.shardIndex()) {
            (state.error().isEmpty() ? workingIds : failingIds).add(other.nodeId());
          }
        });
    List<String> peerIds = healthyNodeIds.stream().filter(id -> !failingIds.contains(id)).toList();
    List<String> unusedIds = peerIds.stream().filter(id -> !workingIds.contains(id)).toList();
    return unusedIds.isEmpty() && !owner.source && workingIds.contains(use.nodeId())
        ? peerIds
        : unusedIds;
  }

  void recordProbeResult(ConnectorProbe probe, boolean passed) {
    Owner owner = getOwner(probe.use().ownerId());
    Exclusion exclusion = owner.exclusions.get(probe.nodeId());
    Comparison comparison = owner.comparison;
    owner.probeHasFailed |= !passed;
    if (comparison != null && comparison.remainingNodeIds().getFirst().equals(probe.nodeId())) {
      List<String> remaining = comparison.remainingNodeIds().stream().skip(1).toList();
      UseState state = owner.uses.get(comparison.use());
      boolean confirmsSuspicion =
          state != null
              && !state.error().isEmpty()
              && passed != probe.nodeId().equals(comparison.use().nodeId());
      owner.nextComparisonNanos = clock.getAsLong() + COMPARISON_INTERVAL_NANOS;
      owner.comparison =
          confirmsSuspicion && !remaining.isEmpty()
              ? new Comparison(
                  comparison.use(), comparison.error(), comparison.workingNodeIds(), remaining)
              : null;
      if (confirmsSuspicion
          && remaining.isEmpty()
          && (exclusion == null || exclusion.probation == null)) {
        excludeWorker(owner, comparison.use(), comparison.error()).workingNodeIds =
            comparison.workingNodeIds();
      }
    } else if (exclusion != null
        && exclusion.probation != null
        && exclusion.probation.recordOutcome(
            passed ? ProbeOutcome.PASSED : ProbeOutcome.FAILED, clock.getAsLong())) {
      readmitWorker(exclusion, "it has passed its probes");
    }
  }

  List<String> listEvidence(String nodeId) {
    return listActiveExclusions().stream()
        .filter(exclusion -> exclusion.use.nodeId().equals(nodeId))
        .map(ConnectorHealth::describeExclusion)
        .toList();
  }

  void addRecords(Map<String, NodeHealthRecord.Builder> records) {
    for (Exclusion exclusion : listActiveExclusions()) {
      records
          .computeIfAbsent(exclusion.use.nodeId(), _ -> NodeHealthRecord.newBuilder())
          .addConnectors(
              ConnectorExclusion.newBuilder()
                  .setOwnerId(exclusion.use.ownerId())
                  .setShardIndex(exclusion.use.shardIndex())
                  .setVnodes(VnodeRanges.toMessage(exclusion.use.vnodes()))
                  .setError(exclusion.error)
                  .setProbationMs(TimeUnit.NANOSECONDS.toMillis(exclusion.probationNanos)));
    }
  }

  void restoreRecord(NodeHealthRecord record) {
    for (ConnectorExclusion stored : record.getConnectorsList()) {
      ConnectorUse use =
          new ConnectorUse(
              stored.getOwnerId(),
              stored.getShardIndex(),
              record.getNodeId(),
              VnodeRanges.fromMessage(stored.getVnodes()));
      getOwner(use.ownerId())
          .exclusions
          .put(
              use.nodeId(),
              new Exclusion(
                  use,
                  stored.getError(),
                  TimeUnit.MILLISECONDS.toNanos(stored.getProbationMs()),
                  clock.getAsLong()));
    }
  }

  private Exclusion excludeWorker(Owner owner, ConnectorUse use, String error) {
    Exclusion earlier = owner.exclusions.get(use.nodeId());
    long probationNanos =
        Probation.extendDuration(
            earlier == null ? 0 : earlier.probationNanos, Probation.BACKOFF_FACTOR);
    Exclusion exclusion = new Exclusion(use, error, probationNanos, clock.getAsLong());
    owner.exclusions.put(use.nodeId(), exclusion);
    changeListener.accept(use.nodeId() + " is degraded: " + describeExclusion(exclusion));
    return exclusion;
  }

  private void readmitWorker(Exclusion exclusion, String reason) {
    exclusion.probation = null;
    exclusion.changeNanos = clock.getAsLong();
    changeListener.accept(
        exclusion.use.nodeId() + " may run the connector that failed on it again: " + reason);
  }

  private List<Exclusion> listActiveExclusions() {
    return owners.values().stream()
        .flatMap(owner -> owner.exclusions.values().stream())
        .filter(exclusion -> exclusion.probation != null)
        .toList();
  }

  private Owner getOwner(String ownerId) {
    return owners.computeIfAbsent(ownerId, _ -> new Owner());
  }

  private static String describeExclusion(Exclusion exclusion) {
    return "a connector that works on other workers fails on %s: %s"
        .formatted(exclusion.use.nodeId(), exclusion.error);
  }
}
