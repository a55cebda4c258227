package io.epochlog.client.query;

import com.google.protobuf.ByteString;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.ValueOrder;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/** Compares values that are not null, with PostgreSQL's conversions and the C collation. */
final class ValueComparators {
  /** Compares a value with one constant. */
  interface ConstantComparator {
    int compareValue(ColumnVector values, int row);
  }

  /** Compares the values of two expressions for one row. */
  interface RowComparator {
    int compareValues(Values left, Values right, int index);
  }

  /** Compares the values of two vectors. */
  interface VectorComparator {
    int compareValues(ColumnVector left, int leftRow, ColumnVector right, int rightRow);
  }

  /** Orders constants of one kind. */
  static final Comparator<QueryExpression> CONSTANT_ORDER =
      Comparator.comparing(
              QueryExpression::getBinary, ByteString.unsignedLexicographicalComparator())
          .thenComparing(QueryExpression::getFloatNumber, ValueOrder::compareFloats)
          .thenComparing(
              constant ->
                  constant.hasNumber() ? new BigDecimal(constant.getNumber()) : BigDecimal.ZERO);

  private ValueComparators() {}

  static ConstantComparator createComparator(ColumnType type, QueryExpression constant) {
    if (constant.hasFloatNumber()) {
      double number = constant.getFloatNumber();
      return (values, row) -> ValueOrder.compareFloats(convertToDouble(values, row), number);
    }
    if (constant.hasNumber()) {
      return createNumberComparator(type, new BigDecimal(constant.getNumber()));
    }
    byte[] bytes = constant.getBinary().toByteArray();
    if (type.isVariableWidth()) {
      return (values, row) -> compareBytes(values, row, bytes, 0, bytes.length);
    }
    long highBits = ByteBuffer.wrap(bytes).getLong(0);
    long lowBits = ByteBuffer.wrap(bytes).getLong(Long.BYTES);
    return (values, row) -> {
      int order = Long.compareUnsigned(values.getLong(row), highBits);
      return order != 0 ? order : Long.compareUnsigned(values.getLongVector(1)[row], lowBits);
    };
  }

  static VectorComparator createComparator(ColumnType leftType, ColumnType rightType) {
    if (leftType.isVariableWidth()) {
      return (left, leftRow, right, rightRow) ->
          compareBytes(
              left,
              leftRow,
              right.getData(),
              right.getOffsets()[rightRow],
              right.getOffsets()[rightRow + 1]);
    }
    if (leftType.isFloat() || rightType.isFloat()) {
      return (left, leftRow, right, rightRow) ->
          ValueOrder.compareFloats(
              convertToDouble(left, leftRow), convertToDouble(right, rightRow));
    }
    if (leftType.getLongVectorCount() == rightType.getLongVectorCount()
        && getUnit(leftType).compareTo(getUnit(rightType)) == 0) {
      return ValueComparators::compareLongVectors;
    }
    return (left, leftRow, right, rightRow) ->
        convertToDecimal(left, leftRow).compareTo(convertToDecimal(right, rightRow));
  }

  private static ConstantComparator createNumberComparator(ColumnType type, BigDecimal number) {
    if (type.getLongVectorCount() > 1) {
      return (values, row) -> values.getDecimal(row).compareTo(number);
    }
    BigDecimal floor = number.divide(getUnit(type), 0, RoundingMode.FLOOR);
    if (floor.toBigInteger().bitLength() >= Long.SIZE) {
      int order = -floor.signum();
      return (values, row) -> order;
    }
    long bound = floor.longValueExact();
    int orderAtBound = floor.multiply(getUnit(type)).compareTo(number);
    return (values, row) -> {
      long value = values.getLong(row);
      return value == bound ? orderAtBound : Long.compare(value, bound);
    };
  }

  private static int compareBytes(ColumnVector values, int row, byte[] other, int start, int end) {
    int[] offsets = values.getOffsets();
    return Arrays.compareUnsigned(
        values.getData(), offsets[row], offsets[row + 1], other, start, end);
  }

  private static int compareLongVectors(
      ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    int order = 0;
    for (int index = 0; order == 0 && index < left.getLongVectorCount(); index++) {
      order =
          ValueOrder.compareLongs(
              left.getDefinition().type(),
              index,
              left.getLongVector(index)[leftRow],
              right.getLongVector(index)[rightRow]);
    }
    return order;
  }

  /** Returns what a stored 1 stands for in the numbers of a plan. */
  private static BigDecimal getUnit(ColumnType type) {
    return type.equals(ColumnType.DATE)
        ? BigDecimal.valueOf(TimeBucket.MICROS_PER_DAY)
        : BigDecimal.valueOf(1, type.scale());
  }

  private static BigDecimal convertToDecimal(ColumnVector values, int row) {
    ColumnType type = values.getDefinition().type();
    return type.kind() == ColumnType.Kind.DECIMAL
        ? values.getDecimal(row)
        : BigDecimal.valueOf(values.getLong(row)).multiply(getUnit(type));
  }

  private static double convertToDouble(ColumnVector values, int row) {
    return switch (values.getDefinition().type().kind()) {
      case FLOAT32 -> values.getFloat(row);
      case FLOAT64 -> values.getDouble(row);
      case DECIMAL -> values.getDecimal(row).doubleValue();
      default -> (double) values.getLong(row);
    };
  }
}
