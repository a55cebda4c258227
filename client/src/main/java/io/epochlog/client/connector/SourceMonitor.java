package io.epochlog.client.connector;

import java.util.List;
import java.util.function.Consumer;

/** The part of a source that acts on checkpointed offsets. Thread-safe. */
public interface SourceMonitor {
  /**
   * Measures the job's splits, and may publish their offsets to the outside system. One worker
   * calls it every few seconds, and once after the input has ended. It may block. After a recovery
   * two calls may overlap, and the later one may have older offsets.
   *
   * @param splits all splits of the job, with the offsets of a completed checkpoint
   * @param warnings takes, on any thread, problems for the job's status
   */
  List<SplitProgress> handleCheckpoint(List<Split> splits, Consumer<String> warnings);

  /** Called before {@link #handleCheckpoint}, for a source that writes dead letters. */
  default void setDeadLetterListener(DeadLetterListener listener) {}
}
