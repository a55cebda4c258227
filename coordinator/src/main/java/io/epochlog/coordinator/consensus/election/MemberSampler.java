package io.epochlog.coordinator.consensus.election;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.DelaySummary;
import io.epochlog.rpc.proto.MemberReport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures a member's own disk, processor and outages. Guarded by its {@link GroupMonitor}. */
final class MemberSampler {
  /** A sample that is later than this shows a pause of this process. */
  private static final long MAX_LATENESS_NANOS = Duration.ofMillis(50).toNanos();

  /** The running time includes more of a pause, or a starved leader would be slow to decide. */
  private static final long MAX_RUNNING_GAP_NANOS = Duration.ofMillis(400).toNanos();

  /** Waits for a processor accumulate while they take more than this share of the time. */
  private static final int TOLERATED_WAIT_PERCENT = 30;

  /** So low that one long pause is forgotten before the peers forget theirs. */
  private static final long MAX_ACCUMULATED_WAIT_NANOS = Duration.ofMillis(480).toNanos();

  private static final long CPU_PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_BACKOFF_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MAX_BACKOFF_DOUBLING_COUNT = 2;

  /** Symptoms that follow each other more closely are one outage. */
  private static final long MIN_OUTAGE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long OUTAGE_EXPIRY_NANOS = Duration.ofMinutes(2).toNanos();

  /**
   * Includes the kernel's and a tunnel's work for the messages of this process, and stolen time.
   */
  private static final int OWN_LOAD_FACTOR = 4;

  private static final double LOAD_PERIOD_NANOS = 3e9;
  private static final long MIN_LOOP_DELAY_NANOS = Duration.ofMillis(130).toNanos();
  private static final long LOOP_DELAY_EXPIRY_NANOS = Duration.ofMillis(1500).toNanos();

  private final EventLoop serverLoop;
  private final int processorCount;
  private final RaftEngine engine;
  private final CpuMeter cpu;
  private final DelayWindow diskDelays = new DelayWindow();
  private final DelayWindow cpuDelays = new DelayWindow();

  /** A task on the server's loop, which returns how long it waited for a processor. */
  private CompletableFuture<Long> loopTask = CompletableFuture.completedFuture(0L);

  private LongSupplier loopTaskWaitNanos = () -> 0;
  private CompletableFuture<Long> cpuProbe = CompletableFuture.completedFuture(0L);
  private long lastCpuProbeActiveNanos;
  private long loopTaskDueNanos;
  private long lastSampleNanos;
  private long lastProcessNanos;
  private double cpuFraction;
  private long countedWaitNanos;
  private long accumulatedWaitNanos;
  private long lastLoopDelayNanos;
  private long runningNanos;
  private long activeNanos;
  private long lastOutageActiveNanos;

  /** The start counts, so that a member that keeps crashing is not preferred. */
  private int outageCount = 1;

  MemberSampler(EventLoop serverLoop, RaftEngine engine, CpuMeter cpu, int processorCount) {
    this.processorCount = processorCount;
    this.serverLoop = serverLoop;
    this.engine = engine;
    this.cpu = cpu;
  }

