package io.epochlog.blob;

import java.time.Duration;

/**
 * The limits and timeouts of a blob node.
 *
 * @param capacityBytes the most blob bytes that the node stores
 * @param reserveBytes the space that the node leaves free on its file system
 */
public record BlobServerOptions(
    long capacityBytes, long reserveBytes, Appends appends, Reads reads, Maintenance maintenance) {
  public static final BlobServerOptions DEFAULTS =
      new BlobServerOptions(
          Long.MAX_VALUE,
          256 << 20,
          new Appends(32, 128 << 20, Duration.ofSeconds(10), Duration.ofSeconds(10)),
          new Reads(8, 8, 8 << 20, 4096, Duration.ofSeconds(2), 48 << 20, 64 << 20),
          new Maintenance(Duration.ofMillis(250), 2, 1 << 20, 8 << 20, Duration.ofSeconds(60)));

  /**
   * Limits of appends.
   *
   * @param threadCount how many blobs can be in a write or fsync at once
   * @param maxPendingBytes payload bytes that may wait for their fsync
   * @param idleTimeout after which an unused file is closed
   * @param errorDuration how long heartbeats report a refused append or a repeated write failure;
   *     the first failure is reported for a tenth of it
   */
  public record Appends(
      int threadCount, long maxPendingBytes, Duration idleTimeout, Duration errorDuration) {}

  /**
   * Limits of reads.
   *
   * @param tailConcurrency disk reads at once for tail readers
   * @param backgroundConcurrency disk reads at once for all other classes together
   * @param maxBackgroundBytes the total size of those reads, unless there is only one
   * @param maxQueueLength waiting reads in each class
   * @param maxQueueWait after which a waiting read is refused; below the clients' read timeout
   * @param maxReplyBytes bytes in each class that have been read and not yet sent
   * @param recentAppendBytes the heap for the last appends, which tail readers get without the disk
   */
  public record Reads(
      int tailConcurrency,
      int backgroundConcurrency,
      int maxBackgroundBytes,
      int maxQueueLength,
      Duration maxQueueWait,
      long maxReplyBytes,
      int recentAppendBytes) {}

  /**
   * Limits of heartbeats, repair and verification.
   *
   * @param chunkBytes the size of one read for repair or verification
   * @param scrubPause before each pass over all blobs
   */
  public record Maintenance(
      Duration heartbeatInterval,
      int repairConcurrency,
      int chunkBytes,
      long scrubBytesPerSecond,
      Duration scrubPause) {}

  /** Returns a copy with another {@link #capacityBytes}. */
  public BlobServerOptions withCapacityBytes(long value) {
    return new BlobServerOptions(value, reserveBytes, appends, reads, maintenance);
  }
}
