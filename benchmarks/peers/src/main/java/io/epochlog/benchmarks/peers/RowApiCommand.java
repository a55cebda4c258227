package io.epochlog.benchmarks.peers;

import com.google.common.base.Preconditions;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Times rounds in which threads write card events with one call for each row, at saturation, and
 * every row is read back and hashed. The CPU time is that of this process and of all servers.
 */
abstract class RowApiCommand implements Callable<Integer> {
  private static final Duration TASK_TIMEOUT = Duration.ofMinutes(5);

  @Option(names = "--threads", description = "Writers, and readers.")
  int threadCount = 3;

  @Option(names = "--rows", description = "The rows of each thread in a round.")
  long rowsPerThread = 5_000_000;

  @Option(names = "--rounds", description = "Measured rounds, after --warm-up-rounds.")
  private int roundCount = 3;

  @Option(names = "--warm-up-rounds", description = "Unmeasured rounds.")
  private int warmUpRoundCount = 2;

  @Option(
      names = "--read-columns",
      paramLabel = "N",
      description = "Measure only the read, of at most the first N columns.")
  int readColumnCount;

  @Option(names = "--seed", description = "Selects the rows.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--dir", description = "Where to put the run's temporary directory.")
  private @Nullable Path parentDirectory;

  /** The work of one thread, which returns a checksum. */
  interface ThreadTask {
    long runTask(int threadIndex) throws Exception;
  }

  abstract List<ProcessHandle> startServers(TemporaryCluster temporary) throws Exception;

  abstract void createLog(String name, InputRows input) throws Exception;

  /** Writes every row. Split N of {@code input} belongs to thread N. */
  abstract void writeRows(String name, InputRows input) throws Exception;

  /** Returns once every row has been read. */
  abstract void readRows(String name, InputRows input) throws Exception;

  /** Throws if the rows that were read differ from {@code input}, and deletes the log. */
  abstract void verifyAndDropLog(String name, InputRows input) throws Exception;

  @Override
  public final Integer call() throws Exception {
    InputRows input =
        InputRows.ofGenerator(
            new RowGenerator(
                GeneratorOptions.createUnlimited(seed, RowShape.CARD_EVENT), threadCount));
    List<Long> rates = new ArrayList<>();
    try (TemporaryCluster temporary =
        new TemporaryCluster(parentDirectory, "epochlog-peer-", PeerCommand::printNotice)) {
      List<ProcessHandle> servers = startServers(temporary);
      List<ProcessHandle> client = List.of(ProcessHandle.current());
      long rowCount = rowsPerThread * threadCount;
      for (int round = 0; round < warmUpRoundCount + roundCount; round++) {
        String name = "round" + round;
        createLog(name, input);
        if (isReadMeasurement()) {
          writeRows(name, input);
        }
        long clientNanos = -sumCpuNanos(client);
        long serverNanos = -sumCpuNanos(servers);
        if (!isReadMeasurement()) {
          writeRows(name, input);
        }
        readRows(name, input);
        clientNanos += sumCpuNanos(client);
        serverNanos += sumCpuNanos(servers);
        verifyAndDropLog(name, input);
        rates.add(Math.round(1e9 * (double) rowCount / (double) (clientNanos + serverNanos)));
        System.err.printf(
            "%s: client %d ns per row, servers %d ns%n",
            name, clientNanos / rowCount, serverNanos / rowCount);
      }
      servers.forEach(ProcessHandle::destroyForcibly);
      servers.forEach(server -> server.onExit().join());
      temporary.markSucceeded();
    }
    System.out.printf(
        "{\"verified\":true,\"rows_per_core_second\":%s,\"seed\":%d}%n",
        rates.subList(warmUpRoundCount, rates.size()), seed);
    return 0;
  }

  final boolean isReadMeasurement() {
    return readColumnCount > 0;
  }

  final List<Column> listReadColumns(InputRows input) {
    return input.generator().getSchema().columns().stream()
        .limit(isReadMeasurement() ? readColumnCount : Long.MAX_VALUE)
        .toList();
  }

  final Kind[] listReadKinds(InputRows input) {
    return listReadColumns(input).stream().map(column -> column.type().kind()).toArray(Kind[]::new);
  }

  /** Throws unless {@code checksum} is the sum of the hashes of all rows of {@code input}. */
  final void verifyChecksum(String name, InputRows input, long checksum)
      throws ExecutionException, InterruptedException {
    Kind[] kinds = listReadKinds(input);
    long expectedChecksum =
        sumOverThreads(
            index -> {
              FlussRow row = new FlussRow(input);
              AtomicLong sum = new AtomicLong();
              row.visitRows(
                  input, index, rowsPerThread, () -> sum.addAndGet(RowHashes.hashRow(kinds, row)));
              return sum.get();
            });
    Preconditions.checkState(
        checksum == expectedChecksum,
        "%s: expected checksum %s, but got %s",
        name,
        expectedChecksum,
        checksum);
  }

  final long sumOverThreads(ThreadTask task) throws ExecutionException, InterruptedException {
    List<Callable<Long>> calls =
        IntStream.range(0, threadCount)
            .<Callable<Long>>mapToObj(index -> () -> task.runTask(index))
            .toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      long sum = 0;
      for (Future<Long> result :
          threads.invokeAll(calls, TASK_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        sum += result.get();
      }
      return sum;
    }
  }

  private static long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
