package io.epochlog.worker.source;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.client.writer.InvalidRowException;
import io.epochlog.client.writer.SplitOffset;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.rpc.proto.SplitState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Moves the rows of some splits into one {@link ActorWriter}. Thread-safe; the lock is never held
 * in connector code, so a segment may end while a poll runs.
 *
 * <p>The offsets in {@code splits} always follow exactly the rows that the writer has accepted:
 * both change in one poll or neither does. So a segment needs no call to the source.
 */
final class SourceActor {
  /** What a poll found, which decides when the next one is due. */
  enum PollOutcome {
    /** The poll stopped at a limit, or there was no capacity. */
    MORE_AVAILABLE,
    /** The source keeps returning a few rows at a time. */
    TRICKLING,
    DRAINED,
    /** Like {@link #DRAINED}, but {@link SourceReader#hasBlockedInput} is true. */
    BLOCKED,
    FAILED,
    ENDED
  }

  /** What a poll found, and the rows and value bytes that it appended. */
  record PollResult(PollOutcome outcome, int rowCount, long byteCount) {
    PollResult(PollOutcome outcome) {
      this(outcome, 0, 0);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SourceActor.class);

  private final ActorWriter writer;
  private final JobResources resources;
  private final int[] splitIndexes;
  private final List<ByteString> reportedOffsets;

  /** What to run when an abandoned poll returns. */
  private final Map<SourcePoll, Runnable> abandonedPolls = new HashMap<>();

  private List<Split> splits;

  /** Null while a poll has the reader. */
  private @Nullable SourceReader reader;

  private @Nullable SourcePoll runningPoll;
  private Map<String, Long> unreadRowCounts = Map.of();
  private boolean appendPending;

  /** Set by an exception, so that the rows of the source polls that precede a fault are kept. */
  private boolean singlePolls;

  private boolean ended;
  private boolean canReopenSplits;
  private volatile boolean hasCloseFailed;
  private volatile int unfinishedSplitCount;
  private volatile List<SplitError> errors = List.of();

  SourceActor(ActorWriter writer, List<SplitState> states, JobResources resources) {
    this.resources = resources;
    this.writer = writer;
    this.splitIndexes = states.stream().mapToInt(SplitState::getSplitIndex).toArray();
    this.splits = new ArrayList<>(Lists.transform(states, JobSources::createSplit));
    this.reportedOffsets = new ArrayList<>(Lists.transform(splits, Split::offset));
    this.unfinishedSplitCount = splits.size();
  }

  ActorWriter getWriter() {
    return writer;
  }

  int getUnfinishedSplitCount() {
    return unfinishedSplitCount;
  }

  List<SplitError> getErrors() {
    return errors;
  }

  /** Adds the rows that the last poll has left unread, by the first vnode of their split. */
  synchronized void addUnreadRowCounts(Map<Integer, Long> countsByVnode) {
    for (int index = 0; index < splits.size() && !unreadRowCounts.isEmpty(); index++) {
      long count = unreadRowCounts.getOrDefault(splits.get(index).id(), 0L);
      if (count > 0) {
        countsByVnode.merge(splits.get(index).vnodes().start(), count, LongMath::saturatedAdd);
      }
    }
  }

  String describeSource() {
    return "the source of actor %s (vnodes %s)".formatted(writer.getId(), writer.getVnodes());
  }

  /**
   * Appends at most {@code maxRowCount} rows, and at most about one buffer of them. A new reader
   * gets {@code inputListener}.
   */
  PollResult pollSource(CreatedSource source, int maxRowCount, Runnable inputListener) {
    if (splitIndexes.length == 0) {
      return new PollResult(finishInput(source));
    }
    SourcePoll poll = beginPoll();
    if (poll == null) {
      return new PollResult(PollOutcome.MORE_AVAILABLE);
    }
    try {
      poll.readSource(source.connector(), maxRowCount, singlePolls, inputListener);
      return acceptPoll(poll, source);
    } catch (Throwable failure) {
      failPoll(poll, describeFailure(failure));
      return new PollResult(PollOutcome.FAILED);
    } finally {
      closeReader(poll.reader);
      endPoll(poll);
    }
  }

  /**
   * Interrupts the running poll and discards its rows and its reader.
   *
   * @return the outcome that stands for the poll's own, or null if none is running
   */
  synchronized @Nullable PollOutcome abandonPoll() {
    SourcePoll poll = runningPoll;
    if (poll == null) {
      return null;
    }
    failPoll(
        poll, new SplitError(describeSource() + " has not answered a poll and is retried", false));
    runningPoll = null;
    abandonedPolls.put(poll, resources.threads().abandonCall(resources.logId(), poll.thread));
    return unfinishedSplitCount == 0 && !canReopenSplits ? PollOutcome.ENDED : PollOutcome.FAILED;
  }

