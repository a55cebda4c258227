package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts Debezium's change events in any format. It reads each event twice: for its operation,
 * old key and field names, and then for the part that the operation needs. Not thread-safe.
 */
final class ChangeEventDecoder {
  private static final byte[] STRING_CONVERTER_PREFIX = "Struct{".getBytes(StandardCharsets.UTF_8);

  private static final Pattern STRUCT_FIELD_PATTERN = Pattern.compile("[{,]([^{,=]+)=");

  private static final String KEY_MISMATCH = "the record's key differs from the schema's key";

  private final DebeziumOptions options;
  private final MetadataColumns metadata;
  private final PlaceholderCheck placeholders;
  private final NullToastCheck nullToasts;
  private final DefaultValueCheck defaultValues;
  private final FieldHistoryCheck fieldHistories;
  private final EventVersions versions;
  private final boolean hasSchemaKey;
  private final int[] keyColumns;
  private final List<String> keyFieldNames;

  /** Holds one row of the schema's columns, none of them required, and the operation. */
  private final RowBatch scratch;

  private final int operationColumn;
  private final PayloadDecoder summaries;
  private final PayloadDecoder oldRows;
  private final PayloadDecoder newRows;
  private final KeyDecoder recordKeys;

  /** Creates a decoder, for which {@code keyColumns} are the key columns that a row holds. */
  ChangeEventDecoder(
      Schema schema,
      RecordFormat format,
      MetadataColumns metadata,
      PlaceholderCheck placeholders,
      int[] keyColumns) {
    this.placeholders = placeholders;
    nullToasts = new NullToastCheck(schema, format);
    defaultValues = new DefaultValueCheck(schema, format);
    fieldHistories = new FieldHistoryCheck(schema, format);
    versions = new EventVersions(schema, format, fieldHistories::readPosition);
    this.metadata = metadata;
    this.keyColumns = keyColumns;
    options = format.getDebezium();
    hasSchemaKey = !schema.key().isEmpty();
    operationColumn = schema.getColumnCount();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(new Column(RecordFormat.EVENT_ROOT + ".op", ColumnType.STRING));
    Schema scratchSchema = new Schema(columns, List.of());
    scratch = new RowBatch(scratchSchema);

    FieldMapping mapping = format.getMapping();
    keyFieldNames =
        Arrays.stream(keyColumns)
            .mapToObj(column -> mapping.getPath(schema.getColumn(column)).getFlatName())
            .toList();
    FieldTarget row = mapping.createTarget(schema, FieldPath.VALUE_ROOT);
    FieldTarget key =
        mapping.createTarget(schema, FieldPath.VALUE_ROOT, keyColumns, /* ignoresOthers= */ true);
    summaries =
        format.createValueDecoder(
            scratchSchema,
            selectFields(
                Map.of(
                    "op",
                    new FieldTarget.Leaf(operationColumn),
                    "before",
                    key,
                    "after",
                    fieldHistories.getPresenceTarget())));
    // By default Debezium fills the other required fields of a deleted row with zeros.
    oldRows = createRowDecoder(schema, format, "before", hasSchemaKey ? key : row);
    newRows = createRowDecoder(schema, format, "after", row);
    recordKeys = KeyDecoder.createForValueFields(scratchSchema, format, key, keyColumns);
  }

  /** Appends the rows of an event, or none if it throws. */
  void appendRows(SourceRecord record, RowBatch output, VnodeRange vnodes) {
    int firstRow = output.getRowCount();
    try {
      String operation = readSummary(record);
      boolean hasOldRow = keyColumns.length > 0 && hasScratchKey();
      switch (operation) {
        case "r", "c" -> {
          appendRow(record, Operation.INSERT, output, vnodes);
          checkInsertedKey(record, output);
        }
        case "u" -> appendUpdate(record, output, vnodes);
        case "d" -> {
          checkRecordKey(record);
          appendRow(record, Operation.DELETE, output, vnodes);
          checkScalarKey(record, output);
        }
        case "t" ->
            throw new InputException(
                "the source table was truncated, and the event does not list its keys; skip this record, and when the job has caught up delete from each sink the keys that the source table lacks");
        default ->
            throw InputException.createMismatch(
                "a Debezium change event, whose field op is r, c, u, d or t");
      }
      if (!operation.equals("d")) {
        checkDefaults(record, /* isSnapshot= */ operation.equals("r"));
        fieldHistories.checkRow(record, operation, hasOldRow, output);
      }
      versions.handleRows(record, operation, output, firstRow);
    } catch (InputException | InvalidValueException e) {
      output.removeRows(firstRow, output.getRowCount());
      throw new InputException(String.valueOf(e.getMessage()));
    } catch (DecoderUnavailableException e) {
      output.removeRows(firstRow, output.getRowCount());
      throw e;
    }
  }

