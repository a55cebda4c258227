package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.IntervalExpression;

/** A constant interval. A day has 24 hours, because queries run in UTC. */
record Interval(int months, long micros) {
  private static final int MAX_MONTHS = 120_000;
  private static final Pattern PART_PATTERN =
      Pattern.compile(
          "\\G\\s*(-)?(?:(\\d{1,9}):([0-5]\\d)(?::([0-5]\\d))?|(\\d{1,18}(?:\\.\\d{1,6})?)\\s*([a-z]+))");

  /** Returns the text of {@code INTERVAL '...'} or of {@code '...'::interval}. */
  static Optional<String> findText(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      // PostgreSQL truncates a value with a unit after its quotes, so only an integer is taken
      // there.
      case IntervalExpression interval ->
          Optional.of(
              interval
                  .toString()
                  .toLowerCase(Locale.ROOT)
                  .replaceFirst("^interval (?:'([^']*)'|'(-?\\d+)' ([a-z]+))$", "$1$2$3"));
      case CastExpression cast
          when "interval".equalsIgnoreCase(String.valueOf(cast.getColDataType())) ->
          Optional.of(Literal.readText(cast.getLeftExpression()));
      default -> Optional.empty();
    };
  }

  /** Parses {@code text}, and names {@code source} in an error. */
  static Interval parseText(String text, Object source) {
    return findInterval(text)
        .orElseThrow(
            () ->
                QueryErrors.createUnsupportedError(
                    source, "an interval in microseconds to years, such as '1 day 2 hours'"));
  }

  static Optional<Interval> findInterval(String spelling) {
    String text = spelling.strip().toLowerCase(Locale.ROOT);
    BigDecimal months = BigDecimal.ZERO;
    BigDecimal micros = BigDecimal.ZERO;
    int end = 0;
    for (Matcher part = PART_PATTERN.matcher(text); part.find(); end = part.end()) {
      BigDecimal sign = BigDecimal.valueOf(part.group(1) == null ? 1 : -1);
      if (part.group(2) != null) {
        Duration time =
            Duration.ofHours(Long.parseLong(part.group(2)))
                .plusMinutes(Long.parseLong(part.group(3)))
                .plusSeconds(part.group(4) == null ? 0 : Long.parseLong(part.group(4)));
        micros = micros.add(sign.multiply(BigDecimal.valueOf(TimeUnit.MICROSECONDS.convert(time))));
        continue;
      }
      BigDecimal count = sign.multiply(new BigDecimal(part.group(5)));
      String unit = part.group(6);
      if (findUnitMicros(unit) > 0) {
        micros = micros.add(count.multiply(BigDecimal.valueOf(findUnitMicros(unit))));
      } else if (count.scale() == 0 && unit.matches("mon(th)?s?|y|yrs?|years?")) {
        months = months.add(count.multiply(BigDecimal.valueOf(unit.startsWith("y") ? 12 : 1)));
      } else {
        break;
      }
    }
    boolean isValid =
        end > 0
            && end == text.length()
            && months.abs().compareTo(BigDecimal.valueOf(MAX_MONTHS)) <= 0
            && micros.compareTo(BigDecimal.valueOf(micros.longValue())) == 0;
    return isValid
        ? Optional.of(new Interval(months.intValue(), micros.longValue()))
        : Optional.empty();
  }

  /** Returns 0 unless {@code unit} has a fixed length. */
  static long findUnitMicros(String unit) {
    return switch (unit) {
      case "microsecond", "microseconds", "us" -> 1;
      case "millisecond", "milliseconds", "ms" -> TimeUnit.MILLISECONDS.toMicros(1);
      case "second", "seconds", "sec", "secs", "s" -> TimeUnit.SECONDS.toMicros(1);
      case "minute", "minutes", "min", "mins", "m" -> TimeUnit.MINUTES.toMicros(1);
      case "hour", "hours", "hr", "hrs", "h" -> TimeUnit.HOURS.toMicros(1);
      case "day", "days", "d" -> TimeUnit.DAYS.toMicros(1);
      case "week", "weeks", "w" -> TimeUnit.DAYS.toMicros(7);
      default -> 0;
    };
  }

  /** Returns the length, and refuses an interval that has none. */
  long requireMicros() {
    if (months != 0) {
      throw createError(
          "an interval of months or years can only be added to or subtracted from a time");
    }
    return micros;
  }
}
