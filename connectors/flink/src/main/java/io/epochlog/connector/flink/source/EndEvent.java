package io.epochlog.connector.flink.source;

import org.apache.flink.api.connector.source.SourceEvent;

/** A message between a {@link SubtaskEnd} and the {@link EndAgreement}. */
sealed interface EndEvent extends SourceEvent {
  /** The subtask has emitted exactly the rows up to {@code epoch}, where the job's input ended. */
  record Proposal(long epoch) implements EndEvent {}

  /** The subtask has later rows, and waits for a {@link Continuation} or a {@link Decision}. */
  record Withdrawal() implements EndEvent {}

  /** The subtask's proposal no longer counts. */
  record Continuation() implements EndEvent {}

  /** Every subtask ends after {@code epoch}. */
  record Decision(long epoch) implements EndEvent {}
}
