package io.epochlog.client.memory;

/**
 * Divides a worker's memory among everything that grows with jobs, sink tasks or input. The two
 * sides never borrow from each other, so a checkpoint does not wait for a sink. See
 * journal/decisions/memory-budget.md.
 */
public record MemoryBudget(WritePart write, ReadPart read) {
  private static final long DEFAULT_HEAP_MEBIBYTES = 1024;

  /** The budget for 1 GiB of heap. */
  public static final MemoryBudget DEFAULT = divideHeap(DEFAULT_HEAP_MEBIBYTES << 20);

  /**
   * The memory of all writers.
   *
   * @param sourceBytes heap that sources hold between polls
   * @param pollBytes heap of the running polls: rows, their copies and the encoder's scratch
   * @param bufferBytes heap of rows that wait in actors' buffers, and of empty buffers
   * @param frameBytes direct memory of frames that are not yet durable
   */
  public record WritePart(long sourceBytes, long pollBytes, long bufferBytes, long frameBytes) {}

  /**
   * The memory of all sink tasks.
   *
   * @param connectionBytes heap of the open sink connections and their buffers
   * @param sinkTaskBytes heap of epoch plans and decoded rows, in equal shares
   * @param largeBlockBytes heap of decoded blocks that exceed a sink task's share
   * @param frameBytes direct memory of prefetched frames, in equal shares
   * @param largeFrameBytes direct memory of frames that exceed a sink task's share
   */
  public record ReadPart(
      long connectionBytes,
      long sinkTaskBytes,
      long largeBlockBytes,
      long frameBytes,
      long largeFrameBytes) {}

  /**
   * Returns the budget of a JVM with {@code heapBytes} of heap and 512 MiB of direct memory. An
   * eighth of the heap is left to the rest of the process.
   */
  public static MemoryBudget divideHeap(long heapBytes) {
    long unitBytes = heapBytes / DEFAULT_HEAP_MEBIBYTES;
    return new MemoryBudget(
        new WritePart(160 * unitBytes, 160 * unitBytes, 96 * unitBytes, 64L << 20),
        new ReadPart(192 * unitBytes, 128 * unitBytes, 160 * unitBytes, 100L << 20, 96L << 20));
  }
}
