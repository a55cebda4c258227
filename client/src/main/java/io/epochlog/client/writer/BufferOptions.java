package io.epochlog.client.writer;

/**
 * Sizes and memory limits between a source and the upload. The limits hold for all writers of a
 * {@link WriterContext} together.
 *
 * @param blockBytes the uncompressed size of a full block
 * @param maxBlocksPerFlush how many blocks an actor with a wide vnode range buffers before it
 *     encodes them, so that each block covers a narrow range
 * @param retainedBytes heap for rows that wait in actors' buffers. As much again may be held by
 *     empty buffers that wait for reuse.
 * @param workingBytes heap for the actors that are appending and encoding at one time
 * @param minPendingBytes the least limit on encoded bytes that are not yet durable
 * @param maxPendingBytes the greatest such limit; slow uploads lower it
 * @param maxBlocksPerCut actors wait for the barrier beyond this, so that the index fits a frame
 */
public record BufferOptions(
    int blockBytes,
    int maxBlocksPerFlush,
    long retainedBytes,
    long workingBytes,
    long minPendingBytes,
    long maxPendingBytes,
    int maxBlocksPerCut) {
  /** The production values, for 1 GiB of heap and 512 MiB of direct memory. */
  public static final BufferOptions DEFAULT =
      new BufferOptions(256 << 10, 4, 64 << 20, 256 << 20, 2 << 20, 64 << 20, 200_000);
}
