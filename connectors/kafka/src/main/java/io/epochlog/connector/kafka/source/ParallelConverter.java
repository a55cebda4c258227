package io.epochlog.connector.kafka.source;

import com.google.common.util.concurrent.Futures;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts the next chunks of a partition on further cores, once its reader cannot keep up. A
 * result has one row for each of a chunk's first records. It is only a cache of the conversion: the
 * reader still checks each row, and decides every other record. Confined to the partition's reader.
 */
final class ParallelConverter {
  /** With this many, the reader's checks and encoding are the limit. */
  private static final int MAX_CHUNK_COUNT = 5;

  /** The surplus of chunks with a queued successor at which the reader counts as saturated. */
  static final int MIN_BACKLOG_SCORE = 16;

  /** A fetch has about four chunks of one partition, which alone are no backlog. */
  private static final int DRAINED_PENALTY = 4;

  private static final int MAX_RESULT_BYTES = 512 << 10;

  /**
   * One for each result of this process, which no memory account covers. The reader and the fetch
   * thread need two cores.
   */
  static final Semaphore PROCESS_PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors() > 2 ? 8 : 0);

  private final Schema schema;
  private final int partition;
  private final VnodeRange vnodes;
  private final Supplier<RecordConverter> converterFactory;
  private final Semaphore permits;
  private final Queue<RecordConverter> idleConverters = new ConcurrentLinkedQueue<>();

  /** In the order of the queue. Each holds a permit. */
  private final Deque<Conversion> conversions = new ArrayDeque<>();

  private int backlogScore;

  private record Conversion(RecordChunk chunk, FutureTask<RowBatch> task) {}

  /** The conversion of a record must not depend on earlier records. */
  ParallelConverter(
      Schema schema,
      int partition,
      VnodeRange vnodes,
      Supplier<RecordConverter> converterFactory,
      Semaphore permits) {
    this.schema = schema;
    this.partition = partition;
    this.vnodes = vnodes;
    this.converterFactory = converterFactory;
    this.permits = permits;
  }

  /** Returns the rows of {@code chunk}, which is the first of the queue, if it was converted. */
  @Nullable RowBatch findRows(RecordChunk chunk) {
    Conversion first = conversions.peekFirst();
    if (first == null || !first.chunk().equals(chunk)) {
      return null;
    }
    // This does nothing if another thread has started the task.
    first.task().run();
    return Futures.getUnchecked(first.task());
  }

  /**
   * Records that the reader has finished {@code chunk}.
   *
   * @param laterChunks returns at most so many queued chunks after the one that the reader takes
   *     next
   */
  void finishChunk(
      RecordChunk chunk, boolean hasSuccessor, IntFunction<List<RecordChunk>> laterChunks) {
    if (!conversions.isEmpty() && conversions.getFirst().chunk().equals(chunk)) {
      conversions.removeFirst();
      permits.release();
    }
    backlogScore =
        Math.clamp(backlogScore + (hasSuccessor ? 1 : -DRAINED_PENALTY), 0, 4 * MIN_BACKLOG_SCORE);
    if (backlogScore < MIN_BACKLOG_SCORE || permits.availablePermits() == 0) {
      return;
    }
    List<RecordChunk> later = laterChunks.apply(MAX_CHUNK_COUNT);
    int startIndex = conversions.isEmpty() ? 0 : later.indexOf(conversions.getLast().chunk()) + 1;
    for (RecordChunk next : later.subList(startIndex, later.size())) {
      if (next.getData().length > MAX_RESULT_BYTES || !permits.tryAcquire()) {
        return;
      }
      FutureTask<RowBatch> task = new FutureTask<>(() -> convertChunk(next));
      conversions.add(new Conversion(next, task));
      Thread.startVirtualThread(task);
    }
  }

  /** Discards all results. */
  void cancelConversions() {
    conversions.forEach(conversion -> conversion.task().cancel(false));
    permits.release(conversions.size());
    conversions.clear();
    idleConverters.clear();
    backlogScore = 0;
  }

  private RowBatch convertChunk(RecordChunk chunk) {
    RecordConverter idle = idleConverters.poll();
    RecordConverter converter = idle != null ? idle : converterFactory.get();
    RunCutter runs = new RunCutter(converter, vnodes);
    RowBatch rows = new RowBatch(schema);
    int maxCount =
        Math.min(chunk.getRecordCount(), MAX_RESULT_BYTES / rows.getFixedMemoryBytesPerRow());
    rows.reserveRows(maxCount);
    try {
      while (rows.getRowCount() < maxCount && rows.getValueBytes() < MAX_RESULT_BYTES) {
        int index = rows.getRowCount();
        if (runs.appendRun(chunk, index, maxCount, rows, MAX_RESULT_BYTES) == 0
            && !converter.tryAppendInsert(partition, chunk, index, rows, vnodes)) {
          break;
        }
      }
    } catch (InputException | DecoderUnavailableException _) {
      // The reader converts that record again, and handles the failure.
    }
    idleConverters.add(converter);
    return rows;
  }
}
