package io.epochlog.worker.source;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.client.writer.InvalidRowException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.worker.source.SourceActor.PollOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The connector calls of one poll, and copies of their results. It shares nothing with its actor,
 * so a segment need not wait for it, and it can be abandoned. Confined to the thread that creates
 * it.
 */
final class SourcePoll {
  /** Polling a paced source until it is empty could otherwise become a busy loop. */
  private static final int MAX_SMALL_POLL_COUNT = 16;

  private static final int SMALL_POLL_ROW_COUNT = 16;

  final Thread thread = Thread.currentThread();
  final ActorWriter.PendingRows output;
  final List<SplitError> errors = new ArrayList<>();
  @Nullable SourceReader reader;

  /** With the offsets before the poll, and then with those that follow its rows. */
  List<Split> splits;

  PollOutcome outcome = PollOutcome.MORE_AVAILABLE;
  Map<String, Long> unreadRowCounts = Map.of();
  int unfinishedSplitCount;
  boolean canReopenSplits;

  SourcePoll(ActorWriter.PendingRows output, @Nullable SourceReader reader, List<Split> splits) {
    this.output = output;
    this.reader = reader;
    this.splits = splits;
  }

  /**
   * Fills {@link #output}. A new reader gets {@code inputListener}.
   *
   * @param singleCall whether to call {@link SourceReader#pollRows} only once
   */
  void readSource(Source source, int maxRowCount, boolean singleCall, Runnable inputListener) {
    if (reader == null) {
      reader = source.createReader(List.copyOf(splits));
      reader.setInputListener(inputListener);
    }
    SourceReader current = reader;
    // A source counts only value bytes, of which a null string has none.
    long fittingRowCount = Math.ceilDiv(output.maxBytes(), output.rows().getMinBufferBytesPerRow());
    fillBuffer(current, (int) Math.min(maxRowCount, fittingRowCount), singleCall);
    splits = applyOffsets(current.getOffsets());
    for (SplitError error : current.getErrors()) {
      String message = ConnectorFailures.truncateMessage(error.message());
      errors.add(new SplitError(message, error.inputRejected()));
    }
    if (outcome != PollOutcome.DRAINED && errors.isEmpty()) {
      unreadRowCounts = Map.copyOf(current.getUnreadRowCounts());
    }
    unfinishedSplitCount = current.getUnfinishedSplitCount();
    canReopenSplits = current.canReopenSplits();
  }

  private void fillBuffer(SourceReader current, int maxRowCount, boolean singleCall) {
    RowBatch buffer = output.rows();
    long maxBytes = output.maxBytes();
    long byteCount = 0;
    int smallPollCount = 0;
    do {
      int earlierCount = buffer.getRowCount();
      current.pollRows(buffer, maxRowCount - earlierCount, maxBytes - byteCount);
      int addedCount = buffer.getRowCount() - earlierCount;
      byteCount = buffer.getValueBytes();
      if (addedCount < 0) {
        throw new InvalidRowException("pollRows removed rows that an earlier call had appended");
      } else if (addedCount == 0) {
        outcome = current.hasBlockedInput() ? PollOutcome.BLOCKED : PollOutcome.DRAINED;
      } else if (addedCount < SMALL_POLL_ROW_COUNT && ++smallPollCount == MAX_SMALL_POLL_COUNT) {
        outcome = byteCount < maxBytes / 2 ? PollOutcome.TRICKLING : PollOutcome.MORE_AVAILABLE;
        break;
      }
    } while (outcome == PollOutcome.MORE_AVAILABLE
        && !singleCall
        && buffer.getRowCount() < maxRowCount
        && byteCount < maxBytes);
  }

  private List<Split> applyOffsets(Map<String, ByteString> offsets) {
    List<Split> updated = new ArrayList<>(splits.size());
    for (Split split : splits) {
      ByteString offset = offsets.get(split.id());
      updated.add(
          offset == null || offset.equals(split.offset())
              ? split
              : new Split(split.id(), split.vnodes(), offset, split.vnodeOffset()));
    }
    return updated;
  }
}
