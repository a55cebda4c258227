package io.epochlog.connector.format;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about a Debezium connector, because its events do not.
 *
 * @param scalesByColumn the scales of base64 decimals in JSON without a schema
 * @param hasHexBytes whether binary values are hexadecimal instead of base64, or null if unknown
 * @param trustsBefore whether {@code before} holds real values outside the table's key
 * @param trustsNulls whether a null in one of the {@link NullToastFields} is a real null
 * @param trustsDefaults whether a nullable field that has its default is known not to be null
 * @param appliesOverlappingDeletes whether a delete gets a raised version although its key may be
 *     inserted again in another partition
 * @param absentColumns are null in an event that lacks their fields
 */
record DebeziumOptions(
    Map<String, Integer> scalesByColumn,
    boolean hasDecimalStrings,
    @Nullable Boolean hasHexBytes,
    boolean trustsBefore,
    boolean trustsNulls,
    boolean trustsDefaults,
    boolean appliesOverlappingDeletes,
    List<String> absentColumns,
    UnavailableValues unavailableValues) {
  static final String HEX_BYTES = "debezium.hex_bytes";
  static final String FULL_BEFORE = "debezium.full_before";
  static final String REAL_NULLS = "debezium.real_nulls";
  static final String REAL_DEFAULTS = "debezium.real_defaults";
  static final String OVERLAPPING_DELETES = "debezium.overlapping_deletes";
  static final String ABSENT_COLUMNS = "debezium.absent_columns";
  private static final String DECIMAL_SCALE = "debezium.decimal_scale";

  static DebeziumOptions parse(ConnectorOptions options) {
    return new DebeziumOptions(
        Maps.toMap(
            options.getMap(DECIMAL_SCALE).keySet(),
            column -> (int) options.getLong(DECIMAL_SCALE + "." + column, 0, -1000, 1000)),
        options.getBoolean("debezium.decimal_strings", false),
        options.findString(HEX_BYTES).map(_ -> options.getBoolean(HEX_BYTES, false)).orElse(null),
        options.getBoolean(FULL_BEFORE, false),
        options.getBoolean(REAL_NULLS, false),
        options.getBoolean(REAL_DEFAULTS, false),
        options.getBoolean(OVERLAPPING_DELETES, false),
        options.getList(ABSENT_COLUMNS),
        new UnavailableValues(
            options.getString(
                "debezium.unavailable_value_placeholder", "__debezium_unavailable_value")));
  }

  void checkColumns(Schema schema) {
    List<String> names = schema.columns().stream().map(Column::name).toList();
    for (String name : scalesByColumn.keySet()) {
      if (!names.contains(name)) {
        throw new InvalidOptionException(
            DECIMAL_SCALE + "." + name,
            DECIMAL_SCALE + ": " + Suggestions.describeUnknown("column", name, names));
      }
    }
  }

  /** Returns whether {@code error} asks for a statement about the connector. */
  static boolean isRequestedBy(String error) {
    return Stream.of(
            HEX_BYTES, REAL_NULLS, REAL_DEFAULTS, FULL_BEFORE, OVERLAPPING_DELETES, ABSENT_COLUMNS)
        .anyMatch(error::contains);
  }
}
