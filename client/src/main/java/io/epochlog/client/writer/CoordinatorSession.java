package io.epochlog.client.writer;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A writer's session with the coordinator: it polls for credit, applies each response to its {@link
 * SegmentWriter}, and repeats requests until they are answered or refused. A {@link Driver} decides
 * on the segments. Confined to its context's loop.
 */
public final class CoordinatorSession implements AutoCloseable {
  /** The part of a writer that depends on who decides on checkpoints. No method may block. */
  public interface Driver {
    /** Returns whether an actor would take rows if it had capacity. */
    boolean isWaitingForCapacity();

    /** Adds the driver's fields to {@code poll}, whose error says why uploads wait. */
    void completePoll(PollWriterRequest.Builder poll);

    /** Called after the credit of {@code response} has been applied. */
    void handlePollResponse(PollWriterResponse response);

    /** Called once for each segment, in order, when all its frames are durable. */
    void handleDurableSegment(ReportPhaseRequest.Builder report);

    /** Actors that had no capacity may have some now. */
    void handleCapacity();

    /** A request has failed and will be repeated. */
    void handleRetry(RpcException failure);

    /** The coordinator has refused this writer, and the session has closed itself. */
    void handleRefusal(RpcException refusal);
  }

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final WriterContext context;
  private final Driver driver;
  private final SegmentWriter segments;
  private long pollNumber;

  /** Creates a session that calls {@code driver} only from later tasks of the loop. */
  public CoordinatorSession(WriterContext context, WriterPlan plan, Driver driver) {
    this.context = context;
    this.driver = driver;
    segments = new SegmentWriter(context, plan, new SegmentListener());
    segments.loop.execute(this::pollCoordinator);
  }

  public SegmentWriter getSegments() {
    return segments;
  }

  /** Returns a view of the loop whose tasks end with this session. */
  public GuardedLoop getLoop() {
    return segments.loop;
  }

  /** Repeats {@code request} until it is answered. A refusal closes the session. */
  public void callCoordinator(Request request, Consumer<Response> onResponse) {
    sendRequest(request, onResponse, () -> callCoordinator(request, onResponse));
  }

  /** Sends a request that the writer can continue without, once, and ignores its failure. */
  public void tryCallCoordinator(Request request, Consumer<Response> onResponse) {
    segments.loop.handleOutcome(
        context.coordinator.call(request, CALL_TIMEOUT), onResponse, failure -> {});
  }

  /** Drops every row that has not been reported. */
  @Override
  public void close() {
    segments.close();
  }

  /**
   * Sends a poll. The response to any earlier one is ignored, because its credit limit may be
   * stale.
   */
  public void pollCoordinator() {
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(segments.getWriterId())
            .setPollNumber(++pollNumber)
            .setHeldCreditBytes(segments.getHeldCreditBytes())
            .setBackpressured(
                pollNumber > 1 && driver.isWaitingForCapacity() && !segments.hasCredit())
            .setError(segments.getError());
    driver.completePoll(poll);
    sendRequest(
        Request.newBuilder().setPollWriter(poll).build(),
        response -> {
          if (poll.getPollNumber() == pollNumber) {
            handlePollResponse(response.getPollWriter());
          }
        },
        () -> {
          if (poll.getPollNumber() == pollNumber) {
            pollCoordinator();
          }
        });
  }

  private void handlePollResponse(PollWriterResponse response) {
    segments.setUnusableNodes(response.getUnusableNodeIdsList());
    segments.endBlobs(response.getDegradedBlobIdsList());
    segments.setMaxBlobBytes(response.getMaxBlobBytes());
    segments.setMaxBlobAge(Duration.ofMillis(response.getMaxBlobAgeMs()));
    segments.setCreditLimit(response.getCreditLimitBytes());
    driver.handlePollResponse(response);
    driver.handleCapacity();
    pollCoordinator();
  }

  private void sendRequest(Request request, Consumer<Response> onResponse, Runnable retry) {
    segments.loop.handleOutcome(
        context.coordinator.poll(request, CALL_TIMEOUT),
        onResponse,
        failure -> {
          RpcException cause = RpcException.convertFailure(failure);
          switch (cause.getCode()) {
            case FENCED, INVALID_ARGUMENT, FAILED_PRECONDITION, PERMISSION_DENIED ->
                closeAsRefused(cause);
            default -> {
              driver.handleRetry(cause);
              segments.loop.schedule(RETRY_DELAY, retry);
            }
          }
        });
  }

  private void closeAsRefused(RpcException refusal) {
    close();
    driver.handleRefusal(refusal);
  }

  private final class SegmentListener implements SegmentWriter.Listener {
    @Override
    public void handleDurableSegment(SegmentReport segment, List<Integer> endedActorIds) {
      WriterId writer = segments.getWriterId();
      driver.handleDurableSegment(
          ReportPhaseRequest.newBuilder()
              .setPhase(
                  PhaseId.newBuilder()
                      .setLogId(writer.getLogId())
                      .setKind(PhaseKind.CHECKPOINT)
                      .setGeneration(writer.getGeneration())
                      .setEpoch(segment.getSegmentNumber()))
              .setWorker(writer.getWorker())
              .setSegment(segment)
              .addAllEndedActorIds(endedActorIds));
    }

    @Override
    public void handleCapacity() {
      driver.handleCapacity();
    }

    @Override
    public void handleFenced() {
      closeAsRefused(
          new RpcException(
              ErrorCode.FENCED,
              "writer attempt %d was closed or superseded; restore the last checkpoint and open a new writer"
                  .formatted(segments.getWriterId().getGeneration())));
    }
  }
}
