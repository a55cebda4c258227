package io.epochlog.connector.sql.order;

import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.core.id.LogId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;

/** Implements {@link KeyOrderCheckingSink#readMovedKeys}. */
public final class MovedKeys {
  private MovedKeys() {}

  public static void readKeys(
      SqlSession session, SqlSinkOptions options, LogId logId, Consumer<String> consumer)
      throws SinkException {
    try (Connection connection = session.openConnection()) {
      TableCatalog catalog = new TableCatalog(session, connection, options);
      TableName target = catalog.resolveName(options.table());
      TableName progress = catalog.resolveProgressTable(target, options.progressTable());
      TableName table = PositionTable.createName(logId, target, progress);
      if (catalog.hasTable(table)) {
        session.visitAllRows(
            "SELECT moved_key FROM " + table + " WHERE moved_key IS NOT NULL",
            row -> consumer.accept(row.getString(1)));
      }
    } catch (SQLException e) {
      throw session.translateError(e);
    }
  }
}
