package io.epochlog.connector.text;

import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;

/** Converts timestamps that are given as a number since 1970 UTC. */
final class NumericTimestamps {
  /** From 1973 to 2201, and as far before 1970. At most one unit puts a number in this range. */
  private static final double MIN_USUAL_MICROS = 1e14;

  private static final double MAX_USUAL_MICROS = 7.3e15;
  private static final double YEAR_10000_MICROS = 2.534024e17;

  private static final Pattern COMPACT_DATE_PATTERN =
      Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(\\d{6})?");

  private NumericTimestamps() {}

  /** Like {@link #parseEpochMicros}, and without allocation for a usual value. */
  static long convertCount(long count, String columnName, TimeOptions options) {
    TimestampUnit columnUnit = options.unitsByColumn().get(columnName);
    TimestampUnit unit = columnUnit != null ? columnUnit : options.timestampUnit();
    return unit != null && (columnUnit != null || isUsual(count * unit.getMicrosPerUnit()))
        ? options.convertToMicros(count, unit)
        : parseEpochMicros(Long.toString(count), columnName, options);
  }

  static long parseEpochMicros(String text, String columnName, TimeOptions options) {
    TimestampUnit columnUnit = options.unitsByColumn().get(columnName);
    TimestampUnit unit = columnUnit != null ? columnUnit : options.timestampUnit();
    if (unit == null) {
      throw new InputException("the number has no unit; " + formatAdvice(columnName));
    }
    BigDecimal count = new BigDecimal(text);
    BigDecimal micros = unit.convertToMicros(count);
    if (columnUnit == null && !isUsual(micros) && hasLikelierReading(text, count, unit)) {
      throw new InputException(
          "the magnitude of the number suggests another unit than %s; %s"
              .formatted(unit.name().toLowerCase(Locale.ROOT), formatAdvice(columnName)));
    }
    BigDecimal wholeMicros = micros.setScale(0, RoundingMode.FLOOR);
    if (wholeMicros.compareTo(micros) != 0) {
      options.checkTruncation();
    }
    try {
      return wholeMicros.longValueExact();
    } catch (ArithmeticException e) {
      throw InputException.createMismatch("whole microseconds within 64 bits");
    }
  }

  /** A unit that is too fine gives a date near 1970, and one that is too coarse a far future. */
  private static boolean hasLikelierReading(String text, BigDecimal count, TimestampUnit unit) {
    boolean isBeyondYear9999 = unit.convertToMicros(count).abs().doubleValue() > YEAR_10000_MICROS;
    for (TimestampUnit other : TimestampUnit.values()) {
      if ((other.compareTo(unit) < 0 || isBeyondYear9999)
          && isUsual(other.convertToMicros(count))) {
        return true;
      }
    }
    return COMPACT_DATE_PATTERN.matcher(text).matches();
  }

  private static boolean isUsual(BigDecimal micros) {
    return isUsual(micros.doubleValue());
  }

  private static boolean isUsual(double micros) {
    double magnitude = Math.abs(micros);
    return magnitude >= MIN_USUAL_MICROS && magnitude < MAX_USUAL_MICROS;
  }

  private static String formatAdvice(String columnName) {
    return "set timestamp_unit for each column, as in {%s: UNIT}, to seconds, milliseconds, microseconds or nanoseconds"
        .formatted(columnName);
  }
}
