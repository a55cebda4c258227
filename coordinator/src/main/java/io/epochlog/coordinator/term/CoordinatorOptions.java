package io.epochlog.coordinator.term;

import java.time.Duration;

/**
 * The leader's timeouts and limits. None of them affects safety.
 *
 * @param tickInterval the period of timeout checks and of batched truncations
 * @param pollTimeouts how long the polls of workers and writers, and sink tasks' polls of the log,
 *     are held
 * @param readerPollTimeout how long a sink task's request for budget or for a commit task is held
 * @param workerTimeout the silence after which a worker's actors move
 * @param blobNodeTimeout the silence after which a blob node gets no new blobs
 * @param sessionTimeout the silence after which a writer or a sink task on a live worker is
 *     replaced
 * @param phaseTimeout how long a writers' phase may stay open before its generation is replaced
 * @param rebalanceDelay how long the set of workers must be stable before actors move to new ones
 * @param repairDelay how long a blob node may be down before its replicas are copied elsewhere
 * @param tailWindow the age up to which an epoch is read without budget
 * @param metadataLimitBytes the heap that {@link MetadataBudget} divides
 */
public record CoordinatorOptions(
    Duration tickInterval,
    PollTimeouts pollTimeouts,
    Duration readerPollTimeout,
    Duration workerTimeout,
    Duration blobNodeTimeout,
    Duration sessionTimeout,
    Duration phaseTimeout,
    Duration rebalanceDelay,
    Duration repairDelay,
    Duration tailWindow,
    long metadataLimitBytes) {

  /** Raft's two cached segments and its buffers, and the JVM's own objects. */
  private static final long FIXED_HEAP_BYTES = 64 << 20;

  /** The rest is for requests and the garbage collector. */
  private static final double METADATA_HEAP_FRACTION = 0.55;

  /** With a 1 s checkpoint interval, these keep a checkpoint under 3 s when a worker fails. */
  public static final CoordinatorOptions DEFAULTS =
      new CoordinatorOptions(
          Duration.ofMillis(50),
          new PollTimeouts(Duration.ofMillis(10)),
          PollTimeouts.SINK_TASK_TIMEOUT,
          Duration.ofMillis(1200),
          Duration.ofMillis(1500),
          Duration.ofSeconds(5),
          Duration.ofSeconds(10),
          Duration.ofSeconds(1),
          Duration.ofSeconds(10),
          Duration.ofSeconds(10),
          (long)
              (Math.max(0, Runtime.getRuntime().maxMemory() - FIXED_HEAP_BYTES)
                  * METADATA_HEAP_FRACTION));
}
