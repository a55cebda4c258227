package io.epochlog.connector.flink.table;

import io.epochlog.connector.flink.HeldRows;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.state.KeyedStateStore;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.KeyedStateBackend;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/**
 * The current row of each key, in Flink's keyed state. The values are stored by the log's columns,
 * so a restored table may reorder its columns or have more.
 */
final class CurrentRows {
  /**
   * A key's row.
   *
   * @param mayPrecedeRetraction whether the row's kind permits a later retraction of an earlier row
   * @param replacedRows the key's earlier rows whose retractions have not arrived, oldest first
   */
  record Entry(RowData row, boolean mayPrecedeRetraction, List<RowData> replacedRows) {}

  private final TableKey key;
  private final TableMapper mapper;
  private final HeldRows<RowData> codec;

  /** The encoded entry of each key that has the current hash code. */
  private final ValueState<List<Tuple3<byte[], Boolean, List<byte[]>>>> state;

  /** For each retracted key that has the current hash code, an encoded row with only that key. */
  private final ValueState<List<byte[]>> retractedKeys;

  CurrentRows(KeyedStateStore store, Schema schema, TableKey key, TableMapper mapper) {
    this.key = key;
    this.mapper = mapper;
    codec = new HeldRows<>(schema, mapper);
    retractedKeys =
        store.getState(
            new ValueStateDescriptor<>(
                "retracted-keys",
                Types.LIST(PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO)));
    state =
        store.getState(
            new ValueStateDescriptor<>(
                "current-values",
                Types.LIST(
                    Types.<Tuple3<byte[], Boolean, List<byte[]>>>TUPLE(
                        PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO,
                        Types.BOOLEAN,
                        Types.LIST(PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO)))));
  }

  /** Converts the state of release 0.4.0, which has the values by the table's field indexes. */
  void migrateRows(KeyedStateBackend<?> backend, TypeSerializer<RowData> serializer)
      throws Exception {
    backend.applyToAllKeys(
        VoidNamespace.INSTANCE,
        VoidNamespaceSerializer.INSTANCE,
        new ValueStateDescriptor<>("current-rows", new ListSerializer<>(serializer)),
        (hashCode, former) -> {
          for (RowData row : former.value()) {
            addEntry(new Entry(row, /* mayPrecedeRetraction= */ false, List.of()));
          }
          former.clear();
        });
  }

  /** Removes and returns the entry that has the key of {@code record}. */
  @Nullable Entry removeEntry(RowData record) throws IOException {
    List<Tuple3<byte[], Boolean, List<byte[]>>> entries =
        Objects.requireNonNullElse(state.value(), List.of());
    for (int index = 0; index < entries.size(); index++) {
      RowData row = decodeRow(entries.get(index).f0);
      if (key.hasSameKey(row, record)) {
        Tuple3<byte[], Boolean, List<byte[]>> entry = entries.remove(index);
        state.update(entries.isEmpty() ? null : entries);
        return new Entry(row, entry.f1, entry.f2.stream().map(this::decodeRow).toList());
      }
    }
    return null;
  }

  /** Adds an entry for a key that has none. */
  void addEntry(Entry entry) throws IOException {
    List<Tuple3<byte[], Boolean, List<byte[]>>> entries =
        Objects.requireNonNullElseGet(state.value(), () -> new ArrayList<>(1));
    List<byte[]> replacedRows = new ArrayList<>(entry.replacedRows().size());
    entry.replacedRows().forEach(row -> replacedRows.add(codec.encodeValues(row)));
    entries.add(
        Tuple3.of(codec.encodeValues(entry.row()), entry.mayPrecedeRetraction(), replacedRows));
    state.update(entries);
  }

  /** Records that the key of {@code record} was retracted, and returns whether that is new. */
  boolean addRetractedKey(RowData record) throws IOException {
    List<byte[]> keys =
        Objects.requireNonNullElseGet(retractedKeys.value(), () -> new ArrayList<>(1));
    for (byte[] values : keys) {
      if (key.hasSameKey(decodeRow(values), record)) {
        return false;
      }
    }
    GenericRowData keyRow = new GenericRowData(record.getArity());
    GenericRowData values = (GenericRowData) normalizeRow(record);
    for (TableColumn column : key.columns()) {
      keyRow.setField(column.fieldIndex(), values.getField(column.fieldIndex()));
    }
    keys.add(codec.encodeValues(keyRow));
    retractedKeys.update(keys);
    return true;
  }

  /** Returns a copy that equals a row of {@link #removeEntry} exactly if their values are equal. */
  RowData normalizeRow(RowData record) {
    return decodeRow(codec.encodeValues(record));
  }

  private RowData decodeRow(byte[] values) {
    return mapper.readRecord(codec.decodeValues(values), 0);
  }
}
