package io.epochlog.connector.sql;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The option {@code column_names}, which gives columns of the log other names in the table. It may
 * list a column that the schema lacks, so that such a column can be added afterwards.
 */
public record ColumnNames(Map<String, String> targetNames) {
  private static final String OPTION_KEY = "column_names";

  public static ColumnNames parse(ConnectorOptions options) {
    return new ColumnNames(Map.copyOf(options.getMap(OPTION_KEY)));
  }

  /** Returns the name of {@code column} in the table. */
  public String getTargetName(Column column) {
    return targetNames.getOrDefault(column.name(), column.name());
  }

  /** Returns how to write {@code column} to a table column of another name. */
  public static String describeRenaming(Column column) {
    return "write the log's column under another name with the sink option %s: {%s: NEW_NAME}"
            .formatted(OPTION_KEY, column.name())
        + ", which `epochlog sink update` sets for an existing job";
  }

  /** Returns the refusal of the name that {@code column} has in the table. */
  public InvalidOptionException createNameError(Column column, String reason) {
    return new InvalidOptionException(
        "table",
        "the column name \"%s\" %s; %s"
            .formatted(getTargetName(column), reason, describeRenaming(column)));
  }

  /**
   * Throws unless each column of {@code schema} has a name of its own in the table.
   *
   * @param foldName maps the names that the database treats as equal to the same text
   * @param reservedNames the folded names that the database or its sink keeps for itself
   */
  public void validateNames(
      Schema schema, UnaryOperator<String> foldName, Set<String> reservedNames) {
    Set<String> usedNames = new HashSet<>();
    for (Column column : schema.columns()) {
      String name = foldName.apply(getTargetName(column));
      if (name.isBlank() || name.contains("\0")) {
        throw createNameError(column, "is no SQL identifier");
      }
      if (reservedNames.contains(name) || RowBuffer.METADATA_SCHEMA.findColumnIndex(name) >= 0) {
        throw createNameError(column, "is reserved for a system column");
      }
      if (!usedNames.add(name)) {
        throw createNameError(column, "would occur twice in the table");
      }
    }
  }
}
