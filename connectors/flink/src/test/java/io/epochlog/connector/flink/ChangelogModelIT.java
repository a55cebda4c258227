package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.core.row.Operation;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends changelogs through Flink into each keyed mode, and compares whole tables with a model. A
 * record is an array that holds an index into {@link #changes}.
 */
@Timeout(300)
class ChangelogModelIT extends ChangelogFixture {
  static LongStream listSeeds() {
    return RandomChangelog.listSeeds(2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("oldest-flink")
  void tablesMatchTheModelThroughFailuresAndARescale(long seed) throws Exception {
    submitJob(seed, RandomChangelog.generateWithRetractions(seed, 9000), Mode.values());
    // The changelog has key changes beside other unpaired UPDATE_AFTER records.
    runWithFailuresAndARescale(
        seed, records -> records, createSink(ChangelogFixture::getId).withDeleteOnUpdateTimeout());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tablesMatchTheModelWithDefaultOptionsIfKeyChangesDelete(long seed) throws Exception {
    submitJob(
        seed, RandomChangelog.generateWithRetractions(seed, 9000, Operation.DELETE), Mode.values());
    runWithFailuresAndARescale(seed, records -> records, createSink(ChangelogFixture::getId));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("oldest-flink")
  void lambdaMapperKeepsTheKindsOfRows(long seed) throws Exception {
    submitJob(
        seed, RandomChangelog.generateWithRetractions(seed, 9000, Operation.DELETE), Mode.values());
    runWithFailuresAndARescale(
        seed,
        records ->
            records.map(record -> Row.ofKind(getKind(record), record[0]), Types.ROW(Types.LONG)),
        createLambdaSink(row -> row.<Long>getFieldAs(0)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("oldest-flink")
  void lambdaMapperKeepsTheKindsOfRowData(long seed) throws Exception {
    submitJob(
        seed, RandomChangelog.generateWithRetractions(seed, 9000, Operation.DELETE), Mode.values());
    runWithFailuresAndARescale(
        seed,
        records ->
            records.<RowData>map(
                record -> GenericRowData.ofKind(getKind(record), record[0]),
                InternalTypeInfo.ofFields(new BigIntType())),
        createLambdaSink(row -> row.getLong(0)));
  }

  private static RowKind getKind(long[] record) {
    return RowKind.valueOf(new ChangeMapper().getOperation(record).name());
  }

  private <T> EpochlogSink<T> createLambdaSink(SerializableFunction<T, Long> getIndex) {
    return new EpochlogSink<>(
        fixture.getConfigFile(),
        jobName,
        (KeySelector<T, Long>) record -> getId(new long[] {getIndex.apply(record)}),
        (record, row) -> new ChangeMapper().setColumns(new long[] {getIndex.apply(record)}, row));
  }

  private <T> void runWithFailuresAndARescale(
      long seed,
      Function<DataStream<long[]>, DataStream<T>> convertRecords,
      EpochlogSink<T> baseSink)
      throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    for (String key :
        List.of(
            "execution.checkpointing.unaligned.enabled",
            "pipeline.object-reuse",
            "pipeline.operator-chaining.enabled")) {
      configuration.setString(key, Boolean.toString(random.nextBoolean()));
    }
    EpochlogSink<T> sink = random.nextBoolean() ? baseSink.withPartitionedInput() : baseSink;
    int stopIndex = random.nextInt(3000, 6000);
    FAILING_INDEXES.add(random.nextLong(stopIndex));
    FAILING_INDEXES.add(random.nextLong(stopIndex, changes.size()));

    JobClient first = startJob(records -> convertRecords.apply(records).sinkTo(sink), stopIndex);
    await().atMost(Duration.ofMinutes(2)).until(() -> FAILING_INDEXES.size() == 1);
    waitForCheckpoints(stopIndex);
    stopForRescale(first, random.nextBoolean() ? 1 : 3);
    startJob(records -> convertRecords.apply(records).sinkTo(sink), Long.MAX_VALUE)
        .getJobExecutionResult()
        .get();

    assertThat(FAILING_INDEXES).isEmpty();
    assertThat(hasUnprovenKeyMapping()).isFalse();
    assertTablesMatchModel();
  }
}
