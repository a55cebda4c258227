package io.epochlog.connector.sqlite;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.window.WindowDialect;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** Reads the database files of one sink. Each has one schema, and no privileges. */
record SqliteShardReader(List<Path> files) implements ShardReader {
  private static final String SCHEMA_NAME = "main";

  static Connection openExistingFile(Path file) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    return config.createConnection("jdbc:sqlite:" + file);
  }

  @Override
  public Optional<Connection> openConnection(int shardIndex) throws SQLException {
    Path file = files.get(shardIndex);
    return Files.notExists(file) ? Optional.empty() : Optional.of(openExistingFile(file));
  }

  @Override
  public Connection openOrCreateDatabase(int shardIndex) throws SQLException {
    Path file = files.get(shardIndex);
    createParentDirectory(file);
    return new SQLiteConfig().createConnection("jdbc:sqlite:" + file);
  }

  static void createParentDirectory(Path file) throws SQLException {
    try {
      DurableFiles.createDirectories(requireNonNull(file.getParent()));
    } catch (IOException e) {
      throw new SQLException("cannot create its directory: " + e, e);
    }
  }

  @Override
  public ShardReader createReader(ConnectorOptions sinkOptions) {
    return new SqliteShardReader(SqliteSinkFactory.parseFiles(sinkOptions));
  }

  /** SQLite resolves symbolic links in the name of a file. */
  @Override
  public WindowDialect getWindowDialect() {
    return new SqliteWindows();
  }

  @Override
  public String identifyDatabase(Connection connection) throws SQLException {
    return Statements.queryRows(connection, "PRAGMA database_list", row -> row.getString("file"))
        .getFirst();
  }

  @Override
  public List<TableColumn> describeTable(Connection connection, TableName table)
      throws SQLException {
    return SqliteTable.readColumns(connection, table);
  }

  /** SQLite ignores the case of ASCII letters in a name. */
  @Override
  public TableName qualifyName(Connection connection, TableName table) {
    return normalizeName(table.name());
  }

  @Override
  public List<FoundTable> findTables(Connection connection, String name) throws SQLException {
    return queryTables(connection, "false", name);
  }

  @Override
  public List<FoundTable> listProgressTables(Connection connection, TableName ownTable)
      throws SQLException {
    return queryTables(
        connection,
        "type = 'table' AND sql LIKE '%sink_id%start_vnode%end_vnode%generation%commit_count%sequence_sum%positions%'",
        ownTable.name());
  }

  @Override
  public List<String> listTableIds(Connection connection, TableName table) throws SQLException {
    return TableMarkers.listTableIds(connection, table);
  }

  @Override
  public boolean hasSinkMarker(Connection connection, TableName table) throws SQLException {
    return !listTableIds(connection, table).isEmpty();
  }

  @Override
  public boolean mayRedirectRows(Connection connection, TableName table) throws SQLException {
    String sql =
        "SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE AND "
            + TableMarkers.EXCLUDING_FILTER;
    return !Statements.queryRows(connection, sql, _ -> true, table.name()).isEmpty();
  }

  /** Returns the table called {@code name}, and those that match {@code filter}. */
  private static List<FoundTable> queryTables(Connection connection, String filter, String name)
      throws SQLException {
    return Statements.queryRows(
        connection,
        "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND (name = ? COLLATE NOCASE OR (%s)) ORDER BY name"
            .formatted(filter),
        row ->
            new FoundTable(
                normalizeName(row.getString(1)), /* isReadable= */ true, /* isWritable= */ true),
        name);
  }

  private static TableName normalizeName(String name) {
    return new TableName(SCHEMA_NAME, Ascii.toLowerCase(name));
  }
}
