package io.epochlog.connector.postgres.table;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;

/**
 * How a table's unique index compares keys. A plain {@code =} can differ from it: that uses the
 * column's collation, and only the operators on the search path.
 */
public record UniqueKey(List<Part> parts) {
  /** The first server version whose unique indexes can treat nulls as equal. */
  public static final int NULLS_NOT_DISTINCT_VERSION = 15;

  /** Of several indexes on the same columns, it selects the one that merges the most keys. */
  private static final String INDEX_SQL =
      """
      WITH part AS (
        SELECT indexrelid, attname::text AS name, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS operator,
          coalesce(' COLLATE ' || collnamespace::regnamespace || '.' || quote_ident(collname), '') AS collate_clause,
          coalesce(collisdeterministic, true) AS is_deterministic, typname AS type_name
        FROM pg_index
          CROSS JOIN generate_series(0, indnkeyatts - 1) part_index
          LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[part_index]
          JOIN pg_opclass ON pg_opclass.oid = indclass[part_index]
          JOIN pg_type ON pg_type.oid = opcintype
          JOIN pg_amop ON amopfamily = opcfamily AND amopstrategy = 3
            AND amoplefttype = opcintype AND amoprighttype = opcintype
          JOIN pg_operator ON pg_operator.oid = amopopr
          LEFT JOIN pg_collation ON pg_collation.oid = indcollation[part_index]
        WHERE indrelid = to_regclass(?) AND indisunique AND indisvalid AND indpred IS NULL)
      SELECT name, operator, collate_clause, is_deterministic, type_name FROM part WHERE indexrelid = (
        SELECT indexrelid FROM part GROUP BY indexrelid HAVING array_agg(name) @> ?::text[] AND count(*) = ?
        ORDER BY count(*) FILTER (WHERE is_deterministic), indexrelid LIMIT 1)
      """;

  /**
   * One column of the index.
   *
   * @param collateClause empty if the type has no collation
   * @param isDeterministic whether the collation treats only identical text as equal
   * @param typeName the type that the operator class compares
   */
  public record Part(
      String name,
      String operator,
      String collateClause,
      boolean isDeterministic,
      String typeName) {
    public String buildMatch(String storedValue, String stagedValue) {
      return storedValue + " " + operator + " " + stagedValue + collateClause;
    }

    /** All deterministic collations have the same equality. */
    public String getEqualityClause() {
      return isDeterministic ? "" : collateClause;
    }
  }

  /** Returns the index on exactly {@code columnNames}, with its parts in that order. */
  public static UniqueKey readKey(Connection connection, TableName table, List<String> columnNames)
      throws SQLException, SinkException {
    List<Part> parts =
        Statements.queryRows(
            connection,
            INDEX_SQL,
            row ->
                new Part(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getString(5)),
            table.toString(),
            columnNames.toArray(String[]::new),
            columnNames.size());
    if (parts.isEmpty()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "table %1$s needs a unique index on the key; run: CREATE UNIQUE INDEX ON %1$s (%2$s)"
              .formatted(
                  table,
                  columnNames.stream().map(TableName::quoteIdentifier).collect(joining(", "))),
          null);
    }
    parts.sort(Comparator.comparingInt(part -> columnNames.indexOf(part.name())));
    return new UniqueKey(parts);
  }

  /** Returns the collation of a key column, and nothing for another column. */
  public String getCollateClause(String columnName) {
    return parts.stream()
        .filter(part -> part.name().equals(columnName))
        .map(Part::collateClause)
        .collect(joining());
  }

  /**
   * Is {@link #buildMatch} for the changes that have a null in one of {@code nullableNames}. The
   * server can use the index for it, but no hash or merge join. IS NULL alone would also hold for a
   * composite value whose fields are all null.
   */
  public String buildNullMatch(List<String> nullableNames) {
    StringJoiner match = new StringJoiner(" AND ");
    StringJoiner hasNull = new StringJoiner(" OR ", "(", ")");
    for (Part part : parts) {
      String stored = "target." + TableName.quoteIdentifier(part.name());
      String staged = "epochlog_change." + TableName.quoteIdentifier(part.name());
      if (nullableNames.contains(part.name())) {
        match.add(
            "(%1$s OR %2$s IS NULL AND num_nulls(%2$s, %3$s) = 2)"
                .formatted(part.buildMatch(stored, staged), stored, staged));
        hasNull.add("num_nulls(" + staged + ") = 1");
      } else {
        match.add(part.buildMatch(stored, staged));
      }
    }
    return match + " AND " + hasNull;
  }

  /** Returns the condition that the rows {@code target} and {@code epochlog_change} share a key. */
  public String buildMatch() {
    return parts.stream()
        .map(
            part -> {
              String column = TableName.quoteIdentifier(part.name());
              return part.buildMatch("target." + column, "epochlog_change." + column);
            })
        .collect(joining(" AND "));
  }
}
