package io.epochlog.connector.flink.table;

import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkGeneratorSupplier;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.abilities.SupportsWatermarkPushDown;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** Assigns a table's watermarks in the source, where they advance only between epochs. */
final class WatermarkedTableSource extends EpochlogTableSource
    implements SupportsWatermarkPushDown {
  private WatermarkStrategy<RowData> strategy = WatermarkStrategy.noWatermarks();

  WatermarkedTableSource(ReadableConfig options, RowType rowType, TableReader reader) {
    super(options, rowType, reader);
  }

  /**
   * Omits the alignment parameters. Subtasks wait for each other at an order barrier and at the end
   * of the input, so pausing one until another's watermark advances would deadlock them.
   */
  @Override
  public void applyWatermark(WatermarkStrategy<RowData> declared) {
    strategy =
        WatermarkStrategy.forGenerator(
                reader.mode() == Mode.UPSERT ? new UpsertStrategy(declared) : declared)
            .withTimestampAssigner(declared);
  }

  @Override
  public DynamicTableSource copy() {
    WatermarkedTableSource copy = new WatermarkedTableSource(options, rowType, reader);
    copy.strategy = strategy;
    return copy;
  }

  @Override
  WatermarkStrategy<RowData> getWatermarkStrategy() {
    return strategy;
  }

  /** Skips deletes, which have only their key. */
  private record UpsertStrategy(WatermarkStrategy<RowData> declared)
      implements WatermarkStrategy<RowData> {
    @Override
    public WatermarkGenerator<RowData> createWatermarkGenerator(
        WatermarkGeneratorSupplier.Context context) {
      WatermarkGenerator<RowData> generator = declared.createWatermarkGenerator(context);
      return new WatermarkGenerator<>() {
        @Override
        public void onEvent(RowData record, long timestamp, WatermarkOutput output) {
          if (record.getRowKind() != RowKind.DELETE) {
            generator.onEvent(record, timestamp, output);
          }
        }

        @Override
        public void onPeriodicEmit(WatermarkOutput output) {
          generator.onPeriodicEmit(output);
        }
      };
    }
  }
}
