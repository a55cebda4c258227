package io.epochlog.cli.verify;

import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.jobs.common.CommandException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.UUID;

/** Decodes the output of PostgreSQL's binary COPY, in which each message holds one row. */
final class CopyFields {
  static final int HEADER_BYTES = 19;

  private static final LocalDate FIRST_DATE = LocalDate.of(2000, 1, 1);
  private static final Instant FIRST_INSTANT = Instant.parse("2000-01-01T00:00:00Z");

  private CopyFields() {}

  /** Reads a field of type smallint, integer or bigint that is not null. */
  static long readInteger(ByteBuffer row) {
    return readInteger(row, row.getInt());
  }

  /** Reads a field of the type that the {@code postgres} sink creates for {@code column}. */
  static void readValue(ByteBuffer row, Column column, RowBuilder output, int index) {
    int length = row.getInt();
    if (length < 0) {
      output.setNull(index);
      return;
    }
    int end = row.position() + length;
    switch (column.type().kind()) {
      case BOOLEAN -> output.setBoolean(index, row.get() != 0);
      case INT8, INT16, INT32, INT64 -> output.setLong(index, readInteger(row, length));
      case FLOAT32 -> output.setFloat(index, row.getFloat());
      case FLOAT64 -> output.setDouble(index, row.getDouble());
      case UUID -> output.setUuid(index, new UUID(row.getLong(), row.getLong()));
      case DATE -> output.setDate(index, FIRST_DATE.plusDays(row.getInt()));
      case TIMESTAMP ->
          output.setTimestamp(index, FIRST_INSTANT.plus(row.getLong(), ChronoUnit.MICROS));
      case STRING, BYTES ->
          output.setBytes(index, row.array(), row.arrayOffset() + row.position(), length);
      case DECIMAL, JSON ->
          throw new CommandException(
              "column %s: a shard check cannot compare type %s"
                  .formatted(column.name(), column.type()));
    }
    row.position(end);
  }

  private static long readInteger(ByteBuffer row, int length) {
    return switch (length) {
      case Short.BYTES -> row.getShort();
      case Integer.BYTES -> row.getInt();
      case Long.BYTES -> row.getLong();
      default ->
          throw new CommandException("expected an integer, but got a field of length " + length);
    };
  }
}
