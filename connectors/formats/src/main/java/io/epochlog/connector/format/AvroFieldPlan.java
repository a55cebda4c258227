package io.epochlog.connector.format;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import java.util.List;
import org.apache.avro.Schema;

/**
 * Reads the fields of one record type that need none of the conversions of {@link ColumnWriter}, in
 * one loop that keeps its position in a register. Nodes run with little inlining, so a call for
 * each number would take as long as all the rest.
 */
final class AvroFieldPlan {
  /** The column of a field that is read and dropped. */
  static final int IGNORED = -1;

  // The operations. From INT on, a value starts with a varint.
  private static final int GENERAL = 0;
  private static final int FLOAT = 1;
  private static final int DOUBLE = 2;
  private static final int BOOLEAN = 3;
  private static final int INT = 4;
  private static final int LONG = 5;
  private static final int MILLIS = 6;
  private static final int STRING = 7;
  private static final int UUID = 8;
  private static final int BYTES = 9;

  /** No byte has this value. */
  private static final int NO_BRANCH = 256;

  /** The indexes of further branches take two bytes. */
  private static final int MAX_BRANCH_COUNT = 64;

  private static final int MAX_INT_BYTES = 5;

  /** The milliseconds of at most this many bytes fit a timestamp. */
  private static final int MAX_MILLIS_BYTES = 7;

  // Each field has these entries in the plan. A branch is the encoded index in the field's union.
  private static final int OPERATION = 0;
  private static final int COLUMN = 1;
  private static final int VALUE_BRANCH = 2;
  private static final int NULL_BRANCH = 3;
  private static final int ENTRY_COUNT = 4;

  private final int[] plan;

  /** Creates a plan that leaves every field to the general reader. */
  AvroFieldPlan(int fieldCount) {
    plan = new int[fieldCount * ENTRY_COUNT];
  }

  /** Adds {@code field}, if it or a branch of it needs no conversion for {@code column}. */
  void addField(Schema.Field field, int column, ColumnWriter writer) {
    boolean isUnion = field.schema().isUnion();
    List<Schema> branches = isUnion ? field.schema().getTypes() : List.of(field.schema());
    int entry = field.pos() * ENTRY_COUNT;
    plan[entry + COLUMN] = column;
    plan[entry + NULL_BRANCH] = NO_BRANCH;
    for (int index = 0; index < Math.min(branches.size(), MAX_BRANCH_COUNT); index++) {
      Schema branch = branches.get(index);
      if (branch.getType() == Schema.Type.NULL) {
        plan[entry + NULL_BRANCH] = 2 * index;
      } else if (plan[entry + OPERATION] == GENERAL) {
        plan[entry + OPERATION] =
            column == IGNORED
                ? selectSkip(branch)
                : selectOperation(branch, writer.getKind(column));
        plan[entry + VALUE_BRANCH] = isUnion ? 2 * index : NO_BRANCH;
      }
    }
  }

