package io.epochlog.connector.postgres.table;

import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Freezes a session's temporary tables. No other session can vacuum them, so they would hold back
 * the database's oldest transaction id for as long as the connection lasts.
 */
public final class TemporaryTables {
  /** Unlike pg_class, pg_depend has an index that finds the tables of a schema. */
  private static final String OLD_TABLES_SQL =
      """
      SELECT objid::regclass::text FROM pg_depend, LATERAL (SELECT * FROM pg_class WHERE oid = objid OFFSET 0) class
      WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()
        AND classid = 'pg_class'::regclass AND relkind = 'r'
        AND (age(relfrozenxid) > current_setting('autovacuum_freeze_max_age')::integer / 4
          OR mxid_age(relminmxid) > current_setting('autovacuum_multixact_freeze_max_age')::integer / 4)
      """;

  private TemporaryTables() {}

  /** Runs in auto-commit mode, and acts at a quarter of the ages that force an autovacuum. */
  public static void freezeOldTables(Connection connection) throws SQLException {
    for (String table : Statements.queryRows(connection, OLD_TABLES_SQL, row -> row.getString(1))) {
      Statements.executeSql(connection, "VACUUM FREEZE " + table);
    }
  }
}
