package io.epochlog.client.connector;

import io.epochlog.core.id.SinkId;
import java.util.Set;

/**
 * What a sink's store shows of the sinks that have written to it.
 *
 * @param committedSinkIds the sinks that have committed rows, according to the progress in the
 *     store
 * @param hasLoggedRows whether the table certainly has rows from some log, of any cluster
 */
public record TargetHistory(Set<SinkId> committedSinkIds, boolean hasLoggedRows) {}
