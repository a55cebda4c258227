package io.epochlog.jobs.query;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.Token;

/** Checks and adjusts the tokens of a query before they are parsed. */
final class QueryTokens {
  /** The keywords that need double quotes as names. */
  static final Set<String> RESERVED_WORDS =
      Set.of(
          "all",
          "and",
          "as",
          "between",
          "case",
          "distinct",
          "false",
          "from",
          "not",
          "null",
          "select",
          "true",
          "where");

  private static final int MAX_PARENTHESIS_DEPTH = 16;
  private static final Pattern BEFORE_NAME =
      Pattern.compile(
          "select|where|by|as|and|or|not|between|case|when|then|else|from|for|[-+*/%(,.]|[<>!=|]+");

  /** What follows the name of a function, or the type of a constant. */
  private static final Pattern AFTER_KEYWORD = Pattern.compile("(?s)\\(|'.*|with|without");

  private QueryTokens() {}

  /**
   * Limits the nesting, with which the parser's time grows. It also marks columns and aliases as
   * identifiers, because the parser has the keywords of many dialects, such as {@code number}.
   */
  static void prepareTokens(CCJSqlParser parser, List<String> columnNames) {
    List<Token> tokens = readTokens(parser);
    List<String> words =
        tokens.stream().map(token -> token.image.toLowerCase(Locale.ROOT)).toList();
    Set<String> names = new HashSet<>();
    columnNames.forEach(name -> names.add(name.toLowerCase(Locale.ROOT)));
    int depth = 0;
    for (int index = 0; index < tokens.size() - 1; index++) {
      String word = words.get(index);
      depth += word.equals("(") ? 1 : 0;
      depth -= word.equals(")") ? 1 : 0;
      if (depth > MAX_PARENTHESIS_DEPTH) {
        throw QueryErrors.createError(
            "parentheses may be nested at most %d deep", MAX_PARENTHESIS_DEPTH);
      }
      String previous = index == 0 ? "" : words.get(index - 1);
      // Within parentheses, AS precedes the type of a cast.
      boolean isName = previous.equals("as") ? depth == 0 : names.contains(word);
      if (isName
          && word.matches("[a-z_]\\w*")
          && !RESERVED_WORDS.contains(word)
          && !(previous.equals("case") && word.equals("when"))
          && BEFORE_NAME.matcher(previous).matches()
          && !AFTER_KEYWORD.matcher(words.get(index + 1)).matches()) {
        tokens.get(index).kind = CCJSqlParserConstants.S_IDENTIFIER;
        names.add(word);
      }
    }
  }

  /** Returns all tokens with the final one, and leaves the parser before the first. */
  private static List<Token> readTokens(CCJSqlParser parser) {
    Token start = parser.token;
    List<Token> tokens = new ArrayList<>();
    do {
      Token next = parser.getToken(1);
      refuseSlashComment(next);
      if (next.kind == CCJSqlParserConstants.ST_SEMICOLON && next.image.isBlank()) {
        // The parser takes two blank lines for the end of a statement.
        parser.token.next = parser.getToken(2);
      } else {
        parser.token = next;
        tokens.add(next);
      }
    } while (tokens.isEmpty() || tokens.getLast().kind != CCJSqlParserConstants.EOF);
    parser.token = start;
    return tokens;
  }

  /** The parser skips the rest of a line after two slashes, which are an operator in PostgreSQL. */
  private static void refuseSlashComment(Token token) {
    for (Token comment = token.specialToken; comment != null; comment = comment.specialToken) {
      if (comment.image.startsWith("//")) {
        throw QueryErrors.createError(
            "syntax error at \"//\" (line %d, column %d of the query); a comment starts with --",
            comment.beginLine, comment.beginColumn);
      }
    }
  }
}
