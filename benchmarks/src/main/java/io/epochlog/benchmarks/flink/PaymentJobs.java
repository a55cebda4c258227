package io.epochlog.benchmarks.flink;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.AbstractCheckpointStats;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.jspecify.annotations.Nullable;

/** A Flink cluster in this JVM that runs the benchmark's job: a running total for each card. */
final class PaymentJobs implements AutoCloseable {
  static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  /** The rows that were passed to a sink. It is exact while no job runs. */
  static final LongAdder WRITTEN_ROWS = new LongAdder();

  private final int parallelism;
  private final Path checkpointDirectory;
  private final Configuration configuration;
  private final MiniCluster flink;

  PaymentJobs(Path directory, int parallelism) throws Exception {
    this.parallelism = parallelism;
    checkpointDirectory = Files.createTempDirectory(directory, "checkpoints");
    configuration =
        Configuration.fromMap(
            Map.ofEntries(
                Map.entry("rest.bind-port", "0"),
                Map.entry("web.checkpoints.history", "10000"),
                Map.entry("pipeline.object-reuse", "true"),
                Map.entry("restart-strategy.type", "none"),
                Map.entry("execution.checkpointing.storage", "filesystem"),
                Map.entry("execution.checkpointing.dir", checkpointDirectory.toUri().toString())));
    flink =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(parallelism)
                .build());
    flink.start();
  }

  /** Starts a job of {@code rowCount} rows. A {@code rowsPerSecond} of 0 sets no limit. */
  JobID submitJob(Consumer<DataStream<Payment>> addSink, long rowCount, long rowsPerSecond)
      throws Exception {
    StreamExecutionEnvironment environment =
        new StreamExecutionEnvironment(configuration)
            .setParallelism(parallelism)
            .enableCheckpointing(CHECKPOINT_INTERVAL.toMillis());
    RateLimiterStrategy limit =
        rowsPerSecond == 0
            ? RateLimiterStrategy.noOp()
            : RateLimiterStrategy.perSecond((double) rowsPerSecond);
    addSink.accept(
        environment
            .fromSource(
                new DataGeneratorSource<>(id -> id, rowCount, limit, Types.LONG),
                WatermarkStrategy.noWatermarks(),
                "ids")
            .keyBy(Payment::computeCard)
            .map(new RunningTotal()));
    return flink.submitJob(environment.getStreamGraph().getJobGraph()).get().getJobID();
  }

  /** Returns a future that completes when the job ends, and fails if the job does. */
  CompletableFuture<Void> requestCompletion(JobID job) {
    return flink
        .requestJobResult(job)
        .thenAccept(
            result -> {
              if (!result.isSuccess()) {
                throw new IllegalStateException(
                    "job " + job + " failed", result.getSerializedThrowable().orElse(null));
              }
            });
  }

  /** Returns the durations of the completed checkpoints from {@code startMillis} on. */
  List<Long> listCheckpointMillis(JobID job, long startMillis) throws Exception {
    return requireNonNull(flink.getArchivedExecutionGraph(job).get().getCheckpointStatsSnapshot())
        .getHistory()
        .getCheckpoints()
        .stream()
        .filter(
            checkpoint ->
                checkpoint.getStatus().isCompleted()
                    && checkpoint.getTriggerTimestamp() >= startMillis)
        .map(AbstractCheckpointStats::getEndToEndDuration)
        .toList();
  }

  /** Ends the job with a savepoint, which commits all its rows. */
  void stopJob(JobID job) throws Exception {
    flink
        .stopWithSavepoint(
            job, checkpointDirectory.toUri().toString(), false, SavepointFormatType.CANONICAL)
        .get();
  }

  @Override
  public void close() throws IOException {
    flink.closeAsync().join();
    MoreFiles.deleteRecursively(checkpointDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static final class RunningTotal extends RichMapFunction<Long, Payment> {
    private static final long serialVersionUID = 1L;

    /** An atomic update for each row would be a memory fence in the measured loop. */
    private static final int MAX_UNCOUNTED_ROWS = 1024;

    private transient @Nullable ValueState<Long> total;
    private transient int uncountedRows;

    @Override
    public void open(OpenContext context) {
      total = getRuntimeContext().getState(new ValueStateDescriptor<>("total", Types.LONG));
    }

    @Override
    public Payment map(Long id) throws IOException {
      ValueState<Long> state = requireNonNull(total);
      Payment payment = Payment.create(id, Objects.requireNonNullElse(state.value(), 0L));
      state.update(payment.totalCents());
      if (++uncountedRows == MAX_UNCOUNTED_ROWS) {
        countRows();
      }
      return payment;
    }

    @Override
    public void close() {
      countRows();
    }

    private void countRows() {
      WRITTEN_ROWS.add(uncountedRows);
      uncountedRows = 0;
    }
  }
}
