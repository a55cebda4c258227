package io.epochlog.connector.postgres;

import com.google.common.base.Strings;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.connection.ServerIdentity;
import io.epochlog.connector.postgres.table.EmptyTableCheck;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.TableComments;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PublicCatalog;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.window.WindowDialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Reads the primary of each shard. A standby may lack the latest rows. */
record PostgresShardReader(PostgresOptions options) implements ShardReader {
  private static final String INVALID_CATALOG_NAME = "3D000";

  /** The first key of the advisory locks on writer records: "eplw" in ASCII. */
  private static final int WRITER_LOCK_CLASS = 0x65706c77;

  /** The catalog lists the tables of every schema, whatever the role's privileges. */
  private static final String TABLES_SQL =
      """
      SELECT nspname, relname, may_use AND has_table_privilege(class.oid, 'SELECT'),
        may_use AND has_table_privilege(class.oid, 'SELECT') AND has_table_privilege(class.oid, 'UPDATE')
      FROM pg_class class JOIN pg_namespace ON pg_namespace.oid = relnamespace,
        has_schema_privilege(relnamespace, 'USAGE') may_use
      WHERE relkind IN ('r', 'p', 'v') AND relpersistence <> 't'
      """;

  /** A query of another user's view or row policy would run that user's code as the sink's role. */
  private static final String PROGRESS_TABLE_FILTER =
      """
      (class.oid = to_regclass(?) OR (relkind <> 'v' AND NOT relrowsecurity)) AND class.oid IN (
        SELECT attrelid FROM pg_attribute WHERE attname IN ('sink_id', 'start_vnode', 'end_vnode',
          'generation', 'commit_count', 'sequence_sum', 'positions')
        GROUP BY attrelid HAVING count(*) = 7)
      """;

  @Override
  public Optional<Connection> openConnection(int shardIndex) throws SQLException, SinkException {
    try {
      return Optional.of(
          PostgresConnections.openCheckConnection(options.urls().get(shardIndex), options));
    } catch (SQLException e) {
      if (INVALID_CATALOG_NAME.equals(e.getSQLState())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public ShardReader createReader(ConnectorOptions sinkOptions) {
    return new PostgresShardReader(options.withLogin(sinkOptions));
  }

  @Override
  public WindowDialect getWindowDialect() {
    return new PostgresWindows();
  }

  @Override
  public String identifyDatabase(Connection connection) throws SQLException {
    return PostgresTargets.identifyDatabase(connection);
  }

  @Override
  public List<TableColumn> describeTable(Connection connection, TableName table)
      throws SQLException {
    return TransactionPrologue.describeTable(connection, table);
  }

  @Override
  public TableName qualifyName(Connection connection, TableName table) throws SQLException {
    if (table.schema() != null) {
      return table;
    }
    return new TableName(
        Strings.emptyToNull(PostgresTargets.findSchema(connection, table)), table.name());
  }

  @Override
  public List<FoundTable> findTables(Connection connection, String name) throws SQLException {
    return queryTables(connection, "relname = ?::name", name);
  }

  @Override
  public List<FoundTable> listProgressTables(Connection connection, TableName ownTable)
      throws SQLException {
    return queryTables(connection, PROGRESS_TABLE_FILTER, ownTable.toString());
  }

  @Override
  public boolean mayRedirectRows(Connection connection, TableName table) throws SQLException {
    return EmptyTableCheck.mayRedirectRows(Relation.readRelations(connection, List.of(table)));
  }

  @Override
  public List<String> listTableIds(Connection connection, TableName table) throws SQLException {
    String systemId = ServerIdentity.readIdentity(connection).systemId();
    String tableId =
        new TableComments(connection).queryValue("oid", qualifyName(connection, table));
    return tableId.isEmpty() ? List.of() : List.of(systemId + "/" + tableId);
  }

  @Override
  public PublicCatalog getPublicCatalog(Connection connection) {
    return new TableComments(connection);
  }

  /** Reads {@code pg_inherits}, because {@code pg_partition_tree} locks every partition. */
  @Override
  public Map<String, TableName> findOverlappingTables(Connection connection, TableName table)
      throws SQLException {
    return queryTablesById(
        connection,
        """
            WITH RECURSIVE ancestors (id) AS (
              SELECT inhparent FROM pg_inherits WHERE inhrelid = to_regclass(?)
              UNION SELECT inhparent FROM pg_inherits JOIN ancestors ON inhrelid = id),
            descendants (id) AS (
              SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass(?)
              UNION SELECT inhrelid FROM pg_inherits JOIN descendants ON inhparent = id)
            SELECT id, nspname, relname FROM (TABLE ancestors UNION TABLE descendants) related
              JOIN pg_class ON pg_class.oid = id JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE relispartition OR relkind = 'p'
            """,
        table.toString(),
        table.toString());
  }

  @Override
  public Map<String, TableName> listAllTables(Connection connection) throws SQLException {
    return queryTablesById(
        connection,
        "SELECT pg_class.oid, nspname, relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE relkind IN ('r', 'p')");
  }

  private static Map<String, TableName> queryTablesById(
      Connection connection, String sql, Object... parameters) throws SQLException {
    String systemId = ServerIdentity.readIdentity(connection).systemId();
    return Statements.queryRows(
            connection,
            sql,
            row ->
                Map.entry(
                    systemId + "/" + row.getString(1),
                    new TableName(row.getString(2), row.getString(3))),
            parameters)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * The writers of a partition and of its ancestors are compared, so they share the lock of their
   * root. Release 0.4.0 locks only the table itself. The timeout frees the locks if their holder is
   * cut off from the server.
   */
  @Override
  public void lockWriterRecords(Connection connection, TableName table) throws SQLException {
    Statements.executeSql(
        connection,
        """
        SET LOCAL idle_in_transaction_session_timeout = '5s';
        SELECT pg_advisory_xact_lock(%1$d, pg_partition_root(%2$s)::oid::integer);
        SELECT pg_advisory_xact_lock(%1$d, %2$s::oid::integer)
        """
            .formatted(WRITER_LOCK_CLASS, TransactionPrologue.buildRegclass(table)));
  }

  /** Every role may read the size of a table, which is 0 until its first row and after TRUNCATE. */
  @Override
  public boolean mayHaveRows(Connection connection, TableName table) throws SQLException {
    return hidesRows(connection, table)
        ? queryCondition(
            connection,
            Relation.buildTreeSql(List.of(table))
                + "SELECT sum(pg_relation_size(id)) > 0 FROM tree")
        : ShardReader.super.mayHaveRows(connection, table);
  }

  @Override
  public boolean hidesRows(Connection connection, TableName table) throws SQLException {
    return queryCondition(
        connection,
        "SELECT NOT has_table_privilege(%1$s, 'SELECT') OR row_security_active(%1$s)"
            .formatted(TransactionPrologue.buildRegclass(table)));
  }

  private static boolean queryCondition(Connection connection, String sql) throws SQLException {
    return Statements.queryRows(connection, sql, row -> row.getBoolean(1)).getFirst();
  }

  private static List<FoundTable> queryTables(
      Connection connection, String filter, String parameter) throws SQLException {
    return Statements.queryRows(
        connection,
        TABLES_SQL + "AND " + filter + " ORDER BY nspname, relname",
        row ->
            new FoundTable(
                new TableName(row.getString(1), row.getString(2)),
                row.getBoolean(3),
                row.getBoolean(4)),
        parameter);
  }
}
