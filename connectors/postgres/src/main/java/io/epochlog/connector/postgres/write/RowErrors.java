package io.epochlog.connector.postgres.write;

import io.epochlog.connector.postgres.table.ErrorContext;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.dialect.SqlSession.Violation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Tells the errors that one row has caused from those of the table or the server. */
public final class RowErrors {
  /**
   * Keys that collide, bad data, constraint and check-option violations, oversized values, trigger
   * exceptions.
   */
  private static final Pattern ROW_ERROR_STATES =
      Pattern.compile("(09|20|21|22|23|27|38|44|P0)...|54000");

  /**
   * Faults of the connection, the transaction, locks, resources or the server, which a trigger may
   * raise again.
   */
  private static final Pattern OPERATIONAL_STATES =
      Pattern.compile("(08|25|40|53|57|58|XX)...|55P03");

  /** The server's routine of PL/pgSQL's RAISE, whose state the trigger's author chooses. */
  private static final String RAISE_ROUTINE = "exec_stmt_raise";

  private static final String NO_CURRENT_VALUE_STATE = "55000";

  private static final String POLICY_ROUTINE = "ExecWithCheckOptions";

  private static final String PARTITION_ROUTINE = "ExecFindPartition";

  /**
   * Selects the declared name of a foreign key, of which partitions have derived copies, and
   * whether it stays in one table. Unlike to_regclass, it needs no privilege on the schema.
   */
  private static final String FOREIGN_KEY_SQL =
      """
      WITH RECURSIVE chain (id) AS (
        SELECT pg_constraint.oid FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
        JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE conname = ? AND nspname = ? AND relname = ?
        UNION ALL SELECT conparentid FROM chain JOIN pg_constraint ON oid = id)
      SELECT conname, coalesce(pg_partition_root(conrelid), conrelid) = coalesce(pg_partition_root(confrelid), confrelid)
      FROM chain JOIN pg_constraint ON oid = id WHERE conparentid = 0
      """;

  /**
   * Selects the unwritten columns, unless a named constraint omits them. Column 0 is the whole row.
   */
  private static final String OTHER_COLUMNS_SQL =
      """
      SELECT FROM pg_attribute
      WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attname <> ALL (?)
        AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = attrelid AND conname = ? AND NOT conkey && ARRAY[0, attnum]::int2[])
      """;

  /** Selects the sequences of all columns but the named ones that meet an appended condition. */
  private static final String SEQUENCES_SQL =
      """
      SELECT seqrelid FROM pg_attribute, LATERAL (
        SELECT refobjid FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
        WHERE adrelid = attrelid AND adnum = attnum AND refclassid = 'pg_class'::regclass
        UNION ALL
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid
          AND refobjid = coalesce(pg_partition_root(attrelid), attrelid) AND deptype = 'i' AND refobjsubid =
            (SELECT root.attnum FROM pg_attribute root WHERE root.attrelid = refobjid AND root.attname = pg_attribute.attname)
        ) dependency (id) JOIN pg_sequence ON seqrelid = id
      WHERE attname <> ALL (?) AND
      """;

  /**
   * Unlike to_regclass, it needs no privilege on the schema, which may be that of a trigger's
   * table.
   */
  private static final String IS_IN_INDEX_SQL =
      """
      (attrelid, attnum) IN (SELECT indrelid, unnest(indkey::int2[]) FROM pg_index
        JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = ? AND relname = ?)
      """;

  /** A sequence may be wider than its column, as is that of every serial from before version 10. */
  private static final String EXCEEDS_TYPE_SQL =
      """
      attrelid = to_regclass(?) AND CASE WHEN attlen IN (2, 4) AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
        THEN pg_sequence_last_value(seqrelid) >= 2 ^ (8 * attlen - 1) END
      """;

  /**
   * Selects an index with other than the named columns, if a BEFORE INSERT trigger of its table
   * calls nextval.
   */
  private static final String TRIGGER_SEQUENCE_SQL =
      """
      SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE nspname = ? AND relname = ? AND indexprs IS NULL
        AND NOT indkey::int2[] <@ ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = indrelid AND attname = ANY (?))
        AND EXISTS (SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgrelid = indrelid AND tgtype & 6 = 6 AND prosrc ~* 'nextval')
      """;

  private RowErrors() {}

  public static boolean isRowError(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return ROW_ERROR_STATES.matcher(state).matches()
        || hasRoutine(error, POLICY_ROUTINE)
        || (hasRoutine(error, RAISE_ROUTINE) && !OPERATIONAL_STATES.matcher(state).matches());
  }

  /** Returns whether the statement itself has refused a value, and no trigger or conflict. */
  static boolean isValueError(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("22...|23502|23514")
        && isFromStatement(error);
  }

