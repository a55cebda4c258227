package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The held polls of one log's writers. A writer with ample credit is answered at a barrier and when
 * the {@link Conditions} change, and otherwise rarely. Any other needs frequent grants.
 */
final class WriterPolls {
  /** What a writer must learn within a tick. */
  record Conditions(List<String> unusableNodeIds, double rowsPerSecond, boolean hasRoom) {}

  private final PollTimeouts timeouts;
  private final LogState log;
  private final BlobNodeRegistry blobNodes;
  private final LongPolls lowCreditPolls;
  private final LongPolls ampleCreditPolls;
  private final LongPolls reportReplies;
  private Conditions conditions = new Conditions(List.of(), 0, true);

  WriterPolls(Term term, LogState log, BlobNodeRegistry blobNodes) {
    this.log = log;
    this.blobNodes = blobNodes;
    timeouts = term.getOptions().pollTimeouts();
    reportReplies = new LongPolls(term.getLoop(), PollTimeouts.SHORT_TIMEOUT);
    lowCreditPolls = new LongPolls(term.getLoop(), PollTimeouts.SHORT_TIMEOUT);
    ampleCreditPolls =
        new LongPolls(term.getLoop(), () -> timeouts.getWriterTimeout(getWriterCount()));
  }

  /** In a large cluster, the reply to a cut's report waits until its checkpoint has ended. */
  CompletableFuture<ReportPhaseResponse> answerAcceptedCut() {
    return reportReplies.answerPoll(
        !timeouts.shouldHoldReportReplies(getWriterCount()),
        ReportPhaseResponse::getDefaultInstance);
  }

  void releaseReportReplies() {
    reportReplies.releaseAll();
  }

  /** Answers now if {@code hasUpdate}, and otherwise holds the poll. */
  CompletableFuture<PollWriterResponse> answerPoll(
      WriterSessions.Session session, boolean hasUpdate, Supplier<PollWriterResponse> response) {
    return (session.canWaitUntilChange(conditions) ? ampleCreditPolls : lowCreditPolls)
        .answerPoll(
            hasUpdate,
            () -> {
              session.recordConditions(conditions);
              return response.get();
            });
  }

  /** Answers the polls that have timed out, or all of them if the conditions have changed. */
  void releaseDuePolls(long availableBytes) {
    Conditions previous = conditions;
    conditions =
        new Conditions(
            blobNodes.getUnusableNodeIds(),
            log.getSpec().getSource().getRowsPerSecond(),
            availableBytes > 0);
    if (!conditions.equals(previous)) {
      releaseAll();
    }
    lowCreditPolls.releaseExpired();
    ampleCreditPolls.releaseExpired();
    reportReplies.releaseExpired();
  }

  void releaseLowCreditPolls() {
    lowCreditPolls.releaseAll();
  }

  void releaseAll() {
    lowCreditPolls.releaseAll();
    ampleCreditPolls.releaseAll();
  }

  void failAll() {
    lowCreditPolls.failAll();
    ampleCreditPolls.failAll();
    reportReplies.failAll();
  }

  private int getWriterCount() {
    return log.getWriters().getPlan().getGroupsCount();
  }
}
