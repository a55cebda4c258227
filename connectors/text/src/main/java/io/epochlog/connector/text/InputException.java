package io.epochlog.connector.text;

import com.google.common.base.Ascii;
import io.epochlog.core.schema.Column;

/** Input that the user must correct. The caller adds the position in its input to the message. */
public final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_QUOTED_LENGTH = 60;

  /** Creates an error whose message names the cause. */
  public InputException(String message) {
    super(message);
  }

  /** Returns {@code text} in quotes, shortened and without control characters. */
  public static String quoteText(String text) {
    String shortened = Ascii.truncate(text, MAX_QUOTED_LENGTH, "...");
    return '"' + shortened.replaceAll("\\p{Cntrl}", "?") + '"';
  }

  /** Returns the error for {@code text}, which is not {@code expected}. */
  public static InputException createMismatch(String expected, String text) {
    return new InputException("expected " + expected + ", but got " + quoteText(text));
  }

  /** Returns this error as one of a field. */
  public InputException addField(Column column) {
    return new InputException(
        "field \"%s\" (%s): %s".formatted(column.name(), column.type(), getMessage()));
  }
}
