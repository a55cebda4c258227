package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.testing.KeyedTables;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.RandomChangelog.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;

/** A cluster with keyed tables, and the Flink jobs and writers that send {@link #changes} to it. */
abstract class ChangelogFixture {
  static final Set<Long> FAILING_INDEXES = ConcurrentHashMap.newKeySet();
  @AutoClose static LogFixture fixture;
  @AutoClose static PostgresServer postgres;
  static volatile List<Change> changes;
  private static int jobCount;

  final Configuration configuration = LogFixture.createFlinkConfiguration();
  KeyedTables tables;
  String jobName;

  @BeforeAll
  static void startServers() throws IOException {
    fixture = new LogFixture();
    postgres = PostgresServer.startNew();
  }

  @AfterEach
  void dropJob() {
    fixture.dropJob(jobName);
  }

  LogClient connectClient() {
    return LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
  }

  static void writeChanges(LogWriter writer, long... indexes) throws InterruptedException {
    ChangeMapper mapper = new ChangeMapper();
    for (long index : indexes) {
      long[] record = {index};
      writer.writeRow(mapper.getOperation(record), row -> mapper.setColumns(record, row));
    }
  }

  /** Serializes each cut, as writers in other processes would. */
  static List<StagedCut> stageCuts(List<LogWriter> writers)
      throws IOException, InterruptedException {
    List<StagedCut> cuts = new ArrayList<>();
    for (LogWriter writer : writers) {
      cuts.add(StagedCut.fromBytes(writer.stageCut().toBytes()));
    }
    return cuts;
  }

  static Checkpoint commitSegments(LogClient log, Checkpoint previous, LogWriter... writers)
      throws IOException, InterruptedException {
    Checkpoint checkpoint = log.createCheckpoint(previous, stageCuts(List.of(writers)));
    log.commitCheckpoint(checkpoint);
    return checkpoint;
  }

  void submitJob(long seed, List<Change> changelog, Mode... modes)
      throws IOException, SQLException {
    changes = changelog;
    FAILING_INDEXES.clear();
    tables =
        new KeyedTables(
            postgres, fixture.getDirectory(), "seed_%d_job_%d".formatted(seed, ++jobCount), modes);
    jobName = fixture.submitJob("1GiB", tables.formatJobSections(seed));
  }

