package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a null that may not be the source's value: Debezium streams no generated column, and
 * sends an unchanged TOAST value of some types as null. Not thread-safe.
 */
final class FieldHistoryCheck {
  /** PostgreSQL moves values out of a row of 2 kB, and an int[] has 2 bytes of JSON for 4. */
  private static final int MIN_LARGE_BYTES = 1000;

  /** Marks the insert that follows the delete of a changed primary key. */
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";

  private static final Pattern BASE64_PATTERN = Pattern.compile("[\\w+/=-]+");

  /**
   * The last commit in {@code source.sequence} or, before the first, the position of the stream.
   * The decoder may leave that array quoted.
   */
  private static final Pattern LAST_COMMIT_PATTERN =
      Pattern.compile("\"?\\[(?:null,)?\\\\?\"(\\d{1,18})\\D");

  private static final int BEFORE_COLUMN = 0;
  private static final int LSN_COLUMN = 1;
  private static final int TIME_COLUMN = 2;
  private static final int SEQUENCE_COLUMN = 3;
  private static final Schema EVENT_SCHEMA =
      new Schema(
          List.of(
              new Column("before", ColumnType.JSON),
              new Column("lsn", ColumnType.JSON),
              new Column("ts_ms", ColumnType.JSON),
              new Column("sequence", ColumnType.JSON)),
          List.of());

  private final Schema schema;
  private final DebeziumOptions options;
  private final List<SourceColumn> columns = new ArrayList<>();
  private final RowBatch event = new RowBatch(EVENT_SCHEMA);
  private final PayloadDecoder events;
  private final FieldTarget presenceTarget;

