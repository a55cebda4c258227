package io.epochlog.client.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes the catch-up reads of one worker yield to its writers, on the link and on the processors.
 * Confined to the reader loop. See journal/decisions/reads-yield-to-writes.md.
 *
 * <ul>
 *   <li>Only as many bytes are in flight as the link delivers in a short time, so that a barrier or
 *       an append's reply never waits behind a long queue. Streams take turns at this window.
 *   <li>No read is sent that would still be running at a segment of this worker.
 *   <li>If sink tasks can occupy all processors, no block is decoded while a writer encodes its
 *       segment.
 * </ul>
 */
public final class ReadThrottle {
  private static final long MIN_WINDOW_BYTES = 1 << 20;

  /** The time for which the window may keep the link busy beyond the latency of one read. */
  private static final long QUEUE_NANOS = Duration.ofMillis(40).toNanos();

  /** A smaller read says nothing about bandwidth, or about the latency of ordinary reads. */
  private static final long MIN_SAMPLE_BYTES = 128 << 10;

  /**
   * The rate follows its peaks and the latency its lows, and each sample forgets this part of them.
   */
  private static final double DECAY = 1.0 / 16;

  /** Makes up for that optimism where a read must end before a segment. */
  private static final double LATENCY_MARGIN = 1.25;

  /** After this time, a segment mostly waits for blob nodes. */
  private static final long SEGMENT_ENCODING_NANOS = Duration.ofMillis(20).toNanos();

  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(400).toNanos();
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

  /** {@code sender} sends the read, and returns a future that completes when it ends. */
  private record WaitingRead(LongSupplier byteCounter, Supplier<CompletableFuture<?>> sender) {}

  /**
   * Keeps pauses to half of the time, so that frequent or stalled segments cannot stop a catch-up.
   */
  private final class PauseLimit {
    private long allowanceNanos = MAX_PAUSE_NANOS;
    private long updatedNanos = loop.getNanoTime();
    private boolean paused;

    /** Returns whether to pause until the next call. */
    boolean updatePause(boolean isNeeded) {
      long elapsedNanos = loop.getNanoTime() - updatedNanos;
      updatedNanos += elapsedNanos;
      allowanceNanos =
          Longs.constrainToRange(
              allowanceNanos + (paused ? -elapsedNanos : elapsedNanos), 0, MAX_PAUSE_NANOS);
      paused = isNeeded && allowanceNanos > (paused ? 0 : MAX_PAUSE_NANOS / 4);
      return paused;
    }
  }

  private final GuardedLoop loop;
  private final SegmentSchedule segments;
  private final ReadMemory memory;
  private final int processorCount;
  private final PauseLimit readPause;
  private final PauseLimit decodePause;

  /** The next turn is that of the first stream. */
  private final Map<Object, Deque<WaitingRead>> readsByStream = new LinkedHashMap<>();

  private final Set<Runnable> waitingDecoders = new LinkedHashSet<>();
  private long inFlightBytes;
  private long deliveredBytes;
  private double bytesPerNano;
  private double baseLatencyNanos;
  private boolean checkScheduled;

  /** Creates the throttle of a worker whose sink tasks count in {@code memory}. */
  public ReadThrottle(
      GuardedLoop loop, SegmentSchedule segments, ReadMemory memory, int processorCount) {
    this.loop = loop;
    this.segments = segments;
    this.memory = memory;
    this.processorCount = processorCount;
    readPause = new PauseLimit();
    decodePause = new PauseLimit();
  }

  void enqueueRead(Object stream, LongSupplier byteCounter, Supplier<CompletableFuture<?>> sender) {
    readsByStream
        .computeIfAbsent(stream, ignored -> new ArrayDeque<>())
        .add(new WaitingRead(byteCounter, sender));
    sendReads();
  }

  void cancelReads(Object stream) {
    readsByStream.remove(stream);
  }

