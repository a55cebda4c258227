package io.epochlog.coordinator;

import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the sink tasks' requests while a new leader of many workers completes its first checkpoint,
 * because every message takes processor time from the writers' recovery. Confined to the loop.
 */
final class TakeoverGate {
  /** Well below the session timeout of a sink task. */
  private static final Duration MAX_HOLD = Duration.ofSeconds(2);

  private static final Duration RELEASE_INTERVAL = Duration.ofMillis(10);
  private static final int RELEASE_BATCH_COUNT = 16;

  private final Term term;
  private final long startEpochSum;
  private final Queue<CompletableFuture<Void>> heldRequests = new ArrayDeque<>();
  private boolean open;

  TakeoverGate(Term term) {
    this.term = term;
    startEpochSum = sumCommittedEpochs();
    open =
        startEpochSum == 0
            || !term.getOptions().pollTimeouts().isLargeGroup(term.getState().getWorkers().size());
    releaseRequests();
  }

  /** Returns a future that completes when {@code request} may be handled, if that is not now. */
  Optional<CompletableFuture<Void>> holdRequest(Request request) {
    if (open
        || !(request.hasPollLog()
            || request.hasReportSinkTasks()
            || request.hasAcquireReadBudget())) {
      return Optional.empty();
    }
    CompletableFuture<Void> release = new CompletableFuture<>();
    heldRequests.add(release);
    return Optional.of(release);
  }

  private void releaseRequests() {
    if (term.isStopped() || term.hasElapsed(0, MAX_HOLD) || sumCommittedEpochs() != startEpochSum) {
      open = true;
      for (int count = 0; count < RELEASE_BATCH_COUNT && !heldRequests.isEmpty(); count++) {
        heldRequests.remove().complete(null);
      }
    }
    if (!open || !heldRequests.isEmpty()) {
      term.getLoop().schedule(RELEASE_INTERVAL, this::releaseRequests);
    }
  }

  private long sumCommittedEpochs() {
    return term.getState().getLogs().stream()
        .mapToLong(log -> log.getCommittedEpoch().value())
        .sum();
  }
}
