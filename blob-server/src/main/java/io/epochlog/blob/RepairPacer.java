package io.epochlog.blob;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.RepairPriority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Keeps a node's copies from delaying appends. While the node takes appends, it copies one chunk at
 * a time and then pauses for a multiple of the time that the chunk took. A busy disk, link or
 * source therefore slows the copies, with no configured rate. See journal/zones.md.
 */
final class RepairPacer {
  /** One read and write of a copy. */
  interface Chunk {
    /** Returns a future that completes when both have ended. */
    CompletableFuture<?> startCopy();
  }

  /** Longer than a blob's lifetime, because a node without an open blob still loads its sources. */
  private static final long INGEST_WINDOW_NANOS = Duration.ofSeconds(60).toNanos();

  /** A chunk that takes longer waits for a failed source, and must not hold up the other copies. */
  private static final Duration MAX_CHUNK_DURATION = Duration.ofMillis(250);

  private final EventLoop loop;
  private final LongSupplier lastAppendNanos;

  /** Completes when the last admitted chunk and its pause have ended. */
  private CompletableFuture<Void> lastTurn = CompletableFuture.completedFuture(null);

  private long copiedChunkCount;

  RepairPacer(EventLoop loop, LongSupplier lastAppendNanos) {
    this.loop = loop;
    this.lastAppendNanos = lastAppendNanos;
  }

  /** Starts the copy of {@code chunk} in its turn. */
  void scheduleChunk(RepairPriority priority, Chunk chunk) {
    int pauseFactor =
        switch (priority) {
          case LAST_REPLICA, UNRECOGNIZED -> 0;
          case MISSING_REPLICA -> 2;
          case MOVED_REPLICA -> 5;
        };
    if (pauseFactor == 0
        || loop.getNanoTime() - lastAppendNanos.getAsLong() > INGEST_WINDOW_NANOS) {
      startChunk(chunk);
      return;
    }
    CompletableFuture<Void> previousTurn = lastTurn;
    CompletableFuture<Void> turn = new CompletableFuture<>();
    lastTurn = turn;
    previousTurn.thenRun(
        () -> loop.execute(() -> runTurn(chunk, pauseFactor, () -> turn.complete(null))));
  }

  long getCopiedChunkCount() {
    return copiedChunkCount;
  }

  private CompletableFuture<?> startChunk(Chunk chunk) {
    return chunk.startCopy().thenRun(() -> copiedChunkCount++);
  }

  private void runTurn(Chunk chunk, int pauseFactor, Runnable endTurn) {
    long startNanos = loop.getNanoTime();
    ScheduledTask timeout =
        loop.schedule(MAX_CHUNK_DURATION.multipliedBy(1L + pauseFactor), endTurn);
    startChunk(chunk)
        .whenComplete(
            (_, _) ->
                loop.schedule(
                    Duration.ofNanos((loop.getNanoTime() - startNanos) * pauseFactor),
                    () -> {
                      timeout.cancel();
                      endTurn.run();
                    }));
  }
}
