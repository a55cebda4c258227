package io.epochlog.jobs.query;

import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;

/** The most digits that an exact number needs before and after its point. */
record Digits(int integerCount, int scale) {
  /** Stands for any count. */
  private static final int UNBOUNDED_COUNT = 1000;

  static final Digits UNBOUNDED = new Digits(UNBOUNDED_COUNT, UNBOUNDED_COUNT);
  static final Digits NONE = new Digits(0, 0);

  Digits {
    integerCount = Math.clamp(integerCount, 0, UNBOUNDED_COUNT);
    scale = Math.clamp(scale, 0, UNBOUNDED_COUNT);
  }

  static Digits countDigits(BigDecimal number) {
    return new Digits(number.precision() - number.scale(), number.scale());
  }

  static Digits getTypeDigits(SqlType type) {
    return switch (type) {
      case INT16 -> countDigits(BigDecimal.valueOf(Short.MAX_VALUE));
      case INT32 -> countDigits(BigDecimal.valueOf(Integer.MAX_VALUE));
      case INT64 -> countDigits(BigDecimal.valueOf(Long.MAX_VALUE));
      default -> UNBOUNDED;
    };
  }

  Digits unionDigits(Digits other) {
    return new Digits(Math.max(integerCount, other.integerCount), Math.max(scale, other.scale));
  }

  Digits multiplyDigits(Digits other) {
    return new Digits(integerCount + other.integerCount, scale + other.scale);
  }

  /** Returns the digits after an operation that may carry, and that leaves {@code newScale}. */
  Digits addCarry(int newScale) {
    return new Digits(integerCount + 1, newScale);
  }

  /** Returns whether a decimal column holds every such number. */
  boolean fitsDecimal() {
    return integerCount + scale <= ColumnType.MAX_DECIMAL_PRECISION;
  }
}
