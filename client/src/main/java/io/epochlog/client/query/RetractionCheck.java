package io.epochlog.client.query;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;

/** Rejects the retractions that a grouped query cannot subtract exactly. */
final class RetractionCheck {
  private static final String IGNORE_ADVICE =
      "to aggregate only the added rows, set retractions: ignore in the sink, and run job update";

  private final QueryPlan plan;
  private final int[] keyIndexes;
  private final int[] nonKeyIndexes;

  /**
   * The output columns of {@code last}, unless the user accepts that they keep retracted values.
   */
  private final int[] lastIndexes;

  RetractionCheck(QueryPlan plan, Schema inputSchema) {
    this.plan = plan;
    keyIndexes = inputSchema.getKeyIndexes();
    lastIndexes =
        IntStream.range(0, needsAllColumns(plan) ? plan.getColumnsCount() : 0)
            .filter(index -> plan.getColumns(index).getAggregate() == QueryColumn.Aggregate.LAST)
            .toArray();
    nonKeyIndexes =
        IntStream.range(0, inputSchema.getColumnCount())
            .filter(index -> !inputSchema.key().contains(inputSchema.getColumn(index).name()))
            .toArray();
  }

  /**
   * Returns whether a retraction must be told from one with only a key, which takes all columns.
   */
  static boolean needsAllColumns(QueryPlan plan) {
    return plan.getGrouping().getAcceptsRetractions()
        && plan.getGrouping().getRetractionPolicy() == RetractionPolicy.CHECK;
  }

  /** Checks a retraction before the filter, which a delete without its values may fail. */
  void checkInputRow(RowBatch rows, int row) throws SinkException {
    if (!plan.getGrouping().getAcceptsRetractions()) {
      throw createError(rows, row, "is a tombstone, which lacks the row to subtract");
    }
    if (needsAllColumns(plan) && hasOnlyKey(rows, row)) {
      throw createError(
          rows,
          row,
          "has only a key, and GROUP BY needs the whole former row; if that row had only nulls,"
              + " set retractions: trust");
    }
  }

  /** Checks the partial aggregate of a retraction. */
  void checkOutputRow(RowBatch rows, int row) throws SinkException {
    for (int index = 0; index < plan.getColumnsCount(); index++) {
      QueryColumn column = plan.getColumns(index);
      ColumnVector values = rows.getColumn(index);
      String reason =
          switch (column.getAggregate()) {
            case MIN -> "min cannot subtract a value";
            case MAX -> "max cannot subtract a value";
            case ORDERED -> "an aggregate with ORDER BY cannot restore the previous value";
            case SUM -> isFinite(values, row) ? null : "sum cannot subtract NaN or infinity";
            default -> null;
          };
      if (reason != null && !values.isNull(row)) {
        throw createError(
            rows, row, "affects the column %s, and %s".formatted(column.getName(), reason));
      }
    }
  }

  /**
   * Checks the retraction at {@code row} of {@code output} for a value of {@code last}, whose
   * predecessor no sink stores. An update passes unless its second row shows that the group gets no
   * new value.
   */
  void checkLastValues(RowBatch input, SelectedRows selected, RowBatch output, int row)
      throws SinkException {
    for (int index : lastIndexes) {
      ColumnVector values = output.getColumn(index);
      if (values.isNull(row)
          || (output.getOperation(row) == Operation.UPDATE_BEFORE
              && (!startsUpdate(input, selected.fromRow + selected.indexes[row])
                  || (isNextRowInGroup(selected, output, row) && !values.isNull(row + 1))))) {
        continue;
      }
      throw createError(
          output,
          row,
          "removes a value of the column %s, and last cannot restore the previous one; to keep the removed value, set retractions: trust"
              .formatted(plan.getColumns(index).getName()));
    }
  }

  /** Returns whether the row after {@code row} is an UPDATE_AFTER of the same key. */
  private boolean startsUpdate(RowBatch rows, int row) {
    return row + 1 < rows.getRowCount()
        && rows.getOperation(row + 1) == Operation.UPDATE_AFTER
        && rows.getVnode(row + 1) == rows.getVnode(row)
        && equalsNextRow(rows, keyIndexes, row);
  }

  private static boolean isNextRowInGroup(SelectedRows selected, RowBatch output, int row) {
    return row + 1 < selected.count
        && selected.indexes[row + 1] == selected.indexes[row] + 1
        && equalsNextRow(output, output.getSchema().getKeyIndexes(), row);
  }

  private static boolean equalsNextRow(RowBatch rows, int[] columnIndexes, int row) {
    for (int index : columnIndexes) {
      ColumnVector values = rows.getColumn(index);
      if (!Objects.deepEquals(values.getObject(row), values.getObject(row + 1))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasOnlyKey(RowBatch rows, int row) {
    for (int index : nonKeyIndexes) {
      if (!rows.getColumn(index).isNull(row)) {
        return false;
      }
    }
    return nonKeyIndexes.length > 0;
  }

  /** Returns false if the value at {@code row} is NaN or infinite. */
  static boolean isFinite(ColumnVector values, int row) {
    return switch (values.getDefinition().type().kind()) {
      case FLOAT32 -> Float.isFinite(values.getFloat(row));
      case FLOAT64 -> Double.isFinite(values.getDouble(row));
      case STRING -> ShortestDecimals.isFiniteText(values, row);
      default -> true;
    };
  }

  private static SinkException createError(RowBatch rows, int row, String problem) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        "query: the retraction (%s) at sequence %d of vnode %d %s; %s"
            .formatted(
                rows.getOperation(row).name().toLowerCase(Locale.ROOT),
                rows.getSequence(row),
                rows.getVnode(row),
                problem,
                IGNORE_ADVICE),
        null);
  }
}
