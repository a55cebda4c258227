package io.epochlog.connector.kafka.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonText;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Rejects a null that earlier events of its partition make doubtful: Debezium streams no generated
 * column, and sends an unchanged TOAST value of some types as null. Not thread-safe.
 */
final class FieldHistoryCheck {
  /** PostgreSQL moves values out of a row of 2 kB, and an int[] has 2 bytes of JSON for 4. */
  private static final int MIN_LARGE_BYTES = 1000;

  /** Marks the insert that follows the delete of a changed primary key. */
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";

  private static final Pattern BASE64_PATTERN = Pattern.compile("[\\w+/=-]+");
  private static final int BEFORE_COLUMN = 0;
  private static final int AFTER_COLUMN = 1;
  private static final Schema EVENT_SCHEMA =
      new Schema(
          List.of(new Column("before", ColumnType.JSON), new Column("after", ColumnType.JSON)),
          List.of());

  private final Schema schema;
  private final DebeziumOptions options;
  private final List<SourceColumn> columns = new ArrayList<>();
  private final RowBatch event = new RowBatch(EVENT_SCHEMA);
  private final PayloadDecoder events;

  /** A column that reads the field {@code fieldName} of the source's row, or a part of it. */
  private record SourceColumn(int index, String fieldName) {}

  FieldHistoryCheck(Schema schema, RecordFormat format) {
    this.schema = schema;
    options = format.getDebezium();
    events =
        format.createValueDecoder(
            EVENT_SCHEMA,
            ChangeEventDecoder.selectFields(
                Map.of(
                    "before", new FieldTarget.Leaf(BEFORE_COLUMN),
                    "after", new FieldTarget.Leaf(AFTER_COLUMN))));
    for (int index = 0; index < schema.getColumnCount(); index++) {
      List<FieldPath.Step> steps =
          PlaceholderCheck.findStepsInRow(format.getMapping().getPath(schema.getColumn(index)));
      // Protobuf does not distinguish a null field from an absent one.
      if (steps != null
          && !steps.isEmpty()
          && steps.getFirst() instanceof FieldPath.Name(String name)
          && format.getValueFormat() != RecordFormat.ValueFormat.PROTOBUF) {
        columns.add(new SourceColumn(index, name));
      }
    }
  }

  /**
   * Checks the last row of {@code output}, and then adds it to the record's history.
   *
   * @param operation the event's field {@code op}
   * @param hasOldRow whether the event is known to have {@code before}
   */
  void checkRow(SourceRecord record, String operation, boolean hasOldRow, RowBatch output) {
    FieldHistory history = record.getFieldHistory();
    int row = output.getRowCount() - 1;
    boolean isSnapshot = operation.equals("r");
    boolean isUpdate = operation.equals("u");
    if (!isSnapshot && !history.isEmpty()) {
      checkAbsentFields(record, findNullColumns(history.getSnapshotColumns(), output));
      if (!(isUpdate ? hasOldRow : history.hasOldRows()) && !options.trustsNulls()) {
        checkLargeFields(record, operation, findNullColumns(history.getLargeColumns(), output));
      }
      history.getSnapshotColumns().clear();
    }
    if (isUpdate) {
      history.setHasOldRows(hasOldRow);
    }
    for (SourceColumn column : columns) {
      ColumnVector values = output.getColumn(column.index());
      if (isSnapshot && !values.isNull(row)) {
        history.getSnapshotColumns().set(column.index());
      }
      if (!history.getLargeColumns().get(column.index()) && isLarge(values, row)) {
        history.getLargeColumns().set(column.index());
      }
    }
  }

  private List<SourceColumn> findNullColumns(BitSet indexes, RowBatch output) {
    if (indexes.isEmpty()) {
      return List.of();
    }
    return columns.stream()
        .filter(column -> indexes.get(column.index()))
        .filter(column -> output.getColumn(column.index()).isNull(output.getRowCount() - 1))
        .toList();
  }

