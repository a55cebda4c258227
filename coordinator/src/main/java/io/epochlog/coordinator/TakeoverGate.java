package io.epochlog.coordinator;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Epoch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Closed while a new leader of many workers completes its first checkpoint. The {@link
 * RequestScheduler} then holds sink tasks and queries, and blob nodes keep their inventories,
 * because every message takes processor time from the writers' recovery. Confined to the loop.
 */
final class TakeoverGate {
  /** Well below the session timeout of a sink task. */
  private static final Duration MAX_HOLD = Duration.ofSeconds(2);

  /** By default, 62 jobs are as many as a large group of workers. */
  private static final int JOBS_PER_CALLER = 2;

  private final Term term;
  private final Map<LogState, Epoch> startEpochs = new HashMap<>();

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
    boolean hasManyJobs =
        term.getOptions()
            .pollTimeouts()
            .isLargeGroup(term.getActorCounts().writingJobCount() / JOBS_PER_CALLER);
    requiredJobCount = hasManyJobs ? term.getActorCounts().writingJobCount() * 9 / 10 : 1;
    open =
        startEpochs.isEmpty()
            || !(hasManyJobs
                || term.getOptions()
                    .pollTimeouts()
                    .isLargeGroup(term.getState().getWorkers().size()));
  }

  boolean isClosed() {
    open =
        open
            || term.isStopped()
            || term.hasElapsed(0, MAX_HOLD)
            || countAdvancedJobs() >= requiredJobCount;
    return !open;
  }

  private long countAdvancedJobs() {
    return startEpochs.entrySet().stream()
        .filter(start -> !start.getKey().getCommittedEpoch().equals(start.getValue()))
        .count();
  }
}
