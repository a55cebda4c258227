package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A planned expression with its type.
 *
 * @param digits meaningful for an exact number
 * @param literal present exactly for the type {@link SqlType#UNKNOWN}
 */
record Value(QueryExpression expression, SqlType type, Digits digits, @Nullable Literal literal) {
  /** NULLIF, BETWEEN and IN repeat an operand, so a plan can grow faster than its text. */
  private static final int MAX_SERIALIZED_BYTES = 1 << 20;

  Value {
    if (expression.getSerializedSize() > MAX_SERIALIZED_BYTES) {
      throw createError("an expression is too large; simplify it");
    }
  }

  Value(QueryExpression expression, SqlType type) {
    this(expression, type, Digits.getTypeDigits(type), null);
  }

  /** Returns a value whose expression has the type of a column. */
  static Value createTyped(QueryExpression expression, ColumnType type) {
    Value value = new Value(expression, SqlType.convertType(type));
    return value.type == SqlType.NUMERIC
        ? value.withDigits(new Digits(type.precision() - type.scale(), type.scale()))
        : value;
  }

  static Value createCall(Operator operator, SqlType type, Value... operands) {
    return createCall(QueryExpression.newBuilder().setOperator(operator), type, List.of(operands));
  }

  /** Completes {@code call}, which has its operator and its constant arguments. */
  static Value createCall(QueryExpression.Builder call, SqlType type, List<Value> operands) {
    operands.forEach(operand -> call.addOperands(operand.expression));
    return new Value(call.setType(type.getPlanName()).build(), type);
  }

  Value withDigits(Digits newDigits) {
    return new Value(expression, type, newDigits, null);
  }

  /** Changes the type to one of the same representation. */
  Value withType(SqlType newType) {
    return new Value(expression, newType, digits, null);
  }

  /** Returns whether an output column can have the type of {@link #expression}. */
  boolean hasColumnType() {
    return type != SqlType.INTERVAL && !expression.getType().equals(QueryPlans.NUMERIC_TYPE);
  }

  /** Returns the value if it is an exact constant that is not null. */
  Optional<BigDecimal> findNumber() {
    return type.isExact() && expression.getOperator() == Operator.LITERAL && expression.hasNumber()
        ? Optional.of(new BigDecimal(expression.getNumber()))
        : Optional.empty();
  }
}