  synchronized long getBufferedBytes() {
    return writer.getBufferedBytes();
  }

  synchronized void flushRows() {
    writer.flushRows();
  }

  /** Ends every segment up to {@code epoch}. */
  synchronized void endSegments(long epoch) {
    while (writer.getSegmentNumber() <= epoch) {
      List<SplitOffset> changedOffsets = new ArrayList<>();
      for (int index = 0; index < splits.size(); index++) {
        Split split = splits.get(index);
        if (!split.offset().equals(reportedOffsets.set(index, split.offset()))) {
          changedOffsets.add(new SplitOffset(splitIndexes[index], split.offset()));
        }
      }
      writer.endSegment(changedOffsets, ended);
    }
  }

  /** Closes the reader, unless a poll has it. The next poll creates another. */
  void closeIdleReader() {
    closeReader(takeReader());
  }

  private void closeReader(@Nullable SourceReader closing) {
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (Throwable failure) {
      LOG.atLevel(hasCloseFailed ? Level.DEBUG : Level.WARN)
          .log(
              "Closing {} failed: {}",
              describeSource(),
              ConnectorFailures.describeRedacted(failure));
      hasCloseFailed = true;
    }
  }

  private synchronized @Nullable SourceReader takeReader() {
    SourceReader current = reader;
    reader = null;
    return current;
  }

  private synchronized @Nullable SourcePoll beginPoll() {
    ActorWriter.PendingRows output = writer.beginAppend();
    appendPending = output != null;
    runningPoll = output == null ? null : new SourcePoll(output, takeReader(), splits);
    return runningPoll;
  }

  /** Takes the reader back from {@code poll}, unless it is to be closed. */
  private synchronized PollResult acceptPoll(SourcePoll poll, CreatedSource source) {
    if (!poll.equals(runningPoll)) {
      return new PollResult(PollOutcome.FAILED);
    }
    int rowCount = poll.output.rows().getRowCount();
    long byteCount = poll.output.rows().getValueBytes();
    writer.finishAppend(poll.output);
    appendPending = false;
    splits = poll.splits;
    unreadRowCounts = poll.unreadRowCounts;
    singlePolls &= poll.outcome != PollOutcome.DRAINED;
    if (!errors.equals(poll.errors)) {
      // The job's status has only one error.
      Sets.difference(new LinkedHashSet<>(poll.errors), Set.copyOf(errors)).stream()
          .filter(SplitError::inputRejected)
          .forEach(error -> LOG.warn("{}", error.message()));
    }
    errors = poll.errors;
    unfinishedSplitCount = poll.unfinishedSplitCount;
    canReopenSplits = poll.canReopenSplits;
    ended = unfinishedSplitCount == 0 && !source.canAddSplits();
    if (unfinishedSplitCount == 0 && !canReopenSplits) {
      return new PollResult(PollOutcome.ENDED, rowCount, byteCount);
    }
    reader = poll.reader;
    poll.reader = null;
    return new PollResult(poll.outcome, rowCount, byteCount);
  }

  private synchronized void failPoll(SourcePoll poll, SplitError error) {
    if (!poll.equals(runningPoll) || !appendPending) {
      return;
    }
    writer.cancelAppend(poll.output);
    appendPending = false;
    if (!errors.equals(List.of(error))) {
      LOG.warn("{}", error.message());
    }
    errors = List.of(error);
    unreadRowCounts = Map.of();
    singlePolls = true;
  }

  private synchronized void endPoll(SourcePoll poll) {
    Runnable onReturn = abandonedPolls.remove(poll);
    if (onReturn == null) {
      runningPoll = null;
    } else {
      onReturn.run();
    }
    // The thread goes on to another actor, whose source an interrupt must not reach.
    Thread.interrupted();
  }

  /** A source that can add splits has no end, even while it has no split. */
  private synchronized PollOutcome finishInput(CreatedSource source) {
    ended = !source.canAddSplits();
    return PollOutcome.ENDED;
  }

  private SplitError describeFailure(Throwable failure) {
    boolean invalidRow =
        failure instanceof InvalidRowException || failure instanceof InvalidValueException;
    return new SplitError(
        describeSource()
            + " failed and is retried: "
            + (invalidRow ? failure.getMessage() : ConnectorFailures.describeRedacted(failure)),
        invalidRow);
  }
}