  private void checkAbsentFields(SourceRecord record, List<SourceColumn> nullColumns) {
    if (nullColumns.isEmpty()) {
      return;
    }
    FieldNames names = readFieldNames(record);
    List<String> absentNames =
        nullColumns.stream()
            .filter(column -> names.findColumn(column.fieldName()) == FieldNames.UNKNOWN)
            .map(column -> schema.getColumn(column.index()).name())
            .filter(name -> !options.absentColumns().contains(name))
            .toList();
    if (!absentNames.isEmpty()) {
      throw new InputException(
          "the snapshot had values for the columns %s, but this event lacks their fields, as for a generated or dropped column; to store null, list them in %s, or submit a job without them and generate them in the target. A partition without a snapshot row may have stored null already"
              .formatted(absentNames, DebeziumOptions.ABSENT_COLUMNS));
    }
  }

  private void checkLargeFields(
      SourceRecord record, String operation, List<SourceColumn> nullColumns) {
    if (nullColumns.isEmpty()
        || (!operation.equals("u")
            && record.getHeaders().stream()
                .noneMatch(header -> header.key().equals(OLD_KEY_HEADER)))) {
      return;
    }
    int start = record.getValueStart();
    NullToastFields fields =
        events.getNullToastFields(record.getData(), start, start + record.getValueLength());
    for (SourceColumn column : nullColumns) {
      Column definition = schema.getColumn(column.index());
      NullToastFields.Field field = fields.findField(column.fieldName());
      // By default a bytea has a placeholder.
      boolean mayLackPlaceholder =
          field == null
              ? definition.type().kind() != ColumnType.Kind.BYTES
              : field.risk() != NullToastFields.Risk.NONE;
      if (mayLackPlaceholder
          && readFieldNames(record).findColumn(column.fieldName()) != FieldNames.UNKNOWN
          && event.getColumn(BEFORE_COLUMN).isNull(0)) {
        throw new InputException(
                "it is null and has had large values, so the null may stand for an unchanged TOAST value; for later events, set REPLICA IDENTITY FULL on the table. If the table has that, or the null is real, or Debezium's reselect post processor is enabled, set %s: true"
                    .formatted(DebeziumOptions.REAL_NULLS))
            .addField(definition);
      }
    }
  }

  /** Reads the record into {@link #event}, and returns the names in {@code after}. */
  private FieldNames readFieldNames(SourceRecord record) {
    event.clear();
    RowBuilder row = event.beginRow();
    int start = record.getValueStart();
    events.decodePayload(row, record.getData(), start, start + record.getValueLength());
    row.endRow(Operation.INSERT, 0);
    ColumnVector after = event.getColumn(AFTER_COLUMN);
    List<String> names = new ArrayList<>();
    JsonMembers.visitMembers(
        after.getData(),
        after.getOffsets()[0],
        after.getOffsets()[1],
        (nameStart, nameEnd, _, _) ->
            names.add(
                new String(JsonText.unquoteString(after.getData(), nameStart, nameEnd), UTF_8)));
    return new FieldNames(names);
  }

  /** Returns whether a value is a large array, large bytes, or their base64. */
  private static boolean isLarge(ColumnVector values, int row) {
    if (values.getLongVectorCount() > 0
        || values.isNull(row)
        || values.getLength(row) < MIN_LARGE_BYTES) {
      return false;
    }
    int start = values.getOffsets()[row];
    return switch (values.getDefinition().type().kind()) {
      case JSON -> values.getData()[start] == '[';
      case STRING ->
          values.getLength(row) % 4 == 0
              && isBase64(new String(values.getData(), start, MIN_LARGE_BYTES, ISO_8859_1));
      default -> true;
    };
  }

  /** Hexadecimal bytes have a placeholder. */
  private static boolean isBase64(String text) {
    return BASE64_PATTERN.matcher(text).matches() && !text.chars().allMatch(HexFormat::isHexDigit);
  }
}
