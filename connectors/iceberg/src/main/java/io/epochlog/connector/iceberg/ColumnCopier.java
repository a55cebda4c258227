package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DoubleFieldMetrics;
import org.apache.iceberg.FieldMetrics;
import org.apache.iceberg.FloatFieldMetrics;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Copies one column of a batch to a top-level column of a Parquet file, without boxing. */
final class ColumnCopier {
  private final int source;
  private final Types.NestedField field;
  private final ColumnDescriptor descriptor;
  private final PrimitiveTypeName physicalType;
  private final int presentLevel;
  private final ByteBuffer uuidBytes = ByteBuffer.allocate(2 * Long.BYTES);
  private final FloatFieldMetrics.Builder floatMetrics;
  private final DoubleFieldMetrics.Builder doubleMetrics;
  private long nullCount;
  private @Nullable ColumnWriter writer;

  /** {@code source} is a result of {@link RowView#getSource}. */
  ColumnCopier(int source, Types.NestedField field, ColumnDescriptor descriptor) {
    this.source = source;
    this.field = field;
    this.descriptor = descriptor;
    physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
    presentLevel = descriptor.getMaxDefinitionLevel();
    floatMetrics = new FloatFieldMetrics.Builder(field.fieldId());
    doubleMetrics = new DoubleFieldMetrics.Builder(field.fieldId());
  }

  static boolean canCopy(int source, Types.NestedField field) {
    return source != RowView.OPERATION_SOURCE
        && source != RowView.NO_SOURCE
        && field.type().typeId() != Type.TypeID.DECIMAL;
  }

  void setColumnStore(ColumnWriteStore store) {
    writer = store.getColumnWriter(descriptor);
  }

  /** Copies the values of rows {@code [fromRow, toRow)}. */
  void copyValues(RowBatch rows, int fromRow, int toRow) {
    ColumnWriter output = requireNonNull(writer);
    if (source < 0) {
      for (int row = fromRow; row < toRow; row++) {
        writeInteger(output, RowView.getPosition(source, rows, row));
      }
      return;
    }
    ColumnVector values = rows.getColumn(source);
    ColumnType.Kind kind = values.getDefinition().type().kind();
    for (int row = fromRow; row < toRow; row++) {
      if (values.isNull(row)) {
        nullCount++;
        output.writeNull(0, 0);
        continue;
      }
      switch (kind) {
        case BOOLEAN -> output.write(values.getBoolean(row), 0, presentLevel);
        case FLOAT32 -> writeFloat(output, values.getFloat(row));
        case FLOAT64 -> writeDouble(output, values.getDouble(row));
        case UUID -> {
          uuidBytes
              .putLong(0, values.getLongVector(0)[row])
              .putLong(Long.BYTES, values.getLongVector(1)[row]);
          output.write(Binary.fromReusedByteArray(uuidBytes.array()), 0, presentLevel);
        }
        case STRING, JSON, BYTES ->
            output.write(
                Binary.fromReusedByteArray(
                    values.getData(), values.getOffsets()[row], values.getLength(row)),
                0,
                presentLevel);
        default -> writeInteger(output, values.getLong(row));
      }
    }
  }

  /** Parquet's statistics do not count NaN, so Iceberg takes these types' metrics from here. */
  Stream<FieldMetrics<?>> getMetrics() {
    return switch (field.type().typeId()) {
      case FLOAT -> Stream.of(addNullCount(floatMetrics.build()));
      case DOUBLE -> Stream.of(addNullCount(doubleMetrics.build()));
      default -> Stream.empty();
    };
  }

  private <T> FieldMetrics<T> addNullCount(FieldMetrics<T> present) {
    return new FieldMetrics<>(
        present.id(),
        present.valueCount() + nullCount,
        nullCount,
        present.nanValueCount(),
        present.lowerBound(),
        present.upperBound());
  }

  private void writeInteger(ColumnWriter output, long value) {
    if (physicalType == PrimitiveTypeName.INT32) {
      output.write((int) value, 0, presentLevel);
    } else {
      output.write(value, 0, presentLevel);
    }
  }

  private void writeFloat(ColumnWriter output, float value) {
    if (physicalType == PrimitiveTypeName.FLOAT) {
      floatMetrics.addValue(value);
      output.write(value, 0, presentLevel);
    } else {
      writeDouble(output, value);
    }
  }

  private void writeDouble(ColumnWriter output, double value) {
    doubleMetrics.addValue(value);
    output.write(value, 0, presentLevel);
  }
}
