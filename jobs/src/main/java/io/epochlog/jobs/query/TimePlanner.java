package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.TimezoneExpression;

/** Plans the functions and operators of dates, timestamps and intervals. */
record TimePlanner(ValuePlanner values) {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final int MICROSECOND_DIGITS = 6;
  private static final List<String> DATE_FIELDS =
      List.of(
          "day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear", "epoch");
  private static final List<String> TIME_FIELDS =
      List.of("microsecond", "millisecond", "second", "minute", "hour");

  /** Returns nothing if {@code expression} is no constant interval. */
  static Optional<Value> planInterval(Expression expression) {
    return Interval.findText(expression)
        .map(text -> Interval.parseText(text, expression).requireMicros())
        .map(micros -> Conversions.createConstant(micros, SqlType.INTERVAL));
  }

  /** Returns nothing unless {@code binary} adds a constant interval to a time, or subtracts it. */
  Optional<Value> planShift(Operator operator, BinaryExpression binary) {
    Optional<Value> shifted =
        planShift(operator, binary.getLeftExpression(), binary.getRightExpression());
    return operator == Operator.ADD
        ? shifted.or(
            () -> planShift(operator, binary.getRightExpression(), binary.getLeftExpression()))
        : shifted;
  }

  /** Returns nothing unless the operator is defined for these times, intervals or days. */
  static Optional<Value> planArithmetic(Operator operator, Value first, Value second) {
    boolean adds = operator == Operator.ADD;
    if (!adds && operator != Operator.SUBTRACT) {
      return Optional.empty();
    }
    if (adds && second.type().isTemporal() && !first.type().isTemporal()) {
      return planArithmetic(operator, second, first);
    }
    Value left = Conversions.resolveUnknown(first, second.type());
    Value right =
        Conversions.resolveUnknown(
            second, adds && left.type().isTemporal() ? SqlType.INTERVAL : left.type());
    SqlType type = null;
    if (right.type() == SqlType.INTERVAL
        && (left.type().isTemporal() || left.type() == right.type())) {
      left = widenDate(left);
      type = left.type();
    } else if (left.type() == SqlType.DATE
        && (right.type() == SqlType.INT16 || right.type() == SqlType.INT32)) {
      type = SqlType.DATE;
    } else if (!adds && left.type() == SqlType.DATE && right.type() == SqlType.DATE) {
      type = SqlType.INT32;
    } else if (!adds && left.type().isTemporal() && right.type().isTemporal()) {
      left = widenDate(left);
      right = widenDate(right);
      type = SqlType.INTERVAL;
    }
    return type == null
        ? Optional.empty()
        : Optional.of(Value.createCall(operator, type, left, right));
  }

  static Value planExtract(String spelling, Value time) {
    String field = spelling.toLowerCase(Locale.ROOT).replaceFirst("s$", "");
    List<String> fields =
        switch (time.type()) {
          case DATE -> DATE_FIELDS;
          case LOCAL_TIMESTAMP, TIMESTAMP ->
              Stream.concat(TIME_FIELDS.stream(), DATE_FIELDS.stream()).toList();
          case INTERVAL -> List.of("epoch");
          default ->
              throw createError(
                  "extract needs a timestamp, a date or an interval, but got %s", time.type());
        };
    if (!fields.contains(field)) {
      throw createError(
          "extract(%s) of a value of type %s is not supported; expected one of %s",
          spelling, time.type(), String.join(", ", fields));
    }
    int scale =
        switch (field) {
          case "epoch", "second" -> MICROSECOND_DIGITS;
          case "millisecond" -> MICROSECOND_DIGITS / 2;
          default -> 0;
        };
    ColumnType type =
        field.equals("epoch")
            ? ColumnType.createDecimal(19, time.type() == SqlType.DATE ? 0 : scale)
            : ColumnType.createDecimal(8, scale);
    return Value.createTyped(
        QueryExpression.newBuilder()
            .setOperator(Operator.EXTRACT)
            .addOperands(widenDate(time).expression())
            .setName(field)
            .setStride(scale)
            .setType(type.toString())
            .build(),
        type);
  }

  /** Plans {@code time AT TIME ZONE zone}, for each zone in turn. */
  static Value planZones(Value time, List<Expression> zones) {
    Value result = Conversions.resolveUnknown(time, SqlType.TIMESTAMP);
    for (Expression zone : zones) {
      // The parser nests a second conversion in the zone of the first.
      if (zone instanceof TimezoneExpression next) {
        result =
            planZones(
                planZones(result, List.of(next.getLeftExpression())),
                next.getTimezoneExpressions());
      } else if (result.type().isTemporal()) {
        result = convertZone(result, TimeZones.resolveName(zone));
      } else {
        throw createError("AT TIME ZONE needs a timestamp or a date, but got %s", result.type());
      }
    }
    return result;
  }

