package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.epochlog.connector.format.AvroColumnReader.Branches;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Converts a {@link PayloadRun} of flat Avro records into columns. It reports no error: it ends the
 * run before a record that it cannot convert, which {@link AvroDecoder} then decides.
 */
final class AvroColumnDecoder {
  /** The column of a field that is read and dropped. */
  private static final int IGNORED = -1;

  /** The indexes of further branches take two bytes. */
  private static final int MAX_BRANCH_COUNT = 64;

  /** A symbol takes one byte of input, by which the caller estimates the size of a row. */
  private static final int MAX_SYMBOL_LENGTH = 64;

  private final List<Field> fields;
  private final int[] unmappedColumns;
  private final AvroFieldScratch scratch = new AvroFieldScratch();

  private record Field(int column, Branches branches, AvroColumnReader reader) {}

  private AvroColumnDecoder(List<Field> fields, int[] unmappedColumns) {
    this.fields = fields;
    this.unmappedColumns = unmappedColumns;
  }

  /**
   * Returns null unless each field of {@code type} is ignored, or needs no conversion for its own
   * column.
   *
   * @param targets the target of each field
   */
  static @Nullable AvroColumnDecoder createDecoder(
      Schema type, List<@Nullable FieldTarget> targets, io.epochlog.core.schema.Schema schema) {
    List<Field> fields = new ArrayList<>();
    BitSet unmapped = new BitSet();
    unmapped.set(0, schema.getColumnCount());
    for (Schema.Field field : type.getFields()) {
      FieldTarget target = targets.get(field.pos());
      Field planned = null;
      if (target instanceof FieldTarget.Leaf(int column) && unmapped.get(column)) {
        unmapped.clear(column);
        planned = planField(field.schema(), column, schema.getColumn(column).type());
      } else if (target instanceof FieldTarget.Ignored) {
        planned = planField(field.schema(), IGNORED, null);
      }
      if (planned == null) {
        return null;
      }
      fields.add(planned);
    }
    return new AvroColumnDecoder(fields, unmapped.stream().toArray());
  }

  /** See {@link PayloadDecoder#decodeRun}. */
  void decodeRun(PayloadRun run, RowBatch output) {
    int firstRow = output.getRowCount();
    for (int index = 0; index < fields.size() && run.getCount() > 0; index++) {
      Field field = fields.get(index);
      ColumnVector column = field.column() == IGNORED ? null : output.getColumn(field.column());
      field.reader().readColumn(run, scratch, field.branches(), column, firstRow);
      scratch.finishField(run.getCount(), column, firstRow);
    }
    run.requireEnds();
    for (int column : unmappedColumns) {
      run.setAllNull(output.getColumn(column), firstRow);
    }
  }

  private static @Nullable Field planField(
      Schema type, int column, @Nullable ColumnType columnType) {
    List<Schema> branches = type.isUnion() ? type.getTypes() : List.of(type);
    AvroColumnReader reader = null;
    int valueBranch = 0;
    int nullBranch = Branches.NONE;
    for (int index = 0; index < Math.min(branches.size(), MAX_BRANCH_COUNT); index++) {
      Schema branch = branches.get(index);
      if (branch.getType() == Schema.Type.NULL) {
        nullBranch = 2 * index;
      } else if (reader == null) {
        reader = columnType == null ? selectSkip(branch) : selectReader(branch, columnType);
        valueBranch = 2 * index;
      }
    }
    return reader == null
        ? null
        : new Field(column, new Branches(type.isUnion() ? 1 : 0, valueBranch, nullBranch), reader);
  }

