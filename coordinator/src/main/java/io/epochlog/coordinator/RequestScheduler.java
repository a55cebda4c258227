package io.epochlog.coordinator;

import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Stage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Orders a leader's requests. Heartbeats, the writers' requests and commands run on arrival. Those
 * of sink tasks, and then queries, run in limited batches, with a pass over the input between two
 * batches, so that a checkpoint's report never waits behind all of them. Every caller waits for its
 * answer, which bounds the queues. Confined to the loop.
 */
final class RequestScheduler {
  private static final int SINK_BATCH_COUNT = 64;
  private static final int QUERY_BATCH_COUNT = 2;

  /** Batches grow so that no request waits longer, which is far less than any session timeout. */
  private static final int MAX_WAIT_PASS_COUNT = 8;

  private static final Duration GATE_CHECK_INTERVAL = Duration.ofMillis(20);

  private final Term term;
  private final RequestQueue sinkRequests = new RequestQueue(SINK_BATCH_COUNT);
  private final RequestQueue queries = new RequestQueue(QUERY_BATCH_COUNT);
  private boolean isPassScheduled;

  RequestScheduler(Term term) {
    this.term = term;
    runBatches();
  }

  /** Returns a future that completes when {@code request} may be handled, if that is not now. */
  Optional<CompletableFuture<Void>> holdRequest(Request request) {
    // Such a poll only waits for a commit, whose reply it would miss in the queue.
    if (request.getPollLog().getAhead() && !term.isTakingOver()) {
      return Optional.empty();
    }
    return switch (request.getBodyCase()) {
      case POLL_LOG, REPORT_SINK_TASKS, REPORT_READER, ACQUIRE_READ_BUDGET, SYNC_RUNS ->
          sinkRequests.addRequest();
      case GET_STATUS, GET_HISTORY, LOCATE_ROWS -> queries.addRequest();
      default -> Optional.empty();
    };
  }

  private void schedulePass() {
    if (!isPassScheduled) {
      isPassScheduled = true;
      term.getLoop().executeAfterInput(this::runBatches);
    }
  }

  private void runBatches() {
    isPassScheduled = term.isTakingOver();
    if (isPassScheduled) {
      term.getLoop().schedule(GATE_CHECK_INTERVAL, this::runBatches);
    } else {
      List.of(sinkRequests, queries).forEach(RequestQueue::runBatch);
    }
  }

  private final class RequestQueue {
    private final int minBatchCount;
    private final Queue<CompletableFuture<Void>> releases = new ArrayDeque<>();

    /** The longest that the queue has been since it was last empty. */
    private int peakCount;

    /** How many more requests may run before the next pass. */
    private int remainingCount;

    RequestQueue(int minBatchCount) {
      this.minBatchCount = minBatchCount;
    }

    Optional<CompletableFuture<Void>> addRequest() {
      if (releases.isEmpty() && remainingCount > 0) {
        countRequest();
        return Optional.empty();
      }
      CompletableFuture<Void> release = new CompletableFuture<>();
      releases.add(release);
      long startNanos = term.getLoop().getNanoTime();
      return Optional.of(
          release.thenRun(
              () ->
                  term.getStageTimes()
                      .recordDuration(
                          StageTimes.Owner.LEADER,
                          Stage.STAGE_REQUEST_QUEUE,
                          "",
                          term.getLoop().getNanoTime() - startNanos)));
    }

    void runBatch() {
      peakCount = releases.isEmpty() ? 0 : Math.max(peakCount, releases.size());
      remainingCount = Math.max(minBatchCount, Math.ceilDiv(peakCount, MAX_WAIT_PASS_COUNT));
      while (remainingCount > 0 && !releases.isEmpty()) {
        countRequest();
        releases.remove().complete(null);
      }
    }

    private void countRequest() {
      if (--remainingCount == 0) {
        schedulePass();
      }
    }
  }
}
