package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's conversions between types, and its constants. */
final class Casts {
  /** A cast of a float to numeric keeps the digits that every value of its type has. */
  private static final MathContext FLOAT32_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private static final MathContext FLOAT64_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Returns the kernel of a {@code LITERAL}. A null type is numeric. */
  static Kernel createLiteralKernel(QueryExpression literal, @Nullable ColumnType type) {
    if (literal.hasFloatNumber()) {
      return (operands, index, results) -> results.setDouble(index, literal.getFloatNumber());
    }
    if (literal.hasNumber()) {
      BigDecimal number = new BigDecimal(literal.getNumber());
      return (operands, index, results) -> results.setNumber(index, number);
    }
    if (!literal.hasBinary()) {
      return (operands, index, results) -> results.setNull(index);
    }
    byte[] bytes = literal.getBinary().toByteArray();
    return ColumnType.UUID.equals(type)
        ? (operands, index, results) -> setUuid(index, bytes, results)
        : (operands, index, results) -> results.setBytes(index, bytes, 0, bytes.length);
  }

  /** Returns the kernel of a {@code CAST} that the planner allows. A null type is numeric. */
  static Kernel createKernel(@Nullable ColumnType source, @Nullable ColumnType target) {
    if (ColumnType.STRING.equals(source)) {
      return createParsingKernel(target);
    }
    if (ColumnType.STRING.equals(target) && !ColumnType.JSON.equals(source)) {
      return (operands, index, results) -> formatValue(operands[0], index, results);
    }
    if (target != null && target.isFloat()) {
      return target.equals(ColumnType.FLOAT32)
          ? Casts::convertToFloat32
          : (operands, index, results) -> results.setDouble(index, operands[0].getDouble(index));
    }
    if (source != null && source.isFloat()) {
      return target == null || target.kind() == ColumnType.Kind.DECIMAL
          ? Casts::convertFloatToNumeric
          : Casts::convertFloatToInteger;
    }
    LongUnaryOperator conversion =
        switch (target == null ? ColumnType.Kind.DECIMAL : target.kind()) {
          case BOOLEAN -> value -> value == 0 ? 0 : 1;
          case DATE -> micros -> Math.floorDiv(micros, TimeBucket.MICROS_PER_DAY);
          case TIMESTAMP -> days -> Math.multiplyExact(days, TimeBucket.MICROS_PER_DAY);
          default -> null;
        };
    return conversion == null
        ? (operands, index, results) -> results.copyValue(index, operands[0])
        : (operands, index, results) ->
            results.setLong(index, conversion.applyAsLong(operands[0].getLong(index)));
  }

  private static Kernel createParsingKernel(@Nullable ColumnType target) {
    return (operands, index, results) -> {
      String text = operands[0].getString(index);
      try {
        switch (target == null ? ColumnType.Kind.DECIMAL : target.kind()) {
          case BOOLEAN -> results.setLong(index, TextInput.parseBoolean(text) ? 1 : 0);
          case DECIMAL -> results.setNumber(index, TextInput.parseNumber(text));
          case FLOAT32, FLOAT64 ->
              results.setDouble(
                  index, TextInput.parseFloat(text, ColumnType.FLOAT32.equals(target)));
          case UUID -> setUuid(index, TextInput.parseUuid(text), results);
          case BYTES -> {
            byte[] bytes = TextInput.parseBytes(text);
            results.setBytes(index, bytes, 0, bytes.length);
          }
          default -> results.setLong(index, TextInput.parseInteger(text));
        }
      } catch (IllegalArgumentException e) {
        throw new ExpressionError(
            "a text is no value of type " + (target == null ? QueryPlans.NUMERIC_TYPE : target));
      }
    };
  }

  private static void setUuid(int index, byte[] bytes, Results results) {
    ByteBuffer words = ByteBuffer.wrap(bytes);
    results.setWords(index, words.getLong(0), words.getLong(Long.BYTES));
  }

  private static void formatValue(Values values, int index, Results results) {
    ColumnType type = values.getType();
    results.setString(
        index,
        type.isNumber()
            ? values.getNumber(index).toPlainString()
            : type.isTemporal()
                ? TimeFunctions.formatDate(values.getLong(index))
                : String.valueOf(values.vector().getObject(values.firstIndex() + index)));
  }

  /** An exact number is rounded once, and not through a float64. */
  private static void convertToFloat32(Values[] operands, int index, Results results) {
    Values values = operands[0];
    if (values.getType().isFloat()) {
      double value = values.getDouble(index);
      results.setDouble(
          index, FloatFunctions.checkRange((float) value, Double.isInfinite(value), value == 0));
    } else if (values.isCompact(index) && values.getScale(index) == 0) {
      results.setDouble(index, (float) values.getLong(index));
    } else {
      BigDecimal number = values.getNumber(index);
      results.setDouble(
          index, FloatFunctions.checkRange(number.floatValue(), false, number.signum() == 0));
    }
  }

  private static void convertFloatToNumeric(Values[] operands, int index, Results results) {
    double value = operands[0].getDouble(index);
    if (!Double.isFinite(value)) {
      throw new ExpressionError("NaN or an infinity is cast to numeric");
    }
    MathContext digits =
        operands[0].getType().equals(ColumnType.FLOAT32) ? FLOAT32_DIGITS : FLOAT64_DIGITS;
    results.setNumber(index, new BigDecimal(value, digits).stripTrailingZeros());
  }

  private static void convertFloatToInteger(Values[] operands, int index, Results results) {
    double value = Math.rint(operands[0].getDouble(index));
    if (!(value >= -0x1p63 && value < 0x1p63)) {
      throw results.createRangeError();
    }
    results.setLong(index, (long) value);
  }
}
