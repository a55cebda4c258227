package io.epochlog.worker;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures the processor time that other processes and the hypervisor take. It reads Linux's
 * counters directly, because {@code OperatingSystemMXBean} takes milliseconds for each query. Not
 * thread-safe.
 */
final class ForeignCpuMeter {
  private static final Splitter FIELDS = Splitter.on(' ').omitEmptyStrings();

  // Indexes in the first line of /proc/stat, whose first field is its name.
  private static final int IDLE_INDEX = 4;
  private static final int IO_WAIT_INDEX = 5;
  private static final int STEAL_INDEX = 8;

  // Indexes in /proc/self/stat, after the command name.
  private static final int USER_INDEX = 11;
  private static final int SYSTEM_INDEX = 12;

  private final Path procDirectory;
  private long lastTotalTicks;
  private long lastForeignTicks;

  ForeignCpuMeter(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns their part of all processor time since the last call, or 0 without the counters. */
  int measurePercent() {
    List<String> machine;
    List<String> process;
    try (BufferedReader reader = Files.newBufferedReader(procDirectory.resolve("stat"))) {
      machine = FIELDS.splitToList(Strings.nullToEmpty(reader.readLine()));
      String line = Files.readString(procDirectory.resolve("self/stat"));
      process = FIELDS.splitToList(line.substring(line.lastIndexOf(')') + 1));
    } catch (IOException _) {
      return 0;
    }
    if (machine.size() <= STEAL_INDEX || process.size() <= SYSTEM_INDEX) {
      return 0;
    }
    long totalTicks = sumFields(machine, 1, STEAL_INDEX);
    long foreignTicks =
        totalTicks
            - sumFields(machine, IDLE_INDEX, IO_WAIT_INDEX)
            - sumFields(process, USER_INDEX, SYSTEM_INDEX);
    long percent =
        100 * (foreignTicks - lastForeignTicks) / Math.max(1, totalTicks - lastTotalTicks);
    lastTotalTicks = totalTicks;
    lastForeignTicks = foreignTicks;
    return Math.clamp(percent, 0, 100);
  }

  private static long sumFields(List<String> fields, int firstIndex, int lastIndex) {
    return fields.subList(firstIndex, lastIndex + 1).stream().mapToLong(Long::parseLong).sum();
  }
}
