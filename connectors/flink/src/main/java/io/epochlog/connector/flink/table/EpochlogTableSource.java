package io.epochlog.connector.flink.table;

import io.epochlog.connector.flink.source.EpochlogSource;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;

/** Reads a table through an {@link EpochlogSource}, and leaves its watermarks to the planner. */
sealed class EpochlogTableSource implements ScanTableSource permits WatermarkedTableSource {
  /** The values of {@code scan.changelog-mode}. */
  enum Mode {
    APPEND,
    UPSERT,
    RETRACT
  }

  final ReadableConfig options;
  final RowType rowType;
  final TableReader reader;

  EpochlogTableSource(ReadableConfig options, RowType rowType, TableReader reader) {
    this.options = options;
    this.rowType = rowType;
    this.reader = reader;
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
                context.<RowData>createTypeInformation(rowType),
                reader)
            .withUpdateResolver(reader);
    // Flink refuses a plan with two equal ids, whose sources would supersede each other.
    String uid = "epochlog source %s/%s".formatted(jobName, consumerName);
    return new DataStreamScanProvider() {
      @Override
      public DataStream<RowData> produceDataStream(
          ProviderContext provider, StreamExecutionEnvironment environment) {
        return environment.fromSource(source, getWatermarkStrategy(), uid).uid(uid);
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

  WatermarkStrategy<RowData> getWatermarkStrategy() {
    return WatermarkStrategy.noWatermarks();
  }
}
