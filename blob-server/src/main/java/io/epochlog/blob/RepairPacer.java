package io.epochlog.blob;

import io.epochlog.blob.disk.MaintenancePause;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.RepairPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Keeps a node's copies from delaying appends. While the node takes appends, it copies one chunk at
 * a time, or several small ones, and none around a barrier. Where it cannot avoid the barriers, and
 * for a blob that lacks no replica, it also pauses for as long as each chunk took. A busy disk,
 * link or source therefore slows the copies, with no configured rate. See
 * journal/decisions/zones.md.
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

  private static final long MAX_TURN_BYTES = 1 << 20;
  private static final long ANNOUNCEMENT_NANOS = Duration.ofSeconds(3).toNanos();

  private final EventLoop loop;
  private final MaintenancePause barrierPause;
  private final LongSupplier lastAppendNanos;

  /** Completes when the last admitted chunk and its pause have ended. */
  private CompletableFuture<Void> lastTurn = CompletableFuture.completedFuture(null);

  /** The chunks of the last turn, until it starts. */
  private List<Chunk> waitingChunks = new ArrayList<>();

  private long waitingBytes;
  private long copiedChunkCount;
  private long lastCoveredBarrierNanos;
  private long lastUncoveredBarrierNanos;

  RepairPacer(EventLoop loop, LongSupplier lastAppendNanos) {
    this.loop = loop;
    this.lastAppendNanos = lastAppendNanos;
    barrierPause = new MaintenancePause(loop.getNanoTime());
    lastCoveredBarrierNanos = loop.getNanoTime();
    lastUncoveredBarrierNanos = loop.getNanoTime();
  }

  /** Notes that a checkpoint starts after {@code delay}. */
  void announceBarrier(Duration delay) {
    long nowNanos = loop.getNanoTime();
    if (barrierPause.scheduleAround(nowNanos + delay.toNanos())) {
      lastCoveredBarrierNanos = nowNanos;
    } else {
      lastUncoveredBarrierNanos = nowNanos;
    }
  }

  /** Starts the copy of {@code chunk} in its turn. */
  void scheduleChunk(RepairPriority priority, long byteCount, Chunk chunk) {
    if (priority == RepairPriority.LAST_REPLICA
        || loop.getNanoTime() - lastAppendNanos.getAsLong() > INGEST_WINDOW_NANOS) {
      startChunk(chunk);
      return;
    }
    if (!waitingChunks.isEmpty() && waitingBytes + byteCount <= MAX_TURN_BYTES) {
      waitingChunks.add(chunk);
      waitingBytes += byteCount;
      return;
    }
    List<Chunk> chunks = new ArrayList<>(List.of(chunk));
    waitingChunks = chunks;
    waitingBytes = byteCount;
    int pauseFactor =
        (priority == RepairPriority.MOVED_REPLICA ? 1 : 0) + (areBarriersCovered() ? 0 : 1);
    CompletableFuture<Void> previousTurn = lastTurn;
    CompletableFuture<Void> turn = new CompletableFuture<>();
    lastTurn = turn;
    previousTurn.thenRun(
        () -> loop.execute(() -> runTurn(chunks, pauseFactor, () -> turn.complete(null))));
  }

  long getCopiedChunkCount() {
    return copiedChunkCount;
  }

  /** Outside engines announce no barriers, and those of many jobs are too frequent for pauses. */
  private boolean areBarriersCovered() {
    long nowNanos = loop.getNanoTime();
    return nowNanos - lastCoveredBarrierNanos < ANNOUNCEMENT_NANOS
        && nowNanos - lastUncoveredBarrierNanos > ANNOUNCEMENT_NANOS;
  }

  private CompletableFuture<?> startChunk(Chunk chunk) {
    return chunk.startCopy().thenRun(() -> copiedChunkCount++);
  }

  private void runTurn(List<Chunk> chunks, int pauseFactor, Runnable endTurn) {
    long startNanos = loop.getNanoTime();
    long pauseNanos = barrierPause.getRemainingNanos(startNanos);
    if (pauseNanos > 0) {
      loop.schedule(Duration.ofNanos(pauseNanos), () -> runTurn(chunks, pauseFactor, endTurn));
      return;
    }
    ScheduledTask timeout =
        loop.schedule(MAX_CHUNK_DURATION.multipliedBy(1L + pauseFactor), endTurn);
    List<Chunk> started = List.copyOf(chunks);
    chunks.clear();
    CompletableFuture.allOf(
            started.stream().map(this::startChunk).toArray(CompletableFuture[]::new))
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
