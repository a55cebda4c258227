package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.connector.sql.ColumnNames;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.QueryColumn;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Stops a new sink whose query has the counts of a stored sum in other columns than the table's
 * last writer, or shares a row count with a job that has other sums. Counts that restart at zero
 * would confuse a sum of zero with null in the existing groups. It compares only column names, so
 * neither the check nor its remedy scans the table.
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
    // The counts of windows are in their buckets, whose definition cannot change.
    boolean hasWindows = options.expiryRule().flatMap(ExpiryRule::windows).isPresent();
    if (!options.isGrouped()
        || hasWindows
        || columns.isEmpty()
        || location.hasCommittedRows(claim)) {
      return;
    }
    checkOtherJobs(columns);
    if (claim.predecessors().isEmpty() || columns.stream().noneMatch(QueryColumn::hasSumCounts)) {
      return;
    }
    Optional<PredecessorSink> lastWriter = findLastWriter();
    if (lastWriter.isEmpty()) {
      return;
    }
    Optional<String> problem =
        createComparison(listColumns(lastWriter.get().options()), columns).findProblem();
    // The rows may be from another sink task's first commit.
    if (problem.isPresent() && location.hasRows() && !location.hasCommittedRows(claim)) {
      throw new SinkException(SinkException.Kind.REJECTED, problem.get(), null);
    }
  }

  /**
   * Rows of a job with other sums must not count in a sum's row count, which would make the sum
   * null once its own rows are retracted. Jobs that share a sum, as a backfill does, share its
   * counts.
   */
  private void checkOtherJobs(List<QueryColumn> columns) throws SQLException, SinkException {
    if (!OwnershipChecks.isRecording(claim)) {
      return;
    }
    OwnershipContext context = claim.ownershipContext().orElseThrow();
    List<JobRecord> jobs = context.catalog().listJobs();
    List<TableWriter> writers =
        new TableWriters(location, KnownSinks.fromCatalog(jobs, options)).getWriters();
    List<QueryColumn> previousColumns =
        writers.stream()
            .filter(writer -> writer.belongsTo(claim.logId()) && writer.mayHaveCommitted())
            .findFirst()
            .map(writer -> listColumns(jobs, writer))
            .orElse(List.of());
    for (TableWriter writer : writers) {
      if (writer.belongsTo(claim.logId()) || (writer.hasEnded() && !writer.mayHaveCommitted())) {
        continue;
      }
      List<QueryColumn> otherColumns = listColumns(jobs, writer);
      if (createComparison(otherColumns, previousColumns).findSharedRowCount().isPresent()) {
        // The stored counts are mixed already, and a replacement must continue them.
        continue;
      }
      Comparison comparison = createComparison(otherColumns, columns);
      Optional<QueryColumn> count = comparison.findSharedRowCount();
      if (count.isPresent() && !location.hasCommittedRows(claim)) {
        String name = count.get().getName();
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "%s has other sums, and also counts its rows in column \"%s\" of table %s, so a sum of zero could become null. Set this sink's option column_names: {%s: %s_%s}, keep its other entries, %sand run epochlog sink update"
                .formatted(
                    writer.describeSink(),
                    name,
                    location.table(),
                    comparison.getQueryName(count.get()),
                    name,
                    context.job().getName().replace('-', '_'),
                    count.get().getInternal() ? "" : "add that column to the table, "),
            null);
      }
    }
  }

  private Comparison createComparison(List<QueryColumn> formerColumns, List<QueryColumn> columns)
      throws SQLException {
    return new Comparison(
        location.table(),
        location.reader().describeTable(location.connection(), location.table()),
        formerColumns,
        columns,
        options.columnNames());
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

  /** Returns no column for a sink of another cluster. */
  private static List<QueryColumn> listColumns(List<JobRecord> jobs, TableWriter writer) {
    return jobs.stream()
        .flatMap(job -> job.getTargetsList().reversed().stream())
        .filter(target -> target.getSinkId().equals(writer.record().getSinkId()))
        .findFirst()
        .map(target -> listColumns(new ConnectorOptions(target.getSpec().getConnector())))
        .orElse(List.of());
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

    /** Returns this query's column that both queries write, and a sum of only one depends on. */
    Optional<QueryColumn> findSharedRowCount() {
      if (columns.stream()
          .anyMatch(
              sum ->
                  sum.getAggregate() == QueryColumn.Aggregate.SUM
                      && findColumn(formerColumns, sum.getName()).isPresent())) {
        return Optional.empty();
      }
      return Stream.concat(streamRowCountNames(columns), streamRowCountNames(formerColumns))
          .filter(name -> findColumn(formerColumns, name).isPresent())
          .flatMap(name -> findColumn(columns, name).stream())
          .findFirst();
    }

    private Stream<String> streamRowCountNames(List<QueryColumn> query) {
      return query.stream()
          .filter(this::dependsOnCounts)
          .map(sum -> query.get(sum.getSumCounts().getRowCountIndex()).getName());
    }

    private static Optional<QueryColumn> findColumn(List<QueryColumn> query, String name) {
      return query.stream().filter(column -> column.getName().equalsIgnoreCase(name)).findFirst();
    }

    /** A sum in a NOT NULL column is never null, so its counts have no effect. */
    private boolean dependsOnCounts(QueryColumn sum) {
      return sum.hasSumCounts()
          && !findTableColumn(sum.getName()).map(TableColumn::isNotNull).orElse(true);
    }

    private Optional<QueryColumn> findFormerSum(QueryColumn sum) {
      if (!dependsOnCounts(sum)) {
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
      Optional<QueryColumn> reused = findColumn(columns, formerName);
      // The table does not show whether the user has renamed its columns to match.
      if (reused.isPresent()) {
        return Optional.of(
            "Keep the count in its column, or move it back there, and exchange the two names: set the sink option column_names: {%s: %s, %s: %s}, keep its other entries, and run epochlog sink update"
                .formatted(getQueryName(reused.get()), name, getQueryName(count), formerName));
      }
      boolean hasColumn = findTableColumn(name).isPresent();
      Optional<TableColumn> abandoned = findTableColumn(formerName);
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