  void submitShardedJob() throws IOException {
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: version, type: int64}]}
            sinks: [{name: local, type: sqlite, path: [%1$s-0.db, %1$s-1.db], table: latest, mode: upsert}]
            """
                .formatted(fixture.getNextJobName()));
  }

  boolean hasUnprovenKeyMapping() {
    return fixture.getJob(jobName).getSpec().getHasUnprovenKeyMapping();
  }

  EpochlogSink<long[]> createSink(KeySelector<long[], Long> keySelector) {
    return new EpochlogSink<>(fixture.getConfigFile(), jobName, keySelector, new ChangeMapper());
  }

  JobClient startJob(EpochlogSink<long[]> sink, long idleIndex) throws Exception {
    return startJob(records -> records.sinkTo(sink), idleIndex);
  }

  JobClient startJob(Function<DataStream<long[]>, DataStreamSink<?>> addSink, long idleIndex)
      throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    DataStream<Long> indexes = IndexSource.addSource(environment, changes.size(), idleIndex);
    addSink
        .apply(
            indexes.keyBy(index -> getId(new long[] {index}), Types.LONG).map(new RecordFactory()))
        .uid("sink");
    return environment.executeAsync();
  }

  /** Emits 100 changes for each index of the source. */
  JobClient startJobWithBatches(long idleIndex) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    IndexSource.addSource(environment, changes.size() / 100, idleIndex)
        .<Long>flatMap(
            (batch, output) ->
                LongStream.range(100 * batch, 100 * (batch + 1)).forEach(output::collect),
            Types.LONG)
        .setParallelism(1)
        .keyBy(index -> getId(new long[] {index}), Types.LONG)
        .map(new RecordFactory())
        .sinkTo(
            createSink(ChangelogFixture::getId)
                .withUpdateTimeout(Duration.ofHours(1))
                .withDeleteOnUpdateTimeout())
        .uid("sink");
    return environment.executeAsync();
  }

  void writeSequence(long recordCount, EpochlogSink<Long> sink) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    environment.fromSequence(1, recordCount).sinkTo(sink);
    environment.execute();
  }

  /** Waits until checkpoints have completed after the source has become idle at {@code index}. */
  void waitForCheckpoints(long index) {
    await().atMost(Duration.ofMinutes(2)).until(() -> IndexSource.getCheckpointedIndex() == index);
    long epoch = fixture.getJob(jobName).getCommittedEpoch();
    fixture.waitForJob(jobName, job -> job.getCommittedEpoch() > epoch + 2);
  }

  void stopForRescale(JobClient job, int parallelism) throws Exception {
    String directory = fixture.getDirectory().toUri().toString();
    configuration.setString(
        "execution.state-recovery.path",
        job.stopWithSavepoint(false, directory, SavepointFormatType.CANONICAL).get());
    configuration.setString("parallelism.default", Integer.toString(parallelism));
  }

  void assertTablesMatchModel() throws SQLException {
    fixture.waitForJob(
        jobName, job -> job.getSavedRows() >= changes.size() && job.getBacklogRows() == 0);
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(changes.size());
    tables.assertMatchModel(changes);
  }

  /** Returns an update of key 2 within one of key 1, and then a change of key 3 to key 4. */
  static List<Change> createInterleavedUpdates() {
    return List.of(
        new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
        new Change(Operation.UPDATE_BEFORE, 2, 0L, 0L, null),
        new Change(Operation.UPDATE_AFTER, 2, 1L, 5L, null),
        new Change(Operation.UPDATE_AFTER, 1, 1L, 6L, null),
        new Change(Operation.UPDATE_BEFORE, 3, 0L, 0L, null),
        new Change(Operation.UPDATE_AFTER, 4, 1L, 7L, null));
  }

  static List<Change> createUpdatesWithDeletedOldKey() {
    List<Change> updates = new ArrayList<>(createInterleavedUpdates());
    updates.set(4, new Change(Operation.DELETE, 3, 0L, 0L, null));
    return updates;
  }

  static int computeSubtask(long key) {
    return KeyGroupRangeAssignment.assignKeyToParallelOperator(key, 128, 2);
  }

  static long getId(long[] record) {
    return changes.get((int) record[0]).id();
  }

  /** Reuses one record, as Flink permits, and fails once at each of {@link #FAILING_INDEXES}. */
  static final class RecordFactory implements MapFunction<Long, long[]> {
    private static final long serialVersionUID = 1L;

    private final long[] record = new long[1];

    @Override
    public long[] map(Long index) {
      if (FAILING_INDEXES.remove(index)) {
        throw new IllegalStateException("injected fault at index " + index);
      }
      record[0] = index;
      return record;
    }
  }

  static final class RetractionMapper implements RowMapper<Long> {
    private static final long serialVersionUID = 1L;

    @Override
    public void setColumns(Long id, RowBuilder row) {
      row.setLong(0, id);
    }

    @Override
    public Operation getOperation(Long id) {
      return Operation.UPDATE_BEFORE;
    }
  }

  static final class ChangeMapper implements RowMapper<long[]> {
    private static final long serialVersionUID = 1L;

    @Override
    public void setColumns(long[] record, RowBuilder row) {
      Change change = changes.get((int) record[0]);
      row.setLong(0, change.id());
      Optional.ofNullable(change.version()).ifPresent(version -> row.setLong(1, version));
      Optional.ofNullable(change.amount()).ifPresent(amount -> row.setLong(2, amount));
      Optional.ofNullable(change.note()).ifPresent(note -> row.setString(3, note));
    }

    @Override
    public Operation getOperation(long[] record) {
      return changes.get((int) record[0]).operation();
    }
  }
}
