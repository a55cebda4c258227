package io.epochlog.client.query;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.ValueOrder;
import io.epochlog.rpc.proto.QueryColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes one output column: a selected value, or each row's partial aggregate. */
final class OutputColumn {
  private final boolean isCount;
  private final boolean isGroupColumn;
  private final @Nullable ValueExpression value;
  private final @Nullable Condition filter;
  private final EvaluationState state;
  private final String location;

  OutputColumn(QueryColumn column, boolean isGrouped, ExpressionCompiler compiler) {
    isCount = column.getAggregate() == QueryColumn.Aggregate.COUNT;
    isGroupColumn = isGrouped && column.getAggregate() == QueryColumn.Aggregate.NONE;
    value = column.hasValue() ? compiler.compileValue(column.getValue()) : null;
    filter = column.hasFilter() ? compiler.compileCondition(column.getFilter()) : null;
    state = compiler.state();
    location =
        "column "
            + (column.getHidden()
                ? column.getName().replaceFirst("^_[a-z]+_", "")
                : column.getName());
  }

  /** Names this column in an error, or the selected column whose state it holds. */
  String getLocation() {
    return location;
  }

  /** Writes the values of the selected rows to the first rows of {@code output}. */
  void writeValues(RowBatch rows, SelectedRows selected, ColumnVector output) {
    byte[] present = selected.truthValues;
    if (filter == null) {
      Arrays.fill(present, 0, selected.inputCount, Condition.TRUE);
    } else {
      filter.testRows(rows, selected.fromRow, selected.inputCount, present);
    }
    if (value == null && isCount) {
      writeCounts(selected, output);
      return;
    }
    if (value == null) {
      for (int row = 0; row < selected.count; row++) {
        output.setNull(row);
      }
      return;
    }
    byte[] outerMask = state.mask;
    if (filter != null) {
      Condition.intersectRows(present, outerMask, selected.inputCount);
      state.mask = present;
    }
    Values values = value.evaluateValues(rows, selected.fromRow, selected.inputCount);
    state.mask = outerMask;
    boolean mayHaveNulls = values.vector().mayHaveNulls();
    for (int index = 0; mayHaveNulls && index < selected.inputCount; index++) {
      if (values.vector().isNull(values.firstIndex() + index)) {
        present[index] = Condition.FALSE;
      }
    }
    if (isCount) {
      writeCounts(selected, output);
    } else if (output.getLongVectorCount() == 0
        && selected.count == selected.inputCount
        && !mayHaveNulls
        && filter == null) {
      copyAllBytes(values, selected.count, output);
    } else if (output.getLongVectorCount() == 0) {
      copyBytes(values, selected, output);
    } else {
      copyLongVectors(values, selected, output);
      for (int row = 0; (mayHaveNulls || filter != null) && row < selected.count; row++) {
        if (!selected.isTrue(row)) {
          output.setNull(row);
        }
      }
    }
  }

  private static void writeCounts(SelectedRows selected, ColumnVector output) {
    long[] counts = output.getLongVector(0);
    for (int row = 0; row < selected.count; row++) {
      counts[row] = selected.isTrue(row) ? 1 : 0;
    }
  }

  private static void copyAllBytes(Values values, int rowCount, ColumnVector output) {
    int start = values.getStart(0);
    int byteCount = values.getStart(rowCount) - start;
    System.arraycopy(values.getData(), start, output.reserveData(0, byteCount), 0, byteCount);
    int[] inputOffsets = values.vector().getOffsets();
    int[] offsets = output.getOffsets();
    for (int row = 1; row <= rowCount; row++) {
      offsets[row] = inputOffsets[values.firstIndex() + row] - start;
    }
  }

  private static void copyBytes(Values values, SelectedRows selected, ColumnVector output) {
    ColumnVector input = values.vector();
    int[] offsets = output.getOffsets();
    for (int row = 0; row < selected.count; row++) {
      if (selected.isTrue(row)) {
        int inputRow = values.firstIndex() + selected.indexes[row];
        int length = input.getLength(inputRow);
        byte[] data = output.reserveData(row, length);
        System.arraycopy(input.getData(), input.getOffsets()[inputRow], data, offsets[row], length);
        offsets[row + 1] = offsets[row] + length;
      } else {
        output.setNull(row);
      }
    }
  }

  private void copyLongVectors(Values values, SelectedRows selected, ColumnVector output) {
    for (int index = 0; index < output.getLongVectorCount(); index++) {
      selected.copyLongs(
          values.vector().getLongVector(index), values.firstIndex(), output.getLongVector(index));
    }
    if (isGroupColumn && output.getDefinition().type().isFloat()) {
      for (int row = 0; row < selected.count; row++) {
        output.getLongVector(0)[row] = ValueOrder.normalizeFloat(output, row);
      }
    }
  }
}
