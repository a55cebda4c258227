package io.epochlog.connector.text;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** Parses numbers, with a decimal comma or grouped digits where they have only one reading. */
public final class NumberParser {
  /** The result of {@link #parseUnscaled} for text that needs {@link #parseDecimal}. */
  static final long NOT_PLAIN = Long.MIN_VALUE;

  /** Any number of this many digits fits a long. */
  static final int MAX_FAST_DIGIT_COUNT = 18;

  /** The bits of a float64 that a float32 lacks. */
  private static final long EXTRA_BITS_MASK = (1L << 29) - 1;

  private static final long MAX_EXACT_FLOAT64 = 1L << 53;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_FAST_DIGIT_COUNT + 1).toArray();

  private static final Pattern NON_FINITE_PATTERN = Pattern.compile("(?i)nan|[+-]?inf(inity)?");
  private static final Pattern POINT_PATTERN = compileNumberPattern('.', ',');
  private static final Pattern COMMA_PATTERN = compileNumberPattern(',', '.');
  private static final Pattern NONZERO_PATTERN = Pattern.compile("[^eE]*[1-9].*");

  /** The parser of JSON's numbers, and of numbers in its strings. */
  public static final NumberParser JSON = new NumberParser('.', Conventions.NONE, true, true);

  private final @Nullable Character decimalSeparator;
  private final boolean isPointDeclared;
  private final Conventions conventions;
  private final boolean defaultsToPoint;
  private final boolean isJson;

  /**
   * Creates a parser.
   *
   * @param decimalSeparator null if {@code conventions} decides
   * @param defaultsToPoint whether 1.234 is a fraction where no other number shows the separator
   */
  public NumberParser(
      @Nullable Character decimalSeparator, Conventions conventions, boolean defaultsToPoint) {
    this(decimalSeparator, conventions, defaultsToPoint, false);
  }

  private NumberParser(
      @Nullable Character decimalSeparator,
      Conventions conventions,
      boolean defaultsToPoint,
      boolean isJson) {
    this.decimalSeparator = decimalSeparator;
    this.isPointDeclared = Objects.equals(decimalSeparator, '.');
    this.conventions = conventions;
    this.defaultsToPoint = defaultsToPoint;
    this.isJson = isJson;
  }

  static boolean isNonFinite(String text) {
    return NON_FINITE_PATTERN.matcher(text).matches();
  }

  /** Returns ten to {@code exponent}, which is 0 to 18. */
  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /**
   * Returns a value whose cast is the float32 or float64 nearest to {@code significand} times ten
   * to {@code exponent}, or NaN if one division does not give it.
   */
  static double roundDecimal(long significand, int exponent, boolean isFloat32) {
    if (significand <= -MAX_EXACT_FLOAT64
        || significand >= MAX_EXACT_FLOAT64
        || exponent > 0
        || exponent < -MAX_FAST_DIGIT_COUNT) {
      return Double.NaN;
    }
    // Both operands are exact, so the division rounds once. The cast to float32 rounds again, which
    // can err only if the quotient lies exactly between two float32 values.
    double value = (double) significand / (double) POWERS_OF_TEN[-exponent];
    boolean isMidpoint =
        (Double.doubleToRawLongBits(value) & EXTRA_BITS_MASK) == (EXTRA_BITS_MASK + 1) / 2;
    return isFloat32 && isMidpoint ? Double.NaN : value;
  }

  /** Parses a number in JSON's syntax, or returns NaN if it may overflow or underflow. */
  static double parsePlainFloating(byte[] text, int start, int end, boolean isFloat32) {
    String number = ValueParser.decodeText(text, start, end);
    double value =
        isFloat32 ? NumberInput.parseFloat(number, true) : NumberInput.parseDouble(number, true);
    return value != 0 && Double.isFinite(value) ? value : Double.NaN;
  }

  long parseInteger(byte[] text, int start, int end) {
    boolean negative = text[start] == '-';
    long magnitude = ValueParser.parseDigits(text, negative ? start + 1 : start, end);
    if (magnitude >= 0) {
      return negative ? -magnitude : magnitude;
    }
    String number = ValueParser.decodeText(text, start, end);
    try {
      Long plainValue = Longs.tryParse(number);
      if (plainValue != null) {
        return plainValue;
      }
      // In an integer column, 1.000 is as likely a thousand as one.
      return new BigDecimal(normalizeNumber(number, false)).longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      throw InputException.createMismatch("an integer within 64 bits");
    }
  }

  /** Returns a short plain number times 10 to the {@code scale} if that is whole, or NOT_PLAIN. */
  long parseUnscaled(byte[] text, int start, int end, int scale) {
    int digitStart = text[start] == '-' ? start + 1 : start;
    int pointIndex = findPoint(text, digitStart, end);
    int fractionLength = Math.max(0, end - pointIndex - 1);
    if (fractionLength > scale
        || pointIndex - digitStart + scale > MAX_FAST_DIGIT_COUNT
        || (pointIndex < end && !hasDecimalPoint())) {
      return NOT_PLAIN;
    }
    long whole = ValueParser.parseDigits(text, digitStart, pointIndex);
    long fraction = pointIndex == end ? 0 : ValueParser.parseDigits(text, pointIndex + 1, end);
    if ((whole | fraction) < 0) {
      return NOT_PLAIN;
    }
    long magnitude =
        whole * POWERS_OF_TEN[scale] + fraction * POWERS_OF_TEN[scale - fractionLength];
    return digitStart > start ? -magnitude : magnitude;
  }

  BigDecimal parseDecimal(byte[] text, int start, int end) {
    if (isPlainNumber(text, start, end)) {
      return new BigDecimal(ValueParser.decodeText(text, start, end));
    }
    String number = ValueParser.decodeText(text, start, end);
    try {
      return new BigDecimal(normalizeNumber(number, defaultsToPoint));
    } catch (NumberFormatException e) {
      throw InputException.createMismatch("a number within range");
    }
  }

  /** Returns the nearest float32 or float64, and refuses overflow and underflow to zero. */
  double parseFloating(byte[] text, int start, int end, boolean isFloat32) {
    int pointIndex = findPoint(text, start, end);
    int scale = Math.max(0, end - pointIndex - 1);
    long unscaled = parseUnscaled(text, start, end, scale);
    if (unscaled == 0) {
      return text[start] == '-' ? -0.0 : 0.0;
    }
    double plainValue = roundDecimal(unscaled, -scale, isFloat32);
    if (Double.isNaN(plainValue) && isPlainNumber(text, start, end)) {
      plainValue = parsePlainFloating(text, start, end, isFloat32);
    }
    if (!Double.isNaN(plainValue)) {
      return plainValue;
    }
    String number = ValueParser.decodeText(text, start, end);
    if (isNonFinite(number)) {
      double infinity = text[start] == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return number.equalsIgnoreCase("nan") ? Double.NaN : infinity;
    }
    String normalized = normalizeNumber(number, defaultsToPoint);
    double value = isFloat32 ? Float.parseFloat(normalized) : Double.parseDouble(normalized);
    if (Double.isInfinite(value) || (value == 0 && NONZERO_PATTERN.matcher(normalized).matches())) {
      throw InputException.createMismatch("a number within range");
    }
    return value;
  }

  /** Returns the index of the first decimal point, or {@code end}. */
  private static int findPoint(byte[] text, int start, int end) {
    int index = start;
    while (index < end && text[index] != '.') {
      index++;
    }
    return index;
  }

  /** Returns whether the text is digits with at most a minus sign and a decimal point. */
  private boolean isPlainNumber(byte[] text, int start, int end) {
    int digitCount = 0;
    boolean allowsPoint = hasDecimalPoint();
    for (int index = text[start] == '-' ? start + 1 : start; index < end; index++) {
      if (text[index] >= '0' && text[index] <= '9') {
        digitCount++;
      } else if (text[index] == '.' && allowsPoint) {
        allowsPoint = false;
      } else {
        return false;
      }
    }
    return digitCount > 0;
  }

  /** Returns the number with a decimal point and without grouping. */
  private String normalizeNumber(String text, boolean assumesPoint) {
    String number = text.replace('\u2212', '-');
    boolean fitsPoint =
        !Objects.equals(decimalSeparator, ',') && POINT_PATTERN.matcher(number).matches();
    boolean fitsComma =
        !Objects.equals(decimalSeparator, '.') && COMMA_PATTERN.matcher(number).matches();
    if (!fitsPoint && !fitsComma) {
      throw createSyntaxError(number);
    }
    if (isJson && number.contains(",") && COMMA_PATTERN.matcher(number).matches()) {
      throw new InputException(
          "the comma is ambiguous; write the number with a decimal point and without grouping");
    }
    Convention convention = fitsPoint ? Convention.DECIMAL_POINT : Convention.DECIMAL_COMMA;
    if (decimalSeparator == null && (number.contains(",") || number.contains("."))) {
      if (fitsPoint && fitsComma) {
        convention = resolveSeparator(number.contains("."), assumesPoint);
      } else {
        conventions.recordConvention(convention);
      }
    }
    return number
        .replaceAll(convention == Convention.DECIMAL_POINT ? "[^\\d.eE+-]" : "[^\\d,eE+-]", "")
        .replace(',', '.');
  }

  /** The error cannot quote the value, so it says what kind of text it is. */
  private InputException createSyntaxError(String text) {
    if (text.chars().noneMatch(Character::isDigit)) {
      return InputException.createMismatch(
          "a number, but the value has no digit"
              + (isJson ? "" : "; add it to null_values if it means null"));
    }
    return InputException.createMismatch(
        "a number in ASCII digits, with no unit, brackets or trailing sign"
            + (decimalSeparator == null
                ? ""
                : ", and the decimal separator \"" + decimalSeparator + "\""));
  }

  private Convention resolveSeparator(boolean hasPoint, boolean assumesPoint) {
    Optional<Convention> shown =
        conventions.resolveAmbiguity(
            hasPoint ? Convention.DECIMAL_POINT : Convention.DECIMAL_COMMA);
    if (shown.isPresent()) {
      return shown.get();
    }
    if (!hasPoint || !assumesPoint) {
      throw Convention.DECIMAL_POINT.createAmbiguityError();
    }
    conventions.recordConvention(Convention.DECIMAL_POINT);
    return Convention.DECIMAL_POINT;
  }

  private boolean hasDecimalPoint() {
    return isPointDeclared
        || (decimalSeparator == null && conventions.isRecorded(Convention.DECIMAL_POINT));
  }

  private static Pattern compileNumberPattern(char decimalSeparator, char groupSeparator) {
    // All groups have one separator, so any other is the decimal separator.
    String grouped =
        "[1-9]\\d{0,2}(?<group>[%c\\p{Z}'\u2019_])\\d{3}(\\k<group>\\d{3})*"
            .formatted(groupSeparator);
    return Pattern.compile(
        "[+-]?((%2$s|\\d+)([%1$c]\\d*)?|[%1$c]\\d+)([eE][+-]?\\d+)?"
            .formatted(decimalSeparator, grouped));
  }
}
