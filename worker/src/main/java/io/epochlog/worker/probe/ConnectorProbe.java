package io.epochlog.worker.probe;

import com.google.common.base.Throwables;
import io.epochlog.client.assignment.JobSinks;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.isolation.IsolatedExecutor;
import io.epochlog.client.memory.MemoryPool;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ProbeTask;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.WriterAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and discards rows of a probe's sources, and connects to its sinks. Nothing is stored or
 * claimed. Confined to the probes' loop; connector code runs on threads of its own.
 */
final class ConnectorProbe {
  private static final String OWNER_ID = "probe";
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** A sink that is down should not keep a new process waiting. */
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration IDLE_DELAY = Duration.ofMillis(50);
  private static final long SOURCE_MEMORY_BYTES = 8 << 20;
  private static final int POLL_ROW_COUNT = 2048;
  private static final int POLL_BYTES = 256 << 10;

  private final GuardedLoop loop;
  private final NodeRuntime runtime;
  private final ConnectorThreads threads;
  private final ConnectorRegistry connectors;
  private final ProbeTask task;

  ConnectorProbe(
      GuardedLoop loop,
      NodeRuntime runtime,
      ConnectorThreads threads,
      ConnectorRegistry connectors,
      ProbeTask task) {
    this.loop = loop;
    this.runtime = runtime;
    this.threads = threads;
    this.connectors = connectors;
    this.task = task;
  }

  /** Completes on the loop with the error of a connector, or with an empty string. */
  CompletableFuture<String> checkConnectors() {
    Optional<String> refusal = threads.findRefusal(OWNER_ID);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    return CompletableFuture.allOf(
            Stream.concat(
                    task.getSourcesList().stream().map(this::checkSource),
                    task.getSinksList().stream().map(this::checkSink))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, failure) ->
                failure == null
                    ? ""
                    : String.valueOf(Throwables.getRootCause(failure).getMessage()));
  }

  private CompletableFuture<?> checkSink(ReaderAssignment assignment) {
    return runIsolated(
        executor ->
            executor.submitCall(
                () -> {
                  JobSinks.createSink(connectors, assignment)
                      .checkAccess(assignment.getShardIndex());
                  return true;
                }),
        () -> true);
  }

  private CompletableFuture<?> checkSource(WriterAssignment assignment) {
    SourceCheck check = new SourceCheck(assignment);
    return runIsolated(check::pollUntilDone, check::closeReader);
  }

  private Duration getTimeout() {
    return task.hasLoad() ? WARM_UP_TIMEOUT : TIMEOUT;
  }

  private CompletableFuture<?> runIsolated(
      Function<IsolatedExecutor, CompletableFuture<?>> calls, Callable<?> cleanup) {
    IsolatedExecutor executor =
        new IsolatedExecutor(
            loop,
            "probe-connector",
            name -> threads.watchExecutor(OWNER_ID, runtime.createExecutor(name, 1)),
            failure -> new IOException(ConnectorFailures.describeRedacted(failure)));
    ScheduledTask watchdog =
        loop.schedule(
            getTimeout(),
            () ->
                executor.abandonCall(
                    new TimeoutException("the connector has not answered"), cleanup));
    return calls
        .apply(executor)
        .whenComplete(
            (_, _) -> {
              watchdog.cancel();
              if (!executor.isAbandoned()) {
                executor.submitCall(cleanup);
              }
              executor.close();
            });
  }

  /** Polls one source. An idle source passes if it reports no error for half of the timeout. */
  private final class SourceCheck {
    private final WriterAssignment assignment;
    private final long endNanos = loop.getNanoTime() + getTimeout().toNanos() / 2;

    private @Nullable SourceReader reader;
    private int remainingRowCount = POLL_ROW_COUNT;

    SourceCheck(WriterAssignment assignment) {
      this.assignment = assignment;
    }

    CompletableFuture<Integer> pollUntilDone(IsolatedExecutor executor) {
      return executor
          .submitCall(this::pollRows)
          .thenCompose(
              rowCount -> {
                remainingRowCount -= rowCount;
                CompletableFuture<Integer> delay = new CompletableFuture<>();
                loop.schedule(
                    rowCount < POLL_ROW_COUNT / 4 ? IDLE_DELAY : Duration.ZERO,
                    () -> delay.complete(rowCount));
                return delay.thenCompose(
                    _ ->
                        remainingRowCount <= 0 || loop.getNanoTime() - endNanos > 0
                            ? delay
                            : pollUntilDone(executor));
              });
    }

    boolean closeReader() {
      if (reader != null) {
        reader.close();
      }
      return true;
    }

    private int pollRows() throws IOException {
      if (reader == null) {
        reader = createReader();
      }
      RowBatch rows = new RowBatch(Schemas.fromMessage(assignment.getJob().getSchema()));
      reader.pollRows(rows, POLL_ROW_COUNT, POLL_BYTES);
      for (SplitError error : reader.getErrors()) {
        if (!error.inputRejected()) {
          throw new IOException(error.message());
        }
      }
      return rows.getRowCount();
    }

    private SourceReader createReader() {
      Source source = JobSources.createSource(connectors, assignment);
      source.setMemoryAccount(new MemoryPool(SOURCE_MEMORY_BYTES, loop::getNanoTime).openAccount());
      return source.createReader(
          assignment.getSplitsList().stream()
              .map(
                  split ->
                      new Split(
                          split.getSplitId(),
                          VnodeRanges.fromMessage(split.getVnodes()),
                          split.getOffset()))
              .toList());
    }
  }
}
