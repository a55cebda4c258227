package io.epochlog.connector.sql;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Stops a replay into a table that the sink has left, before it overwrites the rows of a later
 * writer that {@link ReplayOrderCheck} has not held back, such as the sink of another cluster.
 *
 * <p>It runs last in each transaction, which then holds the locks of its rows. So a commit of the
 * other writer is either visible, or its changes follow those of the transaction.
 */
record LaterWriterCheck(
    TargetLocation location,
    SqlSinkOptions options,
    SinkClaim claim,
    KnownSinks knownSinks,
    List<String> tableIds) {
  private static final long LOST_ORDINAL = -1;

  /** Returns a check if {@code claim} replays into a former table. No transaction is open. */
  static Optional<LaterWriterCheck> createCheck(
      TargetLocation location, SqlSinkOptions options, SinkClaim claim)
      throws SQLException, SinkException {
    if (!isReplaying(claim)) {
      return Optional.empty();
    }
    KnownSinks knownSinks =
        KnownSinks.fromCatalog(
            claim.ownershipContext().orElseThrow().catalog().listJobs(), options);
    return Optional.of(
        new LaterWriterCheck(
            location, options, claim, knownSinks, location.listTableIds(location.table())));
  }

  /**
   * Gives a new {@code record} the sink's rank among the writers of its table.
   *
   * @param previous the sink's previous record of that table
   * @param hasKeptTable whether the sink has had no other table since that record
   * @param hasPermit whether the record applies {@code sink adopt --allow-replay}
   */
  static void assignRank(
      WriterRecord.Builder record,
      Optional<WriterRecord> previous,
      boolean hasKeptTable,
      boolean hasPermit,
      SinkClaim claim) {
    previous.ifPresent(row -> record.addAllOvertakenSinkIds(row.getOvertakenSinkIdsList()));
    if (isReplaying(claim) ? !hasPermit : hasKeptTable) {
      record.setFirstOrdinal(previous.map(LaterWriterCheck::getRank).orElse(LOST_ORDINAL));
    }
  }

  void checkCommit() throws SQLException, SinkException {
    long ownRank =
        new WriterRows(location.connection(), location.progressTable())
            .readRows(claim.sinkId()).stream()
                .findFirst()
                .map(row -> getRank(row.record()))
                .orElse(LOST_ORDINAL);
    for (ShardReader.FoundTable table : location.listProgressTables()) {
      if (table.isReadable()) {
        for (WriterRows.Row row :
            new WriterRows(location.connection(), table.name()).readAllRows()) {
          WriterRecord other = row.record();
          if (getRank(other) > ownRank
              && hasSameTable(other, table.name())
              && hasOvertaken(other, table.name())) {
            throw createStop(other);
          }
        }
      }
    }
  }

  private static boolean isReplaying(SinkClaim claim) {
    return claim.ownershipContext().filter(OwnershipContext::isReplayingFormerTable).isPresent();
  }

  private static long getRank(WriterRecord record) {
    return record.getFirstOrdinal() == 0 ? record.getOrdinal() : record.getFirstOrdinal();
  }

  /** A sink that has claimed the table since a restore has recorded its present id. */
  private boolean hasSameTable(WriterRecord other, TableName progressTable) {
    return other.getTableIdsCount() == 0
        ? WriterRows.getTable(other, progressTable).equals(location.table())
        : !Collections.disjoint(other.getTableIdsList(), tableIds);
  }

  private boolean hasOvertaken(WriterRecord other, TableName progressTable) throws SQLException {
    if (knownSinks.getState(other) != TableWriter.State.UNKNOWN) {
      return other.getOvertakenSinkIdsList().stream()
          .map(SinkId::parse)
          .anyMatch(sinkId -> sinkId.equals(claim.sinkId()) || claim.hasReplaced(sinkId));
    }
    return options.mode() != WriteMode.APPEND
        && ProgressStore.readHistory(location.connection(), progressTable, other.getSinkId())
            .filter(ProgressStore.History::hasCommittedRows)
            .isPresent();
  }

  private SinkException createStop(WriterRecord other) {
    OwnershipContext context = claim.ownershipContext().orElseThrow();
    return OwnershipChecks.createStop(
        claim,
        "table %s lacks rows that this sink committed before it left that table, and they could overwrite those of its later writer, sink %s of job %s. Restore a backup from before the rows of that sink, and resume it only once this one has caught up; or write the lost rows to this sink's present table: epochlog sink rewind %s %s --current-options. If the two sinks have no key in common, the replay is safe"
            .formatted(
                location.table(),
                other.getSinkName(),
                other.getJobName(),
                context.job().getName(),
                context.sink().getName()),
        SharingRules.REPLAY_OPTION);
  }
}
