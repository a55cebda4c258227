package io.epochlog.connector.valkey;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** One connection to a shard, which opens at the first call. Only {@link #close} is thread-safe. */
final class ValkeySession implements AutoCloseable {
  /** A sequence of commands. */
  interface Call<T> {
    T runCommands(Jedis client) throws SinkException, IOException;
  }

  private static final int TIMEOUT_MILLIS = 3000;
  private static final Set<String> REJECTING_ERROR_CODES =
      Set.of("REJECTED", "WRONGTYPE", "NOPERM");

  private final ValkeyOptions options;
  private final ServerAddress address;
  private final int readTimeoutMillis;
  private final Socket socket = new Socket();
  private @Nullable Jedis openedClient;

  private ValkeySession(ValkeyOptions options, int shardIndex, int readTimeoutMillis) {
    this.options = options;
    this.address = options.shards().get(shardIndex);
    this.readTimeoutMillis = readTimeoutMillis;
  }

  /** Creates a session without a read timeout, because the worker aborts a slow call. */
  static ValkeySession createForSinkTask(ValkeyOptions options, int shardIndex) {
    return new ValkeySession(options, shardIndex, 0);
  }

  /** Runs {@code call} in a session of its own, with a timeout for each command. */
  static <T> T runOnce(ValkeyOptions options, int shardIndex, Call<T> call) throws SinkException {
    try (ValkeySession session = new ValkeySession(options, shardIndex, TIMEOUT_MILLIS)) {
      return session.runCall(call);
    }
  }

  <T> T runCall(Call<T> call) throws SinkException {
    try {
      if (openedClient == null) {
        openedClient = openClient();
      }
      return call.runCommands(openedClient);
    } catch (JedisDataException e) {
      String message = String.valueOf(e.getMessage());
      String code = message.split(" ", 2)[0];
      SinkException.Kind kind =
          REJECTING_ERROR_CODES.contains(code)
              ? SinkException.Kind.REJECTED
              : SinkException.Kind.RETRYABLE;
      throw new SinkException(
          code.equals("FENCED") ? SinkException.Kind.FENCED : kind,
          address + ": " + message.replaceFirst("^(FENCED|REJECTED) ", ""),
          e);
    } catch (JedisException | IOException e) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE, address + ": " + Throwables.getRootCause(e), e);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Jedis openClient() throws IOException, SinkException {
    DefaultJedisClientConfig.Builder config =
        DefaultJedisClientConfig.builder()
            .database(address.database())
            // The client ignores the reply, which can be the reason why the server closes the
            // socket.
            .clientSetInfoConfig(ClientSetInfoConfig.DISABLED);
    options.user().ifPresent(user -> config.user(user).password(""));
    readPassword().ifPresent(config::password);
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(readTimeoutMillis);
    socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
    Socket connected = address.usesTls() ? startTls() : socket;
    return new Jedis(new CommandBuffer.BufferConnection(connected, config.build()));
  }

  private Optional<String> readPassword() throws SinkException {
    Optional<SecretVariable> variable = options.passwordVariable();
    if (variable.isPresent() && variable.get().findValue().isEmpty()) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE, variable.get().describeMissingValue(), null);
    }
    return variable.flatMap(SecretVariable::findValue);
  }

  private Socket startTls() throws IOException {
    try {
      SSLContext context =
          options.caFile().isPresent()
              ? createTlsContext(options.caFile().get())
              : SSLContext.getDefault();
      SSLSocket secured =
          (SSLSocket)
              context.getSocketFactory().createSocket(socket, address.host(), address.port(), true);
      SSLParameters parameters = secured.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      secured.setSSLParameters(parameters);
      secured.startHandshake();
      return secured;
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private static SSLContext createTlsContext(Path caFile)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
