package io.epochlog.connector.sql.registry;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;

/**
 * A sink that writes or has written some table of a store.
 *
 * @param record is derived from the cluster's catalog unless {@code isRecorded}
 * @param progressTable the table that has the sink's progress and its record
 * @param mayHaveCommitted whether the sink may have committed rows in this store
 * @param state what is known of its readers
 * @param hasMoved whether an update has given the sink another table since
 */
public record TableWriter(
    WriterRecord record,
    boolean isRecorded,
    ShardReader.FoundTable progressTable,
    boolean mayHaveCommitted,
    State state,
    boolean hasMoved) {
  /** Whether a sink can still commit. */
  public enum State {
    /** It is a sink of this cluster. */
    PRESENT,
    /** This cluster does not know it, so it may be a sink of another one. */
    UNKNOWN,
    /** It was removed, and a commit may still be in flight. */
    ENDED,
    /** The store refuses its commits. */
    FENCED
  }

  public SinkId getSinkId() {
    return SinkId.parse(record.getSinkId());
  }

  public boolean hasEnded() {
    return state == State.ENDED || state == State.FENCED;
  }

  public boolean hasVersions() {
    return !record.getVersionSignature().isEmpty();
  }

  public boolean belongsTo(LogId logId) {
    return record.getLogId().equals(logId.toString());
  }

  /** Returns whether this is the sink of {@code claim}, or one after whose last row that starts. */
  public boolean isContinuedBy(SinkClaim claim) {
    return getSinkId().equals(claim.sinkId()) || claim.hasReplaced(getSinkId());
  }

  public TableName getTable() {
    return WriterRows.getTable(record, progressTable.name());
  }

  public String describeSink() {
    return record.getJobName().isEmpty()
        ? "sink " + record.getSinkId()
        : "sink %s of job %s (sink id %s)"
            .formatted(record.getSinkName(), record.getJobName(), record.getSinkId());
  }
}
