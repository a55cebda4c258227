package io.epochlog.client.writer;

import io.epochlog.core.block.BlockKey;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.OpenWriterResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of an outside engine's writer: it stages each durable segment with the coordinator.
 * No method waits for the network. Created and closed on its context's loop; the other methods are
 * thread-safe.
 */
public final class StagingWriter implements AutoCloseable {
  /** Receives a writer's events, on its loop. */
  public interface Listener {
    /** {@link #hasCapacity} or {@link #getLastStagedSegment} may have changed. */
    void handleProgress();

    /** The coordinator has refused this attempt, and the writer has closed itself. */
    void handleRefusal(RpcException refusal);

    /** Returns the owner with which the attempt was opened. */
    default String getOwner() {
      return "";
    }

    /** Returns whether the coordinator is to bound the rows that are staged without a commit. */
    default boolean hasStagingLimit() {
      return false;
    }

    /** The writer gets no credit until a checkpoint is committed or the backlog cap is raised. */
    default void handleStagingLimit(String error) {}
  }

  /**
   * The writer cuts by itself after this long. Only a segment reports ended blobs, which must be
   * closed to be repaired, and a commit covers any number of segments.
   */
  private static final long MAX_SEGMENT_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A writer without credit cuts sooner, because rows that are not staged count twice on disk. */
  private static final long BACKPRESSURED_SEGMENT_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private record EndedSegment(long endNanos, boolean automatic) {}

  private final CoordinatorSession session;
  private final Listener listener;
  private final SegmentWriter segments;
  private final ActorWriter actor;
  private final ReentrantLock actorLock = new ReentrantLock();
  private final Deque<ReportPhaseRequest> durableSegments = new ArrayDeque<>();

  /** The segments that are not yet durable, oldest first. */
  private final Queue<EndedSegment> endedSegments = new ConcurrentLinkedQueue<>();

  private volatile long lastStagedSegment;
  private volatile boolean waitingForCapacity;
  private volatile String error = "";
  private volatile boolean segmentHasRows;
  private long lastSegmentEndNanos;

  /**
   * Starts the attempt that an {@code OpenWriterRequest} with the context's identity has opened.
   */
  public StagingWriter(
      WriterContext context,
      LogId logId,
      OpenWriterResponse opened,
      Schema schema,
      VnodeRange vnodes,
      Listener listener) {

    this.listener = listener;
    List<Actor> actors =
        List.of(Actor.newBuilder().setVnodes(VnodeRanges.toMessage(vnodes)).build());
    session =
        new CoordinatorSession(
            context,
            new WriterPlan(
                logId,
                new Generation(opened.getAttempt()),
                schema,
                vnodes,
                actors,
                1,
                List.of(),
                opened.getBlobsList(),
                FeatureLevel.fromNumber(opened.getFeatureLevel())),
            new SessionDriver());
    segments = session.getSegments();
    actor = segments.getActors().get(0);
    lastSegmentEndNanos = segments.loop.getNanoTime();
  }

  /** See {@link SegmentWriter#setKey}. */
  public void setKey(@Nullable BlockKey key) {
    segments.setKey(key);
  }

  public WriterId getWriterId() {
    return segments.getWriterId();
  }

  /** Returns the value bytes of the batches that {@link #writeRows} encodes best. */
  public long getBatchBytes() {
    return actor.getFlushBytes();
  }

  /**
   * Returns whether the caller may start a batch. If not, it counts as waiting until it asks again.
   */
  public boolean hasCapacity() {
    boolean hasCapacity = segments.hasCapacity();
    waitingForCapacity = !hasCapacity;
    return hasCapacity;
  }

  /** Returns the number of the last segment that the coordinator has replicated, or 0. */
  public long getLastStagedSegment() {
    return lastStagedSegment;
  }

  /** Returns why the writer may be making no progress, or an empty string. */
  public String getError() {
    return error;
  }

