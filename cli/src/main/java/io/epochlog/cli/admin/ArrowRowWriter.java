package io.epochlog.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;

/** Writes rows as an Arrow IPC stream, with the fields of {@link RowJson}. */
final class ArrowRowWriter implements AutoCloseable {
  private final BufferAllocator allocator = new RootAllocator();
  private final BigIntVector epochs;
  private final IntVector vnodes;
  private final BigIntVector sequences;
  private final VarCharVector operations;
  private final List<FieldVector> columns;
  private final VectorSchemaRoot batch;
  private final OutputStream output;
  private final ArrowStreamWriter writer;

  /** Writes the schema. {@code target} is never closed. */
  ArrowRowWriter(Schema schema, PositionFields fields, OutputStream target) throws IOException {
    epochs = new BigIntVector(fields.epoch(), allocator);
    vnodes = new IntVector(fields.vnode(), allocator);
    sequences = new BigIntVector(fields.sequence(), allocator);
    operations = new VarCharVector(fields.operation(), allocator);
    columns =
        schema.columns().stream()
            .map(column -> createField(column.name(), column.type()).createVector(allocator))
            .toList();
    List<FieldVector> vectors = new ArrayList<>(List.of(epochs, vnodes, sequences, operations));
    vectors.addAll(columns);
    batch = new VectorSchemaRoot(vectors);
    output = new BufferedOutputStream(target, 1 << 16);
    writer = new ArrowStreamWriter(batch, null, output);
    writer.start();
    output.flush();
  }

  /** Writes and flushes one record batch. */
  void writeRows(RowBatch rows) {
    int rowCount = rows.getRowCount();
    batch.getFieldVectors().forEach(vector -> vector.setInitialCapacity(rowCount));
    batch.allocateNew();
    for (int row = 0; row < rowCount; row++) {
      epochs.set(row, rows.getEpoch().value());
      vnodes.set(row, rows.getVnode(row));
      sequences.set(row, rows.getSequence(row));
      operations.setSafe(
          row, rows.getOperation(row).name().toLowerCase(Locale.ROOT).getBytes(UTF_8));
    }
    for (int column = 0; column < columns.size(); column++) {
      ColumnVector source = rows.getColumn(column);
      for (int row = 0; row < rowCount; row++) {
        if (!source.isNull(row)) {
          copyValue(source, row, columns.get(column));
        }
      }
    }
    batch.setRowCount(rowCount);
    try {
      writer.writeBatch();
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the end-of-stream marker. */
  void endStream() throws IOException {
    writer.end();
    output.flush();
  }

  @Override
  public void close() {
    batch.close();
    allocator.close();
  }

  private static Field createField(String name, ColumnType type) {
    ArrowType arrowType =
        switch (type.kind()) {
          case BOOLEAN -> ArrowType.Bool.INSTANCE;
          case INT8, INT16, INT32, INT64 ->
              new ArrowType.Int(type.getFixedWidthBytes() * Byte.SIZE, true);
          case FLOAT32 -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
          case FLOAT64 -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
          case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
          case STRING, JSON -> ArrowType.Utf8.INSTANCE;
          case BYTES -> ArrowType.Binary.INSTANCE;
          case UUID -> new ArrowType.FixedSizeBinary(type.getFixedWidthBytes());
          case DATE -> new ArrowType.Date(DateUnit.DAY);
          case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
        };
    Map<String, String> metadata =
        switch (type.kind()) {
          case UUID, JSON -> Map.of("ARROW:extension:name", "arrow." + type);
          default -> Map.of();
        };
    return new Field(name, new FieldType(true, arrowType, null, metadata), List.of());
  }

  private static void copyValue(ColumnVector source, int row, FieldVector target) {
    switch (source.getDefinition().type().kind()) {
      case BOOLEAN -> ((BitVector) target).set(row, source.getBoolean(row) ? 1 : 0);
      case INT8, INT16, INT32, INT64 ->
          ((BaseIntVector) target).setWithPossibleTruncate(row, source.getLong(row));
      case FLOAT32 -> ((Float4Vector) target).set(row, source.getFloat(row));
      case FLOAT64 -> ((Float8Vector) target).set(row, source.getDouble(row));
      case DECIMAL -> ((DecimalVector) target).set(row, source.getDecimal(row));
      case STRING, JSON, BYTES ->
          ((BaseVariableWidthVector) target)
              .setSafe(row, source.getData(), source.getOffsets()[row], source.getLength(row));
      case UUID -> {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);
        bytes.putLong(source.getLongVector(0)[row]).putLong(source.getLongVector(1)[row]);
        ((FixedSizeBinaryVector) target).set(row, bytes.array());
      }
      case DATE -> ((DateDayVector) target).set(row, (int) source.getLong(row));
      case TIMESTAMP -> ((TimeStampVector) target).set(row, source.getLong(row));
    }
  }
}
