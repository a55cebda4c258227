package io.epochlog.connector.flink;

import io.epochlog.core.row.Operation;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/** Reads the {@link RowKind} of the record types that have one: {@link Row} and {@link RowData}. */
final class RowKinds {
  /** A DataStream application need not have Flink's table libraries. */
  private static final boolean HAS_ROW_DATA = isClassPresent("org.apache.flink.table.data.RowData");

  private RowKinds() {}

  /** Returns whether a record of {@code type} can have a {@link RowKind}. */
  static boolean mayHaveKind(TypeInformation<?> type) {
    return areRelated(type.getTypeClass(), Row.class)
        || (HAS_ROW_DATA && areRelated(type.getTypeClass(), RowData.class));
  }

  /** Returns the operation for the kind of {@code record}, or {@code INSERT} if it has no kind. */
  static Operation getOperation(Object record) {
    if (record instanceof Tuple tuple) {
      checkFieldsAreInserts(tuple);
      return Operation.INSERT;
    }
    return switch (getKind(record)) {
      case INSERT -> Operation.INSERT;
      case UPDATE_BEFORE -> Operation.UPDATE_BEFORE;
      case UPDATE_AFTER -> Operation.UPDATE_AFTER;
      case DELETE -> Operation.DELETE;
    };
  }

  /** The kind of a field may apply to the tuple, as in a retract stream, or may be data. */
  private static void checkFieldsAreInserts(Tuple tuple) {
    for (int index = 0; index < tuple.getArity(); index++) {
      RowKind kind = getKind(tuple.getField(index));
      if (kind != RowKind.INSERT) {
        throw new SuppressRestartsException(
            new IllegalStateException(
                "field f%d of a tuple has the RowKind %s, but the RowMapper of the epochlog sink would write the tuple as an INSERT; pass the row itself to the sink, or override RowMapper.getOperation"
                    .formatted(index, kind)));
      }
    }
  }

  private static RowKind getKind(Object value) {
    if (value instanceof Row row) {
      return row.getKind();
    }
    return HAS_ROW_DATA && value instanceof RowData row ? row.getRowKind() : RowKind.INSERT;
  }

  private static boolean areRelated(Class<?> first, Class<?> second) {
    return first.isAssignableFrom(second) || second.isAssignableFrom(first);
  }

  private static boolean isClassPresent(String className) {
    try {
      Class.forName(className, /* initialize= */ false, RowKinds.class.getClassLoader());
      return true;
    } catch (ClassNotFoundException absent) {
      return false;
    }
  }
}
