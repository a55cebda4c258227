package io.epochlog.client.connector;

import io.epochlog.core.id.SinkId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An output that commits rows and their progress in one transaction. Thread-safe. */
public interface Sink {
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

  /**
   * Checks that the target can take the columns of this sink's schema. The command line calls it
   * before it adds a column to a job. It may do I/O, but accepts a target that it cannot reach.
   *
   * @throws InvalidOptionException if the target cannot take a column
   */
  default void checkAddedColumn() {}

  /**
   * Runs the checks of a new sink's first claim against a shard, within a few seconds and without
   * changing anything. The command line calls it for {@code job submit --dry-run}.
   *
   * @throws SinkException of kind {@code REJECTED} if the target would stop the sink, and of
   *     another kind if this process cannot check it
   */
  default void checkTarget(int shardIndex) throws SinkException {}

  /** Returns the table's name without its location, which a copy of the store preserves. */
  default Optional<String> getTableName() {
    return Optional.empty();
  }

  /**
   * Returns the sinks that have committed rows according to the progress in this sink's store, or
   * nothing if the store cannot be read within a few seconds. With {@link #getTableName}, the
   * command line recognizes another sink's table in a restored backup, a standby or behind a proxy.
   */
  default Set<SinkId> fetchCommittedSinkIds() {
    return Set.of();
  }

  /**
   * Reads the store for the replay guard, within a few seconds. A store that does not exist has no
   * history.
   *
   * @param otherSinks the options of sinks of this type whose table this one's may be a copy of
   * @throws SinkException if the store cannot be read, so that it may be such a copy
   */
  default TargetHistory inspectTarget(List<ConnectorOptions> otherSinks) throws SinkException {
    return new TargetHistory(fetchCommittedSinkIds(), false);
  }

  /**
   * Like {@link SinkFactory#identifyTargets}, but asks the store, within a few seconds, which
   * tables the options name. The results compare only with each other.
   */
  default Set<String> resolveTargets() throws SinkException {
    return Set.of();
  }

  /**
   * Returns whether the table is certainly missing or empty, which lets a job replay the input of a
   * dropped one. It is false if the store cannot be read within a few seconds.
   */
  default boolean isTargetEmpty() {
    return false;
  }

  /**
   * Describes a stored row whose vnode, of {@code vnodeCount}, belongs to another shard than the
   * one that has the row. The command line calls it after rows were moved. It may read every row.
   */
  default Optional<String> findMisplacedRow(int vnodeCount) throws SinkException {
    return Optional.empty();
  }

  /**
   * Connects to a shard and disconnects, without changing anything. A worker on which this sink has
   * failed, while it worked on others, gets its sink tasks back once this succeeds.
   */
  default void checkAccess(int shardIndex) throws SinkException {}

  /**
   * Returns whether a claim continues from the progress of {@link ReplacementKind#INHERITED} sinks.
   * A replacement in the same tables then keeps the retained rows, and need not wait.
   */
  default boolean canInheritProgress() {
    return false;
  }

  /**
   * Leaves a shard ready to be restored, after a paused reader has closed its connection. It
   * completes what a reader that was killed or frozen has left behind.
   */
  default void prepareForRestore(int shardIndex) throws SinkException {}

  /**
   * Returns whether the sink implements {@link #fenceReaders}. The command line then calls {@link
   * #checkAccess} before it discards the sink's undelivered rows.
   */
  default boolean canFenceReaders() {
    return false;
  }

  /**
   * Makes a shard refuse every later commit of {@code ended}, a removed sink with the options of
   * this one. The command line calls it after the removal.
   */
  default void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {}

  /** Creates an unopened connection, without I/O. {@link SinkConnection#claimVnodes} opens it. */
  SinkConnection createConnection(SinkClaim claim);
}
