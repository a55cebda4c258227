package io.epochlog.client.connector;

import java.util.Optional;
import java.util.Set;

/**
 * An output that commits rows and their progress in one transaction. Thread-safe.
 *
 * <p>A sink implements {@link #getMaxConnections} and {@link #createConnection}. Each supertype is
 * an optional capability, which a sink gains by overriding its methods.
 */
public interface Sink extends TargetChecks, TargetInspection, SinkLifecycle, GroupReading {
  /** Returns the number of independent stores, each of which owns an equal range of vnodes. */
  default int getShardCount() {
    return 1;
  }

  /** Returns the most connections that the whole cluster may hold to one shard. */
  int getMaxConnections();

  /** Returns the heap that one connection needs. See {@link SinkConnection#setMemoryLimit}. */
  default MemoryDemand getMemoryDemand() {
    return MemoryDemand.DEFAULT;
  }

  /** Returns a rule if the connections implement {@link SinkConnection#writeChanges}. */
  default Optional<CombiningRule> getCombiningRule() {
    return Optional.empty();
  }

  /**
   * Returns whether a sink that merges an {@link Aggregation} also applies {@link
   * MergeFunction#ORDERED}, {@link MergeFunction#DERIVED} and a sum of the type string. Otherwise a
   * query that needs one of them is refused.
   */
  default boolean supportsDependentColumns() {
    return false;
  }

  /**
   * Returns whether the changes of different keys may arrive in any order, which is faster for a
   * vnode whose keys exceed the worker's memory.
   */
  default boolean acceptsKeysInAnyOrder() {
    return false;
  }

  /**
   * Returns whether a commit applies all its updates or none. With {@code shard_by: group_key}, a
   * row then keeps its vnode in the log. Otherwise it has its bucket as its vnode.
   */
  default boolean commitsVnodesTogether() {
    return false;
  }

  /** Returns whether the result is right only if all rows of a key are in one vnode. */
  default boolean requiresKeyOrder() {
    return false;
  }

  /**
   * Returns what the table needs of the input. An override includes {@link
   * InputRequirement#KEY_ORDER} if {@link #requiresKeyOrder} is true.
   */
  default Set<InputRequirement> getInputRequirements() {
    return requiresKeyOrder()
        ? Set.of(InputRequirement.EVERY_RECORD, InputRequirement.KEY_ORDER)
        : Set.of(InputRequirement.EVERY_RECORD);
  }

  /** Creates an unopened connection, without I/O. {@link SinkConnection#claimVnodes} opens it. */
  SinkConnection createConnection(SinkClaim claim);
}
