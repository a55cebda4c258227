package io.epochlog.client.writer;

import io.epochlog.client.memory.MemoryBudget;

/**
 * Sizes and memory limits between a source and the upload. The limits hold for all writers of a
 * {@link WriterContext} together.
 *
 * @param blockBytes the uncompressed size of a full block
 * @param maxBlocksPerFlush how many blocks an actor with a wide vnode range buffers before it
 *     encodes them, so that each block covers a narrow range
 * @param retainedBytes heap for rows that wait in actors' buffers. Half as much again may be held
 *     by empty buffers that wait for reuse.
 * @param workingBytes heap for the actors that are appending and encoding at one time
 * @param minPendingBytes the least limit on encoded bytes that are not yet durable
 * @param maxPendingBytes the greatest such limit; slow uploads lower it
 * @param maxBlocksPerSegment actors wait for the barrier beyond this, so that the index fits a
 *     frame
 */
public record BufferOptions(
    int blockBytes,
    int maxBlocksPerFlush,
    long retainedBytes,
    long workingBytes,
    long minPendingBytes,
    long maxPendingBytes,
    int maxBlocksPerSegment) {
  /** The production values, for 1 GiB of heap and 512 MiB of direct memory. */
  public static final BufferOptions DEFAULT = fitBudget(MemoryBudget.DEFAULT.write());

  /** Returns the production values within {@code budget}. */
  public static BufferOptions fitBudget(MemoryBudget.WritePart budget) {
    return new BufferOptions(
        256 << 10,
        4,
        budget.bufferBytes() / 3 * 2,
        budget.pollBytes(),
        2 << 20,
        budget.frameBytes(),
        200_000);
  }
}
