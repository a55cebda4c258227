package io.epochlog.cli.bench;

import io.epochlog.jobs.common.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the CPU time and memory of the processes under test from the operating system. */
public final class ProcessMeter {
  private static final Pattern PEAK_MEMORY = Pattern.compile("VmHWM:\\s*(\\d+) kB");

  private final List<MeteredProcess> processes;
  private final Map<String, Double> removedCpuSeconds = new LinkedHashMap<>();
  private Map<String, Long> earlierPeakBytes = Map.of();

  /** A process, with the name that messages use and the role that it is counted under. */
  public record MeteredProcess(String name, String role, ProcessHandle handle) {}

  /** Creates a meter of processes that must not exit while they are metered. */
  public ProcessMeter(List<MeteredProcess> processes) {
    this.processes = new ArrayList<>(processes);
  }

  /** Stops metering the processes of {@code role}. Their CPU time and peak memory still count. */
  void removeProcesses(String role) throws IOException {
    removedCpuSeconds.put(role, readCpuSeconds().getOrDefault(role, 0.0));
    earlierPeakBytes = readPeakMemoryBytes();
    processes.removeIf(process -> process.role().equals(role));
  }

  void addProcess(MeteredProcess process) {
    processes.add(process);
  }

  /** Throws {@link CommandException} if a process has exited, because its CPU time is then lost. */
  public void checkAlive() {
    for (MeteredProcess process : processes) {
      if (!process.handle().isAlive()) {
        throw createExitError(process);
      }
    }
  }

  /** Returns the user and system time so far, of all threads, summed by role. */
  public Map<String, Double> readCpuSeconds() {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (MeteredProcess process : processes) {
      long nanos =
          process
              .handle()
              .info()
              .totalCpuDuration()
              .orElseThrow(() -> createExitError(process))
              .toNanos();
      seconds.merge(process.role(), nanos / 1e9, Double::sum);
    }
    removedCpuSeconds.forEach((role, removed) -> seconds.merge(role, removed, Double::sum));
    return seconds;
  }

  /** Returns, by role, the highest resident size of one process. It is empty except on Linux. */
  public Map<String, Long> readPeakMemoryBytes() throws IOException {
    Map<String, Long> bytes = new LinkedHashMap<>(earlierPeakBytes);
    for (MeteredProcess process : processes) {
      Path file = Path.of("/proc", Long.toString(process.handle().pid()), "status");
      Matcher peak = PEAK_MEMORY.matcher(Files.exists(file) ? Files.readString(file) : "");
      if (peak.find()) {
        bytes.merge(process.role(), Long.parseLong(peak.group(1)) * 1024, Math::max);
      }
    }
    return bytes;
  }

  private static CommandException createExitError(MeteredProcess process) {
    return new CommandException(process.name() + " exited during the run; see its log");
  }
}
