package io.epochlog.client.writer;

import java.time.Duration;

/**
 * How frames are batched into appends, and when a writer changes blobs.
 *
 * @param appendBytes frames are sent once this many bytes are queued
 * @param lingerDelay or once the first of them has waited this long
 * @param appendTimeout the timeout of an append, plus a second for each MiB in flight
 * @param minHedgeDelay the least time by which a replica may lag behind the others; a quarter of it
 *     applies while a checkpoint waits
 * @param maxHedgeDelay the greatest such time, unless appends are slow, switches are frequent or
 *     the append is large
 * @param maxBlobBytes a blob is rotated at this size
 * @param maxBlobAge or this long after its first append, unless the coordinator allows longer
 * @param maxSegmentsPerBlob or after this many segment indexes. A blob that the coordinator allows
 *     to be older has pages of this many instead.
 */
public record UploadOptions(
    int appendBytes,
    Duration lingerDelay,
    Duration appendTimeout,
    Duration minHedgeDelay,
    Duration maxHedgeDelay,
    long maxBlobBytes,
    Duration maxBlobAge,
    int maxSegmentsPerBlob) {
  /** The production values. */
  public static final UploadOptions DEFAULT =
      new UploadOptions(
          1 << 20,
          Duration.ofMillis(50),
          Duration.ofSeconds(5),
          Duration.ofMillis(75),
          Duration.ofMillis(300),
          512 << 20,
          Duration.ofSeconds(30),
          256);
}
