package io.epochlog.connector.postgres.table;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table that a sink's transaction can write: one that it names, or a partition, a child table or
 * a view's base table.
 *
 * @param name quoted where necessary
 * @param isTarget whether it is the target table or a part of it
 * @param hasSkippingTrigger whether a row trigger can skip a row by returning null
 * @param insertRule the name of an enabled rule ON INSERT
 */
public record Relation(
    String name,
    boolean isTarget,
    boolean isRoot,
    char kind,
    boolean isUnlogged,
    boolean hasTriggers,
    boolean hasSkippingTrigger,
    boolean hasRules,
    @Nullable String insertRule,
    boolean hasRowSecurity,
    long oid) {
  static final char ORDINARY_TABLE = 'r';
  public static final char PARTITIONED_TABLE = 'p';
  static final char VIEW = 'v';
  static final char FOREIGN_TABLE = 'f';

  /** The bits of tgtype are 1 for ROW, 2 for BEFORE and 64 for INSTEAD OF. */
  private static final String SELECT_SQL =
      """
      SELECT id::regclass::text, is_target, is_root, relkind, relpersistence <> 'p', relhastriggers,
        relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgtype & 1 <> 0
          AND tgtype & 66 <> 0 AND tgfoid <> 'suppress_redundant_updates_trigger'::regproc OFFSET 0),
        relhasrules,
        CASE WHEN relhasrules THEN (SELECT quote_ident(rulename) FROM pg_rewrite
          WHERE ev_class = id AND ev_type = '3' AND ev_enabled IN ('O', 'A') LIMIT 1) END,
        relrowsecurity AND row_security_active(id), id
      FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = id OFFSET 0) class
      """;

  /** Returns {@code tables}, of which the first is the target, and their parts. */
  public static List<Relation> readRelations(Connection connection, List<TableName> tables)
      throws SQLException {
    return Statements.queryRows(
        connection, buildTreeSql(tables) + SELECT_SQL, Relation::readRelation);
  }

  /**
   * Returns a WITH clause that defines {@code tree (id, is_target, is_root)}. Each OFFSET keeps the
   * planner from replacing index lookups with a scan of the catalog.
   */
  public static String buildTreeSql(List<TableName> tables) {
    return """
        WITH RECURSIVE tree (id, is_target, is_root) AS (
          VALUES %s
          UNION
          SELECT child_id, is_target, false FROM tree, LATERAL (
            SELECT inhrelid FROM pg_inherits WHERE inhparent = id
            UNION ALL
            SELECT refobjid FROM pg_rewrite, LATERAL (SELECT refobjid FROM pg_depend
              WHERE classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
                AND refclassid = 'pg_class'::regclass AND refobjid <> id OFFSET 0) base
            WHERE ev_class = id AND ev_type = '1'
            OFFSET 0) child (child_id))
        """
        .formatted(
            IntStream.range(0, tables.size())
                .mapToObj(
                    index ->
                        "(%s::oid, %b, true)"
                            .formatted(
                                TransactionPrologue.buildRegclass(tables.get(index)), index == 0))
                .collect(joining(", ")));
  }

  /** Implements {@link SqlSession#listRequiredColumns}. A domain can supply a default too. */
  public static List<String> listRequiredColumns(Connection connection, TableName table)
      throws SQLException {
    String sql =
        """
        SELECT attname FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
        WHERE attrelid = to_regclass(?) AND attnum > 0 AND attnotnull AND NOT atthasdef AND attidentity = '' AND typdefault IS NULL
        """;
    return readRelations(connection, List.of(table)).stream().anyMatch(Relation::hasSkippingTrigger)
        ? List.of()
        : Statements.queryRows(connection, sql, row -> row.getString(1), table.toString());
  }

  private static Relation readRelation(ResultSet row) throws SQLException {
    return new Relation(
        row.getString(1),
        row.getBoolean(2),
        row.getBoolean(3),
        row.getString(4).charAt(0),
        row.getBoolean(5),
        row.getBoolean(6),
        row.getBoolean(7),
        row.getBoolean(8),
        row.getString(9),
        row.getBoolean(10),
        row.getLong(11));
  }
}
