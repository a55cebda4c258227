package io.epochlog.connector.sql;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.Statistic;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.WindowLayout;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The options that every SQL sink takes.
 *
 * @param schema that of the table's rows, which with windows is not the query's
 * @param aggregation not null exactly in mode increment, which a grouped query also has
 * @param isGrouped whether {@code aggregation} is that of a query
 * @param hasFilter whether the sink's query has WHERE
 * @param progressTable null selects the default table in the target table's schema
 * @param deadLetterTable null if a rejected row stops the sink
 * @param deadLetterForeignKeys the foreign keys whose violations are dead letters
 * @param bufferBytes how many bytes of rows a connection collects before it sends them
 * @param verifiesWrites whether a row that a trigger, rule or policy has skipped is rejected
 * @param combinesRows whether the reader may combine the rows of a key
 */
public record SqlSinkOptions(
    Schema schema,
    TableName table,
    WriteMode mode,
    @Nullable Aggregation aggregation,
    boolean isGrouped,
    boolean hasFilter,
    @Nullable TableName progressTable,
    @Nullable TableName deadLetterTable,
    Set<String> deadLetterForeignKeys,
    long bufferBytes,
    ColumnNames columnNames,
    KeyOrderOptions keyOrder,
    boolean verifiesWrites,
    boolean combinesRows,
    int shardCount,
    Optional<ExpiryRule> expiryRule) {
  private static final long DEFAULT_BUFFER_BYTES = 4 << 20;
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** Reads the options and validates them against {@code inputSchema}. */
  public static SqlSinkOptions parse(ConnectorOptions options, Schema inputSchema, int shardCount) {
    Optional<ExpiryRule> rule = ExpiryRule.parse(options, inputSchema);
    Optional<WindowLayout> windows = rule.flatMap(ExpiryRule::windows);
    Schema schema = windows.map(WindowLayout::storedSchema).orElse(inputSchema);
    Optional<Aggregation> grouping =
        windows.map(WindowLayout::storedAggregation).or(options::findAggregation);
    WriteMode mode =
        options.getEnum("mode", grouping.isPresent() ? WriteMode.INCREMENT : WriteMode.APPEND);
    SqlSinkOptions parsed =
        new SqlSinkOptions(
            schema,
            parseTable(options),
            mode,
            mode == WriteMode.INCREMENT ? grouping.orElseGet(() -> createIncrement(schema)) : null,
            grouping.isPresent(),
            options.toSpec().getQuery().hasFilter(),
            parseProgressTable(options),
            options.findValue("dead_letter_table", TableName::parse).orElse(null),
            Set.copyOf(options.getList("dead_letter_foreign_keys")),
            options.getByteSize("buffer_size", DEFAULT_BUFFER_BYTES),
            ColumnNames.parse(options),
            KeyOrderOptions.parse(options, schema),
            options.getBoolean("verify_writes", true),
            options.getBoolean("combine", true),
            shardCount,
            rule);
    parsed.validateOptions();
    return parsed;
  }

  /** Reads the option {@code table}. */
  public static TableName parseTable(ConnectorOptions options) {
    return options
        .findValue("table", TableName::parse)
        .orElseThrow(() -> options.createMissingKeyError("table"));
  }

  /** Reads the option {@code progress_table}, and returns null for the default. */
  public static @Nullable TableName parseProgressTable(ConnectorOptions options) {
    return options.findValue("progress_table", TableName::parse).orElse(null);
  }

  /** Returns whether this sink adds up the column at {@code bufferIndex} of a {@link RowBuffer}. */
  public boolean isSummed(int bufferIndex) {
    return aggregation != null && getMergeFunction(bufferIndex).isAdditive();
  }

  /** Returns whether this sink keeps the least or greatest value of that column. */
  public boolean isExtremum(int bufferIndex) {
    return aggregation != null
        && (getMergeFunction(bufferIndex) == MergeFunction.MIN
            || getMergeFunction(bufferIndex) == MergeFunction.MAX);
  }

  /** Returns how mode increment merges that column. A metadata column keeps its last value. */
  public MergeFunction getMergeFunction(int bufferIndex) {
    return bufferIndex < schema.getColumnCount()
        ? requireNonNull(aggregation).getFunction(bufferIndex)
        : MergeFunction.LAST;
  }

  /** Returns the counts that decide whether the sum {@code column} is null, if it can be. */
  public Optional<Aggregation.SumCounts> findSumCounts(ColumnMapping column) {
    return isSummed(column.bufferIndex()) && !startsAtZero(column)
        ? requireNonNull(aggregation).columns().get(column.bufferIndex()).sumCounts()
        : Optional.empty();
  }

  /** Returns whether that column is a group column in which null is a group of its own. */
  public boolean isNullableKey(int bufferIndex) {
    return aggregation != null && getMergeFunction(bufferIndex) == MergeFunction.NULLABLE_KEY;
  }

  /** Returns whether the column at {@code columnIndex} is state that the query does not select. */
  public boolean isInternal(int columnIndex) {
    return aggregation != null && !aggregation.columns().get(columnIndex).isSelected();
  }

  /** Returns how the column at {@code bufferIndex} is computed from others, if it is. */
  public Optional<Statistic> findStatistic(int bufferIndex) {
    return aggregation != null && bufferIndex < schema.getColumnCount()
        ? aggregation.columns().get(bufferIndex).statistic()
        : Optional.empty();
  }

  /** See {@link Aggregation.MergedColumn#orderIndex}. */
  public int getOrderIndex(int columnIndex) {
    return requireNonNull(aggregation).columns().get(columnIndex).orderIndex();
  }

  /** Returns whether several connections update one group. */
  public boolean spansVnodes() {
    return aggregation != null && aggregation.spansVnodes();
  }

  /** See {@link Aggregation#shardsByGroupKey}. */
  public boolean shardsByGroupKey() {
    return aggregation != null && aggregation.shardsByGroupKey();
  }

  /** Returns whether a stored value depends on the order of its key's rows, which is checked. */
  public boolean keepsLastRow() {
    return mode == WriteMode.UPSERT || (isGrouped && hasLatestValueColumn());
  }

  private static Aggregation createIncrement(Schema schema) {
    return Aggregation.createIncrement(
        schema,
        index ->
            switch (schema.getColumn(index).type().kind()) {
              case INT8, INT16, INT32, INT64, FLOAT32, FLOAT64, DECIMAL -> true;
              default -> false;
            });
  }

  /** Returns {@link KeyOrderOptions#formatSignature}, or an empty string without versions. */
  public String getVersionSignature() {
    return keyOrder.hasVersion()
        ? KeyOrderOptions.formatSignature(schema, schema.getColumn(keyOrder.versionIndex()).name())
        : "";
  }

  public boolean isKey(int bufferIndex) {
    return bufferIndex < schema.getColumnCount()
        && schema.key().contains(schema.getColumn(bufferIndex).name());
  }

  /** Returns those of {@code columns} that hold the schema's key, in the order of that key. */
  public List<ColumnMapping> listKeyColumns(List<ColumnMapping> columns) {
    return Arrays.stream(schema.getKeyIndexes()).mapToObj(columns::get).toList();
  }

  /**
   * Returns whether the rows must pass {@code KeyTable.createOrderingWriter}.
   *
   * @param inexactKeyColumns the key columns in which the table treats different values as equal
   * @throws SinkException if such values could reach different shards
   */
  public boolean needsKeyTable(List<ColumnMapping> inexactKeyColumns, SinkClaim claim)
      throws SinkException {
    boolean mergesKeys = mergesKeys(inexactKeyColumns);
    // A key table has no null keys.
    boolean ordersNullKeys =
        hasLatestValueColumn()
            && Arrays.stream(schema.getKeyIndexes()).anyMatch(this::isNullableKey);
    if (mergesKeys && (shardCount > 1 || ordersNullKeys)) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ("table %s treats different values of its key column %s as equal, and %s;"
                  + " give its unique index a type and collation that compare"
                  + " exactly, or set normalized_keys: true if the log spells each key in one way")
              .formatted(
                  table,
                  inexactKeyColumns.getFirst().getSqlName(),
                  shardCount > 1
                      ? "those can reach different shards"
                      : "last cannot order those in groups that may be null"),
          null);
    }
    return mode == WriteMode.UPSERT
        ? mergesKeys || keyOrder.hasVersion()
        : (mergesKeys && hasLatestValueColumn()) || hasUnorderedLatestValues(claim);
  }

  /**
   * Returns whether an external job's writers may give one key several vnodes, and nothing checks
   * that although the table keeps latest values.
   */
  public boolean hasUnorderedLatestValues(SinkClaim claim) {
    return hasLatestValueColumn()
        && !isGrouped
        && shardCount == 1
        && claim
            .ownershipContext()
            .filter(context -> context.job().getHasUnprovenKeyMapping())
            .isPresent();
  }

  /**
   * Returns whether a table with {@code inexactKeyColumns} treats different keys of the log as
   * equal.
   */
  public boolean mergesKeys(List<ColumnMapping> inexactKeyColumns) {
    return !inexactKeyColumns.isEmpty() && !keyOrder.hasNormalizedKeys();
  }

  /** Returns whether mode increment keeps the latest value of any column. */
  public boolean hasLatestValueColumn() {
    return mode == WriteMode.INCREMENT && streamLatestValueIndexes().findAny().isPresent();
  }

  public IntStream streamLatestValueIndexes() {
    return IntStream.range(0, schema.getColumnCount())
        .filter(index -> getMergeFunction(index) == MergeFunction.LAST);
  }

  /** Returns whether a sum without any value is stored as 0, because its column takes no null. */
  public boolean startsAtZero(ColumnMapping column) {
    return column.target().isNotNull() && isSummed(column.bufferIndex());
  }

  public boolean refusesNull(ColumnMapping column) {
    return column.target().isNotNull() && !startsAtZero(column);
  }

  /** Throws if the schema has more than {@code maxColumnCount} columns. */
  public void validateColumnCount(int maxColumnCount) {
    if (schema.getColumnCount() > maxColumnCount) {
      throw new InvalidOptionException(
          "table",
          "the schema has %d columns; this sink takes at most %d"
              .formatted(schema.getColumnCount(), maxColumnCount));
    }
  }

  private void validateOptions() {
    if (bufferBytes > MAX_BUFFER_BYTES) {
      throw new InvalidOptionException(
          "buffer_size", "buffer_size: expected at most 256MiB, but got " + bufferBytes + " bytes");
    }
    if (mode != WriteMode.APPEND && schema.key().isEmpty()) {
      throw new InvalidOptionException("mode", "modes upsert and increment require schema.key");
    }
    if (mode == WriteMode.INCREMENT
        && !isGrouped
        && IntStream.range(0, schema.getColumnCount()).noneMatch(this::isSummed)) {
      throw new InvalidOptionException(
          "mode", "mode increment requires a numeric column outside schema.key");
    }
    if (deadLetterTable == null && !deadLetterForeignKeys.isEmpty()) {
      throw new InvalidOptionException(
          "dead_letter_foreign_keys", "dead_letter_foreign_keys requires dead_letter_table");
    }
    if (table.equals(deadLetterTable)) {
      throw new InvalidOptionException(
          "dead_letter_table", "dead_letter_table must differ from table " + table);
    }
    if (keyOrder.keepsDeletedKeys() && !keyOrder.hasVersion()) {
      throw new InvalidOptionException(
          "deleted_keys", "deleted_keys: keep requires version_column");
    }
    if (keyOrder.hasVersion() && mode != WriteMode.UPSERT) {
      throw new InvalidOptionException("version_column", "version_column requires mode upsert");
    }
  }
}
