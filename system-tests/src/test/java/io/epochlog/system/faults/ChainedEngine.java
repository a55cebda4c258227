package io.epochlog.system.faults;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.client.embedded.VnodeMapper;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.JobStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An application with its own checkpoints, which crashes at each step of them and restarts with
 * another number of writers. The writers of a crashed attempt stay open during the next one.
 */
final class ChainedEngine implements RecordedSource {
  private static final int MAX_WRITER_COUNT = 6;
  private static final int MAX_CHECKPOINTS_PER_ATTEMPT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The steps of a checkpoint, in order. */
  private enum Step {
    WRITE,
    STAGE,
    STORE,
    COMMIT
  }

  private record Task(VnodeRange vnodes, SourceReader reader, LogWriter writer) {}

  private final ClusterConfig cluster;
  private final Duration checkpointInterval;
  private final boolean usesLibraryMapping;
  private final ChainedInput input;
  private final RandomGenerator random = new SplittableRandom(1);
  private final Deque<Task> openTasks = new ArrayDeque<>();
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> running = completedFuture(null);
  private @Nullable Checkpoint stored;

  ChainedEngine(
      ClusterConfig cluster,
      long rowsPerSecond,
      Duration checkpointInterval,
      boolean usesLibraryMapping) {
    this.cluster = cluster;
    this.checkpointInterval = checkpointInterval;
    this.usesLibraryMapping = usesLibraryMapping;
    this.input = new ChainedInput(RecordedJob.VNODE_COUNT, rowsPerSecond);
  }

  @Override
  public String formatJobFields() {
    return "type: external";
  }

  @Override
  public void startInput() {
    running = executor.submit(this::runUntilShutdown);
  }

  @Override
  public JobStatus finishInput(JobControl job) throws ExecutionException, InterruptedException {
    executor.shutdown();
    job.waitForJob("the engine's last checkpoint", _ -> running.isDone());
    running.get();
    return job.waitForExactDelivery(input.countStoredRows());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Void runUntilShutdown() throws InterruptedException {
    try (LogClient log =
        LogClient.connect(cluster, RecordedJob.NAME, LogClient.DEFAULT_TIMEOUT, "engine")) {
      stored = log.getInitialCheckpoint();
      try {
        while (!executor.isShutdown()) {
          try {
            runAttempt(
                log,
                random.nextInt(MAX_CHECKPOINTS_PER_ATTEMPT),
                Step.values()[random.nextInt(Step.values().length)]);
          } catch (RpcException failure) {
            RecordedJob.printEvent("the engine restarts after: " + failure.getMessage());
            Polling.sleepFor(checkpointInterval);
          }
        }
        // This extends each chain from its stored offset, which verifies that offset.
        runAttempt(log, 0, Step.COMMIT);
      } finally {
        closeOldestTasks(openTasks.size());
      }
    } catch (RuntimeException failure) {
      // The run would otherwise show only a timeout.
      RecordedJob.printEvent("the engine has failed: " + failure);
      throw failure;
    }
    return null;
  }

  /** Takes {@code checkpointCount} checkpoints, and one more that ends after {@code lastStep}. */
  private void runAttempt(LogClient log, int checkpointCount, Step lastStep)
      throws InterruptedException {
    log.restoreCheckpoint(requireNonNull(stored));
    int crashedTaskCount = openTasks.size();
    List<Task> tasks = new ArrayList<>();
    int writerCount = random.nextInt(1, MAX_WRITER_COUNT + 1);
    for (int index = 0; index < writerCount; index++) {
      VnodeRange vnodes = log.getVnodes().getPart(index, writerCount);
      tasks.add(new Task(vnodes, input.openReader(vnodes), log.openWriter(vnodes)));
      openTasks.add(tasks.getLast());
    }
    for (int index = 0; index < checkpointCount; index++) {
      boolean isDeclined = random.nextInt(5) == 0;
      runCheckpoint(log, tasks, isDeclined ? Step.STAGE : Step.COMMIT);
    }
    runCheckpoint(log, tasks, lastStep);
    closeOldestTasks(crashedTaskCount);
  }

  private void runCheckpoint(LogClient log, List<Task> tasks, Step lastStep)
      throws InterruptedException {
    VnodeMapper mapper = log.createVnodeMapper();
    long deadlineNanos = System.nanoTime() + checkpointInterval.toNanos();
    do {
      for (Task task : tasks) {
        writeRows(ChainedInput.pollRows(task.reader()), tasks, mapper);
      }
      Thread.sleep(POLL_INTERVAL);
    } while (System.nanoTime() - deadlineNanos < 0);
    if (lastStep == Step.WRITE) {
      return;
    }
    List<StagedCut> cuts = new ArrayList<>();
    for (Task task : tasks) {
      cuts.add(task.writer().stageCut());
    }
    if (lastStep == Step.STAGE) {
      return;
    }
    stored = log.createCheckpoint(requireNonNull(stored), cuts);
    tasks.forEach(task -> input.storeOffsets(task.reader()));
    if (lastStep == Step.COMMIT) {
      log.commitCheckpoint(stored);
    }
  }

  /** Writes each chain to the vnode with its number, unless {@code usesLibraryMapping} is true. */
  private void writeRows(RowBatch rows, List<Task> tasks, VnodeMapper mapper)
      throws InterruptedException {
    for (int index = 0; index < rows.getRowCount(); index++) {
      int row = index;
      int vnode =
          usesLibraryMapping
              ? mapper.computeVnode(key -> key.setLong(0, rows.getColumn(0).getLong(row)))
              : rows.getVnode(row);
      Task owner =
          tasks.stream().filter(task -> task.vnodes().contains(vnode)).findFirst().orElseThrow();
      owner
          .writer()
          .writeRow(
              Operation.INSERT,
              vnode,
              output -> {
                for (int column = 0; column < 4; column++) {
                  output.setLong(column, rows.getColumn(column).getLong(row));
                }
                output.setString(4, rows.getColumn(4).getString(row));
              });
    }
  }

  private void closeOldestTasks(int count) {
    for (int index = 0; index < count; index++) {
      openTasks.remove().writer().close();
    }
  }
}