  Value planTruncation(FunctionCall call) {
    call.requireArgumentCount(2, 3);
    QueryExpression.Builder bucket = TimeBuckets.planTruncation(call);
    Value time = planTime(call);
    if (call.arguments().size() == 2) {
      return createBucket(bucket, time, time.type() == SqlType.LOCAL_TIMESTAMP);
    }
    String zone = TimeZones.resolveName(call.arguments().get(2));
    if (zone.equals(TimeZones.UTC)) {
      return createBucket(bucket, time, false);
    }
    Value instant = Conversions.castValue(time, SqlType.TIMESTAMP);
    Value local = convertZone(instant, zone);
    Value start = createBucket(bucket, local, true);
    if (bucket.getOperator() == Operator.BIN_MONTHS || bucket.getStride() >= MICROS_PER_DAY) {
      return convertZone(start, zone);
    }
    // A part of a day keeps the offset of its time, so a repeated hour has two buckets.
    return Value.createCall(
        Operator.SUBTRACT,
        SqlType.TIMESTAMP,
        instant,
        Value.createCall(Operator.SUBTRACT, SqlType.INTERVAL, local, start));
  }

  Value planBin(FunctionCall call) {
    call.requireArgumentCount(3, 3);
    Value time = planTime(call);
    boolean isLocal = time.type() == SqlType.LOCAL_TIMESTAMP;
    QueryExpression.Builder bucket = TimeBuckets.planBin(call, /* dropsOffset= */ isLocal);
    Literal.LiteralType originType =
        Literal.parseLiteral(call.arguments().get(2)).orElseThrow().type();
    return createBucket(
        bucket,
        time,
        isLocal
            ? originType != Literal.LiteralType.TIMESTAMPTZ
            : time.type() == SqlType.DATE && originType == Literal.LiteralType.TIMESTAMP);
  }

  private Optional<Value> planShift(Operator operator, Expression start, Expression offset) {
    Optional<Interval> interval =
        Interval.findText(offset).map(text -> Interval.parseText(text, offset));
    if (interval.isEmpty()
        || interval.get().months() == 0
        || !values.planValue(start).type().isTemporal()) {
      return Optional.empty();
    }
    Value time = widenDate(values.planValue(start));
    int months = interval.get().months();
    Value shifted =
        Value.createCall(
            QueryExpression.newBuilder()
                .setOperator(Operator.ADD_MONTHS)
                .setStride(operator == Operator.ADD ? months : -months),
            time.type(),
            List.of(time));
    return planArithmetic(
        operator, shifted, Conversions.createConstant(interval.get().micros(), SqlType.INTERVAL));
  }

  private Value planTime(FunctionCall call) {
    Value time = values.planValue(call.arguments().get(1));
    if (!time.type().isTemporal()) {
      throw createError(
          "%s has type %s; %s needs a timestamp or a date",
          quoteSql(call.arguments().get(1)), time.type(), call.name());
    }
    return time;
  }

  private static Value createBucket(QueryExpression.Builder bucket, Value time, boolean isLocal) {
    return new Value(
        bucket.addOperands(time.expression()).build(),
        isLocal ? SqlType.LOCAL_TIMESTAMP : SqlType.TIMESTAMP);
  }

  /** A date counts as midnight in UTC, because PostgreSQL prefers a timestamp with time zone. */
  private static Value convertZone(Value time, String zone) {
    boolean isLocal = time.type() == SqlType.LOCAL_TIMESTAMP;
    SqlType type = isLocal ? SqlType.TIMESTAMP : SqlType.LOCAL_TIMESTAMP;
    return zone.equals(TimeZones.UTC)
        ? widenDate(time).withType(type)
        : Value.createCall(
            QueryExpression.newBuilder()
                .setOperator(isLocal ? Operator.FROM_LOCAL_TIME : Operator.TO_LOCAL_TIME)
                .setName(zone),
            type,
            List.of(widenDate(time)));
  }

  static Value widenDate(Value time) {
    return time.type() == SqlType.DATE
        ? Conversions.castValue(time, SqlType.LOCAL_TIMESTAMP)
        : time;
  }
}
