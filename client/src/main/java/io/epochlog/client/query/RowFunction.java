package io.epochlog.client.query;

import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Applies a function to the operands of each active row. */
final class RowFunction implements ValueExpression {
  /** Sets one result, or throws {@link ExpressionError}, or on overflow ArithmeticException. */
  interface Kernel {
    void computeValue(Values[] operands, int index, Results results);
  }

  private final List<ValueExpression> operands;
  private final Values[] operandValues;
  private final Kernel kernel;
  private final boolean acceptsNulls;
  private final Results results;
  private final EvaluationState state;

  /** Unless the kernel {@code acceptsNulls}, a row with a null operand has a null result. */
  RowFunction(
      List<ValueExpression> operands,
      Kernel kernel,
      boolean acceptsNulls,
      Results results,
      EvaluationState state) {
    this.operands = operands;
    operandValues = new Values[operands.size()];
    this.kernel = kernel;
    this.acceptsNulls = acceptsNulls;
    this.results = results;
    this.state = state;
  }

  @Override
  public Values evaluateValues(RowBatch rows, int fromRow, int rowCount) {
    boolean checksNulls = false;
    for (int position = 0; position < operandValues.length; position++) {
      operandValues[position] = operands.get(position).evaluateValues(rows, fromRow, rowCount);
      checksNulls |= !acceptsNulls && operandValues[position].vector().mayHaveNulls();
    }
    Values values = results.reserveValues(rowCount);
    for (int index = 0; index < rowCount; index++) {
      if (!state.isActive(index) || (checksNulls && hasNull(index)) || !tryComputeValue(index)) {
        results.setNull(index);
      }
    }
    // An operand may be a column of the caller's batch.
    Arrays.fill(operandValues, values);
    return values;
  }

  private boolean tryComputeValue(int index) {
    try {
      kernel.computeValue(operandValues, index, results);
      return true;
    } catch (ExpressionError e) {
      state.recordError(index, e);
    } catch (ArithmeticException e) {
      state.recordError(index, results.createRangeError());
    }
    return false;
  }

  private boolean hasNull(int index) {
    for (Values operand : operandValues) {
      if (operand.isNull(index)) {
        return true;
      }
    }
    return false;
  }
}
