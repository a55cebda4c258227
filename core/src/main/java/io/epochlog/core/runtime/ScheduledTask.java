package io.epochlog.core.runtime;

/** A task that an {@link EventLoop} will run later. */
public interface ScheduledTask {
  /** Prevents the task from running if it has not started. */
  void cancel();
}