  /**
   * Returns whether the value error {@code error} may involve a column that the sink does not
   * write. Runs after the statement has been rolled back.
   */
  static boolean mayConcernDefaults(KeyedTarget target, SQLException error) throws SQLException {
    ServerErrorMessage message = findMessage(error).orElseThrow();
    String[] writtenNames = ColumnMapping.listTargetNames(target.columns()).toArray(String[]::new);
    if (message.getColumn() != null) {
      return !List.of(writtenNames).contains(message.getColumn());
    }
    return !Statements.queryRows(
            target.connection(),
            OTHER_COLUMNS_SQL,
            _ -> true,
            message.getTable() == null
                ? target.name().toString()
                : new TableName(message.getSchema(), message.getTable()).toString(),
            writtenNames,
            String.valueOf(message.getConstraint()))
        .isEmpty();
  }

  /**
   * Returns whether a sequence, and so no value of the row, has caused {@code error}.
   *
   * @param columns those that the sink writes in {@code table}
   */
  public static boolean isSequenceError(
      Connection connection, TableName table, List<ColumnMapping> columns, SQLException error)
      throws SQLException {
    ServerErrorMessage message = findMessage(error).orElse(null);
    if (message == null) {
      return false;
    }
    String[] writtenNames = ColumnMapping.listTargetNames(columns).toArray(String[]::new);
    return switch (String.valueOf(error.getSQLState())) {
      case "2200H" -> true;
      case "22003" ->
          hasRow(connection, SEQUENCES_SQL + EXCEEDS_TYPE_SQL, writtenNames, table.toString());
      case "23505" -> {
        String schema = String.valueOf(message.getSchema());
        String index = String.valueOf(message.getConstraint());
        // The sink writes no column of a table that a trigger inserts into.
        String[] names = isFromStatement(error) ? writtenNames : new String[0];
        yield hasCalledSequence(
                connection,
                Statements.queryRows(
                    connection,
                    SEQUENCES_SQL + IS_IN_INDEX_SQL,
                    row -> row.getLong(1),
                    names,
                    schema,
                    index))
            || hasRow(connection, TRIGGER_SEQUENCE_SQL, schema, index, names);
      }
      default -> false;
    };
  }

  /** A trigger may give a serial column its own value. No rollback undoes a call of nextval. */
  private static boolean hasCalledSequence(Connection connection, List<Long> sequenceIds)
      throws SQLException {
    for (long id : sequenceIds) {
      try {
        return hasRow(connection, "SELECT currval(?::oid::regclass)", id);
      } catch (SQLException e) {
        Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
        if (!NO_CURRENT_VALUE_STATE.equals(e.getSQLState())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return !Statements.queryRows(connection, sql, _ -> true, parameters).isEmpty();
  }

  /** In mode append no row gives up a unique value, so a duplicate is one in any order. */
  public static Violation classifyViolation(WriteMode mode, SQLException error) {
    if (hasRoutine(error, POLICY_ROUTINE) && "42501".equals(error.getSQLState())) {
      return Violation.ROW_SECURITY;
    }
    if (findMessage(error).isEmpty()) {
      return Violation.OTHER;
    }
    return switch (String.valueOf(error.getSQLState())) {
      case "23502" -> Violation.NOT_NULL;
      case "23505", "23P01" ->
          mode == WriteMode.APPEND || !isFromStatement(error)
              ? Violation.OTHER
              : Violation.CROSS_KEY;
      case "23514" ->
          hasRoutine(error, PARTITION_ROUTINE) ? Violation.MISSING_PARTITION : Violation.OTHER;
      default -> Violation.OTHER;
    };
  }

  /** A trigger that raises the same SQLSTATE without a constraint has rejected the row itself. */
  public static List<SqlSession.ForeignKey> listViolatedForeignKeys(
      Connection connection, SQLException error) throws SQLException {
    ServerErrorMessage message = findMessage(error).orElse(null);
    if (message == null
        || message.getConstraint() == null
        || !"23503".equals(error.getSQLState())) {
      return List.of();
    }
    List<SqlSession.ForeignKey> keys =
        Statements.queryRows(
            connection,
            FOREIGN_KEY_SQL,
            row -> new SqlSession.ForeignKey(row.getString(1), row.getBoolean(2)),
            message.getConstraint(),
            String.valueOf(message.getSchema()),
            String.valueOf(message.getTable()));
    // The constraint may have been dropped since the error.
    return keys.isEmpty()
        ? List.of(new SqlSession.ForeignKey(message.getConstraint(), false))
        : keys;
  }

  private static boolean isFromStatement(SQLException error) {
    return findMessage(error).isPresent()
        && ErrorContext.getContext((PSQLException) error).isFromStatement();
  }

  private static boolean hasRoutine(SQLException error, String routine) {
    return findMessage(error)
        .map(ServerErrorMessage::getRoutine)
        .filter(routine::equals)
        .isPresent();
  }

  private static Optional<ServerErrorMessage> findMessage(SQLException error) {
    return error instanceof PSQLException failure
        ? Optional.ofNullable(failure.getServerErrorMessage())
        : Optional.empty();
  }
}