  /**
   * Charges {@code rows} to the credit at once, and then encodes them on {@code executor} and
   * queues them for upload. This needs no capacity. The caller must not change {@code rows}, write
   * other rows or end the segment until the result is complete.
   */
  public CompletableFuture<Void> writeRows(RowBatch rows, Executor executor) {
    segments.budget.settleReservation(0, rows.getValueBytes());
    return CompletableFuture.runAsync(
        () -> {
          actorLock.lock();
          try {
            segmentHasRows = segmentHasRows || !rows.isEmpty();
            actor.writeBatch(rows);
          } finally {
            actorLock.unlock();
          }
        },
        executor);
  }

  /** Ends the current segment and returns its number. */
  public long endSegment() {
    return endSegment(/* automatic= */ false);
  }

  private long endSegment(boolean automatic) {
    actorLock.lock();
    try {
      endedSegments.add(new EndedSegment(segments.loop.getNanoTime(), automatic));
      segmentHasRows = false;
      actor.endSegment(List.of(), false);
      return actor.getSegmentNumber() - 1;
    } finally {
      actorLock.unlock();
    }
  }

  /** Drops the rows that are not staged. */
  @Override
  public void close() {
    session.close();
  }

  private void endSegmentIfDue() {
    boolean segmentMayFreeSpace = waitingForCapacity && !segments.hasCredit() && segmentHasRows;
    long maxAgeNanos =
        segmentMayFreeSpace ? BACKPRESSURED_SEGMENT_AGE_NANOS : MAX_SEGMENT_AGE_NANOS;
    if (segments.loop.getNanoTime() - lastSegmentEndNanos > maxAgeNanos && actorLock.tryLock()) {
      try {
        if (lastStagedSegment == actor.getSegmentNumber() - 1) {
          endSegment(/* automatic= */ true);
        }
      } finally {
        actorLock.unlock();
      }
    }
  }

  private void stageOldestSegment() {
    session.callCoordinator(
        Request.newBuilder().setStageCut(durableSegments.element()).build(),
        response -> {
          lastStagedSegment = durableSegments.remove().getSegment().getSegmentNumber();
          lastSegmentEndNanos = segments.loop.getNanoTime();
          if (!durableSegments.isEmpty()) {
            stageOldestSegment();
          }
          listener.handleProgress();
        });
  }

  private final class SessionDriver implements CoordinatorSession.Driver {
    @Override
    public boolean isWaitingForCapacity() {
      return waitingForCapacity;
    }

    @Override
    public void completePoll(PollWriterRequest.Builder poll) {
      poll.setOwner(listener.getOwner()).setMayExceedStagingLimit(!listener.hasStagingLimit());
    }

    @Override
    public void handlePollResponse(PollWriterResponse response) {
      error =
          segments.hasCredit() || !segments.getError().isEmpty()
              ? segments.getError()
              : "the job is paused, or its backlog has reached the cap or the free disk space";
      if (!response.getStagingLimitError().isEmpty()) {
        error = response.getStagingLimitError();
        listener.handleStagingLimit(error);
      }
      endSegmentIfDue();
    }

    @Override
    public void handleDurableSegment(ReportPhaseRequest.Builder report) {
      EndedSegment ended = endedSegments.remove();
      long uploadNanos = segments.loop.getNanoTime() - ended.endNanos();
      report.getSegmentBuilder().setAutomatic(ended.automatic());
      durableSegments.add(
          report.setUploadMicros(TimeUnit.NANOSECONDS.toMicros(uploadNanos)).build());
      if (durableSegments.size() == 1) {
        stageOldestSegment();
      }
    }

    @Override
    public void handleCapacity() {
      listener.handleProgress();
    }

    @Override
    public void handleRetry(RpcException failure) {
      error = failure.getError().getMessage();
    }

    @Override
    public void handleRefusal(RpcException refusal) {
      listener.handleRefusal(refusal);
    }
  }
}
