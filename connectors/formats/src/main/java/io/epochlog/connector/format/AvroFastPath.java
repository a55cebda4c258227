package io.epochlog.connector.format;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import java.io.IOException;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads a field whose Avro type is its column's, without the conversions of {@link ColumnWriter}.
 *
 * @param branchByte the encoded index of {@code type} in the field's union, or -1 without a union
 */
record AvroFastPath(Conversion conversion, Schema type, int branchByte, int column) {
  /** The indexes of further branches take two bytes. */
  private static final int MAX_BRANCH_COUNT = 64;

  enum Conversion {
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    STRING,
    UUID
  }

  /** Returns null unless {@code fieldType}, or a branch of it, needs no conversion. */
  static @Nullable AvroFastPath createForField(Schema fieldType, int column, Kind kind) {
    List<Schema> branches = fieldType.isUnion() ? fieldType.getTypes() : List.of(fieldType);
    for (int index = 0; index < Math.min(branches.size(), MAX_BRANCH_COUNT); index++) {
      Conversion conversion = findConversion(branches.get(index), kind);
      if (conversion != null) {
        return new AvroFastPath(
            conversion, branches.get(index), fieldType.isUnion() ? 2 * index : -1, column);
      }
    }
    return null;
  }

  /** Returns false, without moving {@code input}, if the general reader must decide. */
  boolean tryReadValue(AvroInput input, RowBuilder row) throws IOException {
    int start = input.getPosition();
    if (branchByte >= 0 && !input.takeByte(branchByte)) {
      return false;
    }
    switch (conversion) {
      case INT -> row.setLong(column, input.readInt());
      case LONG -> row.setLong(column, input.readLong());
      case FLOAT -> row.setFloat(column, input.readFloat());
      case DOUBLE -> row.setDouble(column, input.readDouble());
      case STRING, UUID -> {
        if (!trySetText(row, input.getData(), input.readContent(type), input.getPosition())) {
          input.setPosition(start);
          return false;
        }
      }
    }
    return true;
  }

  private boolean trySetText(RowBuilder row, byte[] data, int start, int end) {
    if (conversion == Conversion.UUID) {
      return ValueParser.trySetUuid(row, column, data, start, end);
    }
    if (!Utf8.isWellFormed(data, start, end - start)) {
      return false;
    }
    row.setBytes(column, data, start, end - start);
    return true;
  }

  private static @Nullable Conversion findConversion(Schema type, Kind kind) {
    boolean isPlainInteger =
        ColumnWriter.isInteger(kind)
            && LogicalType.fromAvro(type).category() == LogicalType.Category.NONE;
    return switch (type.getType()) {
      case INT -> isPlainInteger ? Conversion.INT : null;
      case LONG -> isPlainInteger ? Conversion.LONG : null;
      case FLOAT -> kind == Kind.FLOAT32 ? Conversion.FLOAT : null;
      case DOUBLE -> kind == Kind.FLOAT64 ? Conversion.DOUBLE : null;
      case STRING ->
          kind == Kind.STRING ? Conversion.STRING : kind == Kind.UUID ? Conversion.UUID : null;
      default -> null;
    };
  }
}
