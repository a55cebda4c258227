package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.core.row.ColumnVector;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.util.Locale;

/** Compares versions by value, whereas SQLite would compare those that are text by their bytes. */
final class StoredVersions {
  /** As in SQLite's date functions, a timestamp without an offset is in UTC. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX]")
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT);

  private StoredVersions() {}

  static Instant parseTimestamp(String text) {
    return OffsetDateTime.parse(text.replace(' ', 'T'), TIMESTAMP_FORMAT).toInstant();
  }

  /** Returns whether the table's value {@code stored} is above the version of {@code row}. */
  static boolean isNewer(Object stored, ColumnVector versions, int row)
      throws RejectedRowException {
    if (versions.isNull(row)) {
      return false;
    }
    String text = stored.toString();
    try {
      return switch (versions.getDefinition().type().kind()) {
        case DATE -> LocalDate.parse(text).isAfter(versions.getDate(row));
        case TIMESTAMP -> parseTimestamp(text).isAfter(versions.getTimestamp(row));
        // The table may hold a float's exact value or its shortest decimal form.
        case FLOAT32 -> Float.parseFloat(text) > versions.getFloat(row);
        case FLOAT64 -> Double.parseDouble(text) > versions.getDouble(row);
        default ->
            new BigDecimal(text).compareTo(new BigDecimal(String.valueOf(versions.getObject(row))))
                > 0;
      };
    } catch (NumberFormatException | DateTimeParseException e) {
      throw new RejectedRowException(
          "the table's row of its key holds no %s in version_column \"%s\""
              .formatted(versions.getDefinition().type(), versions.getDefinition().name()));
    }
  }
}
