package io.epochlog.connector.sql;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The options that every SQL sink takes.
 *
 * @param progressTable null selects the default table in the target table's schema
 * @param deadLetterTable null if a rejected row stops the sink
 * @param bufferBytes how many bytes of rows a connection collects before it sends them
 */
public record SqlSinkOptions(
    Schema schema,
    TableName table,
    WriteMode mode,
    @Nullable TableName progressTable,
    @Nullable TableName deadLetterTable,
    long bufferBytes) {
  private static final long DEFAULT_BUFFER_BYTES = 4 << 20;
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** Reads the options and validates them against {@code schema}. */
  public static SqlSinkOptions parse(ConnectorOptions options, Schema schema) {
    SqlSinkOptions parsed =
        new SqlSinkOptions(
            schema,
            options
                .findValue("table", TableName::parse)
                .orElseThrow(() -> options.createMissingKeyError("table")),
            options.getEnum("mode", WriteMode.APPEND),
            options.findValue("progress_table", TableName::parse).orElse(null),
            options.findValue("dead_letter_table", TableName::parse).orElse(null),
            options.getByteSize("buffer_size", DEFAULT_BUFFER_BYTES));
    parsed.validateOptions();
    return parsed;
  }

  /** Returns whether {@code column} is one whose values this sink adds up. */
  public boolean isSummed(Column column) {
    return mode == WriteMode.INCREMENT
        && schema.columns().contains(column)
        && !isKey(column)
        && switch (column.type().kind()) {
          case INT8, INT16, INT32, INT64, FLOAT32, FLOAT64, DECIMAL -> true;
          default -> false;
        };
  }

  /** Returns whether {@code column} is part of the schema's key. */
  public boolean isKey(Column column) {
    return schema.key().contains(column.name());
  }

  /** Implements {@link Sink#requiresKeyOrder}. Sums commute, but only within one shard. */
  public boolean requiresKeyOrder(int shardCount) {
    return mode == WriteMode.UPSERT || (mode == WriteMode.INCREMENT && shardCount > 1);
  }

  private void validateOptions() {
    if (bufferBytes > MAX_BUFFER_BYTES) {
      throw new InvalidOptionException(
          "buffer_size", "buffer_size: expected at most 256MiB, but got " + bufferBytes + " bytes");
    }
    if (mode != WriteMode.APPEND && schema.key().isEmpty()) {
      throw new InvalidOptionException("mode", "modes upsert and increment require schema.key");
    }
    if (mode == WriteMode.INCREMENT && schema.columns().stream().noneMatch(this::isSummed)) {
      throw new InvalidOptionException(
          "mode", "mode increment requires a numeric column outside schema.key");
    }
    if (table.equals(deadLetterTable)) {
      throw new InvalidOptionException(
          "dead_letter_table", "dead_letter_table must differ from table " + table);
    }
    for (Column column : RowBuffer.METADATA_SCHEMA.columns()) {
      if (schema.findColumnIndex(column.name()) >= 0) {
        throw new InvalidOptionException(
            "table",
            "SQL sinks reserve the column name \"%s\"; rename that column of the schema"
                .formatted(column.name()));
      }
    }
  }
}
