package io.epochlog.client.connector;

/**
 * The capability of a {@link Sink} to check its target without writing to it. By default every
 * check passes.
 */
public interface TargetChecks {
  /**
   * Runs the checks of a new sink's first claim against a shard, within a few seconds and without
   * changing anything. The command line calls it for {@code job submit --dry-run}.
   *
   * @throws SinkException of kind {@code REJECTED} if the target would stop the sink, and of
   *     another kind if this process cannot check it
   */
  default void checkTarget(int shardIndex) throws SinkException {}

  /**
   * Connects to a shard and disconnects, without changing anything. A worker on which this sink has
   * failed, while it worked on others, gets its sink tasks back once this succeeds.
   */
  default void checkAccess(int shardIndex) throws SinkException {}

  /**
   * Checks that the target can take the columns of this sink's schema. The command line calls it
   * before it adds a column to a job. It may do I/O, but accepts a target that it cannot reach.
   *
   * @throws InvalidOptionException if the target cannot take a column
   */
  default void checkAddedColumn() {}
}
