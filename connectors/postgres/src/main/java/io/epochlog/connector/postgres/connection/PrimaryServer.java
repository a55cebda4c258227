package io.epochlog.connector.postgres.connection;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.PGConnection;

/**
 * A connection to a server that is no standby. It has prepared no statement on the server, where a
 * pooler would leave it to another client.
 *
 * @param url of the one host
 * @param connectNanos when the connection was established
 */
public record PrimaryServer(
    Connection connection, String url, ServerIdentity identity, long connectNanos) {
  /** Connects to the one host of {@code url}, in auto-commit mode. */
  public static PrimaryServer connectToHost(String url, Properties properties) throws SQLException {
    Connection opened = PostgresConnections.openConnection(url, properties);
    try {
      PGConnection driver = opened.unwrap(PGConnection.class);
      int prepareThreshold = driver.getPrepareThreshold();
      driver.setPrepareThreshold(0);
      ServerIdentity identity = ServerIdentity.readIdentity(opened);
      driver.setPrepareThreshold(prepareThreshold);
      return new PrimaryServer(opened, url, identity, System.nanoTime());
    } catch (SQLException failure) {
      opened.close();
      throw failure;
    }
  }
}