  /** See {@link EventVersions#handleTombstone}. */
  void handleTombstone(SourceRecord record, RowBatch output) {
    versions.handleTombstone(record, output);
  }

  /** Returns null for an event without a new row. */
  @Nullable EventFields findEventFields(SourceRecord record) {
    String operation = readSummary(record);
    return switch (operation) {
      case "r", "c", "u" -> fieldHistories.describeEvent(record, operation);
      default -> null;
    };
  }

  /** Returns whether the key of a tombstone gives the schema's key. */
  boolean hasRowKey(SourceRecord record) {
    if (!hasSchemaKey || record.getKeyLength() <= 0) {
      return false;
    }
    if (keyColumns.length == 0) {
      return true;
    }
    if (hasStringConverterKey(record)) {
      throw new InputException(
          "the tombstone's key was written by StringConverter, and cannot be parsed; set tombstones: skip, since delete events name their rows, and on a compacted topic the partition then stops at any gap");
    }
    // With full_before, a key without a field name may be that of any column.
    return recordKeys.isStructure(record) ? hasKeyColumns(record) : !options.trustsBefore();
  }

  private static boolean hasStringConverterKey(SourceRecord record) {
    int start = record.getKeyStart();
    return JsonDecoder.startsWith(
        record.getData(), start, start + record.getKeyLength(), STRING_CONVERTER_PREFIX);
  }

  private boolean hasKeyColumns(SourceRecord record) {
    scratch.clear();
    RowBuilder row = scratch.beginRow();
    try {
      recordKeys.decodeComparedKey(row, record);
    } catch (InputException | InvalidValueException e) {
      throw new InputException("the record's key: " + e.getMessage());
    }
    row.endRow(Operation.INSERT, 0);
    return hasScratchKey();
  }

  private boolean hasScratchKey() {
    return Arrays.stream(keyColumns).noneMatch(column -> scratch.getColumn(column).isNull(0));
  }

  /** Reads the old key into {@link #scratch}, and returns the operation. */
  private String readSummary(SourceRecord record) {
    fieldHistories.beginEvent();
    scratch.clear();
    RowBuilder row = scratch.beginRow();
    decodeValue(summaries, row, record);
    row.endRow(Operation.INSERT, 0);
    return scratch.getColumn(operationColumn).getString(0);
  }

  /**
   * Debezium sends a change of the primary key as a delete and an insert, but a table may have
   * none.
   */
  private void appendUpdate(SourceRecord record, RowBatch output, VnodeRange vnodes) {
    boolean hasOldKey = hasScratchKey();
    if (!hasOldKey || keyColumns.length == 0) {
      int start = record.getValueStart();
      nullToasts.checkUpdate(
          record,
          newRows.getNullToastFields(record.getData(), start, start + record.getValueLength()));
    }
    if (!hasOldKey) {
      checkRecordKey(record);
    }
    int row = output.getRowCount();
    appendRow(record, Operation.UPDATE_AFTER, output, vnodes);
    if (!hasOldKey) {
      checkScalarKey(record, output);
    } else if (!matchesScratchKey(output)) {
      output.removeRows(row, row + 1);
      appendRow(record, Operation.DELETE, output, vnodes);
      appendRow(record, Operation.INSERT, output, vnodes);
    }
  }

  private void appendRow(
      SourceRecord record, Operation operation, RowBatch output, VnodeRange vnodes) {
    RowBuilder row = output.beginRow();
    decodeValue(operation == Operation.DELETE ? oldRows : newRows, row, record);
    metadata.setColumns(row, record);
    row.endRow(operation, vnodes);
    if (operation != Operation.DELETE) {
      options.unavailableValues().checkRow(output, output.getRowCount() - 1);
      placeholders.checkRecord(record);
    }
  }

