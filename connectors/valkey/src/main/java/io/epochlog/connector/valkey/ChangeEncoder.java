package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts rows to changes. A retraction of a partial aggregate becomes its negation. */
final class ChangeEncoder {
  private final ValkeyOptions options;
  private final int[] keyIndexes;
  private final int[] valueIndexes;

  ChangeEncoder(ValkeyOptions options) {
    this.options = options;
    keyIndexes = options.schema().getKeyIndexes();
    valueIndexes = options.listValueIndexes();
  }

  Change encodeRow(RowBatch rows, int row) {
    Change change = createChange(rows, row, rows.getOperation(row), rows.getEpoch().value());
    if (change.isRetraction() && options.aggregation().isPresent()) {
      for (int index = 0; index < valueIndexes.length; index++) {
        byte[] value = change.values().get(index);
        boolean isAdditive =
            options.aggregation().get().getFunction(valueIndexes[index]).isAdditive();
        change
            .values()
            .set(index, value != null && isAdditive ? NumberText.negateNumber(value) : null);
      }
    }
    return change;
  }

  Change encodeChange(ChangeBatch changes, int row) {
    // The reader has already paired the halves of each update.
    boolean isDelete = Operation.isRetraction(changes.getRows().getOperationCodes()[row]);
    Change change =
        createChange(
            changes.getRows(),
            row,
            isDelete ? Operation.DELETE : Operation.INSERT,
            changes.getEpoch(row));
    for (int index = 0; index < valueIndexes.length; index++) {
      BigDecimal sum = changes.findWideSum(valueIndexes[index], row);
      if (sum != null) {
        change.values().set(index, sum.toPlainString().getBytes(UTF_8));
      }
    }
    return change;
  }

  private Change createChange(RowBatch rows, int row, Operation operation, long epoch) {
    List<byte @Nullable []> values = new ArrayList<>(valueIndexes.length);
    for (int index : valueIndexes) {
      values.add(ValueText.formatValue(rows.getColumn(index), row));
    }
    return new Change(
        UnsafeByteOperations.unsafeWrap(options.keySpace().encodeKey(rows, keyIndexes, row)),
        operation,
        rows.getVnode(row),
        epoch,
        values);
  }
}
