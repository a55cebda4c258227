package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Stops a replay into a table that the sink has left, before it overwrites the rows of a later
 * writer that {@link ReplayOrderCheck} has not held back, such as the sink of another cluster.
 *
 * <p>It runs last in each transaction, which then holds the locks of its rows. So a commit of the
 * other writer is either visible, or its changes follow those of the transaction.
 */
public record LaterWriterCheck(
    TargetLocation location,
    SqlSinkOptions options,
    SinkClaim claim,
    KnownSinks knownSinks,
    List<String> tableIds) {
  /** Returns a check if {@code claim} replays into a former table. No transaction is open. */
  public static Optional<LaterWriterCheck> createCheck(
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
   * @param ownRows the sink's records, newest first
   * @param index that of the row that {@code record} replaces or adds
   * @param hasPermit whether the record applies {@code sink adopt --allow-replay}
   */
  static void assignRank(
      WriterRecord.Builder record,
      List<WriterRows.Row> ownRows,
      int index,
      boolean hasPermit,
      SinkClaim claim) {
    boolean isReplaying = isReplaying(claim);
    // A SQLite table loses a sink's id when that sink leaves it.
    Optional<WriterRecord> previous =
        ownRows.stream()
            .filter(row -> row.index() == index || (isReplaying && hasSameName(row, record)))
            .map(WriterRows.Row::record)
            .findFirst();
    previous.ifPresent(row -> record.addAllOvertakenSinkIds(row.getOvertakenSinkIdsList()));
    boolean hasKeptTable = !ownRows.isEmpty() && ownRows.getFirst().index() == index;
    if (isReplaying ? !hasPermit : hasKeptTable) {
      long rank = previous.map(LaterWriterCheck::getRank).orElse(-record.getOrdinal());
      record.setFirstOrdinal(rank).setKeptThroughLoss(isReplaying && rank > 0);
    }
  }

  public void checkCommit() throws SQLException, SinkException {
    long ownRank =
        new WriterRows(location.connection(), location.progressTable())
            .readRows(claim.sinkId()).stream()
                .findFirst()
                .map(row -> getRank(row.record()))
                .orElse(-1L);
    for (ShardReader.FoundTable table : location.listProgressTables()) {
      if (table.isReadable()) {
        Set<String> checkedSinkIds = new HashSet<>();
        for (WriterRows.Row row :
            new WriterRows(location.connection(), table.name()).readAllRows()) {
          WriterRecord other = row.record();
          // A sink's newest record of the table comes first.
          if (hasSameTable(other, table.name())
              && checkedSinkIds.add(other.getSinkId())
              && mayBeLater(other, ownRank)
              && hasOvertaken(other, table.name())) {
            throw createStop(other);
          }
        }
      }
    }
  }

  /** Returns whether {@code claim} replays into a table that its sink has left. */
  static boolean isReplaying(SinkClaim claim) {
    return claim.ownershipContext().filter(OwnershipContext::isReplayingFormerTable).isPresent();
  }

  /**
   * A lost record has a negative rank, and no known order with the others. A kept one may be of an
   * earlier period than the rows that its sink has replayed, so it counts from that replay.
   */
  private static boolean mayBeLater(WriterRecord other, long ownRank) {
    return (other.getKeptThroughLoss() ? other.getOrdinal() : Math.abs(getRank(other))) > ownRank;
  }

  private static long getRank(WriterRecord record) {
    return record.getFirstOrdinal() == 0 ? record.getOrdinal() : record.getFirstOrdinal();
  }

  private static boolean hasSameName(WriterRows.Row row, WriterRecord.Builder record) {
    return row.record().getSchemaName().equals(record.getSchemaName())
        && row.record().getTableName().equals(record.getTableName());
  }

  /** A record's ids may be from before a restore, and its name from before a rename. */
  private boolean hasSameTable(WriterRecord other, TableName progressTable) {
    return WriterRows.getTable(other, progressTable).equals(location.table())
        || !Collections.disjoint(other.getTableIdsList(), tableIds);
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
        "table %s lacks rows that this sink committed before it left that table, and they could overwrite those of another writer, sink %s of job %s. Restore a backup from before the rows of that sink, and resume it only once this one has caught up; or write the lost rows to this sink's present table: epochlog sink rewind %s %s --current-options. If that sink had the table first, or the two have no key in common, the replay is safe"
            .formatted(
                location.table(),
                other.getSinkName(),
                other.getJobName(),
                context.job().getName(),
                context.sink().getName()),
        SharingRules.REPLAY_OPTION);
  }
}