  /** Takes the samples that were due at {@code dueNanos}. */
  void takeSamples(long dueNanos, boolean samplesServerLoop) {
    long nowNanos = serverLoop.getNanoTime();
    long elapsedNanos =
        runningNanos == 0 ? 1 : Math.min(nowNanos, dueNanos + MAX_LATENESS_NANOS) - lastSampleNanos;
    long gapNanos = runningNanos == 0 ? 1 : nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    runningNanos += Math.min(gapNanos, MAX_RUNNING_GAP_NANOS);
    engine.sampleWriteNanos().ifPresent(nanos -> diskDelays.recordDelay(nowNanos, nanos));
    long waitNanos = loopTask.isDone() ? loopTask.join() : loopTaskWaitNanos.getAsLong();
    accumulatedWaitNanos =
        Math.max(
            0,
            accumulatedWaitNanos
                + Math.max(0, waitNanos - countedWaitNanos)
                - gapNanos * TOLERATED_WAIT_PERCENT / 100);
    accumulatedWaitNanos = Math.min(accumulatedWaitNanos, MAX_ACCUMULATED_WAIT_NANOS);
    countedWaitNanos = loopTask.isDone() ? 0 : Math.max(countedWaitNanos, waitNanos);
    if (cpuProbe.isDone()) {
      waitNanos = Math.max(waitNanos, cpuProbe.join());
      cpuProbe = CompletableFuture.completedFuture(0L);
    }
    cpuDelays.recordDelay(nowNanos, waitNanos);
    long startProcessNanos = lastProcessNanos;
    lastProcessNanos = cpu.getProcessNanos();
    double usedNanos =
        Math.min(
            (double) (lastProcessNanos - startProcessNanos) / processorCount,
            (double) elapsedNanos);
    cpuFraction += (usedNanos - cpuFraction * (double) elapsedNanos) / LOAD_PERIOD_NANOS;
    if (nowNanos - (loopTask.isDone() ? dueNanos : loopTaskDueNanos) > MIN_LOOP_DELAY_NANOS) {
      lastLoopDelayNanos = runningNanos;
    }
    if (loopTask.isDone()) {
      activeNanos += elapsedNanos;
      loopTaskDueNanos = dueNanos;
      // The time that this process spent on its own work would follow the leadership.
      loopTaskWaitNanos =
          () ->
              serverLoop.getNanoTime()
                  - dueNanos
                  - OWN_LOAD_FACTOR * (cpu.getProcessNanos() - startProcessNanos);
      loopTask =
          CompletableFuture.supplyAsync(
              loopTaskWaitNanos::getAsLong,
              samplesServerLoop ? serverLoop : MoreExecutors.directExecutor());
    }
  }

  /** An idle follower gets a processor at once even if few cycles are left, so it creates load. */
  void probeProcessor() {
    if (cpuProbe.isDone() && activeNanos - lastCpuProbeActiveNanos >= CPU_PROBE_INTERVAL_NANOS) {
      lastCpuProbeActiveNanos = activeNanos;
      cpuProbe = cpu.measureWaitNanos();
    }
  }

  /** Returns the time since the start, less the pauses of this process. */
  long getRunningNanos() {
    return runningNanos;
  }

  /** Returns the part of the running time in which the server's loop could receive messages. */
  long getActiveNanos() {
    return activeNanos;
  }

  /** Adds the time since the last sample, up to {@code intervalNanos}, to the active time. */
  long interpolateActiveNanos(long intervalNanos) {
    return activeNanos + Math.clamp(serverLoop.getNanoTime() - lastSampleNanos, 0, intervalNanos);
  }

  /** Records whether this member is paused, lacks a majority or is giving up its leadership. */
  void recordOutage(boolean isInOutage) {
    if (isInOutage) {
      outageCount += activeNanos - lastOutageActiveNanos < MIN_OUTAGE_GAP_NANOS ? 0 : 1;
      lastOutageActiveNanos = activeNanos;
    } else if (activeNanos - lastOutageActiveNanos > OUTAGE_EXPIRY_NANOS) {
      outageCount = 0;
    }
  }

  void describeMember(MemberReport.Builder report) {
    DelaySummary.Builder cpuDelay = cpuDelays.getSummary().toBuilder();
    long backoffNanos =
        FIRST_BACKOFF_NANOS << Math.clamp(outageCount - 1L, 0, MAX_BACKOFF_DOUBLING_COUNT);
    report
        .setDiskDelay(diskDelays.getSummary())
        .setCpuDelay(
            cpuDelay.setCurrentMs(
                Math.max(
                    cpuDelay.getCurrentMs(),
                    (int) TimeUnit.NANOSECONDS.toMillis(accumulatedWaitNanos))))
        .setCpuPercent((int) (100 * cpuFraction))
        .setLoopDelayed(runningNanos - lastLoopDelayNanos < LOOP_DELAY_EXPIRY_NANOS)
        .setOutageCount(outageCount)
        .setUnstable(activeNanos - lastOutageActiveNanos < backoffNanos);
  }
}
