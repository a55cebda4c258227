package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.progress.ProgressRow;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.progress.RangeProgress;
import io.epochlog.connector.sql.registry.ProgressFence;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Continues from the progress of the sinks that this one has replaced in the same tables. Each
 * statement commits by itself, and may be repeated.
 */
public final class InheritedProgress {
  /**
   * The rows are fenced, and outdated: a successor may have committed in this copy of the store.
   */
  private static final long SUPERSEDED_GENERATION = Long.MAX_VALUE;

  /** A predecessor with progress in this store. */
  private record Source(SinkId sinkId, TableName table) {}

  private final SqlSession session;
  private final TargetLocation location;
  private final Connection connection;
  private final SinkClaim claim;

  /** Newest first. */
  private final List<Source> sources = new ArrayList<>();

  public InheritedProgress(SqlSession session, TargetLocation location, SinkClaim claim)
      throws SQLException {
    this.session = session;
    this.location = location;
    this.connection = location.connection();
    this.claim = claim;
    for (PredecessorSink predecessor : claim.predecessors()) {
      if (predecessor.kind() == ReplacementKind.INHERITED) {
        findProgressTable(predecessor)
            .ifPresent(table -> sources.add(new Source(predecessor.sinkId(), table)));
      }
    }
  }

  /**
   * Returns {@code initial}, with the newest predecessor's progress for each vnode that has any. A
   * superseded row does not stand in for missing progress, because later rows may be in the table.
   */
  public List<VnodeProgress> resolveStart(List<VnodeProgress> initial)
      throws SQLException, SinkException {
    if (sources.isEmpty()) {
      return initial;
    }
    boolean isMissing = initial.stream().anyMatch(VnodeProgress::isMissing);
    if (!location.hasProgress(claim)) {
      fencePredecessors();
      if (!isMissing) {
        deleteSupersededProgress();
      }
    }
    // Another reader supersedes these rows only after it has stored its own progress.
    List<ProgressRow> rows = readRows();
    if (isMissing
        && !rows.isEmpty()
        && rows.getLast().generation() == SUPERSEDED_GENERATION
        && !location.hasProgress(claim)) {
      return initial;
    }
    RangeProgress inherited = new RangeProgress(claim.vnodes());
    initial.forEach(inherited::setProgress);
    rows.forEach(row -> inherited.copyOverlap(row.progress()));
    return inherited.listProgress();
  }

  /** Runs once this sink has its own progress in {@code store}, and before its first commit. */
  public void supersedeProgress(ProgressStore store) throws SQLException {
    if (sources.isEmpty()
        || store.readHistory().filter(history -> !history.hasCommittedRows()).isEmpty()) {
      return;
    }
    for (Source source : sources) {
      Statements.executeUpdate(
          connection,
          "UPDATE %s SET generation = ? WHERE sink_id = ? AND generation < ?"
              .formatted(source.table()),
          SUPERSEDED_GENERATION,
          source.sinkId().toString(),
          SUPERSEDED_GENERATION);
    }
  }

  /** A replacement must not end a predecessor's stop at a table that lacks committed rows. */
  private void fencePredecessors() throws SQLException, SinkException {
    for (Source source : sources) {
      new ProgressFence(session, connection)
          .fenceSink(
              source.sinkId(),
              new ShardReader.FoundTable(
                  source.table(), /* isReadable= */ true, /* isWritable= */ true));
      session.verifyInheritedProgress(
          new SinkTables(
              source.sinkId(),
              location.table(),
              source.table(),
              null,
              /* hasCommittedRows= */ true));
    }
  }

  /**
   * Deletes the rows of the newest predecessors that have outlived the progress that superseded
   * them. After {@code --trust-target}, the table does not have the rows of such progress.
   */
  private void deleteSupersededProgress() throws SQLException {
    for (Source source : sources) {
      List<Long> generations = listGenerations(source);
      if (generations.stream().anyMatch(generation -> generation != SUPERSEDED_GENERATION)
          || location.hasProgress(claim)) {
        return;
      }
      Statements.executeUpdate(
          connection,
          "DELETE FROM %s WHERE sink_id = ?".formatted(source.table()),
          source.sinkId().toString());
    }
  }

  /** Returns the predecessors' progress rows that overlap the claim, oldest predecessor first. */
  private List<ProgressRow> readRows() throws SQLException {
    List<ProgressRow> rows = new ArrayList<>();
    for (Source source : sources.reversed()) {
      rows.addAll(
          Statements.queryRows(
              connection,
              "SELECT * FROM %s WHERE %s".formatted(source.table(), ProgressStore.OVERLAP_FILTER),
              ProgressRow::readRow,
              source.sinkId().toString(),
              claim.vnodes().start(),
              claim.vnodes().end()));
    }
    return rows;
  }

  /** The predecessor may have found its progress table through another search path. */
  private Optional<TableName> findProgressTable(PredecessorSink predecessor) throws SQLException {
    TableName option = SqlSinkOptions.parseProgressTable(predecessor.options());
    TableName name =
        location
            .reader()
            .resolveName(
                connection,
                option != null
                    ? option
                    : new TableName(
                        SqlSinkOptions.parseTable(predecessor.options()).schema(),
                        ProgressStore.DEFAULT_TABLE_NAME));
    if (name.schema() == null) {
      List<TableName> candidates =
          location.reader().findTables(connection, name.name()).stream()
              .filter(ShardReader.FoundTable::isReadable)
              .map(ShardReader.FoundTable::name)
              .sorted(Comparator.comparing(table -> !location.isAdjacent(table)))
              .toList();
      for (TableName candidate : candidates) {
        if (!listGenerations(new Source(predecessor.sinkId(), candidate)).isEmpty()) {
          return Optional.of(candidate);
        }
      }
    }
    return location.hasTable(name) ? Optional.of(name) : Optional.empty();
  }

  private List<Long> listGenerations(Source source) throws SQLException {
    return Statements.queryRows(
        connection,
        "SELECT DISTINCT generation FROM %s WHERE sink_id = ?".formatted(source.table()),
        row -> row.getLong(1),
        source.sinkId().toString());
  }
}
