package io.epochlog.connector.flink.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * Turns an upsert stream into a changelog in which each update and delete retracts the whole former
 * row. A grouped sink needs that, and may be added after the rows are written.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open before any other method.
final class RetractionGenerator extends KeyedProcessFunction<Integer, RowData, RowData> {
  private static final long serialVersionUID = 1L;

  private final TableKey key;
  private final TypeInformation<RowData> type;
  private transient TypeSerializer<RowData> serializer;

  /** The current row of each key that has this hash code. */
  private transient ValueState<List<RowData>> currentRows;

  RetractionGenerator(TableKey key, TypeInformation<RowData> type) {
    this.key = key;
    this.type = type;
  }

  @Override
  public void open(OpenContext context) {
    serializer = getRuntimeContext().createSerializer(type);
    currentRows =
        getRuntimeContext().getState(new ValueStateDescriptor<>("current-rows", Types.LIST(type)));
  }

  @Override
  public void processElement(RowData record, Context context, Collector<RowData> output)
      throws IOException {
    List<RowData> rows =
        Objects.requireNonNullElseGet(currentRows.value(), () -> new ArrayList<>(1));
    RowKind kind = record.getRowKind();
    RowData former = removeRow(rows, record);
    if (former != null) {
      former.setRowKind(kind == RowKind.DELETE ? RowKind.DELETE : RowKind.UPDATE_BEFORE);
      output.collect(former);
    }
    if (kind == RowKind.INSERT || kind == RowKind.UPDATE_AFTER) {
      RowData current = serializer.copy(record);
      current.setRowKind(former == null ? kind : RowKind.UPDATE_AFTER);
      rows.add(current);
      output.collect(current);
    }
    currentRows.update(rows.isEmpty() ? null : rows);
  }

  private @Nullable RowData removeRow(List<RowData> rows, RowData record) {
    for (int index = 0; index < rows.size(); index++) {
      if (key.hasSameKey(rows.get(index), record)) {
        return rows.remove(index);
      }
    }
    return null;
  }
}
