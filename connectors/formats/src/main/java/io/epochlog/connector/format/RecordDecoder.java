package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts records to rows. Each method throws {@link InputException} if the record is malformed or
 * does not fit the schema, or {@link DecoderUnavailableException}, and then appends no row. Not
 * thread-safe.
 */
public final class RecordDecoder {
  private final Schema schema;
  private final RecordFormat format;
  private final FieldTarget target;
  private final MetadataColumns metadata;
  private final PayloadDecoder values;
  private final PlaceholderCheck placeholders;
  private final KeyHasher keyHasher;
  private final int[] keyIndexes;
  private final @Nullable ChangeEventDecoder changeEvents;

  /** The key columns that the mapping takes from the value. */
  private final int[] valueKeyColumns;

  private @Nullable KeyDecoder tombstoneKeys;

  /** Creates a decoder. The format must have passed {@link RecordFormat#checkJob}. */
  public RecordDecoder(Schema schema, RecordFormat format) {
    this.schema = schema;
    this.format = format;
    FieldMapping mapping = format.getMapping();
    target = mapping.createTarget(schema, FieldPath.VALUE_ROOT);
    metadata = new MetadataColumns(schema, format);
    values = format.createValueDecoder(schema, target);
    placeholders = new PlaceholderCheck(schema, format);
    keyHasher = new KeyHasher(schema);
    keyIndexes = schema.getKeyIndexes();
    valueKeyColumns = format.findKeyColumns(schema, FieldPath.VALUE_ROOT);
    changeEvents =
        format.hasChangeEvents()
            ? new ChangeEventDecoder(schema, format, metadata, placeholders, valueKeyColumns)
            : null;
  }

  /** Returns whether the record has no value, or one that encodes null. */
  public boolean isTombstone(SourceRecord record) {
    checkSize(record.getValueLength());
    int start = record.getValueStart();
    return record.getValueLength() < 0
        || values.isNull(record.getData(), start, start + record.getValueLength());
  }

  /** Appends the row of a record that has a value, or two rows if it changes a row's key. */
  public void appendValue(SourceRecord record, RowBatch output, VnodeRange vnodes) {
    checkSize(record.getValueLength());
    if (changeEvents == null) {
      appendInsert(record, output, vnodes);
    } else {
      changeEvents.appendRows(record, output, vnodes);
    }
  }

  /** Returns false if {@link #appendRun} never appends a row. */
  public boolean supportsRuns() {
    return changeEvents == null && metadata.isEmpty() && !placeholders.hasFieldsToCheck();
  }

  /**
   * Appends the rows of the first values of {@code run}, as {@link #appendValue} would, and returns
   * their number. It throws nothing, and leaves the next value to the methods for one record.
   */
  public int appendRun(PayloadRun run, RowBatch output, VnodeRange vnodes) {
    if (!supportsRuns()) {
      return 0;
    }
    int firstRow = output.reserveRows(run.getCount());
    run.loadValues();
    values.decodeRun(run, output);
    for (int keyIndex : keyIndexes) {
      ColumnVector key = output.getColumn(keyIndex);
      for (int index = 0; key.mayHaveNulls() && index < run.getCount(); index++) {
        if (key.isNull(firstRow + index)) {
          run.endRun(index);
        }
      }
    }
    UnavailableValues unavailableValues = format.getDebezium().unavailableValues();
    int endRow = unavailableValues.findPlaceholderRow(output, firstRow, firstRow + run.getCount());
    for (int row = firstRow; row < endRow; row++) {
      output.getVnodes()[row] = keyHasher.computeVnode(output, row, vnodes);
    }
    Arrays.fill(output.getOperationCodes(), firstRow, endRow, Operation.INSERT.getCode());
    Arrays.fill(output.getSequences(), firstRow, endRow, 0);
    output.commitRows(endRow - firstRow);
    return endRow - firstRow;
  }

  /** Returns null unless the record is a change event with a new row. */
  public @Nullable EventFields findEventFields(SourceRecord record) {
    return changeEvents == null || isTombstone(record)
        ? null
        : changeEvents.findEventFields(record);
  }

  /** Appends an insert of the plain JSON object {@code json}, in place of the record's value. */
  public void appendReplacement(
      SourceRecord record, byte[] json, RowBatch output, VnodeRange vnodes) {
    checkSize(json.length);
    new ReplacementDecoder(schema, format, metadata).appendRow(record, json, output, vnodes);
  }

  /** Appends the deletion of a tombstone's key. */
  public void appendDeletion(SourceRecord record, RowBatch output, VnodeRange vnodes) {
    if (changeEvents != null && !changeEvents.hasRowKey(record)) {
      // The delete event that precedes it has deleted the row.
      return;
    }
    if (record.getKeyLength() <= 0) {
      throw new InputException("the tombstone's key: it is missing, so there is no row to delete");
    }
    if (tombstoneKeys == null) {
      tombstoneKeys = KeyDecoder.createForValueFields(schema, format, target, valueKeyColumns);
    }
    RowBuilder row = output.beginRow();
    try {
      if (valueKeyColumns.length > 0 || schema.key().isEmpty()) {
        tombstoneKeys.decodeKey(row, record);
      }
      metadata.setColumns(row, record);
      row.endRow(Operation.DELETE, vnodes);
      if (changeEvents != null) {
        changeEvents.handleTombstone(record, output);
      }
    } catch (InputException | InvalidValueException e) {
      throw new InputException("the tombstone's key: " + e.getMessage());
    }
  }

  /** Debezium's placeholders also occur here, after a transform has flattened its events. */
  private void appendInsert(SourceRecord record, RowBatch output, VnodeRange vnodes) {
    int start = record.getValueStart();
    int end = start + record.getValueLength();
    int rowIndex = output.getRowCount();
    RowBuilder row = output.beginRow();
    try {
      values.decodePayload(row, record.getData(), start, end);
      metadata.setColumns(row, record);
      row.endRow(Operation.INSERT, vnodes);
      format.getDebezium().unavailableValues().checkRow(output, rowIndex);
      if (placeholders.hasFieldsToCheck() && mayBeFromConnect(record.getData(), start, end)) {
        placeholders.checkRecord(record);
      }
    } catch (InputException | InvalidValueException e) {
      output.removeRows(rowIndex, output.getRowCount());
      throw new InputException(String.valueOf(e.getMessage()));
    }
  }

  /** Plain JSON does not name its writer, and a search is cheaper than a second decoding. */
  private boolean mayBeFromConnect(byte[] data, int start, int end) {
    return format.hasEnvelope()
        || (format.getValueFormat() == RecordFormat.ValueFormat.JSON
            ? format.getDebezium().unavailableValues().mayHavePlaceholder(data, start, end)
            : values.isFromConnect(data, start, end));
  }

  private static void checkSize(int valueBytes) {
    if (valueBytes > JsonObjectParser.MAX_TEXT_BYTES) {
      throw new InputException(
          "the record has %d bytes; the limit is %d"
              .formatted(valueBytes, JsonObjectParser.MAX_TEXT_BYTES));
    }
  }
}