  /** The columns whose fields the new row of the current event has. */
  private final BitSet presentColumns = new BitSet();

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
                    "before",
                    new FieldTarget.Leaf(BEFORE_COLUMN),
                    "source",
                    ChangeEventDecoder.selectFields(
                        Map.of(
                            "lsn",
                            new FieldTarget.Leaf(LSN_COLUMN),
                            "ts_ms",
                            new FieldTarget.Leaf(TIME_COLUMN),
                            "sequence",
                            new FieldTarget.Leaf(SEQUENCE_COLUMN))))));
    for (int index = 0; index < schema.getColumnCount(); index++) {
      String name = findFieldName(format.getMapping().getPath(schema.getColumn(index)));
      // Protobuf does not distinguish a null field from an absent one.
      if (name != null && format.getValueFormat() != RecordFormat.ValueFormat.PROTOBUF) {
        columns.add(new SourceColumn(index, name));
      }
    }
    presenceTarget =
        columns.isEmpty() ? FieldTarget.IGNORED : createPresenceTarget(format.getMapping());
  }

  private FieldTarget createPresenceTarget(FieldMapping mapping) {
    Map<String, FieldTarget> fields = new LinkedHashMap<>();
    Map<String, BitSet> columnsByField = new LinkedHashMap<>();
    columns.forEach(
        column ->
            columnsByField
                .computeIfAbsent(column.fieldName(), _ -> new BitSet())
                .set(column.index()));
    columnsByField.forEach(
        (name, indexes) ->
            fields.put(name, new FieldTarget.Presence(() -> presentColumns.or(indexes))));
    // An ignored field must not match a column's by a similar name.
    for (FieldPath path : mapping.ignoredPaths()) {
      String name = findFieldName(path);
      if (name != null) {
        fields.putIfAbsent(name, FieldTarget.IGNORED);
      }
    }
    return ChangeEventDecoder.selectFields(fields);
  }

  private static @Nullable String findFieldName(FieldPath path) {
    List<FieldPath.Step> steps = PlaceholderCheck.findStepsInRow(path);
    return steps != null
            && !steps.isEmpty()
            && steps.getFirst() instanceof FieldPath.Name(String name)
        ? name
        : null;
  }

  /**
   * Returns the target that must read each event's {@code after}, following {@link #beginEvent}.
   */
  FieldTarget getPresenceTarget() {
    return presenceTarget;
  }

  void beginEvent() {
    presentColumns.clear();
  }

  /** Describes the current event, whose field {@code op} is {@code operation}. */
  EventFields describeEvent(SourceRecord record, String operation) {
    RowBatch source = readEvent(record);
    return new EventFields(
        record.getPartition(),
        record.getOffset(),
        findNumber(source.getColumn(LSN_COLUMN)),
        findNumber(source.getColumn(TIME_COLUMN)),
        operation.equals("r"),
        (BitSet) presentColumns.clone());
  }

  /** Returns an event's {@code lsn} or, in an incremental snapshot, that of the last commit. */
  OptionalLong readPosition(SourceRecord record) {
    RowBatch source = readEvent(record);
    Long lsn = findNumber(source.getColumn(LSN_COLUMN));
    if (lsn != null) {
      return OptionalLong.of(lsn);
    }
    Matcher lastCommit =
        LAST_COMMIT_PATTERN.matcher(source.getColumn(SEQUENCE_COLUMN).getString(0));
    return lastCommit.lookingAt()
        ? OptionalLong.of(Long.parseLong(lastCommit.group(1)))
        : OptionalLong.empty();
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
    checkAbsentFields(record, operation);
    if (!isSnapshot && !history.isEmpty()) {
      if (!(isUpdate ? hasOldRow : history.hasOldRows()) && !options.trustsNulls()) {
        checkLargeFields(record, operation, findNullColumns(history.getLargeColumns(), output));
      }
      history.getSnapshotColumns().clear();
      history.getSnapshotVersions().setColumnsPosition(0);
    }
    if (isUpdate) {
      history.setHasOldRows(hasOldRow);
    }
    boolean addsSnapshotColumn = false;
    for (SourceColumn column : columns) {
      ColumnVector values = output.getColumn(column.index());
      if (isSnapshot && !values.isNull(row) && !history.getSnapshotColumns().get(column.index())) {
        history.getSnapshotColumns().set(column.index());
        addsSnapshotColumn = true;
      }
      if (!history.getLargeColumns().get(column.index()) && isLarge(values, row)) {
        history.getLargeColumns().set(column.index());
      }
    }
    // A scan has a new history for each record, and checks no absent field.
    if (addsSnapshotColumn && history.getLaterEvents() != null) {
      history.getSnapshotVersions().setColumnsPosition(readPosition(record).orElse(0));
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

  private void checkAbsentFields(SourceRecord record, String operation) {
    FieldHistory history = record.getFieldHistory();
    EventFields.LaterEvents laterEvents = history.getLaterEvents();
    if (laterEvents == null || presentColumns.cardinality() == columns.size()) {
      return;
    }
    Supplier<EventFields> fields = Suppliers.memoize(() -> describeEvent(record, operation));
    List<String> absentNames = new ArrayList<>();
    for (SourceColumn column : columns) {
      String name = schema.getColumn(column.index()).name();
      // A column that had a value in the preceding snapshot was not added later, unless the
      // connector repeats an event from before that snapshot.
      if (!presentColumns.get(column.index())
          && !options.absentColumns().contains(name)
          && ((history.getSnapshotColumns().get(column.index())
                  && !precedesSnapshot(fields.get(), history))
              || !laterEvents.isAddedAfter(fields.get(), column.index()))) {
        absentNames.add(name);
      }
    }
    if (!absentNames.isEmpty()) {
      throw new InputException(
          "the event lacks the fields of the columns %s, as for a generated, dropped or excluded column; to store null, list them in %s and run job update, or submit a job without them and generate them in the target. If they were added to the table after this event, the partition resumes at the table's next insert or update"
              .formatted(absentNames, DebeziumOptions.ABSENT_COLUMNS));
    }
  }

  private static boolean precedesSnapshot(EventFields fields, FieldHistory history) {
    Long lsn = fields.lsn();
    return lsn != null && lsn < history.getSnapshotVersions().getColumnsPosition();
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
          && presentColumns.get(column.index())
          && readEvent(record).getColumn(BEFORE_COLUMN).isNull(0)) {
        throw new InputException(
                "it is null and has had large values, so the null may stand for an unchanged TOAST value; for later events, set REPLICA IDENTITY FULL on the table. If the table has that, or the null is real, or Debezium's reselect post processor is enabled, set %s: true"
                    .formatted(DebeziumOptions.REAL_NULLS))
            .addField(definition);
      }
    }
  }

  /** Reads the record into {@link #event}, and returns that. */
  private RowBatch readEvent(SourceRecord record) {
    event.clear();
    RowBuilder row = event.beginRow();
    int start = record.getValueStart();
    events.decodePayload(row, record.getData(), start, start + record.getValueLength());
    row.endRow(Operation.INSERT, 0);
    return event;
  }

  private static @Nullable Long findNumber(ColumnVector json) {
    return json.isNull(0) ? null : Longs.tryParse(json.getString(0));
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
