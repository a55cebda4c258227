package io.epochlog.worker.sink.backlog;

import com.google.common.base.Suppliers;
import io.epochlog.client.stream.ObservedCheckpoints;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.combine.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The memory and the threads that the combiners of one worker share. Confined to the reader loop.
 *
 * <p>Tables use the heap that connections and large blocks leave idle, and give it back when those
 * grow. The tables of a closed sink task stay for a moment, because a failover of the sink replaces
 * each sink task with one of the same vnodes.
 */
public final class CombinerPool {
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(30);

  /**
   * What the tables of a vnode depend on. An accepted loss of checkpoints changes the history, and
   * a restore of the whole cluster replaces the observed checkpoints.
   */
  record TableKind(
      String sinkId, long historyId, ObservedCheckpoints checkpoints, TableDefinition definition) {}

  /** What holds combined rows. */
  public interface Tenant {
    /** Returns the heap that its rows take. */
    long getAllocatedBytes();
  }

  private record ParkedVnode(TableKind kind, int vnode) {}

  private final ReaderContext context;
  private final Supplier<Executor> currentExecutor;
  private final Supplier<Executor> executor;
  private final Map<ParkedVnode, VnodeBacklog> parked = new HashMap<>();
  private final Set<Combiner> combiners = new LinkedHashSet<>();
  private final Set<Tenant> tenants = new LinkedHashSet<>();
  private long parkedBytes;
  private boolean areRunsEnabled;
  private ScheduledTask expiry = () -> {};

  /** Creates a pool whose threads start on demand. */
  public CombinerPool(ReaderContext context, NodeRuntime runtime) {
    this.context = context;
    currentExecutor =
        Suppliers.memoize(
            () -> runtime.createBackgroundExecutor("tail-combiner", runtime.getProcessorCount()));
    executor =
        Suppliers.memoize(
            () -> runtime.createBackgroundExecutor("combiner", runtime.getProcessorCount()));
  }

  /** The short steps of a sink that is current must not queue behind those of a catch-up. */
  public Executor getExecutor(boolean hasCurrentRows) {
    return hasCurrentRows ? currentExecutor.get() : getExecutor();
  }

  /** Returns whether a later sink task of the sink {@code sinkId} may find tables here. */
  public boolean mayHaveTables(String sinkId) {
    return Stream.concat(
            combiners.stream().map(Combiner::getKind),
            parked.keySet().stream().map(ParkedVnode::kind))
        .anyMatch(kind -> kind.sinkId().equals(sinkId));
  }

  /** Sets whether the cluster's feature level allows runs. */
  public void setRunsEnabled(boolean areEnabled) {
    areRunsEnabled = areEnabled;
  }

  boolean areRunsEnabled() {
    return areRunsEnabled;
  }

  ReaderContext getContext() {
    return context;
  }

  public Executor getExecutor() {
    return executor.get();
  }

  /** Gives {@code tenant} a share of the memory. */
  public void addTenant(Tenant tenant) {
    tenants.add(tenant);
  }

  /** Gives the share of {@code tenant} to the others. */
  public void removeTenant(Tenant tenant) {
    tenants.remove(tenant);
  }

  /**
   * Registers {@code combiner}, and returns its backlog with the tables that closed sink tasks have
   * left.
   */
  CombinedBacklog addCombiner(Combiner combiner, TableKind kind, TruncationPoints start) {
    combiners.add(combiner);
    addTenant(combiner);
    VnodeRange vnodes = VnodeRanges.fromMessage(start.getVnodes());
    List<VnodeBacklog> backlogs = new ArrayList<>();
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      VnodeBacklog fresh = new VnodeBacklog(vnode, VnodePosition.fromMessage(start, vnode));
      VnodeBacklog adopted = parked.remove(new ParkedVnode(kind, vnode));
      if (adopted != null) {
        adopted.applyClaim(fresh.getCommitted(), fresh.getStored());
      }
      backlogs.add(Objects.requireNonNullElse(adopted, fresh));
    }
    updateParkedBytes();
    return new CombinedBacklog(vnodes, backlogs);
  }

  void removeCombiner(Combiner combiner, TableKind kind, List<VnodeBacklog> backlogs) {
    combiners.remove(combiner);
    removeTenant(combiner);
    for (VnodeBacklog backlog : backlogs) {
      if (backlog.hasChanges()) {
        parked.put(new ParkedVnode(kind, backlog.getVnode()), backlog);
      }
    }
    updateParkedBytes();
    expiry.cancel();
    expiry = context.loop().schedule(HANDOVER_TIMEOUT, this::discardParkedTables);
  }

  /**
   * Returns the most heap that the tables of {@code tenant} may take: an equal share, or half of
   * what the others leave.
   */
  public long computeLimitBytes(Tenant tenant) {
    long totalBytes = context.memory().getIdleHeapBytes();
    long usedBytes = tenants.stream().mapToLong(Tenant::getAllocatedBytes).sum();
    if (usedBytes + parkedBytes > totalBytes) {
      discardParkedTables();
    }
    return Math.max(
        totalBytes / tenants.size(), (totalBytes - usedBytes + tenant.getAllocatedBytes()) / 2);
  }

  private void discardParkedTables() {
    parked.clear();
    parkedBytes = 0;
  }

  private void updateParkedBytes() {
    parkedBytes = parked.values().stream().mapToLong(VnodeBacklog::getAllocatedBytes).sum();
  }
}
