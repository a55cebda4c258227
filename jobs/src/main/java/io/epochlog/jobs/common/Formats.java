package io.epochlog.jobs.common;

import com.google.common.base.CharMatcher;
import io.epochlog.core.text.Quantities;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Formats values for a terminal, independently of the locale. */
public final class Formats {

  private static final CharMatcher CONTROL_OR_SPACE =
      CharMatcher.javaIsoControl().or(CharMatcher.whitespace());

  private Formats() {}

  /** Returns a count with thousands separators, such as {@code 20,600,000}. */
  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Returns a size in binary units, such as {@code 63.9 MiB}. */
  public static String formatBytes(long byteCount) {
    return Quantities.formatByteSize(byteCount);
  }

  /** Returns a duration in at most two units, such as {@code 21ms} or {@code 3m 5s}. */
  public static String formatDuration(Duration duration) {
    if (duration.toSeconds() < 1) {
      return duration.toMillis() + "ms";
    }
    if (duration.toMinutes() < 1) {
      return duration.toSeconds() + "s";
    }
    if (duration.toHours() < 1) {
      return duration.toMinutes() + "m " + duration.toSecondsPart() + "s";
    }
    if (duration.toDays() < 1) {
      return duration.toHours() + "h " + duration.toMinutesPart() + "m";
    }
    return duration.toDays() + "d " + duration.toHoursPart() + "h";
  }

  /** Returns a time in UTC, to the second. */
  public static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** Returns one line without control characters, so that input data cannot drive a terminal. */
  public static String formatSingleLine(String text) {
    return CONTROL_OR_SPACE.trimAndCollapseFrom(text, ' ');
  }
}
