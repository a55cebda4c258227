package io.epochlog.connector.file;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.file.SplitReader.Outcome;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Reads an actor's files one after another, so that at most one is open. */
final class FileSourceReader implements SourceReader {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Bounds the time of a poll among many tiny files. */
  private static final int MAX_FILES_PER_POLL = 64;

  /** The time after which a poll leaves the other finished files to the next one. */
  private static final long CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A worker may sleep 500 ms after a brief poll without rows, so single steps would crawl. */
  private static final long PREPARATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<SplitReader> splits;
  private final Deque<SplitReader> pendingSplits = new ArrayDeque<>();
  private final List<SplitReader> stoppedSplits = new ArrayList<>();
  private final Deque<SplitReader> finishedSplits = new ArrayDeque<>();
  private final ReaderMemory memory;
  private Runnable inputListener = () -> {};
  private long lastRetryNanos = System.nanoTime();

  /** Whether all finished files were checked for changes after the last one finished. */
  private boolean endChecked;

  FileSourceReader(
      FileOptions options, Schema schema, List<Split> assignedSplits, MemoryAccount account) {
    memory = new ReaderMemory(account);
    splits =
        assignedSplits.stream()
            .map(split -> new SplitReader(split, options, schema, memory))
            .toList();
    splits.forEach(split -> (split.isFinished() ? finishedSplits : pendingSplits).add(split));
  }

  @Override
  public void setInputListener(Runnable listener) {
    inputListener = listener;
  }

  @Override
  public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
    resumeStoppedSplits();
    int rowCountLimit = IntMath.saturatedAdd(output.getRowCount(), maxRowCount);
    long valueBytesLimit = LongMath.saturatedAdd(output.getValueBytes(), Math.max(1, maxBytes));
    int initialRowCount = output.getRowCount();
    for (int count = 0;
        count < MAX_FILES_PER_POLL && !pendingSplits.isEmpty() && memory.tryAcquire();
        count++) {
      Outcome outcome = readSplit(pendingSplits.getFirst(), output, rowCountLimit, valueBytesLimit);
      if (outcome == Outcome.MORE_AVAILABLE) {
        break;
      }
      (outcome == Outcome.FINISHED ? finishedSplits : stoppedSplits)
          .add(pendingSplits.removeFirst());
      memory.shrinkReservation();
      endChecked = false;
    }
    if (pendingSplits.isEmpty()) {
      memory.releaseAll();
    } else if (output.getRowCount() == initialRowCount && memory.tryAcquire()) {
      // A scan, blank lines and empty files yield no rows, but the reader is not idle.
      inputListener.run();
    }
    if (getUnfinishedSplitCount() == 0 && !endChecked) {
      endChecked = true;
      reopenChangedFiles(Long.MAX_VALUE);
    }
  }

  private Outcome readSplit(
      SplitReader split, RowBatch output, int rowCountLimit, long valueBytesLimit) {
    boolean wasPreparing = split.isPreparing();
    long startNanos = System.nanoTime();
    Outcome outcome;
    do {
      outcome = split.readRows(output, rowCountLimit, valueBytesLimit);
    } while (wasPreparing
        && outcome == Outcome.MORE_AVAILABLE
        && split.isPreparing()
        && System.nanoTime() - startNanos < PREPARATION_TIMEOUT_NANOS
        && memory.tryAcquire());
    return outcome;
  }

  @Override
  public Map<String, ByteString> getOffsets() {
    Map<String, ByteString> offsets = LinkedHashMap.newLinkedHashMap(splits.size());
    splits.forEach(split -> offsets.put(split.getId(), split.getOffset()));
    return offsets;
  }

  @Override
  public int getUnfinishedSplitCount() {
    return pendingSplits.size() + stoppedSplits.size();
  }

  @Override
  public boolean canReopenSplits() {
    return true;
  }

  @Override
  public List<SplitError> getErrors() {
    return splits.stream().map(SplitReader::getError).filter(Objects::nonNull).toList();
  }

  @Override
  public void close() {
    splits.forEach(SplitReader::closeFile);
    memory.releaseAll();
  }

  /** Checks the finished files in rotation, each at most once. */
  private void reopenChangedFiles(long timeoutNanos) {
    long startNanos = System.nanoTime();
    for (int count = finishedSplits.size(); count > 0; count--) {
      SplitReader split = finishedSplits.removeFirst();
      (split.hasChangedAfterEnd() ? pendingSplits : finishedSplits).add(split);
      if (System.nanoTime() - startNanos > timeoutNanos) {
        return;
      }
    }
  }

  /** Retries a split whose file was edited and, when there is no other work, an unreadable one. */
  private void resumeStoppedSplits() {
    boolean retryDue = System.nanoTime() - lastRetryNanos >= RETRY_INTERVAL_NANOS;
    if (retryDue || getUnfinishedSplitCount() == 0) {
      reopenChangedFiles(CHECK_TIMEOUT_NANOS);
    }
    if (!retryDue) {
      return;
    }
    lastRetryNanos = System.nanoTime();

    boolean idle = pendingSplits.isEmpty();
    List<SplitReader> candidates = List.copyOf(stoppedSplits);
    stoppedSplits.clear();
    for (SplitReader split : candidates) {
      (split.checkResumption(idle) ? pendingSplits : stoppedSplits).add(split);
    }
  }
}
