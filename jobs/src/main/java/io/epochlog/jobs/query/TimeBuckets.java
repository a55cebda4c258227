package io.epochlog.jobs.query;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.concurrent.TimeUnit;
import net.sf.jsqlparser.expression.Expression;

/** Plans the stride and the origin of {@code date_trunc} and {@code date_bin}. */
final class TimeBuckets {
  /** 1970-01-05 was a Monday. */
  private static final long WEEK_ORIGIN_MICROS = TimeUnit.DAYS.toMicros(4);

  /** Centuries and millennia start in the year 1. */
  private static final int CENTURY_ORIGIN_MONTHS = 12;

  private TimeBuckets() {}

  /** Returns the bucket of {@code date_trunc(unit, time [, zone])} in UTC, without its operand. */
  static QueryExpression.Builder planTruncation(FunctionCall call) {
    String unit = Literal.readText(call.arguments().getFirst());
    return switch (unit) {
      case "week", "weeks", "w" ->
          createBucket(
              Operator.BIN_MICROSECONDS, Interval.findUnitMicros(unit), WEEK_ORIGIN_MICROS);
      case "month", "months" -> createBucket(Operator.BIN_MONTHS, 1, 0);
      case "quarter" -> createBucket(Operator.BIN_MONTHS, 3, 0);
      case "year", "years" -> createBucket(Operator.BIN_MONTHS, 12, 0);
      case "decade" -> createBucket(Operator.BIN_MONTHS, 120, 0);
      case "century" -> createBucket(Operator.BIN_MONTHS, 1200, CENTURY_ORIGIN_MONTHS);
      case "millennium" -> createBucket(Operator.BIN_MONTHS, 12_000, CENTURY_ORIGIN_MONTHS);
      case String _ when Interval.findUnitMicros(unit) > 0 ->
          createBucket(Operator.BIN_MICROSECONDS, Interval.findUnitMicros(unit), 0);
      default ->
          throw QueryErrors.createUnsupportedError(
              call.arguments().getFirst(),
              "a unit of date_trunc, such as 'minute', 'hour', 'day' or 'month'");
    };
  }

  /** Returns the bucket of {@code date_bin(stride, time, origin)}, without its operand. */
  static QueryExpression.Builder planBin(FunctionCall call, boolean dropsOffset) {
    Expression origin = call.arguments().get(2);
    QueryExpression originConstant =
        Literal.parseLiteral(origin)
            .filter(literal -> !literal.isNull())
            .map(literal -> dropsOffset ? literal.withoutTimeZone() : literal)
            .orElseThrow(
                () ->
                    QueryErrors.createUnsupportedError(
                        origin, "a constant as the origin of date_bin"))
            .convertConstant(ColumnType.TIMESTAMP, false);
    return createBucket(
        Operator.BIN_MICROSECONDS,
        parseStrideMicros(call.arguments().getFirst()),
        Long.parseLong(originConstant.getNumber()));
  }

  private static long parseStrideMicros(Expression stride) {
    return Interval.findInterval(
            Interval.findText(stride).orElseGet(() -> Literal.readText(stride)))
        .filter(interval -> interval.months() == 0 && interval.micros() > 0)
        .orElseThrow(
            () ->
                QueryErrors.createUnsupportedError(
                    stride,
                    "a positive stride of date_bin in microseconds to weeks, such as '15 minutes'"))
        .micros();
  }

  private static QueryExpression.Builder createBucket(Operator operator, long stride, long origin) {
    return QueryExpression.newBuilder()
        .setOperator(operator)
        .setStride(stride)
        .setOrigin(Math.floorMod(origin, stride));
  }
}
