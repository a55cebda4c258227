package io.epochlog.worker;

import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.worker.source.SourceOptions;

/** Every size, limit and timeout of a worker. */
public record WorkerOptions(
    SourceOptions sources, BufferOptions buffers, UploadOptions uploads, ReaderOptions readers) {
  /** Returns the production values for a JVM with {@code heapBytes} of heap. */
  public static WorkerOptions fitHeap(long heapBytes) {
    MemoryBudget budget = MemoryBudget.divideHeap(heapBytes);
    return new WorkerOptions(
        SourceOptions.fitBudget(budget.write()),
        BufferOptions.fitBudget(budget.write()),
        UploadOptions.DEFAULT,
        ReaderOptions.DEFAULT.withMemory(budget.read()));
  }
}
