package io.epochlog.worker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.client.writer.InvalidRowException;
import io.epochlog.client.writer.SplitOffset;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.SplitState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the rows of some splits into one {@link ActorWriter}. Calls never overlap.
 *
 * <p>The offsets in {@code splits} always follow exactly the rows that the writer has accepted:
 * both change in one poll or neither does. So a cut needs no call to the source.
 */
final class SourceActor {
  /** What a poll found, which decides when the next one is due. */
  enum PollOutcome {
    /** The poll stopped at a limit, or there was no capacity. */
    MORE_AVAILABLE,
    /** The source keeps returning a few rows at a time. */
    TRICKLING,
    DRAINED,
    FAILED,
    ENDED
  }

  private static final Logger LOG = LoggerFactory.getLogger(SourceActor.class);

  /** Polling a paced source until it is empty could otherwise become a busy loop. */
  private static final int MAX_SMALL_POLL_COUNT = 16;

  private static final int SMALL_POLL_ROW_COUNT = 16;

  private final ActorWriter writer;
  private final List<Split> splits;
  private final int[] splitIndexes;
  private final List<ByteString> reportedOffsets;
  private @Nullable SourceReader reader;
  private Map<String, ByteString> polledOffsets = Map.of();
  private PollOutcome outcome = PollOutcome.DRAINED;
  private int polledRowCount;
  private long polledBytes;

  /** Set by an exception, so that the rows of the source polls that precede a fault are kept. */
  private boolean singlePolls;

  private boolean ended;
  private volatile int unfinishedSplitCount;
  private volatile List<SplitError> errors = List.of();

  SourceActor(ActorWriter writer, List<SplitState> states) {
    this.writer = writer;
    this.splitIndexes = states.stream().mapToInt(SplitState::getSplitIndex).toArray();
    this.splits =
        new ArrayList<>(
            Lists.transform(
                states,
                state ->
                    new Split(
                        state.getSplitId(),
                        VnodeRanges.fromMessage(state.getVnodes()),
                        state.getOffset())));
    this.reportedOffsets = new ArrayList<>(Lists.transform(splits, Split::offset));
    this.unfinishedSplitCount = splits.size();
  }

  ActorWriter getWriter() {
    return writer;
  }

  /** Thread-safe. */
  int getUnfinishedSplitCount() {
    return unfinishedSplitCount;
  }

  /** Thread-safe. */
  List<SplitError> getErrors() {
    return errors;
  }

  /** Returns the number of rows that the last poll appended. */
  int getPolledRowCount() {
    return polledRowCount;
  }

  /** Returns the value bytes that the last poll appended. */
  long getPolledBytes() {
    return polledBytes;
  }

  /**
   * Appends at most {@code maxRowCount} rows, and at most about one buffer of them. A new reader
   * gets {@code inputListener}.
   */
  PollOutcome pollSource(Source source, int maxRowCount, Runnable inputListener) {
    polledRowCount = 0;
    polledBytes = 0;
    if (splits.isEmpty()) {
      return finishInput(source);
    }
    try {
      if (reader == null) {
        reader = source.createReader(List.copyOf(splits));
        reader.setInputListener(inputListener);
      }
      SourceReader current = reader;
      int rowCount =
          writer.appendRows(
              (buffer, maxBytes) -> fillBuffer(current, buffer, maxRowCount, maxBytes));
      if (rowCount == ActorWriter.NO_CAPACITY) {
        return PollOutcome.MORE_AVAILABLE;
      }
      polledRowCount = rowCount;
      acceptPolledOffsets();
      errors = List.copyOf(current.getErrors());
      unfinishedSplitCount = current.getUnfinishedSplitCount();
      return unfinishedSplitCount == 0 ? finishInput(source) : outcome;
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError failure) {
      recordFailure(failure);
      return PollOutcome.FAILED;
    }
  }

  /** Ends every cut up to {@code epoch}. */
  void endCuts(long epoch) {
    while (writer.getCutNumber() <= epoch) {
      List<SplitOffset> changedOffsets = new ArrayList<>();
      for (int index = 0; index < splits.size(); index++) {
        Split split = splits.get(index);
        if (!split.offset().equals(reportedOffsets.set(index, split.offset()))) {
          changedOffsets.add(new SplitOffset(splitIndexes[index], split.offset()));
        }
      }
      writer.endCut(changedOffsets, ended);
    }
  }

  void closeReader() {
    SourceReader current = reader;
    reader = null;
    try {
      if (current != null) {
        current.close();
      }
    } catch (RuntimeException | LinkageError failure) {
      LOG.warn("Actor {} could not close its source reader", writer.getId(), failure);
    }
  }

  private void fillBuffer(SourceReader current, RowBatch buffer, int maxRowCount, long maxBytes) {
    int firstRow = buffer.getRowCount();
    long initialBytes = buffer.getValueBytes();
    int rowCount = 0;
    int smallPollCount = 0;
    outcome = PollOutcome.MORE_AVAILABLE;
    do {
      current.pollRows(buffer, maxRowCount - rowCount, maxBytes - polledBytes);
      int addedCount = buffer.getRowCount() - firstRow - rowCount;
      rowCount += addedCount;
      polledBytes = buffer.getValueBytes() - initialBytes;
      if (addedCount == 0) {
        outcome = PollOutcome.DRAINED;
      } else if (addedCount < SMALL_POLL_ROW_COUNT && ++smallPollCount == MAX_SMALL_POLL_COUNT) {
        outcome = polledBytes < maxBytes / 2 ? PollOutcome.TRICKLING : PollOutcome.MORE_AVAILABLE;
        break;
      }
    } while (outcome == PollOutcome.MORE_AVAILABLE
        && !singlePolls
        && rowCount < maxRowCount
        && polledBytes < maxBytes);
    // Inside the append, so that an exception here discards the rows too.
    polledOffsets = Objects.requireNonNull(current.getOffsets(), "getOffsets returned null");
  }

  private void acceptPolledOffsets() {
    for (int index = 0; index < splits.size(); index++) {
      Split split = splits.get(index);
      ByteString offset = polledOffsets.get(split.id());
      if (offset != null && !offset.equals(split.offset())) {
        splits.set(index, new Split(split.id(), split.vnodes(), offset));
      }
    }
    polledOffsets = Map.of();
    singlePolls &= outcome != PollOutcome.DRAINED;
  }

  /** A source that can add splits has no end, even while it has no split. */
  private PollOutcome finishInput(Source source) {
    ended = !source.canAddSplits();
    closeReader();
    return PollOutcome.ENDED;
  }

  private void recordFailure(Throwable failure) {
    boolean invalidRow =
        failure instanceof InvalidRowException || failure instanceof InvalidValueException;
    String message =
        "the source of actor %s (vnodes %s) failed and is retried: %s"
            .formatted(
                writer.getId(), writer.getVnodes(), invalidRow ? failure.getMessage() : failure);
    List<SplitError> newErrors = List.of(new SplitError(message, invalidRow));
    if (!newErrors.equals(errors)) {
      LOG.warn("{}", message, failure);
    }
    errors = newErrors;
    singlePolls = true;
    closeReader();
  }
}
