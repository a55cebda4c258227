package io.epochlog.connector.sqlite;

import java.time.LocalDate;

/**
 * Formats timestamps such as 2026-03-31T14:30:00.000000Z, whose fixed width makes text order equal
 * time order. It formats a date only when that changes. Not thread-safe.
 */
final class TimestampFormatter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  private long epochDay = Long.MIN_VALUE;
  private char[] text = new char[0];

  String formatTimestamp(long epochMicros) {
    long day = Math.floorDiv(epochMicros, MICROS_PER_DAY);
    if (day != epochDay) {
      epochDay = day;
      text = (LocalDate.ofEpochDay(day) + "T00:00:00.000000Z").toCharArray();
    }
    long micros = Math.floorMod(epochMicros, MICROS_PER_DAY);
    int seconds = (int) (micros / MICROS_PER_SECOND);
    int timeIndex = text.length - "00:00:00.000000Z".length();
    writeDigits(timeIndex, 2, seconds / 3600);
    writeDigits(timeIndex + 3, 2, seconds / 60 % 60);
    writeDigits(timeIndex + 6, 2, seconds % 60);
    writeDigits(timeIndex + 9, 6, (int) (micros % MICROS_PER_SECOND));
    return new String(text);
  }

  private void writeDigits(int start, int digitCount, int value) {
    int remainder = value;
    for (int index = start + digitCount - 1; index >= start; index--) {
      text[index] = (char) ('0' + remainder % 10);
      remainder /= 10;
    }
  }
}
