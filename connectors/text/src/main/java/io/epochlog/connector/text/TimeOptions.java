package io.epochlog.connector.text;

import com.google.common.math.LongMath;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How dates and timestamps are read.
 *
 * @param dateOrder null if the input's {@link Conventions} decide
 * @param timestampUnit the unit of all columns, if they share one
 * @param unitsByColumn the units that are given for single columns
 * @param truncatesNanoseconds whether a fraction of a microsecond is dropped, and no error
 */
public record TimeOptions(
    @Nullable DateOrder dateOrder,
    ZoneId timeZone,
    @Nullable TimestampUnit timestampUnit,
    Map<String, TimestampUnit> unitsByColumn,
    boolean truncatesNanoseconds) {
  private static final String UNIT_PREFIX = "timestamp_unit.";

  /** The order of the fields in a date such as 01/02/2026. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** The unit of a timestamp that is given as a number since 1970 UTC. */
  public enum TimestampUnit {
    SECONDS(6),
    MILLISECONDS(3),
    MICROSECONDS(0),
    NANOSECONDS(-3);

    private final int exponent;
    private final double microsPerUnit;

    TimestampUnit(int exponent) {
      this.exponent = exponent;
      microsPerUnit = BigDecimal.ONE.scaleByPowerOfTen(exponent).doubleValue();
    }

    double getMicrosPerUnit() {
      return microsPerUnit;
    }

    BigDecimal convertToMicros(BigDecimal count) {
      return count.scaleByPowerOfTen(exponent);
    }
  }

  /** Reads date_order, time_zone, timestamp_unit and truncate_nanoseconds. */
  public static TimeOptions parse(ConnectorOptions options) {
    Map<String, TimestampUnit> unitsByColumn = new TreeMap<>();
    for (String key : options.getValuesByKey().keySet()) {
      if (key.startsWith(UNIT_PREFIX)) {
        unitsByColumn.put(
            key.substring(UNIT_PREFIX.length()),
            options.findEnum(key, TimestampUnit.class).orElseThrow());
      }
    }
    return new TimeOptions(
        options.findEnum("date_order", DateOrder.class).orElse(null),
        options.findValue("time_zone", TimeOptions::parseTimeZone).orElse(ZoneOffset.UTC),
        options.findEnum("timestamp_unit", TimestampUnit.class).orElse(null),
        Collections.unmodifiableMap(unitsByColumn),
        options.getBoolean("truncate_nanoseconds", false));
  }

  /** Returns {@code count} units in microseconds, or throws {@link InputException}. */
  public long convertToMicros(long count, TimestampUnit unit) {
    if (unit == TimestampUnit.NANOSECONDS) {
      if (count % 1000 != 0) {
        checkTruncation();
      }
      return Math.floorDiv(count, 1000);
    }
    try {
      return Math.multiplyExact(count, (long) unit.microsPerUnit);
    } catch (ArithmeticException e) {
      throw InputException.createMismatch("whole microseconds within 64 bits");
    }
  }

  /** Returns the instant of a local time in {@link #timeZone}. Both count from 1970. */
  public long convertLocalMicros(long localMicros) {
    if (timeZone.equals(ZoneOffset.UTC)) {
      return localMicros;
    }
    LocalDateTime local =
        LocalDateTime.ofEpochSecond(Math.floorDiv(localMicros, 1_000_000), 0, ZoneOffset.UTC);
    ZoneOffset offset = TimeParser.getOnlyOffset(local, timeZone, "time_zone " + timeZone);
    return LongMath.saturatedSubtract(localMicros, offset.getTotalSeconds() * 1_000_000L);
  }

  /** Throws unless the user has stated that a fraction of a microsecond is dropped. */
  void checkTruncation() {
    if (!truncatesNanoseconds) {
      throw InputException.createMismatch(
          "whole microseconds; set truncate_nanoseconds: true to truncate it to a microsecond");
    }
  }

  /** Throws if a unit is given for anything but a timestamp column of {@code schema}. */
  public void checkColumns(Schema schema) {
    List<String> names =
        schema.columns().stream()
            .filter(column -> column.type().kind() == Kind.TIMESTAMP)
            .map(Column::name)
            .toList();
    for (String name : unitsByColumn.keySet()) {
      if (!names.contains(name)) {
        throw new InvalidOptionException(
            UNIT_PREFIX + name,
            "timestamp_unit: " + Suggestions.describeUnknown("timestamp column", name, names));
      }
    }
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
