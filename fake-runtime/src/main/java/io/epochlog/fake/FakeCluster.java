package io.epochlog.fake;

import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A clock, a network and any number of nodes. Tasks run only inside {@link #runFor} and {@link
 * #runUntil}, in an order that the seed determines. An exception in a task propagates from there.
 */
public final class FakeCluster {
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final FakeNetwork network;
  private long nowNanos;
  private long nextEventNumber;
  private long eventCount;
  private long traceHash;
  private FakeExecutor.@Nullable Task currentTask;

  /** Creates a cluster without nodes, at time 0. */
  public FakeCluster(long seed) {
    random = new SplittableRandom(seed);
    network = new FakeNetwork(this, random.split());
  }

  /** Starts a process. A restarted process is a new node with the same name. */
  public FakeNode createNode(String name) {
    return new FakeNode(this, name, random.split());
  }

  public FakeNetwork getNetwork() {
    return network;
  }

  /** Creates an independent generator that derives from the seed. */
  public RandomGenerator createRandom() {
    return random.split();
  }

  /** Returns the time since the start. */
  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns the number of tasks that have run. */
  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the order and times of all tasks so far, which a replay must reproduce. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Runs a task that belongs to no node after {@code delay}. */
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleAt(nowNanos + delay.toNanos(), null, task);
  }

  /** Runs every task that is due within {@code duration}. */
  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs tasks until {@code condition} holds, and returns false if {@code timeout} ends first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.dueNanos;
      if (event.task != null && (event.owner == null || event.owner.admitEvent(event))) {
        eventCount++;
        traceHash = (traceHash * 31 + nowNanos) * 31 + event.number;
        event.task.run();
      }
    }
    return true;
  }

  /**
   * Makes the running executor task appear to block in the call that invokes this method. The task
   * runs on, but its thread stays occupied and whatever it submits to a loop is withheld until the
   * returned action runs. Running the action again has no effect.
   */
  public Runnable blockCurrentTask() {
    if (currentTask == null) {
      throw new IllegalStateException("a blocking call was made outside an executor task");
    }
    return currentTask.addBlocker();
  }

  /**
   * Like {@link #blockCurrentTask}, for a fixed {@code duration}. The delays of a task add up.
   *
   * @return an action that ends the delay early
   */
  public Runnable delayCurrentTask(Duration duration) {
    Runnable unblock = blockCurrentTask();
    schedule(Objects.requireNonNull(currentTask).addDelay(duration), unblock);
    return unblock;
  }

  FakeExecutor.@Nullable Task getCurrentTask() {
    return currentTask;
  }

  void setCurrentTask(FakeExecutor.@Nullable Task task) {
    currentTask = task;
  }

  Event scheduleAt(long dueNanos, @Nullable FakeNode owner, Runnable task) {
    Event event = new Event(owner, task);
    enqueueEvent(event, dueNanos);
    return event;
  }

  void enqueueEvent(Event event, long dueNanos) {
    event.dueNanos = Math.max(dueNanos, nowNanos);
    event.number = nextEventNumber++;
    events.add(event);
  }

  /** A scheduled task. Events with equal times run in the order of scheduling. */
  static final class Event implements ScheduledTask, Comparable<Event> {
    private final @Nullable FakeNode owner;
    private @Nullable Runnable task;
    private long dueNanos;
    private long number;

    private Event(@Nullable FakeNode owner, Runnable task) {
      this.owner = owner;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }
}
