package io.epochlog.connector.file;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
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

  private final List<SplitReader> splits;
  private final Deque<SplitReader> pendingSplits = new ArrayDeque<>();
  private final List<SplitReader> stoppedSplits = new ArrayList<>();
  private long lastRetryNanos = System.nanoTime();

  FileSourceReader(FileOptions options, Schema schema, List<Split> assignedSplits) {
    splits = assignedSplits.stream().map(split -> new SplitReader(split, options, schema)).toList();
    splits.stream().filter(split -> !split.isFinished()).forEach(pendingSplits::add);
  }

  @Override
  public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
    resumeStoppedSplits();
    int rowCountLimit = IntMath.saturatedAdd(output.getRowCount(), maxRowCount);
    long valueBytesLimit = LongMath.saturatedAdd(output.getValueBytes(), Math.max(1, maxBytes));
    for (int count = 0; count < MAX_FILES_PER_POLL && !pendingSplits.isEmpty(); count++) {
      SplitReader split = pendingSplits.getFirst();
      split.readRows(output, rowCountLimit, valueBytesLimit);
      if (split.getError() != null) {
        stoppedSplits.add(split);
      } else if (!split.isFinished()) {
        return;
      }
      pendingSplits.removeFirst();
    }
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
  public List<SplitError> getErrors() {
    return splits.stream().map(SplitReader::getError).filter(Objects::nonNull).toList();
  }

  @Override
  public void close() {
    splits.forEach(SplitReader::closeFile);
  }

  /** Retries a split whose file was edited and, when there is no other work, an unreadable one. */
  private void resumeStoppedSplits() {
    if (stoppedSplits.isEmpty() || System.nanoTime() - lastRetryNanos < RETRY_INTERVAL_NANOS) {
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
