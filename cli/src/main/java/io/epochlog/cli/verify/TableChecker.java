package io.epochlog.cli.verify;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Futures;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compares the table of a SQL sink in append mode with regenerated rows: count, every value, and
 * the order of insertion within each vnode. It streams, so a table of any size fits.
 */
public final class TableChecker {
  private static final int METADATA_COLUMN_COUNT = 3;
  private static final int MAX_VALUE_LENGTH = 80;

  /** A query sorts and streams on one processor, so this many check the vnodes by remainder. */
  private static final int PART_COUNT = 8;

  private final RowGenerator generator;
  private final long[] expectedRowCounts;
  private final int partIndex;
  private final long[] rowCounts;
  private final long[] nextSequences;
  private final long[] epochs;
  private final List<String> problems = new ArrayList<>();
  private final RowBatch expectedRows;
  private long totalRowCount;

  private TableChecker(RowGenerator generator, long[] expectedRowCounts, int partIndex) {
    this.generator = generator;
    this.expectedRowCounts = expectedRowCounts;
    this.partIndex = partIndex;
    rowCounts = new long[expectedRowCounts.length];
    nextSequences = new long[expectedRowCounts.length];
    epochs = new long[expectedRowCounts.length];
    expectedRows = new RowBatch(generator.getSchema());
  }

  /**
   * Checks {@code table} in every shard of {@code database}.
   *
   * @param insertionOrder an {@code ORDER BY} list, such as an identity column or {@link
   *     SinkDatabase#getInsertionOrder}
   * @param expectedRowCounts indexed by vnode
   */
  public static CheckResult checkTable(
      SinkDatabase database,
      String table,
      String insertionOrder,
      RowGenerator generator,
      long[] expectedRowCounts)
      throws SQLException {
    String columns =
        generator.getSchema().columns().stream()
            .map(column -> TableName.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    String selection = "SELECT _vnode, _seq, _epoch, %s FROM %s".formatted(columns, table);
    try (ExecutorService executor = Executors.newFixedThreadPool(PART_COUNT)) {
      List<Future<CheckResult>> parts = new ArrayList<>();
      for (int partIndex = 0; partIndex < PART_COUNT; partIndex++) {
        String query =
            "%s WHERE abs(coalesce(_vnode, 0) %% %d) = %d ORDER BY %s"
                .formatted(selection, PART_COUNT, partIndex, insertionOrder);
        TableChecker checker = new TableChecker(generator, expectedRowCounts, partIndex);
        parts.add(executor.submit(() -> checker.checkPart(database, query)));
      }
      return combineResults(parts);
    }
  }

  private static CheckResult combineResults(List<Future<CheckResult>> parts) throws SQLException {
    long rowCount = 0;
    List<String> allProblems = new ArrayList<>();
    for (Future<CheckResult> part : parts) {
      CheckResult result = Objects.requireNonNull(Futures.getChecked(part, SQLException.class));
      rowCount += result.rowCount();
      allProblems.addAll(result.problems());
    }
    return new CheckResult(rowCount, allProblems);
  }

  private CheckResult checkPart(SinkDatabase database, String query) throws SQLException {
    for (String url : database.urls()) {
      try (Connection connection = database.openConnection(url)) {
        checkShard(connection, query);
      }
    }
    return checkRowCounts();
  }

  private void checkShard(Connection connection, String query) throws SQLException {
    // The PostgreSQL driver streams results only within a transaction.
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(DigestChecker.chooseBatchRowCount(generator));
      try (ResultSet row = statement.executeQuery(query)) {
        while (row.next()) {
          totalRowCount++;
          checkRow(row);
        }
      }
    }
  }

  private void checkRow(ResultSet row) throws SQLException {
    int vnode = row.getInt(1);
    long sequence = row.getLong(2);
    long epoch = row.getLong(3);
    if (vnode < 0 || vnode >= rowCounts.length || sequence < 0) {
      addProblem(vnode, "sequence " + sequence + " is not part of the input");
      return;
    }
    if (sequence != nextSequences[vnode]) {
      addProblem(
          vnode, "expected sequence %d next, found %d".formatted(nextSequences[vnode], sequence));
    }
    if (epoch < epochs[vnode]) {
      addProblem(
          vnode,
          "sequence %d has epoch %d, after epoch %d".formatted(sequence, epoch, epochs[vnode]));
    }
    rowCounts[vnode]++;
    nextSequences[vnode] = sequence + 1;
    epochs[vnode] = epoch;
    expectedRows.clear();
    generator.appendRows(expectedRows, vnode, sequence, 1);
    for (int index = 0; index < generator.getSchema().getColumnCount(); index++) {
      ColumnVector column = expectedRows.getColumn(index);
      Object actual = row.getObject(METADATA_COLUMN_COUNT + index + 1);
      if (!matchesValue(column, actual)) {
        addProblem(
            vnode,
            "sequence %d, column %s: expected %s, found %s"
                .formatted(
                    sequence,
                    column.getDefinition().name(),
                    formatValue(column.getObject(0)),
                    formatValue(actual)));
      }
    }
  }

  private static boolean matchesValue(ColumnVector expected, @Nullable Object actual) {
    if (actual == null || expected.isNull(0)) {
      return actual == null && expected.isNull(0);
    }
    try {
      return switch (expected.getDefinition().type().kind()) {
        case BOOLEAN ->
            actual.equals(expected.getBoolean(0)) || matchesInteger(expected.getLong(0), actual);
        case INT8, INT16, INT32, INT64 -> matchesInteger(expected.getLong(0), actual);
        case FLOAT32 ->
            actual instanceof Number number && number.floatValue() == expected.getFloat(0);
        case FLOAT64 ->
            actual instanceof Number number && number.doubleValue() == expected.getDouble(0);
        case DECIMAL -> new BigDecimal(actual.toString()).compareTo(expected.getDecimal(0)) == 0;
        case BYTES -> Objects.deepEquals(actual, expected.getBytes(0));
        case STRING, UUID, DATE -> actual.toString().equals(String.valueOf(expected.getObject(0)));
        case TIMESTAMP -> convertTimestamp(actual).equals(expected.getTimestamp(0));
        // PostgreSQL's jsonb keeps neither white space nor the order of keys.
        case JSON ->
            JsonMapper.shared()
                .readTree(actual.toString())
                .equals(JsonMapper.shared().readTree(expected.getString(0)));
      };
    } catch (NumberFormatException | DateTimeException | JacksonException _) {
      return false;
    }
  }

  private static boolean matchesInteger(long expected, Object actual) {
    return (actual instanceof Integer || actual instanceof Long)
        && ((Number) actual).longValue() == expected;
  }

  private static Instant convertTimestamp(Object value) {
    return value instanceof Timestamp timestamp
        ? timestamp.toInstant()
        : Instant.parse(value.toString());
  }

  private static String formatValue(@Nullable Object value) {
    String text =
        value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
    return Ascii.truncate(text, MAX_VALUE_LENGTH, "...");
  }

  private CheckResult checkRowCounts() {
    for (int vnode = partIndex; vnode < rowCounts.length; vnode += PART_COUNT) {
      if (rowCounts[vnode] != expectedRowCounts[vnode]) {
        addProblem(
            vnode,
            "expected %d rows, found %d".formatted(expectedRowCounts[vnode], rowCounts[vnode]));
      }
    }
    return new CheckResult(totalRowCount, problems);
  }

  private void addProblem(int vnode, String problem) {
    if (problems.size() < CheckResult.MAX_PROBLEM_COUNT) {
      problems.add("vnode " + vnode + ": " + problem);
    }
  }
}
