package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.PositionColumns;
import io.epochlog.connector.sql.RowWriter;
import java.util.Optional;

/** Writes a table that has one row for each key. */
interface KeyedWriter extends RowWriter {
  /** Is present if the writer's statements can compare the position of each key's stored row. */
  Optional<PositionColumns> findPositionColumns();
}
