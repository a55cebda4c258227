package io.epochlog.connector.postgres.socket;

import java.io.IOException;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/**
 * Puts a {@link StartupFilter} above the TLS sockets of the factory that the URL selects. The class
 * is public because the driver instantiates it by name.
 */
public final class FilteredTlsSocketFactory extends WrappedFactory {
  /** The property that holds the user's own {@code sslfactory}. */
  public static final String DELEGATE_PROPERTY = "epochlog.sslfactory";

  private final Properties properties = new Properties();

  /** Creates the factory of a connection with the driver's {@code connectionProperties}. */
  public FilteredTlsSocketFactory(Properties connectionProperties) {
    connectionProperties
        .stringPropertyNames()
        .forEach(name -> properties.setProperty(name, connectionProperties.getProperty(name)));
    PGProperty.SSL_FACTORY.set(properties, properties.getProperty(DELEGATE_PROPERTY));
  }

  /**
   * Creates the delegate only here, because the driver hides the message of a constructor's
   * failure.
   */
  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    try {
      factory = SocketFactoryFactory.getSslSocketFactory(properties);
    } catch (PSQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    return new FilteredTlsSocket(
        (SSLSocket) factory.createSocket(socket, host, port, autoClose), factory);
  }
}
