package io.epochlog.connector.postgres.write;

import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.util.Optional;

/** Writes a table that has one row for each key. */
public interface KeyedWriter extends RowWriter {
  /** Is present if the writer's statements can compare the position of each key's stored row. */
  Optional<PositionColumns> findPositionColumns();
}
