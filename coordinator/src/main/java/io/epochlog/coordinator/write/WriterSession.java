package io.epochlog.coordinator.write;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.WriterId;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one writer, of a worker or of an outside engine, from its polls. */
public final class WriterSession {
  private final WriterId id;
  private final CreditTable.Account credit = new CreditTable.Account();
  private PollWriterRequest lastPoll;
  private long lastPollActiveNanos;
  private WriterPolls.@Nullable Conditions sentConditions;

  public WriterSession(WriterId id, int splitCount, long activeNanos) {
    this.id = id;
    lastPoll =
        PollWriterRequest.newBuilder()
            .setPollNumber(-1)
            .setUnfinishedSplitCount(splitCount)
            .build();
    lastPollActiveNanos = activeNanos;
  }

  WriterId getId() {
    return id;
  }

  public CreditTable.Account getCredit() {
    return credit;
  }

  public PollWriterRequest getLastPoll() {
    return lastPoll;
  }

  /** Returns when the last poll arrived, or when the session started if none has. */
  public long getLastPollActiveNanos() {
    return lastPollActiveNanos;
  }

  /** Records {@code poll} and returns true, unless a newer one has overtaken it. */
  boolean recordPoll(PollWriterRequest poll, long activeNanos) {
    if (poll.getPollNumber() <= lastPoll.getPollNumber()) {
      return false;
    }
    lastPoll = poll;
    lastPollActiveNanos = activeNanos;
    return true;
  }

  void recordConditions(WriterPolls.Conditions conditions) {
    sentConditions = conditions;
  }

  boolean hasReceived(WriterPolls.Conditions conditions) {
    return conditions.equals(sentConditions);
  }

  /** Adds the writer's condition to {@code status}. An error of rejected input is not replaced. */
  public void describeWriter(JobStatus.Builder status) {
    status.setBackpressured(status.getBackpressured() || lastPoll.getBackpressured());
    if (!lastPoll.getError().isEmpty() && !status.getInputRejected()) {
      status
          .setLastError(id.getWorker().getNodeId() + ": " + lastPoll.getError())
          .setInputRejected(lastPoll.getInputRejected());
    }
  }
}