  private static @Nullable AvroColumnReader selectSkip(Schema type) {
    return switch (type.getType()) {
      case BOOLEAN -> AvroColumnReader.FixedWidth.BOOLEAN;
      case FLOAT -> AvroColumnReader.FixedWidth.FLOAT;
      case DOUBLE -> AvroColumnReader.FixedWidth.DOUBLE;
      case INT, LONG -> createIntegerReader(type, Long.MIN_VALUE, Long.MAX_VALUE, 1);
      case ENUM -> createIntegerReader(type, 0, type.getEnumSymbols().size() - 1, 1);
      case STRING, BYTES -> new AvroColumnReader.Bytes(/* isText= */ false);
      default -> null;
    };
  }

  private static @Nullable AvroColumnReader selectReader(Schema type, ColumnType columnType) {
    Kind kind = columnType.kind();
    LogicalType logicalType = LogicalType.fromAvro(type);
    return switch (type.getType()) {
      case BOOLEAN -> kind == Kind.BOOLEAN ? AvroColumnReader.FixedWidth.BOOLEAN : null;
      case FLOAT -> kind == Kind.FLOAT32 ? AvroColumnReader.FixedWidth.FLOAT : null;
      case DOUBLE -> kind == Kind.FLOAT64 ? AvroColumnReader.FixedWidth.DOUBLE : null;
      case INT, LONG -> selectIntegerReader(type, logicalType, columnType);
      case STRING ->
          switch (kind) {
            case STRING -> new AvroColumnReader.Bytes(/* isText= */ true);
            case UUID -> new AvroColumnReader.Uuids();
            default -> null;
          };
      case ENUM ->
          kind == Kind.STRING
                  && type.getEnumSymbols().stream()
                      .allMatch(symbol -> symbol.length() <= MAX_SYMBOL_LENGTH)
              ? new AvroColumnReader.Symbols(
                  type.getEnumSymbols().stream().map(symbol -> symbol.getBytes(UTF_8)).toList())
              : null;
      case BYTES -> {
        if (kind == Kind.BYTES && logicalType.category() == LogicalType.Category.NONE) {
          yield new AvroColumnReader.Bytes(/* isText= */ false);
        }
        yield kind == Kind.DECIMAL
                && logicalType.category() == LogicalType.Category.DECIMAL
                && logicalType.scale() == columnType.scale()
            ? new AvroColumnReader.Decimals(LongMath.saturatedPow(10, columnType.precision()))
            : null;
      }
      default -> null;
    };
  }

  private static @Nullable AvroColumnReader selectIntegerReader(
      Schema type, LogicalType logicalType, ColumnType columnType) {
    Kind kind = columnType.kind();
    LogicalType.Category category = logicalType.category();
    if (category == LogicalType.Category.NONE && ColumnWriter.isInteger(kind)) {
      long max = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * columnType.getFixedWidthBytes());
      return createIntegerReader(type, ~max, max, 1);
    }
    if (category == LogicalType.Category.DATE && kind == Kind.DATE) {
      return createIntegerReader(
          type, ColumnWriter.MIN_FINITE_EPOCH_DAY, ColumnWriter.MAX_FINITE_EPOCH_DAY, 1);
    }
    boolean isMillis = logicalType.unit() == TimestampUnit.MILLISECONDS;
    if (category != LogicalType.Category.TIMESTAMP
        || kind != Kind.TIMESTAMP
        || !(isMillis || logicalType.unit() == TimestampUnit.MICROSECONDS)) {
      return null;
    }
    int factor = isMillis ? 1000 : 1;
    long max = ColumnWriter.MAX_FINITE_COUNT / factor;
    return createIntegerReader(type, -max, max, factor);
  }

  private static AvroColumnReader createIntegerReader(Schema type, long min, long max, int factor) {
    if (type.getType() == Schema.Type.LONG) {
      return new AvroColumnReader.Integers(AvroInput.MAX_LONG_BYTES, min, max, factor);
    }
    int intMin = Ints.saturatedCast(min);
    int intMax = Ints.saturatedCast(max);
    return new AvroColumnReader.Integers(AvroInput.MAX_INT_BYTES, intMin, intMax, factor);
  }
}
