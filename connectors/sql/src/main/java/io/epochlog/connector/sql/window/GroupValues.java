package io.epochlog.connector.sql.window;

import io.epochlog.client.connector.GroupReading;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the text that a store holds to the values of {@link GroupReading}. */
public final class GroupValues {
  private GroupValues() {}

  /** Returns the text itself if it is no value of the column, because a user has changed it. */
  public static @Nullable Object parseValue(
      ColumnType type, MergeFunction function, @Nullable String text) {
    try {
      if (text == null) {
        return null;
      } else if (type.isNumber() || function.isAdditive()) {
        return parseNumber(text);
      } else if (type.equals(ColumnType.BOOLEAN)) {
        return List.of("true", "t", "1").contains(text);
      }
      return type.equals(ColumnType.TIMESTAMP) ? Instant.parse(text).toString() : text;
    } catch (NumberFormatException | DateTimeParseException _) {
      return text;
    }
  }

  /** Returns a BigDecimal, or a Double that is not finite. */
  static Number parseNumber(String text) {
    return text.equals("NaN") || text.endsWith("Infinity")
        ? (Number) Double.valueOf(text)
        : new BigDecimal(text);
  }
}
