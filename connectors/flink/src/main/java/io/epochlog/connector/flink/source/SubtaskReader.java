package io.epochlog.connector.flink.source;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.jspecify.annotations.Nullable;

/**
 * Emits one subtask's vnodes. A fetch thread polls the {@link LogReader}, so that neither a large
 * epoch nor a slow blob node delays a checkpoint.
 */
final class SubtaskReader<T> implements SourceReader<T, ReadProgress> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int QUEUE_CAPACITY = 4;
  private static final int MAX_CHUNK_ROW_COUNT = 4096;

  /** What the fetch thread passes to the task thread. */
  private interface Step<T> {
    /** Emits at most one record or update, and returns whether the step is complete. */
    boolean runStep(ReaderOutput<T> output);
  }

  private final SourceReaderContext context;
  private final ReaderConfig config;
  private final RowReader<T> rowReader;
  private final @Nullable UpdateResolver<T> resolver;
  private final BlockingQueue<Step<T>> steps = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final ExecutorService fetchThread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("epochlog-fetch").setDaemon(true).build());
  private volatile CompletableFuture<Void> availability = new CompletableFuture<>();
  private volatile @Nullable LogReader reader;
  private volatile boolean hasCheckpoints = true;
  private final SubtaskEnd end = new SubtaskEnd(this::sendEndEvent);

  // The remaining fields are confined to the task thread.
  private final NavigableMap<Long, Barrier> barriersByCheckpointId = new TreeMap<>();

  /** The state until the reader is open. */
  private List<ReadProgress> restored = List.of();

  private @Nullable Step<T> currentStep;
  private @Nullable Barrier lastBarrier;
  private @Nullable RecordEmitter<T> emitter;
  private @Nullable SubtaskWatermarks<T> watermarks;
  private long lastCheckpointId;

  /** Flink creates an output with its own watermarks for each. */
  private List<String> restoredSplitIds = List.of();

  SubtaskReader(
      SourceReaderContext context,
      ReaderConfig config,
      RowReader<T> rowReader,
      @Nullable UpdateResolver<T> resolver) {
    this.resolver = resolver;
    this.context = context;
    this.config = config;
    this.rowReader = rowReader;
  }

  /** Flink calls this once, before {@link #start}. The enumerator assigns no splits. */
  @Override
  public void addSplits(List<ReadProgress> splits) {
    restored = List.copyOf(splits);
    restoredSplitIds = splits.stream().map(ReadProgress::splitId).toList();
  }

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void start() {
    context.sendSourceEventToCoordinator(new ProgressList(restored));
  }

  @Override
  public void handleSourceEvents(SourceEvent event) {
    if (event instanceof WatermarkEvent.Grant grant) {
      requireNonNull(watermarks).handleGrant(grant);
      availability.complete(null);
    } else if (event instanceof EndEvent endEvent) {
      end.handleEvent(endEvent);
    } else if (event instanceof CheckpointsDisabled) {
      hasCheckpoints = false;
    } else {
      restored = ((ProgressList) event).entries();
      List<String> positions = restored.stream().map(ReadProgress::position).toList();
      fetchThread.execute(() -> fetchRows(positions));
    }
  }

  @Override
  public InputStatus pollNext(ReaderOutput<T> output) {
    if (watermarks == null) {
      for (String splitId : restoredSplitIds) {
        output.createOutputForSplit(splitId);
        output.releaseOutputForSplit(splitId);
      }
      watermarks = WatermarkHook.installWatermarks(context, output);
      watermarks.passCheckpoint(lastCheckpointId);
    }
    if (watermarks.exceedsMaxDrift()) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    Step<T> step = currentStep != null ? currentStep : steps.poll();
    if (step != null) {
      currentStep = step.runStep(output) ? null : step;
      return InputStatus.MORE_AVAILABLE;
    }
    return watermarks.canEnd() ? InputStatus.END_OF_INPUT : InputStatus.NOTHING_AVAILABLE;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    if (availability.isDone()) {
      availability = new CompletableFuture<>();
    }
    if (watermarks == null
        || (!watermarks.exceedsMaxDrift()
            && (currentStep != null || !steps.isEmpty() || watermarks.canEnd()))) {
      availability.complete(null);
    }
    return availability;
  }

  @Override
  public List<ReadProgress> snapshotState(long checkpointId) {
    passCheckpoint(checkpointId);
    if (lastBarrier == null) {
      return restored;
    }
    barriersByCheckpointId.put(checkpointId, lastBarrier);
    return List.of(requireNonNull(emitter).getProgress(lastBarrier.getPosition()));
  }

  /**
   * Waits for the commit, because Flink discards a subtask's state once it has finished. A restore
   * then starts its vnodes at that commit.
   */
  @Override
  public void notifyCheckpointComplete(long checkpointId) {
    Barrier barrier = barriersByCheckpointId.get(checkpointId);
    barriersByCheckpointId.headMap(checkpointId, /* inclusive= */ true).clear();
    if (barrier != null) {
      requireNonNull(reader).commitBarrier(barrier);
    }
  }

  @Override
  public void notifyCheckpointAborted(long checkpointId) {
    passCheckpoint(checkpointId);
  }

  @Override
  public void close() {
    fetchThread.shutdownNow();
    Uninterruptibles.awaitTerminationUninterruptibly(fetchThread);
    LogReader open = reader;
    if (open != null) {
      open.close();
    }
  }

  private void fetchRows(List<String> positions) {
    try {
      LogReader open = openReader(positions);
      reader = open;
      verifyQuery(open);
      addStep(
          output -> {
            verifyRestoredRows(open);
            emitter =
                new RecordEmitter<>(
                    record -> emitRecord(record, output), resolver, open.getVnodes(), restored);
            passBarrier(open.getStart());
            restored = List.of();
            return true;
          });
      LogReader.Handler handler = new StepCreator();
      end.admitBarrier(open.getStart().getEpoch());
      while (!fetchThread.isShutdown() && !end.hasEnded()) {
        open.findEndEpoch().ifPresent(end::proposeEnd);
        if (!open.pollRows(POLL_TIMEOUT, handler) && !hasCheckpoints) {
          verifyNoWaitForCommit(open);
        }
      }
      addAction(() -> requireNonNull(watermarks).beginEnding());
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | Error failure) {
      addAction(
          () -> {
            throw failure;
          });
    }
  }

  private void passCheckpoint(long checkpointId) {
    lastCheckpointId = Math.max(lastCheckpointId, checkpointId);
    if (watermarks != null) {
      watermarks.passCheckpoint(lastCheckpointId);
    }
  }

  private void emitRecord(T record, ReaderOutput<T> output) {
    requireNonNull(watermarks).beginRecord();
    output.collect(record);
  }

  private void passBarrier(Barrier barrier) {
    requireNonNull(emitter).endEpoch();
    requireNonNull(watermarks).endEpoch(barrier.getEpoch());
    lastBarrier = barrier;
  }

  private LogReader openReader(List<String> positions) throws InterruptedException {
    try {
      return LogReader.open(config.withPositions(positions));
    } catch (IllegalArgumentException refusal) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "the source cannot read consumer %s: %s. Restore the newest checkpoint or savepoint, and give each source its own consumer"
                  .formatted(config.consumerName(), refusal.getMessage())));
    }
  }

  /** The consumer's query may have changed since the job was planned. */
  private void verifyQuery(LogReader open) {
    try {
      rowReader.verifyQuery(open.getQuery());
    } catch (RuntimeException refusal) {
      throw new SuppressRestartsException(refusal);
    }
  }

  private void verifyNoWaitForCommit(LogReader open) {
    if (open.isWaitingAtOrderBarrier()) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "keys may change their vnodes at this point of the log, so the subtasks of consumer %s continue only once all have committed it, which takes a checkpoint; enable checkpoints, or set the source's parallelism to 1"
                  .formatted(config.consumerName())));
    }
  }

  /** The event follows the rows that are queued. */
  private void sendEndEvent(EndEvent event) {
    addAction(() -> context.sendSourceEventToCoordinator(event));
  }

  private void verifyRestoredRows(LogReader open) {
    for (ReadProgress entry : restored) {
      for (int index = 0; index < entry.nextSequences().size(); index++) {
        int vnode = entry.firstVnode() + index;
        if (open.getVnodes().contains(vnode)
            && open.hasLostRows(entry.position(), vnode, entry.nextSequences().get(index))) {
          throw new SuppressRestartsException(
              new IllegalStateException(
                  "the state of consumer %s has rows of vnode %d from checkpoints that the coordinators have lost; restore a savepoint that is not later than the coordinators' backup, or rebuild the output with a new consumer"
                      .formatted(config.consumerName(), vnode)));
        }
      }
    }
  }

  private void addAction(Runnable action) {
    addStep(
        output -> {
          action.run();
          return true;
        });
  }

  private void addStep(Step<T> step) {
    try {
      if (!fetchThread.isShutdown()) {
        steps.put(step);
        availability.complete(null);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** Queues what the fetch thread reads, up to the end that the subtasks have agreed on. */
  private final class StepCreator implements LogReader.Handler {
    @Override
    public void handleRows(RowBatch rows) {
      if (end.admitRows(rows.getEpoch().value())) {
        for (int from = 0; from < rows.getRowCount(); from += MAX_CHUNK_ROW_COUNT) {
          addStep(new Chunk(rows, from, Math.min(from + MAX_CHUNK_ROW_COUNT, rows.getRowCount())));
        }
      }
    }

    @Override
    public void handleBarrier(Barrier barrier) {
      if (end.admitBarrier(barrier.getEpoch())) {
        addAction(() -> passBarrier(barrier));
      }
    }
  }

  /** Consecutive rows, which the fetch thread converts and the task thread emits. */
  private final class Chunk implements Step<T> {
    private final List<@Nullable T> records;
    private final int[] vnodes;
    private final long[] sequences;
    private final byte[] operationCodes;
    private final Barrier barrier = requireNonNull(reader).getBarrierBeforeRows();
    private int index;

    Chunk(RowBatch rows, int fromRow, int toRow) {
      vnodes = Arrays.copyOfRange(rows.getVnodes(), fromRow, toRow);
      sequences = Arrays.copyOfRange(rows.getSequences(), fromRow, toRow);
      operationCodes = Arrays.copyOfRange(rows.getOperationCodes(), fromRow, toRow);
      records = new ArrayList<>(vnodes.length);
      for (int row = fromRow; row < toRow; row++) {
        records.add(rowReader.readRecord(rows, row));
      }
    }

    @Override
    public boolean runStep(ReaderOutput<T> output) {
      T record = records.get(index);
      if (record != null) {
        lastBarrier = barrier;
        requireNonNull(emitter)
            .addRecord(
                record,
                vnodes[index],
                sequences[index],
                operationCodes[index] == Operation.UPDATE_BEFORE.getCode());
      }
      return ++index == vnodes.length;
    }
  }
}
