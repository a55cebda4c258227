package io.epochlog.coordinator.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Gives the claims of one sink their verdicts, after it has replicated what they change. */
final class ClaimRecorder {
  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final CommandQueue commands;
  private final RetentionController retention;

  ClaimRecorder(
      Term term,
      LogState log,
      SinkState sink,
      CommandQueue commands,
      RetentionController retention) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.commands = commands;
    this.retention = retention;
  }

  /** Returns the verdict on a claim, and fails if {@code vnodes} get another owner meanwhile. */
  CompletableFuture<ClaimVerdict> reviewClaim(
      Generation generation, VnodeRange vnodes, ClaimReport claim) {
    return reviewClaim(generation, vnodes, claim, () -> {});
  }

  /**
   * Like the other overload, for a sink task that may get its verdict from a copy of the request.
   *
   * @param checkCurrent runs just before the review, and throws if the sink task has gone on
   */
  CompletableFuture<ClaimVerdict> reviewClaim(
      Generation generation, VnodeRange vnodes, ClaimReport claim, Runnable checkCurrent) {
    // A deposed leader has old truncation points, and would accept progress that has gone back.
    return term.readLinearizably(
            () -> {
              checkCurrent.run();
              return createReview(generation, vnodes, claim);
            })
        .thenCompose(review -> recordClaim(generation, vnodes, claim, review))
        .thenApply(verdict -> recordGap(vnodes, claim, verdict));
  }

  private ClaimVerdict recordGap(VnodeRange vnodes, ClaimReport claim, ClaimVerdict verdict) {
    if (verdict.hasSkipTo()) {
      List<Long> ends = verdict.getSkipTo().getNextSequencesList();
      long rowCount =
          claim.hasTableRowCount()
              ? sink.computeTableProgress(0, verdict.getSkipTo()).getRowCount()
                  - claim.getTableRowCount()
              : IntStream.range(0, ends.size())
                  .mapToLong(index -> Math.max(0, ends.get(index) - claim.getNextSequences(index)))
                  .sum();
      term.recordEvent(
          "sink %s of job %s skips an accepted gap of %d rows in vnodes %s"
              .formatted(sink.getSpec().getName(), log.getSpec().getName(), rowCount, vnodes));
    }
    return verdict;
  }

  private ClaimReview createReview(Generation generation, VnodeRange vnodes, ClaimReport claim) {
    if (!sink.getReaders().isOwner(generation.value(), vnodes)) {
      throw Term.createStaleCallerError(generation.value(), sink.getReaders().getGeneration());
    }
    return new ClaimReview(log, sink, vnodes, claim);
  }

  private CompletableFuture<ClaimVerdict> recordClaim(
      Generation generation, VnodeRange vnodes, ClaimReport claim, ClaimReview review) {
    if (!review.changesState(term.getState().getFeatureLevel())) {
      return completedFuture(review.getVerdict());
    }
    RecordClaim.Builder command =
        RecordClaim.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setGeneration(generation.value())
            .setVnodes(VnodeRanges.toMessage(vnodes))
            .setClaim(claim)
            .setRetentionTimeMs(retention.measureTimeMillis());
    return commands
        .submitCommand(Command.newBuilder().setRecordClaim(command))
        .thenApply(
            _ -> {
              if (review.isFailover()) {
                term.recordEvent(
                    "sink %s of job %s: the target has failed over to timeline %d, and the sink rewinds to its progress"
                        .formatted(
                            sink.getSpec().getName(),
                            log.getSpec().getName(),
                            claim.getStore().getTimeline()));
              }
              return createReview(generation, vnodes, claim).getVerdict();
            });
  }
}
