package io.epochlog.client.query;

import static java.util.stream.Collectors.toMap;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.QueryTimeZone;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Evaluates a plan column by column, on parts of a batch that fit in the processor's cache. */
final class PlanEvaluator implements QueryEvaluator {
  private static final int MAX_PART_ROW_COUNT = 1024;
  private static final int MAX_PART_FIXED_BYTES = 64 << 10;

  /** What the results of all functions may take for one part, and what one takes for a row. */
  private static final int MAX_PART_FUNCTION_BYTES = 256 << 10;

  private static final int FUNCTION_BYTES_PER_ROW = 32;

  /** An output batch that large values have grown beyond this size is not kept. */
  private static final long MAX_RETAINED_BYTES = 256 << 10;

  private final QueryPlan plan;
  private final @Nullable Condition filter;
  private final List<OutputColumn> columns;
  private final @Nullable ValueExpression version;
  private final RetractionCheck retractions;
  private final SelectedRows selected;
  private final EvaluationState state;
  private final DeadLetterListener skipListener;

  /** The rows of the part that have passed the filter. */
  private final byte[] passedRows;

  private RowBatch output;

  /** {@code versionIndex} is the output index of the sink's version column, or -1. */
  PlanEvaluator(
      QueryPlan plan,
      Schema logSchema,
      Schema inputSchema,
      Schema outputSchema,
      int versionIndex,
      DeadLetterListener skipListener) {
    this.skipListener = skipListener;
    this.plan = plan;
    output = new RowBatch(outputSchema);
    int maxRowCount = computeMaxRowCount(plan, output);
    state = new EvaluationState(maxRowCount);
    passedRows = new byte[maxRowCount];
    ExpressionCompiler compiler =
        new ExpressionCompiler(
            logSchema,
            inputSchema,
            plan.getTimeZonesList().stream()
                .collect(toMap(QueryTimeZone::getName, ZoneOffsets::new)),
            state);
    filter = plan.hasFilter() ? compiler.compileCondition(plan.getFilter()) : null;
    columns =
        QueryPlans.listColumns(plan, logSchema).stream()
            .map(column -> new OutputColumn(column, plan.hasGrouping(), compiler))
            .toList();
    version =
        versionIndex < 0
            ? null
            : compiler.compileValue(
                QueryPlans.listColumns(plan, logSchema).get(versionIndex).getValue());
    retractions = new RetractionCheck(plan, inputSchema);
    selected = new SelectedRows(maxRowCount);
  }

  @Override
  public void evaluateRows(RowBatch rows, OutputConsumer consumer) throws SinkException {
    for (int fromRow = 0, toRow; fromRow < rows.getRowCount(); fromRow = toRow) {
      selected.fromRow = fromRow;
      selected.inputCount = Math.min(selected.indexes.length, rows.getRowCount() - fromRow);
      int endRow = fromRow + selected.inputCount;
      if (endRow < rows.getRowCount()
          && rows.getOperation(endRow - 1) == Operation.UPDATE_BEFORE
          && rows.getOperation(endRow) == Operation.UPDATE_AFTER) {
        // RetractionCheck compares the outputs of an update's two rows.
        selected.inputCount--;
      }
      toRow = fromRow + selected.inputCount;
      evaluatePart(rows);
      if (state.hasErrors()) {
        evaluateAroundErrors(rows, fromRow, toRow, consumer);
      } else {
        consumer.acceptOutput(output, fromRow, toRow);
      }
    }
    if (output.getAllocatedBytes() > MAX_RETAINED_BYTES) {
      output = new RowBatch(output.getSchema());
    }
  }

  private static int computeMaxRowCount(QueryPlan plan, RowBatch output) {
    int functionBytes =
        QueryPlans.listExpressions(plan).stream()
            .flatMap(QueryPlans::streamNodes)
            .filter(node -> !node.getType().isEmpty())
            .mapToInt(node -> FUNCTION_BYTES_PER_ROW + node.getBinary().size())
            .sum();
    return Ints.min(
        MAX_PART_ROW_COUNT,
        2 + MAX_PART_FIXED_BYTES / output.getFixedMemoryBytesPerRow(),
        2 + MAX_PART_FUNCTION_BYTES / (1 + functionBytes));
  }

  /** Rejects the failed rows of the part, and evaluates the rows between them again. */
  private void evaluateAroundErrors(RowBatch rows, int fromRow, int toRow, OutputConsumer consumer)
      throws SinkException {
    @Nullable String[] errors = state.copyErrors();
    int startRow = fromRow;
    for (int row = fromRow; row <= toRow; row++) {
      if (row < toRow && errors[row - fromRow] == null) {
        continue;
      }
      if (row > startRow) {
        selected.fromRow = startRow;
        selected.inputCount = row - startRow;
        evaluatePart(rows);
        consumer.acceptOutput(output, startRow, row);
      }
      if (row < toRow) {
        handleFailedRow(rows, row, String.valueOf(errors[row - fromRow]), consumer);
      }
      startRow = row + 1;
    }
  }

  private void handleFailedRow(RowBatch rows, int row, String error, OutputConsumer consumer)
      throws SinkException {
    String reason = "query: " + error;
    if (!plan.getSkipsFailedRows()) {
      consumer.rejectRow(rows, row, reason);
      return;
    }
    skipListener.recordLetters(1, reason);
    output.clear();
    output.setEpoch(rows.getEpoch());
    consumer.acceptOutput(output, row, row + 1);
  }

  private void evaluatePart(RowBatch rows) throws SinkException {
    byte[] matches = selected.truthValues;
    boolean deletes = plan.getDeletesFilteredKeys();
    IntPredicate isRetraction =
        index -> Operation.isRetraction(rows.getOperationCodes()[selected.fromRow + index]);
    state.reset();
    state.setLocation(
        "WHERE", index -> (deletes || ignoresRetractions()) && isRetraction.test(index));
    if (filter == null) {
      Arrays.fill(matches, 0, selected.inputCount, Condition.TRUE);
    } else {
      filter.testRows(rows, selected.fromRow, selected.inputCount, matches);
    }
    boolean hasRetractions = plan.hasGrouping() && applyRetractionPolicy(rows);
    System.arraycopy(matches, 0, passedRows, 0, selected.inputCount);
    IntPredicate isFiltered = index -> passedRows[index] != Condition.TRUE;
    state.setLocation("the version column", isFiltered.and(isRetraction.negate()));
    selectRows(rows);
    if (!deletes) {
      state.mask = passedRows;
    }
    // A delete needs only its key, which is a column, and its version.
    IntPredicate isDelete =
        index -> deletes && (isFiltered.test(index) || isRetraction.test(index));
    for (int index = 0; index < columns.size() && selected.count > 0; index++) {
      state.setLocation(columns.get(index).getLocation(), isDelete);
      columns.get(index).writeValues(rows, selected, output.getColumn(index));
    }
    output.commitRows(selected.count);
    for (int row = 0; hasRetractions && !state.hasErrors() && row < selected.count; row++) {
      if (Operation.isRetraction(output.getOperationCodes()[row])) {
        retractions.checkOutputRow(output, row);
        retractions.checkLastValues(rows, selected, output, row);
      }
    }
  }

  /** Checks or deselects the retractions of a grouped query, and returns whether any remains. */
  private boolean applyRetractionPolicy(RowBatch rows) throws SinkException {
    boolean ignores = ignoresRetractions();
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

  private boolean ignoresRetractions() {
    return plan.getGrouping().getRetractionPolicy() == RetractionPolicy.IGNORE;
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
    Values versions = expression.evaluateValues(rows, selected.fromRow, selected.inputCount);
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
