package io.epochlog.client.query;

import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates CASE and COALESCE, whose branches are active only for the rows that reach them. */
final class Choice implements ValueExpression {
  /** A branch without a condition takes the rows for which its value is not null. */
  record Branch(@Nullable Condition condition, ValueExpression value) {}

  private final List<Branch> branches;
  private final Results results;
  private final EvaluationState state;
  private final byte[] undecidedRows;
  private final byte[] branchRows;
  private final int[] chosenBranches;

  Choice(List<Branch> branches, Results results, EvaluationState state) {
    this.branches = branches;
    this.results = results;
    this.state = state;
    undecidedRows = new byte[state.getMaxRowCount()];
    branchRows = new byte[state.getMaxRowCount()];
    chosenBranches = new int[state.getMaxRowCount()];
  }

  @Override
  public Values evaluateValues(RowBatch rows, int fromRow, int rowCount) {
    byte[] outerMask = state.mask;
    System.arraycopy(outerMask, 0, undecidedRows, 0, rowCount);
    Arrays.fill(chosenBranches, 0, rowCount, -1);
    Values[] branchValues = new Values[branches.size()];
    for (int position = 0; position < branchValues.length; position++) {
      Condition condition = branches.get(position).condition();
      state.mask = undecidedRows;
      if (condition != null) {
        condition.testRows(rows, fromRow, rowCount, branchRows);
        Condition.intersectRows(branchRows, undecidedRows, rowCount);
        state.mask = branchRows;
      }
      Values values = branches.get(position).value().evaluateValues(rows, fromRow, rowCount);
      branchValues[position] = values;
      for (int index = 0; index < rowCount; index++) {
        if (state.isActive(index) && (condition != null || !values.isNull(index))) {
          chosenBranches[index] = position;
          undecidedRows[index] = Condition.FALSE;
        }
      }
    }
    state.mask = outerMask;
    Values chosen = results.reserveValues(rowCount);
    for (int index = 0; index < rowCount; index++) {
      if (chosenBranches[index] < 0) {
        results.setNull(index);
      } else {
        results.copyValue(index, branchValues[chosenBranches[index]]);
      }
    }
    return chosen;
  }
}
