package io.epochlog.connector.postgres.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochlog.connector.sql.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * What an error's context says, for which the protocol has no fields. The server translates that
 * text, so only its structure and the names in it are used.
 *
 * @param copyColumn the column whose value a COPY could not read
 * @param functionContext the lines of the functions and triggers in which the error arose, the
 *     outermost last
 */
public record ErrorContext(@Nullable String copyColumn, String functionContext) {
  /** The server quotes every other identifier in a signature. */
  private static final String IDENTIFIER = "(?:[a-z_][a-z0-9_]*+|(?:\"[^\"]++\")++)";

  private static final Pattern SIGNATURE_PATTERN =
      Pattern.compile("(?:%1$s\\.)?%1$s\\([^()]*\\)".formatted(IDENTIFIER));
  private static final Pattern NUMBER_PATTERN = Pattern.compile("\\d+");

  /**
   * Matches a COPY's own line without its table name. A function's has quotes, parentheses or
   * "PL/".
   */
  private static final Pattern COPY_LINE_PATTERN = Pattern.compile("[\\p{L}\\p{M} ,、]*\\d+(.*)");

  /** The server's error in a COPY, whose own context differs from that of other statements. */
  public static final class CopyException extends PSQLException {
    private static final long serialVersionUID = 1L;

    private final transient ErrorContext context;

    public CopyException(ServerErrorMessage message, TableName table, List<String> columnNames) {
      super(message, /* detail= */ false);
      context =
          parseCopyContext(requireNonNullElse(message.getWhere(), ""), table.name(), columnNames);
    }
  }

  public static ErrorContext getContext(PSQLException error) {
    ServerErrorMessage message = requireNonNull(error.getServerErrorMessage());
    return error instanceof CopyException copy
        ? copy.context
        : new ErrorContext(null, requireNonNullElse(message.getWhere(), ""));
  }

  /**
   * The COPY's own line is the last, and is absent in an AFTER trigger. In binary format it holds
   * no value.
   */
  public static ErrorContext parseCopyContext(
      String text, String tableName, List<String> columnNames) {
    int lineOffset = text.lastIndexOf('\n') + 1;
    Matcher table = matchName(tableName, text.substring(lineOffset));
    boolean hasTableName = table.find();
    Matcher line = COPY_LINE_PATTERN.matcher(table.replaceFirst(""));
    if (!hasTableName || !line.matches()) {
      return new ErrorContext(null, text);
    }
    // A column may be named like the word that precedes the name, or like the end of another name.
    String suffix = line.group(1);
    String column =
        columnNames.stream()
            .filter(name -> matchName(name, suffix).find())
            .max(
                Comparator.comparingInt((String name) -> suffix.lastIndexOf(name) + name.length())
                    .thenComparingInt(String::length))
            .orElse(null);
    return new ErrorContext(column, text.substring(0, Math.max(0, lineOffset - 1)));
  }

  /** Returns whether no function or trigger has raised the error. */
  public boolean isFromStatement() {
    return functionContext.isEmpty();
  }

  /** Describes the outermost function, if it is in PL/pgSQL. Inner lines may quote values. */
  public Optional<String> describeFunction() {
    String line = functionContext.substring(functionContext.lastIndexOf('\n') + 1);
    Matcher signature = SIGNATURE_PATTERN.matcher(line);
    if (!line.contains("PL/pgSQL") || !signature.find()) {
      return Optional.empty();
    }
    String description = "function " + signature.group();
    Matcher lineNumber = NUMBER_PATTERN.matcher(signature.replaceFirst(""));
    return Optional.of(description + (lineNumber.find() ? " line " + lineNumber.group() : ""));
  }

  private static Matcher matchName(String name, String text) {
    return Pattern.compile("(?<!\\S)" + Pattern.quote(name) + "(?!\\w)").matcher(text);
  }
}
