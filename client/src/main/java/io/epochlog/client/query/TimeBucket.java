package io.epochlog.client.query;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import java.time.LocalDate;
import java.time.temporal.ChronoField;

/** Evaluates {@code date_trunc} and {@code date_bin} in UTC. */
final class TimeBucket implements ValueExpression {
  static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int MONTHS_PER_YEAR = 12;

  private final ValueExpression operand;
  private final boolean countsMonths;
  private final long stride;
  private final long originRemainder;
  private final Results results = new Results(ColumnType.TIMESTAMP.toString());
  private final EvaluationState state;

  TimeBucket(QueryExpression bucket, ValueExpression operand, EvaluationState state) {
    this.state = state;
    this.operand = operand;
    countsMonths = bucket.getOperator() == QueryExpression.Operator.BIN_MONTHS;
    stride = bucket.getStride();
    originRemainder = Math.floorMod(bucket.getOrigin(), stride);
  }

  @Override
  public Values evaluateValues(RowBatch rows, int fromRow, int rowCount) {
    Values times = operand.evaluateValues(rows, fromRow, rowCount);
    ColumnVector input = times.vector();
    long unitMicros = input.getDefinition().type().equals(ColumnType.DATE) ? MICROS_PER_DAY : 1;
    Values buckets = results.reserveValues(rowCount);
    ColumnVector output = buckets.vector();
    long[] starts = output.getLongVector(0);
    for (int index = 0; index < rowCount; index++) {
      int row = times.firstIndex() + index;
      if (input.isNull(row)) {
        output.setNull(index);
        continue;
      }
      try {
        long micros = Math.multiplyExact(input.getLong(row), unitMicros);
        starts[index] = countsMonths ? roundDownToMonths(micros) : roundDown(micros);
      } catch (ArithmeticException e) {
        output.setNull(index);
        state.recordError(index, results.createRangeError());
      }
    }
    return buckets;
  }

  private long roundDown(long value) {
    long offset = Math.floorMod(value, stride) - originRemainder;
    return Math.subtractExact(value, offset < 0 ? offset + stride : offset);
  }

  private long roundDownToMonths(long micros) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
    int month = (int) roundDown(date.getLong(ChronoField.PROLEPTIC_MONTH));
    LocalDate start =
        LocalDate.of(
            Math.floorDiv(month, MONTHS_PER_YEAR), Math.floorMod(month, MONTHS_PER_YEAR) + 1, 1);
    return Math.multiplyExact(start.toEpochDay(), MICROS_PER_DAY);
  }
}
