package io.epochlog.worker.sink;

import io.epochlog.client.connector.CombiningRule;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.worker.shuffle.ShuffleTransport;
import io.epochlog.worker.sink.backlog.CombinerPool;
import java.util.Optional;

/** Chooses the {@link Committer} of a sink task. */
record CommitterFactory(
    SinkTask sinkTask,
    TaskSink sink,
    CombinerPool combiners,
    ShuffleTransport transport,
    RowRateLimiter rateLimiter) {
  /** Returns the committer of a sink task whose sink is not created yet. */
  Committer createCommitter(Committer.Listener listener) {
    if (GroupSharding.isEnabled(sinkTask.assignment().getSink())) {
      return new BucketCommitter(sinkTask, combiners, transport, rateLimiter, sink, listener);
    }
    return sinkTask.assignment().getSink().getCoordinated()
        ? new CoordinatedCommitter(sinkTask, rateLimiter, listener)
        : new TransactionalCommitter(sinkTask, sinkTask.getCommitInterval(), rateLimiter, listener);
  }

  /**
   * Returns {@code current} or its replacement. A sink's rule is known before its first claim, and
   * a claim may withdraw it.
   */
  Committer followRule(Committer current, boolean hasJustClaimed, Committer.Listener listener) {
    // Combined tables cannot end at the sequences of a verdict.
    Optional<CombiningRule> rule =
        sink.findCombiningRule().filter(_ -> !sinkTask.assignment().hasCurrentConnector());
    if (rule.isPresent() && current instanceof TransactionalCommitter) {
      return new CombiningCommitter(sinkTask, rule.get(), combiners, rateLimiter, sink, listener);
    }
    if (rule.isEmpty() && current instanceof CombiningCommitter && hasJustClaimed) {
      current.closeCommitter();
      return createCommitter(listener);
    }
    return current;
  }
}
