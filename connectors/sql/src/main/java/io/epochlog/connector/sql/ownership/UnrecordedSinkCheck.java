package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.core.id.SinkId;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the input of a sink below feature level 0.4 with that of other clusters. They see such a
 * sink only once it has committed, so its first commit verifies that no writer has been added.
 */
final class UnrecordedSinkCheck {
  private final TargetLocation location;
  private final SqlSinkOptions options;
  private final SinkClaim claim;

  /** The table's recorded sinks before the comparison, while the sink has no commit. */
  private @Nullable Set<SinkId> comparedIds;

  UnrecordedSinkCheck(TargetLocation location, SqlSinkOptions options, SinkClaim claim) {
    this.location = location;
    this.options = options;
    this.claim = claim;
  }

  /** Does nothing from feature level 0.4 on. */
  void checkClaim(boolean wasAccepted) throws SQLException, SinkException {
    OwnershipContext context = claim.ownershipContext().orElse(null);
    if (context == null || context.isRecording()) {
      return;
    }
    boolean hasCommitted = location.hasCommittedRows(claim);
    boolean isNew =
        !hasCommitted
            && claim.predecessors().stream().noneMatch(former -> former.kind().isReplaced());
    // An engine's input is unknown, so it conflicts with that of every other engine.
    if (!isNew && !context.job().hasSource()) {
      return;
    }
    Set<SinkId> recordedIds = readRecordedIds();
    comparedIds = hasCommitted ? null : recordedIds;
    if (!isNew && recordedIds.isEmpty()) {
      return;
    }
    KnownSinks knownSinks = KnownSinks.fromCatalog(context.catalog().listJobs(), options);
    TableWriters writers = new TableWriters(location, knownSinks);
    // This level stores no --allow-replay, so rows that this cluster may have written stop no sink.
    if (isNew && !wasAccepted && !writers.getUnknownSequenceSums().isEmpty()) {
      Optional<String> unrecorded = writers.findUnrecordedRows(options);
      if (unrecorded.isPresent()) {
        throw InputCheck.createUnrecordedRowsStop(claim, location.table(), unrecorded.get());
      }
    }
    new ForeignWriterCheck(options, claim, knownSinks).checkShard(location, claim.shardIndex());
  }

  /** Runs last in each transaction with rows. */
  void checkCommit() throws SQLException, SinkException {
    if (comparedIds != null) {
      location.reader().lockWriterRecords(location.connection(), location.table());
      if (!comparedIds.containsAll(readRecordedIds())) {
        throw location.createChangedWritersError();
      }
      comparedIds = null;
    }
  }

  private Set<SinkId> readRecordedIds() throws SQLException {
    return new TableWriters(location, KnownSinks.fromClaim(claim, options)).listRecordedSinkIds();
  }
}
