package io.epochlog.connector.format;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the parts of a .proto file that protoc accepts, and that Wire rejects or misreads. */
final class ProtoText {
  private static final String COMMENT = "//[^\\n]*+|/\\*.*?\\*/";
  private static final String LITERAL = "\"(?:[^\"\\\\]|\\\\.)*+\"|'(?:[^'\\\\]|\\\\.)*+'";
  private static final Pattern TOKEN_PATTERN =
      Pattern.compile("%s|(%s)".formatted(COMMENT, LITERAL), Pattern.DOTALL);

  /** The group has the adjacent literals of a default. Other text matches only to be skipped. */
  private static final Pattern DEFAULT_PATTERN =
      Pattern.compile(
          "%1$s|%2$s|\\bdefault\\s*=((?:(?:\\s|%1$s)*+(?:%2$s))++)".formatted(COMMENT, LITERAL),
          Pattern.DOTALL);

  private ProtoText() {}

  /** Removes a byte order mark, and gives each default one literal without Unicode escapes. */
  static String normalizeText(String text) {
    return DEFAULT_PATTERN
        .matcher(CharMatcher.is('\uFEFF').trimLeadingFrom(text))
        .replaceAll(match -> Matcher.quoteReplacement(normalizeDefault(match)));
  }

  private static String normalizeDefault(MatchResult match) {
    List<String> literals =
        TOKEN_PATTERN
            .matcher(Objects.requireNonNullElse(match.group(1), ""))
            .results()
            .map(token -> token.group(1))
            .filter(Objects::nonNull)
            .toList();
    // A registry that has parsed the schema with Wire serves each escaped byte as a character.
    if (literals.size() < 2
        && literals.stream().noneMatch(text -> text.contains("\\u") || text.contains("\\U"))) {
      return match.group();
    }
    ByteString bytes = ByteString.EMPTY;
    try {
      for (String literal : literals) {
        bytes = bytes.concat(TextFormat.unescapeBytes(literal.substring(1, literal.length() - 1)));
      }
    } catch (TextFormat.InvalidEscapeSequenceException e) {
      throw new IllegalArgumentException("a default has an invalid escape: " + e.getMessage(), e);
    }
    return "default = \"%s\"".formatted(TextFormat.escapeBytes(bytes));
  }
}
