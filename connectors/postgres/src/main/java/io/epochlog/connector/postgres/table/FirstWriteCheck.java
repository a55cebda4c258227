package io.epochlog.connector.postgres.table;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds, for a dry run, the errors that the server raises only once a transaction writes a row.
 * EXPLAIN shows none of them.
 */
public record FirstWriteCheck(Connection connection, TableGuard guard, TableName table) {
  /** Needs the names of the written columns. An identity column needs no privilege. */
  private static final String DENIED_SEQUENCES_SQL =
      """
      SELECT refobjid::regclass::text FROM pg_attrdef
      JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
      JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid AND refclassid = 'pg_class'::regclass
      JOIN pg_class ON pg_class.oid = refobjid
      WHERE adrelid = to_regclass(?) AND attname <> ALL (?::text[])
        AND CASE WHEN relkind = 'S' THEN NOT has_sequence_privilege(refobjid, 'USAGE, UPDATE')
          AND pg_get_expr(adbin, adrelid) ~ '[[:<:]]nextval[(]' END
      """;

  /** Needs the names of the key columns. ON CONFLICT uses every unique index on them. */
  private static final String DEFERRABLE_KEYS_SQL =
      """
      SELECT quote_ident(conname) FROM pg_constraint
      JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey),
        (VALUES (to_regclass(?), ?::text[])) target (id, key_names)
      WHERE conrelid = id AND contype IN ('p', 'u') AND condeferrable
      GROUP BY conname, key_names
      HAVING array_agg(attname::text) @> key_names AND count(*) = cardinality(key_names)
      """;

  /** Throws {@code REJECTED} if the sink could insert no row of {@code columns}. */
  public void verifyTarget(List<ColumnMapping> columns, SqlSinkOptions options)
      throws SQLException, SinkException {
    verifyLockPrivilege();
    List<String> sequences = queryNames(DENIED_SEQUENCES_SQL, columns);
    if (!sequences.isEmpty()) {
      throw createRejection(
          "a default of table %1$s needs sequence %2$s; run: GRANT USAGE ON SEQUENCE %2$s TO the sink's user"
              .formatted(table, sequences.getFirst()));
    }
    if (options.mode() != WriteMode.APPEND) {
      List<String> constraints = queryNames(DEFERRABLE_KEYS_SQL, options.listKeyColumns(columns));
      if (!constraints.isEmpty()) {
        throw createRejection(
            "constraint %s of table %s: %s"
                .formatted(constraints.getFirst(), table, ServerErrors.DEFERRABLE_KEY_CONDITION));
      }
    }
  }

  private void verifyLockPrivilege() throws SQLException, SinkException {
    try {
      Statements.executeSql(connection, guard.buildLockSql());
    } catch (SQLException failure) {
      if (!"42501".equals(failure.getSQLState())) {
        throw failure;
      }
      throw createRejection(
          failure.getMessage() + "; grant the privileges on the whole table, and not on columns");
    }
  }

  private List<String> queryNames(String sql, List<ColumnMapping> columns) throws SQLException {
    return Statements.queryRows(
        connection,
        sql,
        row -> row.getString(1),
        table.toString(),
        ColumnMapping.listTargetNames(columns).toArray(String[]::new));
  }

  private static SinkException createRejection(String message) {
    return new SinkException(SinkException.Kind.REJECTED, message, null);
  }
}