  /** A scan has no later events. It compares keys, and must not omit that of such a record. */
  private void checkDefaults(SourceRecord record, boolean isSnapshot) {
    if (!options.trustsDefaults() && record.getFieldHistory().getLaterEvents() != null) {
      int start = record.getValueStart();
      defaultValues.checkRow(
          record,
          isSnapshot,
          newRows.getNullToastFields(record.getData(), start, start + record.getValueLength()));
    }
  }

  /** By default an event has no old values outside the table's key, so it names no other key. */
  private void checkRecordKey(SourceRecord record) {
    if (!options.trustsBefore()
        && keyColumns.length > 0
        && (hasStringConverterKey(record)
            ? !namesKeyFields(record)
            : recordKeys.isStructure(record) && !hasKeyColumns(record))) {
      throw createKeyError();
    }
  }

  private boolean namesKeyFields(SourceRecord record) {
    FieldNames names =
        new FieldNames(
            STRUCT_FIELD_PATTERN
                .matcher(
                    new String(
                        record.getData(),
                        record.getKeyStart(),
                        record.getKeyLength(),
                        StandardCharsets.UTF_8))
                .results()
                .map(match -> match.group(1))
                .toList());
    return keyFieldNames.stream().allMatch(name -> names.findColumn(name) != FieldNames.UNKNOWN);
  }

  /**
   * A record key without a field name is the schema's key only if it equals that of the last row.
   */
  private void checkScalarKey(SourceRecord record, RowBatch output) {
    if (!needsScalarKey(record)) {
      return;
    }
    boolean hasKey;
    try {
      hasKey = keyColumns.length == 1 && hasKeyColumns(record);
    } catch (InputException e) {
      throw createScalarKeyError(String.valueOf(e.getMessage()));
    }
    if (!hasKey || !matchesScratchKey(output)) {
      throw createScalarKeyError(KEY_MISMATCH);
    }
  }

  /**
   * Otherwise a later tombstone would delete another row, once the rejected delete event is skipped
   * or compacted.
   */
  private void checkInsertedKey(SourceRecord record, RowBatch output) {
    try {
      if (keyColumns.length != 1 || !needsScalarKey(record) || !hasKeyColumns(record)) {
        return;
      }
    } catch (InputException _) {
      // A tombstone with this key is rejected too.
      return;
    }
    if (!matchesScratchKey(output)) {
      throw createScalarKeyError(KEY_MISMATCH);
    }
  }

  private boolean needsScalarKey(SourceRecord record) {
    return !options.trustsBefore()
        && keyColumns.length > 0
        && record.getKeyLength() > 0
        && !hasStringConverterKey(record)
        && !recordKeys.isStructure(record);
  }

  private boolean matchesScratchKey(RowBatch output) {
    int row = output.getRowCount() - 1;
    return Arrays.stream(keyColumns)
        .allMatch(
            column ->
                Objects.deepEquals(
                    scratch.getColumn(column).getObject(0),
                    output.getColumn(column).getObject(row)));
  }

  private static InputException createScalarKeyError(String cause) {
    return new InputException(
        cause
            + ", so the event may not identify its row; set key_format if the key is misread, as text that begins with a quote is. If the schema's key is the table's key in a form that the record's key does not keep, as with StringConverter for a date or bytea, or if events hold whole old rows, set debezium.full_before: true, which ignores such record keys");
  }

  private static InputException createKeyError() {
    return new InputException(
        "the schema's key is not within the table's key, so the event may not identify its row; set debezium.full_before: true if events hold whole old rows, as with REPLICA IDENTITY FULL");
  }

  private static void decodeValue(PayloadDecoder decoder, RowBuilder row, SourceRecord record) {
    int start = record.getValueStart();
    decoder.decodePayload(row, record.getData(), start, start + record.getValueLength());
  }

  private static PayloadDecoder createRowDecoder(
      Schema schema, RecordFormat format, String fieldName, FieldTarget row) {
    FieldTarget target = selectFields(Map.of(fieldName, row));
    int[] columns = format.getMapping().findColumns(schema, RecordFormat.EVENT_ROOT);
    if (columns.length > 0) {
      FieldTarget event =
          format
              .getMapping()
              .createTarget(schema, RecordFormat.EVENT_ROOT, columns, /* ignoresOthers= */ true);
      target = new FieldTarget.Multiple(List.of(target, event));
    }
    return format.createValueDecoder(schema, target);
  }

  static FieldTarget selectFields(Map<String, FieldTarget> fields) {
    return new FieldTarget.Container("", fields, Map.of(), /* ignoresOthers= */ true);
  }
}
