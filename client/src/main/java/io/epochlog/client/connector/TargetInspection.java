package io.epochlog.client.connector;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The capability of a {@link Sink} to describe what its target holds, with which the command line
 * refuses a change that would deliver rows twice. By default only locations are compared.
 */
public interface TargetInspection {
  /** Returns the table's name without its location, which a copy of the store preserves. */
  default Optional<String> getTableName() {
    return Optional.empty();
  }

  /**
   * Reads the store for the replay guard, within a few seconds. A store that does not exist has no
   * history.
   *
   * @param otherSinks the options of sinks of this type whose table this one's may be a copy of
   * @throws SinkException if the store cannot be read, so that it may be such a copy
   */
  default TargetHistory inspectTarget(List<ConnectorOptions> otherSinks) throws SinkException {
    return new TargetHistory(Set.of(), false);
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
   * Returns whether the table may have a row that was last written in an epoch through {@code
   * lastEpoch}. The command line calls it if keys have changed their vnodes then. It may read every
   * row.
   */
  default boolean mayHaveRowsThrough(long lastEpoch) throws SinkException {
    return !isTargetEmpty();
  }
}
