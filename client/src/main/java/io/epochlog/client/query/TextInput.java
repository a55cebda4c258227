package io.epochlog.client.query;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses values as PostgreSQL's casts of text do. Each method throws {@link
 * IllegalArgumentException} for an invalid text.
 */
public final class TextInput {
  private static final int MAX_NUMBER_LENGTH = 2000;
  private static final int MAX_EXPONENT = 1000;
  private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\u000b");
  private static final Pattern BOOLEAN_PATTERN =
      Pattern.compile("(?i)(t|tr|true?|y|yes?|on|1)|f|fa|fal|false?|no?|off?|0");
  private static final Pattern UUID_PATTERN =
      Pattern.compile("(\\{)?((?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4})(\\})?");
  private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\(\\\\|[0-3][0-7]{2})?");

  private TextInput() {}

  /** Takes any unambiguous prefix of true, false, yes, no, on and off, and also 1 and 0. */
  public static boolean parseBoolean(String text) {
    Matcher word = BOOLEAN_PATTERN.matcher(WHITESPACE.trimFrom(text));
    require(word.matches());
    return word.group(1) != null;
  }

  /** Takes decimal digits with an optional sign. */
  public static long parseInteger(String text) {
    return Long.parseLong(trimNumber(text));
  }

  /** Takes a finite number with an optional fraction and exponent, and keeps its scale. */
  public static BigDecimal parseNumber(String text) {
    BigDecimal number = new BigDecimal(trimNumber(text));
    require(number.scale() >= -MAX_EXPONENT && number.scale() <= MAX_EXPONENT);
    return number;
  }

  /** Takes NaN, an infinity, or a number that neither overflows nor underflows. */
  public static double parseFloat(String text, boolean roundsToFloat32) {
    String trimmed = trimNumber(text);
    return switch (trimmed.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
      case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
      default -> {
        boolean isZero = parseNumber(trimmed).signum() == 0;
        double rounded = roundsToFloat32 ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        require(Double.isFinite(rounded) && (rounded != 0 || isZero));
        yield rounded;
      }
    };
  }

  /** Returns the 16 bytes of a uuid, whose hyphens are optional. */
  public static byte[] parseUuid(String text) {
    Matcher parts = UUID_PATTERN.matcher(text);
    require(parts.matches() && (parts.group(1) == null) == (parts.group(3) == null));
    return HexFormat.of().parseHex(parts.group(2).replace("-", ""));
  }

  /** Takes hexadecimal digits after a backslash and x, or text with octal escapes. */
  public static byte[] parseBytes(String text) {
    if (text.startsWith("\\x")) {
      return HexFormat.of().parseHex(WHITESPACE.removeFrom(text.substring(2)));
    }
    String characters =
        new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    return ESCAPE_PATTERN
        .matcher(characters)
        .replaceAll(
            escape -> {
              String code = escape.group(1);
              require(code != null);
              return Matcher.quoteReplacement(
                  code.length() == 1 ? code : Character.toString(Integer.parseInt(code, 8)));
            })
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Java's parsers also take the digits of other scripts. */
  private static String trimNumber(String text) {
    require(text.length() <= MAX_NUMBER_LENGTH && CharMatcher.ascii().matchesAllOf(text));
    return WHITESPACE.trimFrom(text);
  }

  private static void require(boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException("the text is no value of the type");
    }
  }
}
