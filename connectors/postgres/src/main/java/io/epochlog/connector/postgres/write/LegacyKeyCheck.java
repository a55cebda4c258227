package io.epochlog.connector.postgres.write;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ExactNumbers;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Stops at a large float key that release 0.1.0 has stored in an integer column. That release
 * stored the float's shortest decimal form, which is another integer than its exact value.
 */
public record LegacyKeyCheck(RowWriter writer, KeyedTarget target, List<ColumnMapping> floatColumns)
    implements RowWriter {
  private static final Set<String> WIDE_INTEGER_FUNCTIONS = Set.of("int4recv", "int8recv");

  /** Every smaller integer is its own shortest decimal form. */
  private static final double MIN_MAGNITUDE = 1 << 24;

  /** Returns {@code writer} itself if the table has no such key column. */
  public static RowWriter wrapWriter(RowWriter writer, KeyedTarget target) {
    List<ColumnMapping> floatColumns =
        target.keyColumns().stream()
            .filter(column -> isFloat32(column) || column.source().type().kind() == Kind.FLOAT64)
            .filter(
                column -> WIDE_INTEGER_FUNCTIONS.contains(target.getType(column).receiveFunction()))
            .toList();
    return floatColumns.isEmpty() ? writer : new LegacyKeyCheck(writer, target, floatColumns);
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    for (ColumnMapping column : floatColumns) {
      long[] legacyKeys = listLegacyKeys(column, rows.getColumn(column.bufferIndex()), rowIndexes);
      String sql =
          "SELECT FROM %s WHERE %s = ANY (?) LIMIT 1".formatted(target.name(), column.getSqlName());
      if (legacyKeys.length > 0
          && !Statements.queryRows(target.connection(), sql, _ -> true, (Object) legacyKeys)
              .isEmpty()) {
        throw RejectedRowException.createForValidRow(
            "the table has its key in the shortest decimal form, which release 0.1.0 stored, and would get a second row; merge any rows that have both forms, and run: UPDATE %1$s SET %2$s = %2$s::%3$s::bigint"
                .formatted(
                    target.name(), column.getSqlName(), isFloat32(column) ? "real" : "float8"));
      }
    }
    writer.writeRows(rows, rowIndexes);
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return writer
        .findFallback(error)
        .map(fallback -> new LegacyKeyCheck(fallback, target, floatColumns));
  }

  private static long[] listLegacyKeys(
      ColumnMapping column, ColumnVector values, int[] rowIndexes) {
    return Arrays.stream(rowIndexes)
        .filter(row -> !values.isNull(row))
        .mapToDouble(row -> isFloat32(column) ? values.getFloat(row) : values.getDouble(row))
        .filter(value -> Double.isFinite(value) && Math.abs(value) >= MIN_MAGNITUDE)
        .boxed()
        .<BigDecimal>mapMulti(
            (value, results) -> {
              BigDecimal shortest =
                  isFloat32(column)
                      ? new BigDecimal(Float.toString(value.floatValue()))
                      : BigDecimal.valueOf(value);
              if (ExactNumbers.fitsLong(shortest)
                  && shortest.compareTo(new BigDecimal(value)) != 0) {
                results.accept(shortest);
              }
            })
        .mapToLong(BigDecimal::longValueExact)
        .toArray();
  }

  private static boolean isFloat32(ColumnMapping column) {
    return column.source().type().kind() == Kind.FLOAT32;
  }
}
