package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** The functions of dates and timestamps, in the proleptic Gregorian calendar. */
final class TimeFunctions {
  /** PostgreSQL's dates are from 4714-11-24 BC to 5874897-12-31. */
  static final long MIN_DAY = -2_440_588;

  static final long MAX_DAY = 2_145_042_905;

  static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  private static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private TimeFunctions() {}

  /** Returns the kernel of {@code EXTRACT}, whose result has {@code scale}. */
  static Kernel createExtractKernel(String field, int scale) {
    LongUnaryOperator function =
        switch (field) {
          case "epoch" -> micros -> micros;
          case "microsecond", "millisecond", "second" ->
              micros -> Math.floorMod(micros, MICROS_PER_MINUTE);
          case "minute" -> micros -> Math.floorMod(micros, MICROS_PER_HOUR) / MICROS_PER_MINUTE;
          case "hour" ->
              micros -> Math.floorMod(micros, TimeBucket.MICROS_PER_DAY) / MICROS_PER_HOUR;
          default -> {
            ToLongFunction<LocalDate> reader = createDateReader(field);
            yield micros -> reader.applyAsLong(convertToDate(micros));
          }
        };
    return (operands, index, results) ->
        results.setNumber(index, function.applyAsLong(operands[0].getLong(index)), scale);
  }

  /** Returns the kernel of {@code ADD_MONTHS}, which ends on the last day of a shorter month. */
  static Kernel createMonthKernel(long monthCount) {
    return (operands, index, results) -> {
      long micros = operands[0].getLong(index);
      LocalDate date = convertToDate(micros);
      long dayCount = date.plusMonths(monthCount).toEpochDay() - date.toEpochDay();
      results.setLong(
          index, Math.addExact(micros, Math.multiplyExact(dayCount, TimeBucket.MICROS_PER_DAY)));
    };
  }

  static String formatDate(long days) {
    LocalDate date = LocalDate.ofEpochDay(days);
    return String.format(
        Locale.ROOT,
        "%04d-%02d-%02d%s",
        Math.abs(skipYearZero(date.getYear())),
        date.getMonthValue(),
        date.getDayOfMonth(),
        date.getYear() > 0 ? "" : " BC");
  }

  private static ToLongFunction<LocalDate> createDateReader(String field) {
    return switch (field) {
      case "day" -> LocalDate::getDayOfMonth;
      case "dow" -> date -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date -> date.getDayOfWeek().getValue();
      case "doy" -> LocalDate::getDayOfYear;
      case "week" -> date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "month" -> LocalDate::getMonthValue;
      case "quarter" -> date -> date.get(IsoFields.QUARTER_OF_YEAR);
      case "year" -> date -> skipYearZero(date.getYear());
      case "isoyear" -> date -> skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw new IllegalArgumentException("the query plan extracts the field " + field);
    };
  }

  private static int skipYearZero(int year) {
    return year > 0 ? year : year - 1;
  }

  private static LocalDate convertToDate(long micros) {
    return LocalDate.ofEpochDay(Math.floorDiv(micros, TimeBucket.MICROS_PER_DAY));
  }
}
