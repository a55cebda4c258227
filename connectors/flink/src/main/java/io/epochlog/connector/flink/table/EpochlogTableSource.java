package io.epochlog.connector.flink.table;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.connector.flink.source.EpochlogSource;
import io.epochlog.connector.flink.source.RowReader;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Reads a table through an {@link EpochlogSource}. */
record EpochlogTableSource(ReadableConfig options, RowType rowType, Reader reader)
    implements ScanTableSource {
  /** The values of {@code scan.changelog-mode}. */
  enum Mode {
    APPEND,
    UPSERT,
    RETRACT
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return switch (reader.mode()) {
      case APPEND -> ChangelogMode.insertOnly();
      case UPSERT -> ChangelogMode.upsert();
      case RETRACT -> ChangelogMode.all();
    };
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    String jobName = options.get(EpochlogTableFactory.JOB);
    String consumerName = options.get(EpochlogTableFactory.CONSUMER);
    EpochlogSource<RowData> source =
        new EpochlogSource<>(
            options.get(EpochlogTableFactory.CONFIG),
            jobName,
            consumerName,
            context.createTypeInformation(rowType),
            reader);
    // Flink refuses a plan with two equal ids, whose sources would supersede each other.
    String uid = "epochlog source %s/%s".formatted(jobName, consumerName);
    return new DataStreamScanProvider() {
      @Override
      public DataStream<RowData> produceDataStream(
          ProviderContext provider, StreamExecutionEnvironment environment) {
        return environment.fromSource(source, WatermarkStrategy.noWatermarks(), uid).uid(uid);
      }

      @Override
      public boolean isBounded() {
        return false;
      }
    };
  }

  @Override
  public DynamicTableSource copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return EpochlogTableFactory.IDENTIFIER;
  }

  /** Converts rows, and refuses those that contradict the table's declaration. */
  record Reader(List<TableColumn> columns, List<TableColumn> keyColumns, Mode mode)
      implements RowReader<RowData> {
    @Override
    public @Nullable RowData readRecord(RowBatch rows, int rowIndex) {
      RowKind kind =
          switch (rows.getOperation(rowIndex)) {
            case INSERT -> mode == Mode.UPSERT ? RowKind.UPDATE_AFTER : RowKind.INSERT;
            case UPDATE_BEFORE -> mode == Mode.UPSERT ? RowKind.DELETE : RowKind.UPDATE_BEFORE;
            case UPDATE_AFTER -> RowKind.UPDATE_AFTER;
            case DELETE -> RowKind.DELETE;
          };
      checkState(
          mode != Mode.APPEND || kind == RowKind.INSERT,
          "the log has a row of kind %s, but the table expects only inserts; declare its PRIMARY KEY, or set 'scan.changelog-mode' to 'retract'",
          kind);
      boolean needsOnlyKey = mode == Mode.UPSERT && kind == RowKind.DELETE;
      if (needsOnlyKey && isReplacedByNextRow(rows, rowIndex)) {
        return null;
      }
      GenericRowData record = new GenericRowData(kind, columns.size());
      for (TableColumn column : needsOnlyKey ? keyColumns : columns) {
        Object value = column.readValue(rows, rowIndex);
        checkState(
            value != null || column.isNullable(),
            "column %s has a null in the log; declare it without NOT NULL",
            column.name());
        record.setField(column.fieldIndex(), value);
      }
      return record;
    }

    private boolean isReplacedByNextRow(RowBatch rows, int rowIndex) {
      return rowIndex + 1 < rows.getRowCount()
          && rows.getOperation(rowIndex) == Operation.UPDATE_BEFORE
          && keyColumns.stream()
              .allMatch(
                  column ->
                      Objects.deepEquals(
                          column.readValue(rows, rowIndex), column.readValue(rows, rowIndex + 1)));
    }
  }
}
