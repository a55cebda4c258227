package io.epochlog.benchmarks.flink;

import static io.epochlog.benchmarks.flink.PaymentJobs.CHECKPOINT_INTERVAL;
import static io.epochlog.benchmarks.flink.PaymentJobs.WRITTEN_ROWS;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.core.row.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.streaming.api.datastream.DataStream;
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
  private enum Mode {
    EPOCHLOG,
    SHUFFLED,
    SQL,
    KAFKA,
    DISCARD,
    BARE
  }

  @Parameters(
      description =
          "epochlog or kafka; shuffled is epochlog with its own shuffle, sql is the SQL sink, discard is the job with a sink that only reads each field, and bare is LogWriter without Flink.")
  private Mode mode = Mode.EPOCHLOG;

  @Option(names = "--parallelism", description = "Subtasks, or threads for bare.")
  private int parallelism = 2;

  @Option(names = "--rate", description = "Flink's limit in rows per second; 0 is none.")
  private long rowsPerSecond = 0;

  @Option(
      names = "--rows",
      description = "Repeats a bounded job of this many rows; 0 runs one unbounded job.")
  private long jobRowCount = 0;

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
      printResult(runFlink(payments -> payments.sinkTo(new ChecksumSink())), WRITTEN_ROWS.sum());
      return 0;
    }
    try (Target target =
        mode == Mode.KAFKA ? new KafkaTarget(directory) : new EpochlogTarget(directory)) {
      List<Long> durationMillis =
          switch (mode) {
            case BARE -> runBareWriters((EpochlogTarget) target);
            case SQL -> runFlink(((EpochlogTarget) target)::addSqlSink);
            case SHUFFLED ->
                runFlink(
                    payments -> payments.sinkTo(((EpochlogTarget) target).createShuffledSink()));
            default -> runFlink(payments -> payments.sinkTo(target.createSink()));
          };
      long committedRows = target.countCommittedRows();
      printResult(durationMillis, committedRows);
      return committedRows == WRITTEN_ROWS.sum() ? 0 : 1;
    }
  }

  /** Returns the durations of the checkpoints that were triggered during the measurement. */
  private List<Long> runJob(Consumer<DataStream<Payment>> sink) throws Exception {
    try (PaymentJobs jobs = new PaymentJobs(directory, parallelism)) {
      JobID job = jobs.submitJob(sink, Long.MAX_VALUE, rowsPerSecond);
      // The job never ends by itself, so a result at this point is a failure.
      CompletableFuture.anyOf(
              CompletableFuture.runAsync(this::measureRates), jobs.requestCompletion(job))
          .get();
      List<Long> checkpointMillis = jobs.listCheckpointMillis(job, startMillis);
      jobs.stopJob(job);
      return checkpointMillis;
    }
  }

  /** Returns the time of each bounded job after the warm-up, from its submission to its end. */
  private List<Long> runBoundedJobs(Consumer<DataStream<Payment>> sink) throws Exception {
    try (PaymentJobs jobs = new PaymentJobs(directory, parallelism)) {
      Future<?> measurement = CompletableFuture.runAsync(this::measureRates);
      List<Long> jobMillis = new ArrayList<>();
      while (!measurement.isDone() || jobMillis.isEmpty()) {
        long submitMillis = System.currentTimeMillis();
        boolean isMeasured = startMillis > 0;
        jobs.requestCompletion(jobs.submitJob(sink, jobRowCount, rowsPerSecond)).get();
        if (isMeasured) {
          jobMillis.add(System.currentTimeMillis() - submitMillis);
        }
      }
      return jobMillis;
    }
  }

  private List<Long> runFlink(Consumer<DataStream<Payment>> sink) throws Exception {
    return jobRowCount == 0 ? runJob(sink) : runBoundedJobs(sink);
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

  private void printResult(List<Long> durationMillis, long committedRows) {
    System.out.printf(
        "%s: %s; %d %s, median %.0f ms, max %d ms; %,d of %,d rows committed%n",
        mode.name().toLowerCase(Locale.ROOT),
        rates,
        durationMillis.size(),
        jobRowCount == 0 || mode == Mode.BARE ? "checkpoints" : "jobs",
        Quantiles.median().compute(durationMillis),
        Collections.max(durationMillis),
        committedRows,
        WRITTEN_ROWS.sum());
  }
}
