package io.epochlog.worker.sink.backlog;

/**
 * The buffers of a merge, as parts of the combiner's memory limit.
 *
 * @param blockBytes the decoded size of a block of a run
 * @param maxBlockBytes the size above which a block is refused, since a merge holds a few for each
 *     section
 * @param appendBytes the size of an append
 * @param readBytes the size of the chunks of all runs together
 * @param sliceBytes the size at which merged changes are passed on
 * @param windowBytes the most changes of one vnode that are sorted in log order at once
 */
record MergeSizes(
    int blockBytes,
    long maxBlockBytes,
    int appendBytes,
    long readBytes,
    long sliceBytes,
    long windowBytes) {
  private static final int MIN_BUFFER_BYTES = 256;
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  static MergeSizes fromLimit(long limitBytes) {
    return new MergeSizes(
        Math.clamp(limitBytes / 256, MIN_BUFFER_BYTES, 64 << 10),
        Math.clamp(limitBytes / 256, 128 << 10, MAX_TRANSFER_BYTES),
        Math.clamp(limitBytes / 16, MIN_BUFFER_BYTES, MAX_TRANSFER_BYTES),
        Math.min(limitBytes / 3, 12 << 20),
        Math.min(limitBytes / 16, 2 << 20),
        Math.max(limitBytes / 4, 16 * MIN_BUFFER_BYTES));
  }

  /** Returns the size of one read, for a merge of {@code sectionCount} sections. */
  int computeChunkBytes(int sectionCount) {
    return Math.clamp(readBytes / Math.max(1, sectionCount), MIN_BUFFER_BYTES, MAX_TRANSFER_BYTES);
  }
}
