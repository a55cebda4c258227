package io.epochlog.connector.sql;

import static java.util.stream.Collectors.joining;

import io.epochlog.core.schema.Column;
import java.util.List;

/**
 * Where the values of a log column or a metadata column go.
 *
 * @param bufferIndex the argument for {@link RowBuffer#getColumn}
 * @param keepsNonFinite whether NaN and infinity are also stored in a sum or as text, as the result
 *     of a grouped query needs
 * @param isPreserved whether an update leaves this metadata column as it is, because another log's
 *     sink checks key order with it
 */
public record ColumnMapping(
    int bufferIndex,
    Column source,
    TableColumn target,
    boolean keepsNonFinite,
    boolean isSummed,
    boolean isPreserved) {
  /** Returns {@code columns} with {@link #isPreserved} set for each metadata column. */
  public static List<ColumnMapping> preserveMetadata(
      List<ColumnMapping> columns, int logColumnCount) {
    return columns.stream()
        .map(
            column ->
                new ColumnMapping(
                    column.bufferIndex,
                    column.source,
                    column.target,
                    column.keepsNonFinite,
                    column.isSummed,
                    column.bufferIndex >= logColumnCount))
        .toList();
  }

  /** Returns whether a new row gets the epoch 0 here, which precedes the rows of every log. */
  public boolean insertsEpochZero() {
    return isPreserved && source.equals(RowBuffer.METADATA_SCHEMA.getColumn(RowBuffer.EPOCH_INDEX));
  }

  /** Returns the quoted name of the target column. */
  public String getSqlName() {
    return TableName.quoteIdentifier(target.name());
  }

  /**
   * Returns the error for a value that the target column would round, truncate or alter.
   *
   * @param description the kind of value, such as "a fraction"; never the value itself
   */
  public RejectedRowException createConversionError(String description) {
    return new RejectedRowException(
        "column %s (%s) cannot hold %s".formatted(getSqlName(), target.typeName(), description));
  }

  /** Returns why a column that is added to the schema cannot be NOT NULL, with the remedy. */
  public String describeAddedNotNull() {
    return ("column %1$s is NOT NULL, but the rows that were saved before it was added to the schema have null in it;"
            + " remove NOT NULL from it. Once those rows are delivered, CHECK (%1$s IS NOT NULL) can take its place")
        .formatted(getSqlName());
  }

  /** Returns the unquoted target names of {@code columns}. */
  public static List<String> listTargetNames(List<ColumnMapping> columns) {
    return columns.stream().map(column -> column.target().name()).toList();
  }

  /** Returns the quoted target names of {@code columns}, separated by commas. */
  public static String joinNames(List<ColumnMapping> columns) {
    return joinColumns(columns, "%s", ", ");
  }

  /** Applies {@code format} to the quoted target name of each column, and joins the results. */
  @SuppressWarnings("AnnotateFormatMethod") // The format's argument is not one of the caller's.
  public static String joinColumns(List<ColumnMapping> columns, String format, String separator) {
    return columns.stream()
        .map(column -> format.formatted(column.getSqlName()))
        .collect(joining(separator));
  }
}
