package io.epochlog.connector.text;

import io.epochlog.client.connector.ConnectorOptions;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** How dates and timestamps are read. With null, a value that depends on the option is refused. */
public record TimeOptions(
    @Nullable DateOrder dateOrder, ZoneId timeZone, @Nullable TimestampUnit timestampUnit) {
  /** The order of the fields in a date such as 01/02/2026. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** The unit of a timestamp that is given as a number since 1970 UTC. */
  public enum TimestampUnit {
    SECONDS(6),
    MILLISECONDS(3),
    MICROSECONDS(0);

    private final int exponent;

    TimestampUnit(int exponent) {
      this.exponent = exponent;
    }

    BigDecimal convertToMicros(BigDecimal count) {
      return count.scaleByPowerOfTen(exponent);
    }
  }

  /** Reads the keys {@code date_order}, {@code time_zone} and {@code timestamp_unit}. */
  public static TimeOptions parse(ConnectorOptions options) {
    return new TimeOptions(
        options.findEnum("date_order", DateOrder.class).orElse(null),
        options.findValue("time_zone", TimeOptions::parseTimeZone).orElse(ZoneOffset.UTC),
        options.findEnum("timestamp_unit", TimestampUnit.class).orElse(null));
  }

  private static ZoneId parseTimeZone(String text) {
    try {
      return ZoneId.of(text.strip());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "expected a time zone such as UTC, +02:00 or Europe/Paris, but got \"" + text + "\"", e);
    }
  }
}
