package io.epochlog.connector.text;

import com.google.common.base.Strings;
import io.epochlog.connector.text.TimeOptions.DateOrder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRulesException;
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
  static final long NOT_ISO = Long.MIN_VALUE;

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
            (?: : (?<seconds>\\d\\d) (?:[.,](?<fraction>\\d{1,6}+)0*+(?<finer>\\d*))? )?
            \\s* (?<meridiem>[ap]m)?
            \\s* (?<zone>z|utc|gmt|(?:utc|gmt)?[+-]\\d{1,2}(?::?\\d\\d)?)?
            (?:\\[!?(?<region>[\\w/:+-]+)\\])? )?
          """);

  private final TimeOptions options;
  private final Conventions conventions;

  /** The latest ISO date, since consecutive rows mostly share one. */
  private final byte[] previousDateText = "1970-01-01".getBytes(StandardCharsets.UTF_8);

  private long previousEpochDay;

  /** A parsed value. The offset and the zone are null if the text has none. */
  private record DateTime(
      LocalDateTime local, @Nullable ZoneOffset offset, @Nullable ZoneId zone, boolean truncated) {}

  TimeParser(TimeOptions options, Conventions conventions) {
    this.conventions = conventions;
    this.options = options;
  }

  long parseEpochDay(byte[] text, int start, int end) {
    long epochDay = end - start == ISO_DATE_LENGTH ? parseIsoDate(text, start) : NOT_ISO;
    if (epochDay != NOT_ISO) {
      return epochDay;
    }
    String value = ValueParser.decodeText(text, start, end);
    DateTime parsed = parseDateTime(value, "a date such as 2026-03-31");
    if (!parsed.local().toLocalTime().equals(LocalTime.MIDNIGHT) || parsed.truncated()) {
      throw InputException.createMismatch("a date without a time of day");
    }
    return parsed.local().toLocalDate().toEpochDay();
  }

  /** Converts a count of the column's unit since 1970. */
  long convertCount(String columnName, long count) {
    return NumericTimestamps.convertCount(count, columnName, options);
  }

  long parseEpochMicros(String columnName, byte[] text, int start, int end) {
    long micros = parseIsoTimestamp(text, start, end);
    if (micros != NOT_ISO) {
      return micros;
    }
    long count = ValueParser.parseDigits(text, start, end);
    if (count >= 0) {
      return convertCount(columnName, count);
    }
    String value = ValueParser.decodeText(text, start, end);
    if (NUMBER_PATTERN.matcher(value).matches()) {
      return NumericTimestamps.parseEpochMicros(value, columnName, options);
    }
    DateTime parsed =
        parseDateTime(value, "a timestamp such as 2026-03-31T14:30:00.123456Z, to a microsecond");
    if (parsed.truncated()) {
      options.checkTruncation();
    }
    return parsed.local().toEpochSecond(resolveOffset(parsed)) * MICROS_PER_SECOND
        + parsed.local().getLong(ChronoField.MICRO_OF_SECOND);
  }

  private ZoneOffset resolveOffset(DateTime parsed) {
    ZoneOffset offset = parsed.offset();
    if (offset != null && parsed.zone() == null) {
      return offset;
    }
    ZoneId zone = Objects.requireNonNullElse(parsed.zone(), options.timeZone());
    if (offset == null) {
      return getOnlyOffset(
          parsed.local(), zone, parsed.zone() == null ? "time_zone " + zone : "its zone");
    }
    if (!zone.getRules().isValidOffset(parsed.local(), offset)) {
      throw new InputException("the offset contradicts the zone in brackets; remove one of them");
    }
    return offset;
  }

  static ZoneOffset getOnlyOffset(LocalDateTime local, ZoneId zone, String zoneDescription) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new InputException(
          "the local time occurs %d times in %s, because the clocks change; add its offset"
              .formatted(offsets.size(), zoneDescription));
    }
    return offsets.getFirst();
  }

  private long parseIsoDate(byte[] text, int start) {
    if (!Arrays.equals(
        text, start, start + ISO_DATE_LENGTH, previousDateText, 0, ISO_DATE_LENGTH)) {
      previousEpochDay = computeEpochDay(text, start);
      System.arraycopy(text, start, previousDateText, 0, ISO_DATE_LENGTH);
    }
    return previousEpochDay;
  }

  private static long computeEpochDay(byte[] text, int start) {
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
  long parseIsoTimestamp(byte[] text, int start, int end) {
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
  private static long parseHoursAndMinutes(byte[] text, int start) {
    long hours = ValueParser.parseDigits(text, start, start + 2);
    long minutes = ValueParser.parseDigits(text, start + 3, start + 5);
    boolean isValid =
        text[start + 2] == ':' && (hours | minutes) >= 0 && hours < 24 && minutes < 60;
    return isValid ? hours * 60 + minutes : -1;
  }

  /** Returns an empty text, or a point and up to six digits, in microseconds; otherwise below 0. */
  private static long parseFraction(byte[] text, int start, int end) {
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
        String region = parts.group("region");
        // In RFC 9557, Z states the instant and leaves the local offset open.
        return new DateTime(
            parseDate(parts).atTime(parseTime(parts)),
            zone == null ? null : parseOffset(zone),
            region == null || "z".equalsIgnoreCase(zone) ? null : ZoneId.of(region),
            !Strings.isNullOrEmpty(parts.group("finer")));
      }
    } catch (ZoneRulesException e) {
      throw InputException.createMismatch("a zone such as Europe/Paris in the brackets");
    } catch (DateTimeException | NumberFormatException e) {
      throw InputException.createMismatch(expected);
    }
    throw InputException.createMismatch(expected);
  }

  private LocalDate parseDate(Matcher parts) {
    String first = parts.group("first");
    String second = parts.group("second");
    String third = parts.group("third");
    if (first.length() == 4 && !isMonthName(first)) {
      return LocalDate.of(Integer.parseInt(first), parseMonth(second), Integer.parseInt(third));
    }
    if (third.length() != 4) {
      throw InputException.createMismatch("a year of four digits");
    }
    return isDayFirst(first, second, parts.group("separator"))
        ? LocalDate.of(Integer.parseInt(third), parseMonth(second), Integer.parseInt(first))
        : LocalDate.of(Integer.parseInt(third), parseMonth(first), Integer.parseInt(second));
  }

  private boolean isDayFirst(String first, String second, String separator) {
    if (isMonthName(first) || isMonthName(second)) {
      return isMonthName(second);
    }
    if (options.dateOrder() != null) {
      return options.dateOrder() == DateOrder.DMY;
    }
    // Locales that write dots put the day first.
    boolean hasDots = separator.equals(".");
    int firstNumber = Integer.parseInt(first);
    if (hasDots && firstNumber > 12 && conventions.isStream()) {
      return true;
    }
    int secondNumber = Integer.parseInt(second);
    if (firstNumber == secondNumber
        || Math.min(firstNumber, secondNumber) > 12
        || Math.max(firstNumber, secondNumber) > 31) {
      // Both orders give the same date, or none.
      return true;
    }
    if (firstNumber > 12 || secondNumber > 12) {
      conventions.recordConvention(
          firstNumber > 12 ? Convention.DAY_FIRST : Convention.MONTH_FIRST);
      return firstNumber > 12;
    }
    Convention shown = conventions.resolveAmbiguity(Convention.DAY_FIRST).orElse(null);
    if (shown == null || (hasDots && shown == Convention.MONTH_FIRST)) {
      throw Convention.DAY_FIRST.createAmbiguityError();
    }
    return shown == Convention.DAY_FIRST;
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
