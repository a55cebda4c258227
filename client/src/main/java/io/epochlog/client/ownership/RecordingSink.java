package io.epochlog.client.ownership;

import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A sink whose target records its writers and their input. Each claim checks that record, and the
 * command line reads it to refuse a change early.
 */
public interface RecordingSink extends Sink {
  /**
   * What the target records about this sink's table.
   *
   * @param sinkIds the sinks whose rows the table may have, or is going to get
   * @param storeSinkIds the sinks of any table in the same stores
   * @param foreignJobs the jobs of those sinks that have committed rows and are not in the catalog,
   *     in detail and each with one target
   * @param unrecordedRows says why the table may have rows of a log whose input is not recorded
   * @param tableIds the present ids of the table, as in {@link TargetHistory#tableIds}
   */
  record RecordedWriters(
      Set<SinkId> sinkIds,
      Set<SinkId> storeSinkIds,
      List<JobRecord> foreignJobs,
      Optional<String> unrecordedRows,
      Set<String> tableIds) {}

  /**
   * Reads the record within a few seconds, and changes nothing.
   *
   * @param catalog the cluster's jobs, which stand in for the record of an earlier release's sinks
   */
  RecordedWriters readWriters(List<JobRecord> catalog) throws SinkException;
}