  /** Returns for how long blocks may be decoded now. If that is 0, {@code onResume} runs later. */
  long admitDecoding(Runnable onResume) {
    long nanos =
        memory.getSinkTaskCount() < processorCount
            ? Long.MAX_VALUE
            : segments.getNanosUntilSegmentEnd(loop.getNanoTime(), SEGMENT_ENCODING_NANOS);
    if (decodePause.updatePause(nanos == 0)) {
      waitingDecoders.add(onResume);
      scheduleCheck();
      return 0;
    }
    return nanos == 0 ? Long.MAX_VALUE : nanos;
  }

  private void sendReads() {
    double windowBytes =
        Math.max(MIN_WINDOW_BYTES, bytesPerNano * (baseLatencyNanos + QUEUE_NANOS));
    while (!pauseReads() && !readsByStream.isEmpty() && inFlightBytes < windowBytes) {
      Object stream = readsByStream.keySet().iterator().next();
      Deque<WaitingRead> reads = requireNonNull(readsByStream.remove(stream));
      WaitingRead read = reads.remove();
      if (!reads.isEmpty()) {
        readsByStream.put(stream, reads);
      }
      sendRead(read);
    }
  }

  /**
   * A read that takes longer shows a link that has become much slower, or a blob node that hangs.
   */
  private long getStallNanos() {
    return 3 * (Math.round(baseLatencyNanos) + QUEUE_NANOS);
  }

  /** Returns whether the next read has to wait for a segment. */
  private boolean pauseReads() {
    boolean overlapsSegment =
        !readsByStream.isEmpty()
            && estimateLatencyNanos(readsByStream.values().iterator().next().element())
                >= segments.getNanosUntilSegmentEnd(loop.getNanoTime(), Long.MAX_VALUE);
    boolean paused = readPause.updatePause(overlapsSegment);
    if (paused) {
      scheduleCheck();
    }
    return paused;
  }

  private long estimateLatencyNanos(WaitingRead read) {
    if (bytesPerNano == 0) {
      return 0;
    }
    double nanos =
        Math.max(baseLatencyNanos, read.byteCounter().getAsLong() / bytesPerNano)
            + inFlightBytes / bytesPerNano;
    return Math.min(MAX_PAUSE_NANOS, Math.round(LATENCY_MARGIN * nanos));
  }

  private void sendRead(WaitingRead read) {
    long startNanos = loop.getNanoTime();
    long byteCount = read.byteCounter().getAsLong();
    long earlierBytes = deliveredBytes;
    inFlightBytes += byteCount;
    // A blob node that does not answer must not close the window for reads from the others.
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    ScheduledTask timeout =
        loop.schedule(
            Duration.ofNanos(MAX_PAUSE_NANOS + getStallNanos()), () -> end.complete(false));
    loop.handleOutcome(
        read.sender().get(),
        ignored -> {
          deliveredBytes += byteCount;
          if (byteCount >= MIN_SAMPLE_BYTES
              || deliveredBytes - earlierBytes >= MIN_WINDOW_BYTES / 2) {
            recordSample(
                deliveredBytes - earlierBytes, Math.max(1, loop.getNanoTime() - startNanos));
          }
          end.complete(true);
        },
        ignored -> end.complete(false));
    loop.handleOutcome(
        end,
        ignored -> {
          timeout.cancel();
          inFlightBytes -= byteCount;
          sendReads();
        },
        ignored -> {});
  }

  /** Records that {@code byteCount} bytes of all reads arrived during one read. */
  private void recordSample(long byteCount, long latencyNanos) {
    double sampleBytesPerNano = (double) byteCount / latencyNanos;
    double latencyDecay = bytesPerNano == 0 ? 1 : DECAY / 4;
    baseLatencyNanos =
        Math.min(
            (double) latencyNanos,
            baseLatencyNanos + latencyDecay * (latencyNanos - baseLatencyNanos));
    double rateDecay = latencyNanos > getStallNanos() ? 0.5 : DECAY;
    bytesPerNano =
        Math.max(
            sampleBytesPerNano, bytesPerNano + rateDecay * (sampleBytesPerNano - bytesPerNano));
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL, this::checkPauses);
    }
  }

  private void checkPauses() {
    checkScheduled = false;
    sendReads();
    List<Runnable> decoders = List.copyOf(waitingDecoders);
    waitingDecoders.clear();
    decoders.forEach(Runnable::run);
  }
}
