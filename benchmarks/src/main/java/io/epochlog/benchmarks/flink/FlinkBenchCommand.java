package io.epochlog.benchmarks.flink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.core.row.Operation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.AbstractCheckpointStats;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures one target, with Flink in this JVM and the store in processes of its own. */
@Command(
    name = "run-flink",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs a keyed Flink job with a checkpoint each second, and prints one line.")
public final class FlinkBenchCommand implements Callable<Integer> {
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final LongAdder WRITTEN_ROWS = new LongAdder();

  private enum Mode {
    EPOCHLOG,
    KAFKA,
    DISCARD,
    BARE
  }

  @Parameters(
      description =
          "epochlog or kafka; discard is the job without a store, and bare is LogWriter without Flink.")
  private Mode mode = Mode.EPOCHLOG;

  @Option(names = "--parallelism", description = "Subtasks, or threads for bare.")
  private int parallelism = 2;

  @Option(names = "--rate", description = "Flink's limit in rows per second; 0 is none.")
  private long rowsPerSecond = 0;

  @Option(names = "--warm-up", description = "Seconds before the measurement.")
  private int warmUpSeconds = 15;

  @Option(names = "--duration", description = "Seconds of measurement.")
  private int durationSeconds = 20;

  @Option(names = "--dir", description = "Where the store keeps its data.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  private volatile long startMillis;
  private String rates = "";

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FlinkBenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (mode == Mode.DISCARD) {
      printResult(runJob(new DiscardingSink<>()), WRITTEN_ROWS.sum());
      return 0;
    }
    try (Target target =
        mode == Mode.KAFKA ? new KafkaTarget(directory) : new EpochlogTarget(directory)) {
      List<Long> checkpointMillis =
          mode == Mode.BARE ? runBareWriters((EpochlogTarget) target) : runJob(target.createSink());
      long committedRows = target.countCommittedRows();
      printResult(checkpointMillis, committedRows);
      return committedRows == WRITTEN_ROWS.sum() ? 0 : 1;
    }
  }

  /** Returns the durations of the checkpoints that were triggered during the measurement. */
  private List<Long> runJob(Sink<Payment> sink) throws Exception {
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "rest.bind-port",
                "0",
                "web.checkpoints.history",
                "10000",
                "pipeline.object-reuse",
                "true",
                "restart-strategy.type",
                "none",
                "execution.checkpointing.storage",
                "filesystem",
                "execution.checkpointing.dir",
                Files.createTempDirectory(directory, "checkpoints").toUri().toString()));
    StreamExecutionEnvironment environment =
        new StreamExecutionEnvironment(configuration)
            .setParallelism(parallelism)
            .enableCheckpointing(CHECKPOINT_INTERVAL.toMillis());
    RateLimiterStrategy limit =
        rowsPerSecond == 0
            ? RateLimiterStrategy.noOp()
            : RateLimiterStrategy.perSecond((double) rowsPerSecond);
    environment
        .fromSource(
            new DataGeneratorSource<>(id -> id, Long.MAX_VALUE, limit, Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "ids")
        .keyBy(Payment::computeCard)
        .map(new RunningTotal())
        .sinkTo(sink);
    try (MiniCluster flink =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(parallelism)
                .build())) {
      flink.start();
      JobID job = flink.submitJob(environment.getStreamGraph().getJobGraph()).get().getJobID();
      // The job never ends by itself, so a result at this point is a failure.
      CompletableFuture.anyOf(
              CompletableFuture.runAsync(this::measureRates),
              flink
                  .requestJobResult(job)
                  .thenAccept(
                      result -> {
                        throw new IllegalStateException(
                            "the job ended", result.getSerializedThrowable().orElse(null));
                      }))
          .get();
      List<Long> checkpointMillis =
          requireNonNull(flink.getArchivedExecutionGraph(job).get().getCheckpointStatsSnapshot())
              .getHistory()
              .getCheckpoints()
              .stream()
              .filter(
                  checkpoint ->
                      checkpoint.getStatus().isCompleted()
                          && checkpoint.getTriggerTimestamp() >= startMillis)
              .map(AbstractCheckpointStats::getEndToEndDuration)
              .toList();
      flink
          .stopWithSavepoint(
              job,
              configuration.get(CheckpointingOptions.CHECKPOINTS_DIRECTORY),
              false,
              SavepointFormatType.CANONICAL)
          .get();
      return checkpointMillis;
    } finally {
      MoreFiles.deleteRecursively(
          Path.of(URI.create(configuration.get(CheckpointingOptions.CHECKPOINTS_DIRECTORY))),
          RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Writes the same rows with no source, shuffle or keyed state. */
  private List<Long> runBareWriters(EpochlogTarget target) throws Exception {
    try (LogClient log = target.connect();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<LogWriter> writers =
          IntStream.range(0, parallelism)
              .mapToObj(index -> log.openWriter(log.getVnodes().getPart(index, parallelism)))
              .toList();
      Future<?> measurement = threads.submit(this::measureRates);
      Checkpoint last = log.getInitialCheckpoint();
      List<Long> checkpointMillis = new ArrayList<>();
      while (!measurement.isDone()) {
        long barrierMillis = System.currentTimeMillis() + CHECKPOINT_INTERVAL.toMillis();
        List<Future<StagedCut>> cuts =
            threads.invokeAll(
                Lists.transform(writers, writer -> () -> writeUntil(writer, barrierMillis)));
        if (startMillis > 0) {
          checkpointMillis.add(System.currentTimeMillis() - barrierMillis);
        }
        last = log.createCheckpoint(last, Lists.transform(cuts, Future::resultNow));
        log.commitCheckpoint(last);
      }
      writers.forEach(LogWriter::close);
      return checkpointMillis;
    }
  }

  private static StagedCut writeUntil(LogWriter writer, long barrierMillis)
      throws InterruptedException {
    int groupSize = 1000;
    while (System.currentTimeMillis() < barrierMillis) {
      long firstId = WRITTEN_ROWS.sum();
      for (long id = firstId; id < firstId + groupSize; id++) {
        writer.writeRow(Operation.INSERT, Payment.create(id, id)::setColumns);
      }
      WRITTEN_ROWS.add(groupSize);
    }
    return writer.stageCut();
  }

  private void measureRates() {
    while (WRITTEN_ROWS.sum() == 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(warmUpSeconds));
    long firstRows = WRITTEN_ROWS.sum();
    double firstCoreSeconds = sumCoreSeconds();
    startMillis = System.currentTimeMillis();
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(durationSeconds));
    double rowCount = (double) (WRITTEN_ROWS.sum() - firstRows);
    rates =
        "%,.0f rows/s, %,.0f rows/core-s"
            .formatted(
                rowCount * 1000 / (System.currentTimeMillis() - startMillis),
                rowCount / (sumCoreSeconds() - firstCoreSeconds));
  }

  /** Counts this process and the store's. */
  private static double sumCoreSeconds() {
    return Stream.concat(Stream.of(ProcessHandle.current()), ProcessHandle.current().descendants())
        .mapToDouble(
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0)
        .sum();
  }

  private void printResult(List<Long> checkpointMillis, long committedRows) {
    System.out.printf(
        "%s: %s; %d checkpoints, median %.0f ms, max %d ms; %,d of %,d rows committed%n",
        mode.name().toLowerCase(Locale.ROOT),
        rates,
        checkpointMillis.size(),
        Quantiles.median().compute(checkpointMillis),
        Collections.max(checkpointMillis),
        committedRows,
        WRITTEN_ROWS.sum());
  }

  private static final class RunningTotal extends RichMapFunction<Long, Payment> {
    private static final long serialVersionUID = 1L;

    private transient @Nullable ValueState<Long> total;

    @Override
    public void open(OpenContext context) {
      total = getRuntimeContext().getState(new ValueStateDescriptor<>("total", Types.LONG));
    }

    @Override
    public Payment map(Long id) throws IOException {
      ValueState<Long> state = requireNonNull(total);
      Payment payment = Payment.create(id, Objects.requireNonNullElse(state.value(), 0L));
      state.update(payment.totalCents());
      WRITTEN_ROWS.increment();
      return payment;
    }
  }
}
