package io.epochlog.benchmarks.headroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The kernel's counters of a process's open TCP connections, summed by their names in {@code ss}.
 * On loopback, a segment with data is one write.
 */
record SocketCounters(Map<String, Long> sumsByName) {
  private static final Pattern COUNTER =
      Pattern.compile(" (data_segs_in|data_segs_out|bytes_received|bytes_sent):([0-9]+)");

  static SocketCounters readCounters(long pid) {
    List<String> lines;
    try {
      lines = new ProcessBuilder("ss", "-tinpOH").start().inputReader(UTF_8).lines().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot run ss; install iproute2", failure);
    }
    Map<String, Long> sums = new HashMap<>();
    for (String line : lines) {
      Matcher counter = COUNTER.matcher(line.contains("pid=" + pid + ",") ? line : "");
      while (counter.find()) {
        sums.merge(counter.group(1), Long.parseLong(counter.group(2)), Long::sum);
      }
    }
    return new SocketCounters(sums);
  }

  /** Describes the traffic of the {@code seconds} since {@code start}. */
  String describeRates(SocketCounters start, double seconds) {
    return "receives %.0f messages/s with %.0f KB/s, and sends %.0f with %.0f KB/s"
        .formatted(
            subtractCounter(start, "data_segs_in") / seconds,
            subtractCounter(start, "bytes_received") / seconds / 1e3,
            subtractCounter(start, "data_segs_out") / seconds,
            subtractCounter(start, "bytes_sent") / seconds / 1e3);
  }

  private long subtractCounter(SocketCounters start, String name) {
    return sumsByName.getOrDefault(name, 0L) - start.sumsByName.getOrDefault(name, 0L);
  }
}
