package io.epochlog.coordinator.term;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Requests that are held until there is an update or their timeout has passed. */
public final class LongPolls {
  private record Poll(
      long deadlineNanos, BooleanSupplier hasUpdate, CompletableFuture<Void> released) {}

  private final EventLoop loop;
  private final Supplier<Duration> timeout;
  private final Deque<Poll> polls = new ArrayDeque<>();
  private final Map<String, Poll> pollsByCallerId = new HashMap<>();

  /** Creates a set whose polls all have the same {@code timeout}. */
  public LongPolls(EventLoop loop, Duration timeout) {
    this(loop, () -> timeout);
  }

  /** Creates a set whose {@code timeout} may change. A poll never expires before an earlier one. */
  public LongPolls(EventLoop loop, Supplier<Duration> timeout) {
    this.loop = loop;
    this.timeout = timeout;
  }

  /**
   * Answers with what {@code response} returns or throws: now if {@code hasUpdate}, else on
   * release.
   */
  public <T> CompletableFuture<T> answerPoll(boolean hasUpdate, Supplier<T> response) {
    return answerPoll(() -> hasUpdate, response);
  }

  /** Like the other method, with a condition that {@link #releaseUpdated} checks again. */
  public <T> CompletableFuture<T> answerPoll(BooleanSupplier hasUpdate, Supplier<T> response) {
    CompletableFuture<Void> released = new CompletableFuture<>();
    if (hasUpdate.getAsBoolean()) {
      released.complete(null);
    } else {
      polls.add(new Poll(loop.getNanoTime() + timeout.get().toNanos(), hasUpdate, released));
    }
    return released.thenApply(_ -> response.get());
  }

  /** Like the other methods, for a poll that {@link #releaseEarly} can answer. */
  public <T> CompletableFuture<T> answerPoll(
      String callerId, BooleanSupplier hasUpdate, Supplier<T> response) {
    CompletableFuture<T> answer = answerPoll(hasUpdate, response);
    if (!answer.isDone()) {
      Poll poll = polls.getLast();
      pollsByCallerId.put(callerId, poll);
      poll.released().whenComplete((_, _) -> pollsByCallerId.remove(callerId, poll));
    }
    return answer;
  }

  /** Answers the poll of {@code callerId} if half of its timeout has passed. */
  public void releaseEarly(String callerId) {
    Poll poll = pollsByCallerId.get(callerId);
    if (poll != null && poll.deadlineNanos() - loop.getNanoTime() <= timeout.get().toNanos() / 2) {
      poll.released().complete(null);
    }
  }

  public int getPollCount() {
    return polls.size();
  }

  /** Answers every poll. */
  public void releaseAll() {
    for (int remaining = polls.size(); remaining > 0 && !polls.isEmpty(); remaining--) {
      polls.remove().released().complete(null);
    }
  }

  /** Answers the polls that have an update. */
  public void releaseUpdated() {
    List<Poll> updated =
        polls.stream()
            .filter(poll -> poll.released().isDone() || poll.hasUpdate().getAsBoolean())
            .toList();
    polls.removeAll(Set.copyOf(updated));
    updated.forEach(poll -> poll.released().complete(null));
  }

  /** Answers the polls whose timeout has passed. */
  public void releaseExpired() {
    long nowNanos = loop.getNanoTime();
    while (!polls.isEmpty() && polls.element().deadlineNanos() - nowNanos <= 0) {
      polls.remove().released().complete(null);
    }
  }

  /** Fails every poll, because the term has ended. */
  public void failAll() {
    failAll(Term.createNotLeaderError());
  }

  /** Fails every poll with {@code cause}. */
  public void failAll(RpcException cause) {
    while (!polls.isEmpty()) {
      polls.remove().released().completeExceptionally(cause);
    }
  }
}
