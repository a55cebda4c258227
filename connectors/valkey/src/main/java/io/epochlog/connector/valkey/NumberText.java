package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Exact arithmetic on the text of numbers. */
final class NumberText {
  /** The sum of two integers with this many digits fits a long. */
  private static final int MAX_SHORT_DIGIT_COUNT = 18;

  private static final long NOT_SHORT = Long.MIN_VALUE;
  private static final Pattern DECIMAL = Pattern.compile("-?\\d+\\.?\\d*");
  private static final Set<String> NON_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  private NumberText() {}

  /** Returns the sum with the larger scale of the two, or null if {@code stored} is no number. */
  static byte @Nullable [] addNumbers(byte[] stored, byte[] value) {
    long storedInteger = parseShortInteger(stored);
    long integer = parseShortInteger(value);
    if (storedInteger != NOT_SHORT && integer != NOT_SHORT) {
      return formatInteger(storedInteger + integer);
    }
    String storedText = new String(stored, US_ASCII);
    String text = new String(value, US_ASCII);
    if (NON_FINITE.contains(storedText)) {
      return NON_FINITE.contains(text) && !text.equals(storedText)
          ? "NaN".getBytes(US_ASCII)
          : stored;
    }
    if (!DECIMAL.matcher(storedText).matches()) {
      return null;
    }
    return NON_FINITE.contains(text)
        ? value
        : new BigDecimal(storedText).add(new BigDecimal(text)).toPlainString().getBytes(US_ASCII);
  }

  /** NaN is above every other number. The result is empty if either text is no number. */
  static OptionalInt compareNumbers(byte[] left, byte[] right) {
    long leftInteger = parseShortInteger(left);
    long rightInteger = parseShortInteger(right);
    if (leftInteger != NOT_SHORT && rightInteger != NOT_SHORT) {
      return OptionalInt.of(Long.compare(leftInteger, rightInteger));
    }
    String leftText = new String(left, US_ASCII);
    String rightText = new String(right, US_ASCII);
    try {
      return OptionalInt.of(
          NON_FINITE.contains(leftText) || NON_FINITE.contains(rightText)
              ? Double.compare(Double.parseDouble(leftText), Double.parseDouble(rightText))
              : new BigDecimal(leftText).compareTo(new BigDecimal(rightText)));
    } catch (NumberFormatException _) {
      return OptionalInt.empty();
    }
  }

  /** Returns the text of the negation of a finite {@code number}. */
  static byte[] negateNumber(byte[] number) {
    return new BigDecimal(new String(number, US_ASCII)).negate().toPlainString().getBytes(US_ASCII);
  }

  /** Null counts as zero. */
  static boolean isZero(byte @Nullable [] number) {
    for (int index = 0; number != null && index < number.length; index++) {
      if (number[index] != '0' && number[index] != '.') {
        return false;
      }
    }
    return true;
  }

  static byte[] formatInteger(long number) {
    return Long.toString(number).getBytes(ISO_8859_1);
  }

  private static long parseShortInteger(byte[] text) {
    int start = text.length > 0 && text[0] == '-' ? 1 : 0;
    if (text.length == start || text.length - start > MAX_SHORT_DIGIT_COUNT) {
      return NOT_SHORT;
    }
    long magnitude = 0;
    for (int index = start; index < text.length; index++) {
      if (text[index] < '0' || text[index] > '9') {
        return NOT_SHORT;
      }
      magnitude = 10 * magnitude + text[index] - '0';
    }
    return start == 0 ? magnitude : -magnitude;
  }
}
