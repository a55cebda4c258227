package io.epochlog.client.query;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a plan column by column, on parts of a batch that fit in the processor's cache. */
final class PlanEvaluator implements QueryEvaluator {
  private static final int MAX_PART_ROW_COUNT = 1024;
  private static final int MAX_PART_FIXED_BYTES = 64 << 10;

  /** An output batch that large values have grown beyond this size is not kept. */
  private static final long MAX_RETAINED_BYTES = 256 << 10;

  private final QueryPlan plan;
  private final @Nullable Condition filter;
  private final List<OutputColumn> columns;
  private final @Nullable ValueExpression version;
  private final RetractionCheck retractions;
  private final SelectedRows selected;
  private RowBatch output;

  /** {@code versionIndex} is the output index of the sink's version column, or -1. */
  PlanEvaluator(
      QueryPlan plan, Schema logSchema, Schema inputSchema, Schema outputSchema, int versionIndex) {
    this.plan = plan;
    output = new RowBatch(outputSchema);
    int maxRowCount =
        Math.min(MAX_PART_ROW_COUNT, 2 + MAX_PART_FIXED_BYTES / output.getFixedMemoryBytesPerRow());
    ExpressionCompiler compiler = new ExpressionCompiler(logSchema, inputSchema, maxRowCount);
    filter = plan.hasFilter() ? compiler.compileCondition(plan.getFilter()) : null;
    columns =
        QueryPlans.listColumns(plan, logSchema).stream()
            .map(column -> new OutputColumn(column, plan.hasGrouping(), compiler))
            .toList();
    version =
        versionIndex < 0 || filter == null
            ? null
            : compiler.compileValue(
                QueryPlans.listColumns(plan, logSchema).get(versionIndex).getValue());
    retractions = new RetractionCheck(plan, inputSchema);
    selected = new SelectedRows(maxRowCount);
  }

  @Override
  public void evaluateRows(RowBatch rows, OutputConsumer consumer) throws SinkException {
    for (int fromRow = 0; fromRow < rows.getRowCount(); fromRow += selected.inputCount) {
      selected.fromRow = fromRow;
      selected.inputCount = Math.min(selected.indexes.length, rows.getRowCount() - fromRow);
      int endRow = fromRow + selected.inputCount;
      if (endRow < rows.getRowCount()
          && rows.getOperation(endRow - 1) == Operation.UPDATE_BEFORE
          && rows.getOperation(endRow) == Operation.UPDATE_AFTER) {
        // RetractionCheck compares the outputs of an update's two rows.
        selected.inputCount--;
      }
      try {
        evaluatePart(rows);
      } catch (ArithmeticException e) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "query: a result of date_trunc or date_bin is outside the range of a timestamp",
            e);
      }
      consumer.acceptOutput(output, fromRow, fromRow + selected.inputCount);
    }
    if (output.getAllocatedBytes() > MAX_RETAINED_BYTES) {
      output = new RowBatch(output.getSchema());
    }
  }

  private void evaluatePart(RowBatch rows) throws SinkException {
    byte[] matches = selected.truthValues;
    if (filter == null) {
      Arrays.fill(matches, 0, selected.inputCount, Condition.TRUE);
    } else {
      filter.testRows(rows, selected.fromRow, selected.inputCount, matches);
    }
    boolean hasRetractions = plan.hasGrouping() && applyRetractionPolicy(rows);
    selectRows(rows);
    for (int index = 0; index < columns.size() && selected.count > 0; index++) {
      columns.get(index).writeValues(rows, selected, output.getColumn(index));
    }
    output.commitRows(selected.count);
    for (int row = 0; hasRetractions && row < selected.count; row++) {
      if (Operation.isRetraction(output.getOperationCodes()[row])) {
        retractions.checkOutputRow(output, row);
        retractions.checkLastValues(rows, selected, output, row);
      }
    }
  }

  /** Checks or deselects the retractions of a grouped query, and returns whether any remains. */
  private boolean applyRetractionPolicy(RowBatch rows) throws SinkException {
    boolean ignores = plan.getGrouping().getRetractionPolicy() == RetractionPolicy.IGNORE;
    boolean hasRetractions = false;
    byte[] operationCodes = rows.getOperationCodes();
    for (int index = 0; index < selected.inputCount; index++) {
      if (!Operation.isRetraction(operationCodes[selected.fromRow + index])) {
        continue;
      }
      if (ignores) {
        selected.truthValues[index] = Condition.FALSE;
      } else {
        retractions.checkInputRow(rows, selected.fromRow + index);
        hasRetractions = true;
      }
    }
    return hasRetractions;
  }

  /** Fills the selection vector, and reserves the output rows with their log positions. */
  private void selectRows(RowBatch rows) {
    output.clear();
    output.setEpoch(rows.getEpoch());
    output.reserveRows(selected.inputCount);
    boolean deletesFilteredKeys = plan.getDeletesFilteredKeys();
    int count = 0;
    for (int index = 0; index < selected.inputCount; index++) {
      selected.indexes[count] = index;
      count += deletesFilteredKeys || selected.truthValues[index] == Condition.TRUE ? 1 : 0;
    }
    if (deletesFilteredKeys && version != null) {
      count = deselectUnversionedRows(rows, version);
    }
    selected.count = count;
    selected.copyLongs(rows.getSequences(), selected.fromRow, output.getSequences());
    for (int row = 0; row < count; row++) {
      int inputRow = selected.fromRow + selected.indexes[row];
      byte code = rows.getOperationCodes()[inputRow];
      // A retraction stays as it is, because it may lack the filter's columns.
      boolean becomesDelete =
          deletesFilteredKeys && !selected.isTrue(row) && !Operation.isRetraction(code);
      output.getOperationCodes()[row] = becomesDelete ? Operation.DELETE.getCode() : code;
      output.getVnodes()[row] = rows.getVnode(inputRow);
    }
  }

  /**
   * Skips each filtered row without a valid version, and returns the number of selected rows. The
   * sink would take its delete for a tombstone, which wins against every version.
   */
  private int deselectUnversionedRows(RowBatch rows, ValueExpression expression) {
    ValueExpression.Values versions =
        expression.evaluateValues(rows, selected.fromRow, selected.inputCount);
    int count = 0;
    for (int index = 0; index < selected.inputCount; index++) {
      int versionRow = versions.firstIndex() + index;
      if (selected.truthValues[index] == Condition.TRUE
          || Operation.isRetraction(rows.getOperationCodes()[selected.fromRow + index])
          || (!versions.vector().isNull(versionRow)
              && RetractionCheck.isFinite(versions.vector(), versionRow))) {
        selected.indexes[count++] = index;
      }
    }
    return count;
  }
}
