package io.epochlog.client.stream;

import io.epochlog.rpc.proto.PollLogResponse;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The polls for the log's next epochs, which the sink tasks of one sink on one worker share. Where
 * several barriers are open, they are sent ahead of the commits, so that each can wait for a report
 * of the worker and is still in time. Confined to the reader loop.
 */
public final class HeadPolls {
  /** Sends a shared poll. */
  @FunctionalInterface
  public interface Sender {
    CompletableFuture<PollLogResponse> sendPoll(long afterEpoch, boolean isAhead);
  }

  /** A report may come just before a commit, so one poll ahead would leave too little time. */
  private static final int AHEAD_COUNT = 2;

  private final Map<Long, CompletableFuture<PollLogResponse>> pollsByEpoch = new TreeMap<>();
  private long headEpoch;

  /** Returns a response, whose head may be below {@code afterEpoch} if the poll was sent ahead. */
  public CompletableFuture<PollLogResponse> joinPoll(long afterEpoch, Sender sender) {
    return findOrSendPoll(afterEpoch, /* isAhead= */ false, sender);
  }

  /** Sends the polls that follow {@code response}, before its epochs are read. */
  public void sendNextPolls(PollLogResponse response, Sender sender) {
    if (response.getThroughEpoch() == response.getHeadEpoch()) {
      headEpoch = Math.max(headEpoch, response.getHeadEpoch());
      for (int index = 0; index <= (response.getAcceptsPollsAhead() ? AHEAD_COUNT : 0); index++) {
        findOrSendPoll(response.getHeadEpoch() + index, index > 0, sender);
      }
    }
  }

  private CompletableFuture<PollLogResponse> findOrSendPoll(
      long afterEpoch, boolean isAhead, Sender sender) {
    pollsByEpoch.entrySet().removeIf(poll -> isOutdated(poll.getKey(), poll.getValue()));
    return pollsByEpoch.computeIfAbsent(afterEpoch, epoch -> sender.sendPoll(epoch, isAhead));
  }

  /** Commits may follow each other faster than a sink task reads an index. */
  private boolean isOutdated(long afterEpoch, CompletableFuture<PollLogResponse> poll) {
    return poll.isDone()
        && (poll.isCompletedExceptionally()
            || !poll.join().getAcceptsPollsAhead()
            || poll.join().getThroughEpoch() <= afterEpoch
            || afterEpoch < headEpoch - AHEAD_COUNT);
  }
}
