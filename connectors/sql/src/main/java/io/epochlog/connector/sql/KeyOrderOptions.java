package io.epochlog.connector.sql;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The options that order the rows of one table key when they are in several vnodes.
 *
 * @param versionIndex the schema index of the version column, or -1
 * @param hasNormalizedKeys the user's declaration that keys which the table treats as equal are
 *     identical in the log
 * @param deletedKeys whether the deleted versions of the table's previous job still apply
 */
public record KeyOrderOptions(
    int versionIndex,
    boolean hasNormalizedKeys,
    UnorderedRows unorderedRows,
    Optional<DeletedKeys> deletedKeys) {
  /** The values of the option {@code deleted_keys}. */
  public enum DeletedKeys {
    KEEP,
    FORGET
  }

  /** What happens to a row whose order relative to its key's newest row is unknown. */
  public enum UnorderedRows {
    REJECT,
    /** The higher epoch wins, and then the higher vnode. */
    BY_POSITION
  }

  /** Reads the options and validates them against {@code schema}. */
  public static KeyOrderOptions parse(ConnectorOptions options, Schema schema) {
    return new KeyOrderOptions(
        options.findValue("version_column", name -> findVersionIndex(schema, name)).orElse(-1),
        options.getBoolean("normalized_keys", false),
        options.getEnum("unordered_rows", UnorderedRows.REJECT),
        options
            .findString("deleted_keys")
            .map(_ -> options.getEnum("deleted_keys", DeletedKeys.FORGET)));
  }

  public boolean keepsDeletedKeys() {
    return deletedKeys.equals(Optional.of(DeletedKeys.KEEP));
  }

  /** Returns whether {@code deleted_keys} is {@code forget}. */
  public boolean forgetsDeletedKeys() {
    return deletedKeys.equals(Optional.of(DeletedKeys.FORGET));
  }

  /** Returns a text that is equal for two sinks if one can use the other's key table. */
  public static String formatSignature(Schema schema, String versionColumnName) {
    return Stream.concat(schema.key().stream(), Stream.of(versionColumnName))
        .map(schema::findColumnIndex)
        .filter(index -> index >= 0)
        .map(schema::getColumn)
        .map(column -> column.name() + " " + column.type())
        .collect(Collectors.joining(", "));
  }

  /** Returns whether the sink has a version column. */
  public boolean hasVersion() {
    return versionIndex >= 0;
  }

  private static int findVersionIndex(Schema schema, String name) {
    int index = schema.findColumnIndex(name);
    if (index < 0) {
      throw new IllegalArgumentException(
          Suggestions.describeUnknown(
              "column", name, schema.columns().stream().map(Column::name).toList()));
    }
    if (schema.key().contains(name)) {
      throw new IllegalArgumentException("column \"" + name + "\" is part of schema.key");
    }
    return switch (schema.getColumn(index).type().kind()) {
      case INT8, INT16, INT32, INT64, FLOAT32, FLOAT64, DECIMAL, DATE, TIMESTAMP -> index;
      case BOOLEAN, STRING, BYTES, UUID, JSON ->
          throw new IllegalArgumentException(
              "column \"%s\" has type %s; expected a number, date or timestamp"
                  .formatted(name, schema.getColumn(index).type()));
    };
  }
}
