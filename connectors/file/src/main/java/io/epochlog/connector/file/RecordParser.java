package io.epochlog.connector.file;

import io.epochlog.core.row.RowBuilder;
import java.io.IOException;

/** Turns the records of one open file into rows. */
interface RecordParser {
  /** What one record held. */
  enum Result {
    ROW,
    BLANK,
    END_OF_FILE
  }

  /**
   * Parses the next record into {@code row}. The caller ends the row and marks it consumed.
   *
   * @throws InputException if the record is malformed or does not fit the schema
   */
  Result parseRecord(RowBuilder row) throws IOException;

  /**
   * Parses the next record only for the conventions of its values, and throws if it has a fault.
   */
  default void scanRecord(RowBuilder scratch) throws IOException {
    parseRecord(scratch);
  }

  /** Returns whether a record that is cut short can still be parsed. */
  default boolean acceptsPartialRecord() {
    return false;
  }
}
