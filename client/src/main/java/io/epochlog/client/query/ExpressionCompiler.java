package io.epochlog.client.query;

import io.epochlog.client.query.ValueComparators.ConstantComparator;
import io.epochlog.client.query.ValueComparators.VectorComparator;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of a plan to the columns of the batches that are read.
 *
 * @param inputSchema the columns of those batches, which may be fewer than the log's
 * @param zones the plan's time zones by name
 */
record ExpressionCompiler(
    Schema logSchema, Schema inputSchema, Map<String, ZoneOffsets> zones, EvaluationState state) {
  /** A test of a value that is not null. */
  private interface ValuePredicate {
    boolean testValue(ColumnVector values, int row);
  }

  ValueExpression compileValue(QueryExpression value) {
    return switch (value.getOperator()) {
      case COLUMN -> {
        int index = inputSchema.findColumnIndex(logSchema.getColumn(value.getColumnIndex()).name());
        yield (rows, fromRow, rowCount) -> new Values(rows.getColumn(index), fromRow, null);
      }
      case BIN_MICROSECONDS, BIN_MONTHS ->
          new TimeBucket(value, compileValue(value.getOperands(0)), state);
      case UNRECOGNIZED -> throw createOperatorError(value, "a value");
      default -> new FunctionCompiler(this).compileFunction(value);
    };
  }

  /** Returns the type of {@code value}, or null for numeric. */
  @Nullable ColumnType findType(QueryExpression value) {
    return value.getType().equals(QueryPlans.NUMERIC_TYPE)
        ? null
        : QueryPlans.getType(value, logSchema);
  }

  ZoneOffsets getZone(String name) {
    return Objects.requireNonNull(zones.get(name), name);
  }

  /** A numeric is compared only with exact numbers. */
  ValueComparators.RowComparator createComparator(QueryExpression first, QueryExpression second) {
    ColumnType firstType = findType(first);
    ColumnType secondType = findType(second);
    if (firstType == null || secondType == null) {
      return Numerics::compareNumbers;
    }
    VectorComparator comparator = ValueComparators.createComparator(firstType, secondType);
    return (left, right, index) ->
        comparator.compareValues(
            left.vector(), left.firstIndex() + index, right.vector(), right.firstIndex() + index);
  }

  Condition compileCondition(QueryExpression condition) {
    return switch (condition.getOperator()) {
      case CONSTANT -> compileConstant(condition);
      case EQUAL -> compileComparison(condition, 0);
      case LESS -> compileComparison(condition, -1);
      case GREATER -> compileComparison(condition, 1);
      case IN -> compileIn(condition);
      case IS_NULL -> compileIsNull(compileValue(condition.getOperands(0)));
      case NOT -> compileNot(compileCondition(condition.getOperands(0)));
      case AND, OR -> compileConnective(condition);
      default -> throw createOperatorError(condition, "a condition");
    };
  }

  private static Condition compileConstant(QueryExpression constant) {
    byte result =
        switch (constant.getNumber()) {
          case "1" -> Condition.TRUE;
          case "0" -> Condition.FALSE;
          default -> Condition.UNKNOWN;
        };
    return (rows, fromRow, rowCount, results) -> Arrays.fill(results, 0, rowCount, result);
  }

  private Condition compileComparison(QueryExpression comparison, int expectedSign) {
    ValueExpression left = compileValue(comparison.getOperands(0));
    QueryExpression second = comparison.getOperands(1);
    if (second.getOperator() == QueryExpression.Operator.CONSTANT) {
      ColumnType leftType = QueryPlans.getType(comparison.getOperands(0), logSchema);
      ConstantComparator comparator = ValueComparators.createComparator(leftType, second);
      return compilePredicate(
          left,
          (values, row) -> Integer.signum(comparator.compareValue(values, row)) == expectedSign);
    }
    ValueExpression right = compileValue(second);
    ValueComparators.RowComparator comparator = createComparator(comparison.getOperands(0), second);
    return (rows, fromRow, rowCount, results) -> {
      Values leftValues = left.evaluateValues(rows, fromRow, rowCount);
      Values rightValues = right.evaluateValues(rows, fromRow, rowCount);
      for (int index = 0; index < rowCount; index++) {
        if (leftValues.isNull(index) || rightValues.isNull(index)) {
          results[index] = Condition.UNKNOWN;
        } else {
          int order = comparator.compareValues(leftValues, rightValues, index);
          results[index] = convertBoolean(Integer.signum(order) == expectedSign);
        }
      }
    };
  }

  private Condition compileIn(QueryExpression in) {
    ColumnType type = QueryPlans.getType(in.getOperands(0), logSchema);
    ConstantComparator[] constants =
        in.getOperandsList().stream()
            .skip(1)
            .sorted(ValueComparators.CONSTANT_ORDER)
            .map(constant -> ValueComparators.createComparator(type, constant))
            .toArray(ConstantComparator[]::new);
    return compilePredicate(
        compileValue(in.getOperands(0)), (values, row) -> containsValue(constants, values, row));
  }

  private static boolean containsValue(
      ConstantComparator[] sortedConstants, ColumnVector values, int row) {
    int start = 0;
    int end = sortedConstants.length;
    while (start < end) {
      int middle = (start + end) >>> 1;
      int order = sortedConstants[middle].compareValue(values, row);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        end = middle;
      } else {
        start = middle + 1;
      }
    }
    return false;
  }

  private static Condition compilePredicate(ValueExpression operand, ValuePredicate predicate) {
    return (rows, fromRow, rowCount, results) -> {
      Values values = operand.evaluateValues(rows, fromRow, rowCount);
      ColumnVector vector = values.vector();
      for (int index = 0; index < rowCount; index++) {
        int row = values.firstIndex() + index;
        results[index] =
            vector.isNull(row)
                ? Condition.UNKNOWN
                : convertBoolean(predicate.testValue(vector, row));
      }
    };
  }

  private static Condition compileIsNull(ValueExpression operand) {
    return (rows, fromRow, rowCount, results) -> {
      Values values = operand.evaluateValues(rows, fromRow, rowCount);
      for (int index = 0; index < rowCount; index++) {
        results[index] = convertBoolean(values.isNull(index));
      }
    };
  }

  private static Condition compileNot(Condition operand) {
    return (rows, fromRow, rowCount, results) -> {
      operand.testRows(rows, fromRow, rowCount, results);
      for (int index = 0; index < rowCount; index++) {
        results[index] = (byte) (Condition.TRUE - results[index]);
      }
    };
  }

  private Condition compileConnective(QueryExpression connective) {
    List<Condition> operands =
        connective.getOperandsList().stream().map(this::compileCondition).toList();
    boolean isAnd = connective.getOperator() == QueryExpression.Operator.AND;
    byte[] operandResults = new byte[state.getMaxRowCount()];
    // An operand cannot fail for a row that the preceding ones have decided.
    byte[] undecidedRows = QueryPlans.hasFunctions(connective) ? operandResults.clone() : null;
    byte decision = convertBoolean(!isAnd);
    return (rows, fromRow, rowCount, results) -> {
      byte[] outerMask = state.mask;
      Arrays.fill(results, 0, rowCount, convertBoolean(isAnd));
      for (Condition operand : operands) {
        for (int index = 0; undecidedRows != null && index < rowCount; index++) {
          undecidedRows[index] = results[index] == decision ? Condition.FALSE : outerMask[index];
        }
        state.mask = undecidedRows == null ? outerMask : undecidedRows;
        operand.testRows(rows, fromRow, rowCount, operandResults);
        for (int index = 0; index < rowCount; index++) {
          byte result = operandResults[index];
          results[index] =
              (byte) (isAnd ? Math.min(results[index], result) : Math.max(results[index], result));
        }
      }
      state.mask = outerMask;
    };
  }

  private static byte convertBoolean(boolean value) {
    return value ? Condition.TRUE : Condition.FALSE;
  }

  private static IllegalArgumentException createOperatorError(
      QueryExpression expression, String expected) {
    return new IllegalArgumentException(
        "the query plan has the operator %d; expected %s"
            .formatted(expression.getOperatorValue(), expected));
  }
}
