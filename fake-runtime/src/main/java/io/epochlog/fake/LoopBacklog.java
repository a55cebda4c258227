package io.epochlog.fake;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The waiting work of a loop whose messages take CPU time. It runs in Netty's order: the messages
 * that had arrived at the start of a pass, then the due timers, and then tasks until none is left.
 */
final class LoopBacklog {
  /** What has made a task runnable. */
  enum Source {
    MESSAGE,
    TIMER,
    TASK
  }

  private final FakeNode node;
  private final Queue<Runnable> messages = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long messageNanos;
  private long usedNanos;

  /** The messages that the current pass has yet to handle. */
  private int passMessageCount;

  private boolean isRunning;

  LoopBacklog(FakeNode node) {
    this.node = node;
  }

  void setMessageNanos(long nanos) {
    messageNanos = nanos;
  }

  long getUsedNanos() {
    return usedNanos;
  }

  boolean isActive() {
    return messageNanos > 0 || isRunning;
  }

  void addWork(Source source, Runnable work) {
    switch (source) {
      case MESSAGE -> messages.add(work);
      case TIMER -> timers.add(work);
      case TASK -> tasks.add(work);
    }
    if (!isRunning) {
      isRunning = true;
      scheduleStep(0, this::startPass);
    }
  }

  private void startPass() {
    passMessageCount = messages.size();
    handleNextMessage();
  }

  private void handleNextMessage() {
    if (passMessageCount == 0) {
      tasks.addAll(timers);
      timers.clear();
      runNextTask();
      return;
    }
    passMessageCount--;
    usedNanos += messageNanos;
    scheduleStep(
        messageNanos,
        () -> {
          messages.remove().run();
          handleNextMessage();
        });
  }

  /** Each step is an event, so the tasks that a task submits have arrived by the next step. */
  private void runNextTask() {
    scheduleStep(
        0,
        () -> {
          if (!tasks.isEmpty()) {
            tasks.remove().run();
            runNextTask();
          } else if (messages.isEmpty() && timers.isEmpty()) {
            isRunning = false;
          } else {
            startPass();
          }
        });
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    FakeCluster cluster = node.getCluster();
    cluster.scheduleAt(cluster.getNanoTime() + delayNanos, node, step);
  }
}
