package io.epochlog.coordinator.consensus.election;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The {@link CpuMeter} of a real process. */
public final class ProcessCpuMeter implements CpuMeter {
  private static final long WORK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_MEASUREMENT_NANOS = Duration.ofMillis(700).toNanos();

  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final Executor executor;

  public ProcessCpuMeter(Executor executor) {
    this.executor = executor;
  }

  @Override
  public long getProcessNanos() {
    return system.getProcessCpuTime();
  }

  @Override
  public CompletableFuture<Long> measureWaitNanos() {
    return CompletableFuture.supplyAsync(this::runBusyLoop, executor);
  }

  private long runBusyLoop() {
    long startNanos = System.nanoTime();
    long startProcessNanos = getProcessNanos();
    while (true) {
      long usedNanos = getProcessNanos() - startProcessNanos;
      long elapsedNanos = System.nanoTime() - startNanos;
      if (usedNanos >= WORK_NANOS || elapsedNanos >= MAX_MEASUREMENT_NANOS) {
        return elapsedNanos - usedNanos;
      }
    }
  }
}
