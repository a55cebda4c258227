package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnNames;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.rpc.proto.QueryColumn;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Stops a new sink whose query has the counts of a stored sum in other columns than the table's
 * last writer. Counts that restart at zero would confuse a sum of zero with null in the existing
 * groups. It compares only column names, so neither the check nor its remedy scans the table.
 */
public final class SumCountCheck {
  private static final List<ToIntFunction<QueryColumn.SumCounts>> COUNT_INDEXES =
      List.of(QueryColumn.SumCounts::getValueCountIndex, QueryColumn.SumCounts::getRowCountIndex);

  private final TargetLocation location;
  private final SinkClaim claim;
  private final SqlSinkOptions options;

  public SumCountCheck(TargetLocation location, SqlSinkOptions options, SinkClaim claim) {
    this.location = location;
    this.options = options;
    this.claim = claim;
  }

  /** Runs after the former writers are fenced, and before the sink adds its internal columns. */
  public void checkCounts() throws SQLException, SinkException {
    List<QueryColumn> columns =
        claim
            .ownershipContext()
            .map(context -> listColumns(new ConnectorOptions(context.sink().getConnector())))
            .orElse(List.of());
    if (claim.predecessors().isEmpty()
        || columns.stream().noneMatch(QueryColumn::hasSumCounts)
        || location.hasCommittedRows(claim)) {
      return;
    }
    Optional<PredecessorSink> lastWriter = findLastWriter();
    if (lastWriter.isEmpty()) {
      return;
    }
    Optional<String> problem =
        new Comparison(
                location.table(),
                location.reader().describeTable(location.connection(), location.table()),
                listColumns(lastWriter.get().options()),
                columns,
                options.columnNames())
            .findProblem();
    // The rows may be from another sink task's first commit.
    if (problem.isPresent() && location.hasRows() && !location.hasCommittedRows(claim)) {
      throw new SinkException(SinkException.Kind.REJECTED, problem.get(), null);
    }
  }

  /** Returns the newest sink that has committed to the table, if it is a predecessor. */
  private Optional<PredecessorSink> findLastWriter() throws SQLException, SinkException {
    return new TableWriters(location, KnownSinks.fetchSinks(claim, options))
        .getWriters().stream()
            .filter(TableWriter::mayHaveCommitted)
            .findFirst()
            .flatMap(
                writer ->
                    claim.predecessors().stream()
                        .filter(former -> former.sinkId().equals(writer.getSinkId()))
                        .findFirst());
  }

  /** Returns the columns of the sink's query, with the names that they have in the table. */
  private static List<QueryColumn> listColumns(ConnectorOptions options) {
    ColumnNames names = ColumnNames.parse(options);
    return options.toSpec().getQuery().getColumnsList().stream()
        .map(
            column ->
                column.toBuilder()
                    .setName(names.targetNames().getOrDefault(column.getName(), column.getName()))
                    .build())
        .toList();
  }

  private record Comparison(
      TableName table,
      List<TableColumn> tableColumns,
      List<QueryColumn> formerColumns,
      List<QueryColumn> columns,
      ColumnNames columnNames) {
    Optional<String> findProblem() {
      for (QueryColumn sum : columns) {
        Optional<QueryColumn> formerSum = findFormerSum(sum);
        if (formerSum.isEmpty()) {
          continue;
        }
        for (ToIntFunction<QueryColumn.SumCounts> getIndex : COUNT_INDEXES) {
          String formerName =
              formerColumns.get(getIndex.applyAsInt(formerSum.get().getSumCounts())).getName();
          QueryColumn count = columns.get(getIndex.applyAsInt(sum.getSumCounts()));
          Optional<String> remedy = findRemedy(formerName, count);
          if (remedy.isPresent()) {
            return Optional.of(
                "the sum \"%s\" needs a count to tell zero from null. The previous sink of table %s has stored it in column \"%s\", and this sink's query has it in \"%s\". %s"
                    .formatted(sum.getName(), table, formerName, count.getName(), remedy.get()));
          }
        }
      }
      return Optional.empty();
    }

    /** A sum in a NOT NULL column is never null, so its counts have no effect. */
    private Optional<QueryColumn> findFormerSum(QueryColumn sum) {
      if (!sum.hasSumCounts()
          || findTableColumn(sum.getName()).map(TableColumn::isNotNull).orElse(true)) {
        return Optional.empty();
      }
      List<QueryColumn> sums = formerColumns.stream().filter(QueryColumn::hasSumCounts).toList();
      return sums.stream()
          .filter(former -> former.getName().equalsIgnoreCase(sum.getName()))
          .findFirst()
          .or(() -> sums.stream().filter(former -> isRenamedTo(former, sum)).findFirst());
    }

    private boolean isRenamedTo(QueryColumn former, QueryColumn sum) {
      return findTableColumn(former.getName()).isEmpty()
          && former.getValue().equals(sum.getValue())
          && former.getFilter().equals(sum.getFilter());
    }

    private Optional<String> findRemedy(String formerName, QueryColumn count) {
      String name = count.getName();
      if (formerName.equalsIgnoreCase(name)) {
        return Optional.empty();
      }
      Optional<QueryColumn> reused =
          columns.stream()
              .filter(other -> other.getName().equalsIgnoreCase(formerName))
              .findFirst();
      // A sum uses the first of equal counts.
      if (reused.isPresent() && reused.get().toBuilder().setName(name).build().equals(count)) {
        return Optional.of(
            "The two counts are equal, so exchange their columns: set the sink option column_names: {%s: %s, %s: %s}, keep its other entries, and run epochlog sink update"
                .formatted(getQueryName(reused.get()), name, getQueryName(count), formerName));
      }
      boolean hasColumn = findTableColumn(name).isPresent();
      Optional<TableColumn> abandoned = findTableColumn(formerName).filter(_ -> reused.isEmpty());
      if (abandoned.isEmpty()) {
        return hasColumn
            ? Optional.empty()
            : Optional.of(
                "Add \"%s\" to the table, and fill it with that count in the same transaction"
                    .formatted(name));
      }
      return Optional.of(
          hasColumn
              ? "Keep the column that counts all rows so far, drop the other, and give the remaining one the name \"%s\""
                  .formatted(name)
              : "To continue, run: ALTER TABLE %s RENAME COLUMN %s TO %s"
                  .formatted(
                      table,
                      TableName.quoteIdentifier(abandoned.get().name()),
                      TableName.quoteIdentifier(name)));
    }

    /** The keys of {@code column_names} are the query's names, and not the table's. */
    private String getQueryName(QueryColumn column) {
      return columnNames.targetNames().entrySet().stream()
          .filter(entry -> entry.getValue().equals(column.getName()))
          .map(Map.Entry::getKey)
          .findFirst()
          .orElse(column.getName());
    }

    private Optional<TableColumn> findTableColumn(String name) {
      return tableColumns.stream()
          .filter(column -> column.name().equalsIgnoreCase(name))
          .findFirst();
    }
  }
}
