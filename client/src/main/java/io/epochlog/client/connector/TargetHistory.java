package io.epochlog.client.connector;

import io.epochlog.core.id.SinkId;
import java.util.Set;

/**
 * What a sink's store shows of the sinks that have written to it.
 *
 * @param committedSinkIds the sinks that have committed rows, according to the progress in the
 *     store
 * @param hasLoggedRows whether the table certainly has rows from some log, of any cluster
 * @param mayHaveLoggedRows whether it has rows that do not show if they are from a log
 * @param tableIds each {@link StoreIdentity#systemId}, a slash and the {@link
 *     StoreIdentity#tableId} that a sink may have reported for the table, under any name
 */
public record TargetHistory(
    Set<SinkId> committedSinkIds,
    boolean hasLoggedRows,
    boolean mayHaveLoggedRows,
    Set<String> tableIds) {
  /** Creates the history of a table without an id, whose rows show where they are from. */
  public TargetHistory(Set<SinkId> committedSinkIds, boolean hasLoggedRows) {
    this(committedSinkIds, hasLoggedRows, false, Set.of());
  }
}
