package io.epochlog.connector.text;

import io.epochlog.connector.text.TimeOptions.DateOrder;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates and timestamps: ISO 8601 quickly, and other spellings that have one reading. */
final class TimeParser {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final int ISO_DATE_LENGTH = 10;
  private static final int ISO_SECONDS_LENGTH = 19;
  private static final long NOT_ISO = Long.MIN_VALUE;

  /** Microseconds in the last digit of a fraction, by the fraction's length. */
  private static final int[] FRACTION_UNITS = {0, 100_000, 10_000, 1_000, 100, 10, 1};

  private static final Pattern NUMBER_PATTERN = Pattern.compile("-?\\d+(\\.\\d+)?([eE]\\+?\\d)?");
  private static final Pattern COMPACT_PATTERN =
      Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)(?:T(\\d\\d)(\\d\\d)(\\d\\d)|$)");
  private static final Pattern DATE_TIME_PATTERN =
      Pattern.compile(
          """
          (?ix) (?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\s+)?
          (?<first>\\d{1,4}|[a-z]{3,9}) (?:st|nd|rd|th)? (?<separator>[-/.\\s]) \\s*
          (?<second>\\d{1,2}|[a-z]{3,9}) (?:st|nd|rd|th)? [-/.,\\s] \\s* (?<third>\\d{1,4})
          (?: (?:T|,?\\s+) (?<hour>\\d{1,2}) : (?<minute>\\d\\d)
            (?: : (?<seconds>\\d\\d) (?:[.,](?<fraction>\\d{1,6})0*)? )?
            \\s* (?<meridiem>[ap]m)?
            \\s* (?<zone>z|utc|gmt|(?:utc|gmt)?[+-]\\d{1,2}(?::?\\d\\d)?)? (?:\\[[\\w/+-]+\\])? )?
          """);

  private final TimeOptions options;

  /** The latest ISO date, since consecutive rows mostly share one. */
  private final char[] previousDateText = "1970-01-01".toCharArray();

  private long previousEpochDay;

  /** A parsed value. The offset is null if the text has none. */
  private record DateTime(LocalDateTime local, @Nullable ZoneOffset offset) {}

  TimeParser(TimeOptions options) {
    this.options = options;
  }

  long parseEpochDay(char[] text, int start, int end) {
    long epochDay = end - start == ISO_DATE_LENGTH ? parseIsoDate(text, start) : NOT_ISO;
    if (epochDay != NOT_ISO) {
      return epochDay;
    }
    String value = new String(text, start, end - start);
    LocalDateTime parsed = parseDateTime(value, "a date such as 2026-03-31").local();
    if (!parsed.toLocalTime().equals(LocalTime.MIDNIGHT)) {
      throw InputException.createMismatch("a date without a time of day", value);
    }
    return parsed.toLocalDate().toEpochDay();
  }

  long parseEpochMicros(char[] text, int start, int end) {
    long micros = parseIsoTimestamp(text, start, end);
    if (micros != NOT_ISO) {
      return micros;
    }
    String value = new String(text, start, end - start);
    if (NUMBER_PATTERN.matcher(value).matches()) {
      return parseEpochNumber(value);
    }
    DateTime parsed =
        parseDateTime(value, "a timestamp such as 2026-03-31T14:30:00.123456Z, to a microsecond");
    List<ZoneOffset> offsets =
        parsed.offset() == null
            ? options.timeZone().getRules().getValidOffsets(parsed.local())
            : List.of(parsed.offset());
    if (offsets.size() != 1) {
      throw new InputException(
          "\"%s\" occurs %d times in time_zone %s, because the clocks change; add its offset"
              .formatted(value, offsets.size(), options.timeZone()));
    }
    return parsed.local().toEpochSecond(offsets.getFirst()) * MICROS_PER_SECOND
        + parsed.local().getLong(ChronoField.MICRO_OF_SECOND);
  }

  private long parseEpochNumber(String value) {
    if (options.timestampUnit() == null) {
      throw new InputException(
          "the number %s has no unit; set timestamp_unit to seconds, milliseconds or microseconds"
              .formatted(InputException.quoteText(value)));
    }
    try {
      return options.timestampUnit().convertToMicros(new BigDecimal(value)).longValueExact();
    } catch (ArithmeticException e) {
      throw InputException.createMismatch("whole microseconds within 64 bits", value);
    }
  }

  private long parseIsoDate(char[] text, int start) {
    if (!Arrays.equals(
        text, start, start + ISO_DATE_LENGTH, previousDateText, 0, ISO_DATE_LENGTH)) {
      previousEpochDay = computeEpochDay(text, start);
      System.arraycopy(text, start, previousDateText, 0, ISO_DATE_LENGTH);
    }
    return previousEpochDay;
  }

  private static long computeEpochDay(char[] text, int start) {
    int year = (int) ValueParser.parseDigits(text, start, start + 4);
    int month = (int) ValueParser.parseDigits(text, start + 5, start + 7);
    int day = (int) ValueParser.parseDigits(text, start + 8, start + 10);
    if (text[start + 4] != '-' || text[start + 7] != '-' || year < 0) {
      return NOT_ISO;
    }
    try {
      return LocalDate.of(year, month, day).toEpochDay();
    } catch (DateTimeException e) {
      return NOT_ISO;
    }
  }

  /** Parses yyyy-MM-ddTHH:mm:ss, an optional fraction, and Z, +HH:mm or, in UTC, no offset. */
  private long parseIsoTimestamp(char[] text, int start, int end) {
    int secondsEnd = start + ISO_SECONDS_LENGTH;
    if (end < secondsEnd || (text[start + 10] != 'T' && text[start + 10] != ' ')) {
      return NOT_ISO;
    }
    int fractionEnd = end;
    long offsetMinutes = 0;
    if (text[end - 1] == 'Z') {
      fractionEnd = end - 1;
    } else if (text[end - 6] == '+' || text[end - 6] == '-') {
      fractionEnd = end - 6;
      offsetMinutes = parseHoursAndMinutes(text, end - 5);
    } else if (!options.timeZone().equals(ZoneOffset.UTC)) {
      return NOT_ISO;
    }
    long epochDay = parseIsoDate(text, start);
    long minutes = parseHoursAndMinutes(text, start + 11);
    long seconds =
        text[start + 16] == ':' ? ValueParser.parseDigits(text, start + 17, secondsEnd) : -1;
    long micros = parseFraction(text, secondsEnd, fractionEnd);
    if (epochDay == NOT_ISO || (minutes | seconds | micros | offsetMinutes) < 0 || seconds > 59) {
      return NOT_ISO;
    }
    minutes += offsetMinutes != 0 && text[fractionEnd] == '-' ? offsetMinutes : -offsetMinutes;
    return (epochDay * SECONDS_PER_DAY + minutes * 60 + seconds) * MICROS_PER_SECOND + micros;
  }

  /** Returns HH:mm in minutes, or -1. */
  private static long parseHoursAndMinutes(char[] text, int start) {
    long hours = ValueParser.parseDigits(text, start, start + 2);
    long minutes = ValueParser.parseDigits(text, start + 3, start + 5);
    boolean isValid =
        text[start + 2] == ':' && (hours | minutes) >= 0 && hours < 24 && minutes < 60;
    return isValid ? hours * 60 + minutes : -1;
  }

  /** Returns an empty text, or a point and up to six digits, in microseconds; otherwise below 0. */
  private static long parseFraction(char[] text, int start, int end) {
    if (start == end) {
      return 0;
    }
    int digitCount = end - start - 1;
    return digitCount > 0 && digitCount < FRACTION_UNITS.length && text[start] == '.'
        ? ValueParser.parseDigits(text, start + 1, end) * FRACTION_UNITS[digitCount]
        : -1;
  }

  private DateTime parseDateTime(String value, String expected) {
    String expanded =
        COMPACT_PATTERN
            .matcher(value.replaceAll("\\p{Z}", " "))
            .replaceFirst(match -> match.group(4) == null ? "$1-$2-$3" : "$1-$2-$3T$4:$5:$6");
    Matcher parts = DATE_TIME_PATTERN.matcher(expanded);
    try {
      if (parts.matches()) {
        String zone = parts.group("zone");
        return new DateTime(
            parseDate(parts, value).atTime(parseTime(parts)),
            zone == null ? null : parseOffset(zone));
      }
    } catch (DateTimeException | NumberFormatException e) {
      throw InputException.createMismatch(expected, value);
    }
    throw InputException.createMismatch(expected, value);
  }

  private LocalDate parseDate(Matcher parts, String value) {
    String first = parts.group("first");
    String second = parts.group("second");
    String third = parts.group("third");
    if (first.length() == 4 && !isMonthName(first)) {
      return LocalDate.of(Integer.parseInt(first), parseMonth(second), Integer.parseInt(third));
    }
    if (third.length() != 4) {
      throw InputException.createMismatch("a year of four digits", value);
    }
    return isDayFirst(first, second, parts.group("separator"), value)
        ? LocalDate.of(Integer.parseInt(third), parseMonth(second), Integer.parseInt(first))
        : LocalDate.of(Integer.parseInt(third), parseMonth(first), Integer.parseInt(second));
  }

  private boolean isDayFirst(String first, String second, String separator, String value) {
    if (isMonthName(first) || isMonthName(second)) {
      return isMonthName(second);
    }
    if (options.dateOrder() != null) {
      return options.dateOrder() == DateOrder.DMY;
    }
    int firstNumber = Integer.parseInt(first);
    int secondNumber = Integer.parseInt(second);
    // Locales that write dots put the day first.
    if (separator.equals(".") || firstNumber > 12 || firstNumber == secondNumber) {
      return true;
    }
    if (secondNumber <= 12) {
      throw new InputException("\"" + value + "\" is ambiguous; set date_order to dmy or mdy");
    }
    return false;
  }

  private static boolean isMonthName(String text) {
    return Character.isLetter(text.charAt(0));
  }

  private static int parseMonth(String text) {
    for (Month month : Month.values()) {
      if (month.name().regionMatches(true, 0, text, 0, text.length())) {
        return month.getValue();
      }
    }
    return Integer.parseInt(text);
  }

  private static LocalTime parseTime(Matcher parts) {
    if (parts.group("hour") == null) {
      return LocalTime.MIDNIGHT;
    }
    int hour = Integer.parseInt(parts.group("hour"));
    String meridiem = parts.group("meridiem");
    if (meridiem != null) {
      hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12;
      hour += meridiem.equalsIgnoreCase("pm") ? 12 : 0;
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "0");
    return LocalTime.of(
            hour,
            Integer.parseInt(parts.group("minute")),
            Integer.parseInt(Objects.requireNonNullElse(parts.group("seconds"), "0")))
        .plus(Long.parseLong(fraction) * FRACTION_UNITS[fraction.length()], ChronoUnit.MICROS);
  }

  private static ZoneOffset parseOffset(String zone) {
    String offset = zone.replaceFirst("(?i)^(z|utc|gmt)", "").replaceFirst("^(.)(\\d:)", "$10$2");
    return offset.isEmpty() ? ZoneOffset.UTC : ZoneOffset.of(offset);
  }
}
