package io.epochlog.connector.sql.dialect;

import io.epochlog.connector.sql.RowBuffer;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows whose refusal has ended a whole transaction. The repeated transaction rejects them
 * without another attempt. It outlives a sink task's connections. Thread-safe.
 */
public final class RolledBackRows {
  private record Position(int vnode, long sequence) {}

  private final Map<Position, SQLException> errors = new ConcurrentHashMap<>();

  /** Forgets all rows, once their transaction has been repeated. */
  public void clearRows() {
    errors.clear();
  }

  public void addRow(RowBuffer rows, int row, SQLException error) {
    errors.put(getPosition(rows, row), error);
  }

  public Optional<SQLException> findError(RowBuffer rows, int row) {
    return Optional.ofNullable(errors.get(getPosition(rows, row)));
  }

  private static Position getPosition(RowBuffer rows, int row) {
    return new Position(rows.getRows().getVnode(row), rows.getRows().getSequence(row));
  }
}
