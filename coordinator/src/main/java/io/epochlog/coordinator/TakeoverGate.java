package io.epochlog.coordinator;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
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
  private final Map<LogState, Epoch> startEpochs = new HashMap<>();
  private final Queue<CompletableFuture<Void>> heldRequests = new ArrayDeque<>();

  /** The jobs whose checkpoint opens the gate: most of many jobs, and otherwise one. */
  private final int requiredJobCount;

  private boolean open;

  TakeoverGate(Term term) {
    this.term = term;
    for (LogState log : term.getState().getLogs()) {
      if (log.getCommittedEpoch().value() > 0) {
        startEpochs.put(log, log.getCommittedEpoch());
      }
    }
    boolean hasManyJobs = term.shouldBatchCheckpoints();
    requiredJobCount = hasManyJobs ? term.getActorCounts().writingJobCount() * 9 / 10 : 1;
    open =
        startEpochs.isEmpty()
            || !(hasManyJobs
                || term.getOptions()
                    .pollTimeouts()
                    .isLargeGroup(term.getState().getWorkers().size()));
    releaseRequests();
  }

  /** Returns a future that completes when {@code request} may be handled, if that is not now. */
  Optional<CompletableFuture<Void>> holdRequest(Request request) {
    if (open
        || !(request.hasPollLog()
            || request.hasReportSinkTasks()
            || request.hasReportReader()
            || request.hasAcquireReadBudget())) {
      return Optional.empty();
    }
    CompletableFuture<Void> release = new CompletableFuture<>();
    heldRequests.add(release);
    return Optional.of(release);
  }

  private void releaseRequests() {
    if (open
        || term.isStopped()
        || term.hasElapsed(0, MAX_HOLD)
        || countAdvancedJobs() >= requiredJobCount) {
      open = true;
      for (int count = 0; count < RELEASE_BATCH_COUNT && !heldRequests.isEmpty(); count++) {
        heldRequests.remove().complete(null);
      }
    }
    if (!open || !heldRequests.isEmpty()) {
      term.getLoop().schedule(RELEASE_INTERVAL, this::releaseRequests);
    }
  }

  private long countAdvancedJobs() {
    return startEpochs.entrySet().stream()
        .filter(start -> !start.getKey().getCommittedEpoch().equals(start.getValue()))
        .count();
  }
}
