package io.epochlog.connector.flink;

import java.io.IOException;
import java.util.Objects;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** A keyed job that emits (account, id, the account's count so far) for each id. */
public final class CountingJob {
  private static final int ACCOUNT_COUNT = 1000;

  private CountingJob() {}

  /** Takes the configuration file, the job name, the row count and the rows per second. */
  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    countEvents(environment, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]))
        .sinkTo(createSink(arguments[0], arguments[1]))
        .uid("epochlog");
    environment.execute();
  }

  static EpochlogSink<long[]> createSink(String configFile, String jobName) {
    return new EpochlogSink<>(
        configFile,
        jobName,
        (KeySelector<long[], Long>) event -> event[0],
        (event, row) -> row.setLong(0, event[0]).setLong(1, event[1]).setLong(2, event[2]));
  }

  static DataStream<long[]> countEvents(
      StreamExecutionEnvironment environment, long rowCount, long rowsPerSecond) {
    DataGeneratorSource<Long> ids =
        new DataGeneratorSource<>(
            id -> id, rowCount, RateLimiterStrategy.perSecond((double) rowsPerSecond), Types.LONG);
    return environment
        .fromSource(ids, WatermarkStrategy.noWatermarks(), "ids")
        .uid("ids")
        .setParallelism(1)
        .keyBy(CountingJob::getAccount)
        .map(new RunningCount())
        .uid("count");
  }

  /** A quarter of the ids belong to one account. */
  private static long getAccount(long id) {
    return id % 4 == 0 ? 0 : id % ACCOUNT_COUNT;
  }

  private static final class RunningCount extends RichMapFunction<Long, long[]> {
    private static final long serialVersionUID = 1L;

    @Override
    public long[] map(Long id) throws IOException {
      ValueState<Long> count =
          getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.LONG));
      count.update(Objects.requireNonNullElse(count.value(), 0L) + 1);
      return new long[] {getAccount(id), id, count.value()};
    }
  }
}