  /**
   * Reads the fields from {@code firstField} on, and returns the index of the first that the
   * general reader must decide, or the field count. {@code input} is then at that field.
   */
  int readFields(AvroInput input, RowBuilder row, int firstField) {
    byte[] data = input.getData();
    int end = input.getEnd();
    // A branch and a word can be read at this position, although they may exceed the record.
    int lastStart = data.length - 1 - Long.BYTES;
    int start = input.getPosition();
    int entry = firstField * ENTRY_COUNT;
    for (; entry < plan.length && start <= lastStart; entry += ENTRY_COUNT) {
      int operation = plan[entry + OPERATION];
      if (operation == GENERAL) {
        break;
      }
      int position = start;
      if (plan[entry + VALUE_BRANCH] != NO_BRANCH) {
        int branch = data[position++];
        if (branch == plan[entry + NULL_BRANCH] && position <= end) {
          start = position;
          continue;
        } else if (branch != plan[entry + VALUE_BRANCH]) {
          break;
        }
      }
      long value = AvroInput.getWord(data, position);
      int byteCount;
      if (operation >= INT) {
        long endBits = ~value & AvroInput.CONTINUATION_BITS;
        byteCount = (Long.numberOfTrailingZeros(endBits) + 1) >>> 3;
        if (endBits == 0 || (operation == INT && byteCount > MAX_INT_BYTES)) {
          break;
        }
        long zigzag = AvroInput.joinVarintBits(value, endBits);
        zigzag = operation == INT ? zigzag & 0xffffffffL : zigzag;
        value = (zigzag >>> 1) ^ -(zigzag & 1);
      } else {
        byteCount = operation == FLOAT ? Float.BYTES : operation == DOUBLE ? Double.BYTES : 1;
      }
      position += byteCount;
      int column = plan[entry + COLUMN];
      if (position > end) {
        break;
      } else if (operation >= STRING) {
        if (value < 0
            || value > end - position
            || !trySetContent(row, operation, column, data, position, (int) value)) {
          break;
        }
        position += (int) value;
      } else if (operation == BOOLEAN) {
        if ((value & 0xfe) != 0) {
          break;
        } else if (column != IGNORED) {
          row.setBoolean(column, (value & 1) != 0);
        }
      } else if (column != IGNORED) {
        if (operation == FLOAT) {
          row.setFloat(column, Float.intBitsToFloat((int) value));
        } else if (operation == DOUBLE) {
          row.setDouble(column, Double.longBitsToDouble(value));
        } else if (operation == MILLIS && byteCount > MAX_MILLIS_BYTES) {
          break;
        } else {
          row.setLong(column, operation == MILLIS ? value * 1000 : value);
        }
      }
      start = position;
    }
    input.setPosition(start);
    return entry / ENTRY_COUNT;
  }

  private static boolean trySetContent(
      RowBuilder row, int operation, int column, byte[] data, int start, int length) {
    if (operation == UUID) {
      return ValueParser.trySetUuid(row, column, data, start, start + length);
    }
    if (operation == STRING && !Utf8.isWellFormed(data, start, length)) {
      return false;
    }
    if (column != IGNORED) {
      row.setBytes(column, data, start, length);
    }
    return true;
  }

  private static int selectSkip(Schema type) {
    return switch (type.getType()) {
      case BOOLEAN -> BOOLEAN;
      case INT -> INT;
      case LONG -> LONG;
      case FLOAT -> FLOAT;
      case DOUBLE -> DOUBLE;
      case STRING, BYTES -> BYTES;
      default -> GENERAL;
    };
  }

  private static int selectOperation(Schema type, Kind kind) {
    LogicalType logicalType = LogicalType.fromAvro(type);
    boolean isPlain = logicalType.category() == LogicalType.Category.NONE;
    boolean isPlainInteger = isPlain && ColumnWriter.isInteger(kind);
    boolean isInstant =
        kind == Kind.TIMESTAMP && logicalType.category() == LogicalType.Category.TIMESTAMP;
    return switch (type.getType()) {
      case BOOLEAN -> kind == Kind.BOOLEAN ? BOOLEAN : GENERAL;
      case INT -> isPlainInteger ? INT : GENERAL;
      case LONG -> {
        // A varint of at most eight bytes is a finite time.
        if (isPlainInteger || (isInstant && logicalType.unit() == TimestampUnit.MICROSECONDS)) {
          yield LONG;
        }
        yield isInstant && logicalType.unit() == TimestampUnit.MILLISECONDS ? MILLIS : GENERAL;
      }
      case FLOAT -> kind == Kind.FLOAT32 ? FLOAT : GENERAL;
      case DOUBLE -> kind == Kind.FLOAT64 ? DOUBLE : GENERAL;
      case STRING -> kind == Kind.STRING ? STRING : kind == Kind.UUID ? UUID : GENERAL;
      case BYTES -> kind == Kind.BYTES && isPlain ? BYTES : GENERAL;
      default -> GENERAL;
    };
  }
}
