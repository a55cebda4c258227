package io.epochlog.connector.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.util.Collector;

/** Stores rows as the SQL sink of release 0.4.0 does. */
final class PositionalRowStore extends KeyedProcessFunction<Integer, RowData, RowData> {
  static final TypeInformation<RowData> TYPE =
      InternalTypeInfo.ofFields(new BigIntType(false), new BigIntType(), new BigIntType());
  private static final long serialVersionUID = 1L;

  private transient ValueState<List<RowData>> rows;

  @Override
  public void open(OpenContext context) {
    rows =
        getRuntimeContext().getState(new ValueStateDescriptor<>("current-rows", Types.LIST(TYPE)));
  }

  @Override
  public void processElement(RowData row, Context context, Collector<RowData> output)
      throws IOException {
    rows.update(new ArrayList<>(List.of(row)));
    output.collect(row);
  }
}
