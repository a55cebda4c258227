package io.epochlog.rpc.netty;

import static java.util.Objects.requireNonNull;

import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.CertificateStatus;
import io.epochlog.rpc.tls.CredentialWatcher;
import io.epochlog.rpc.tls.Credentials;
import io.epochlog.rpc.tls.Role;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.util.EnumSet;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS 1.3, with BoringSSL where it loads and the JDK's provider elsewhere. New connections
 * use the present content of the TLS files. Thread-safe.
 */
final class TlsContexts {
  private final SslProvider provider;
  private final CredentialWatcher watcher;

  /** Held while a handler is created, so that its context is not released meanwhile. */
  private final Object handlerLock = new Object();

  private Credentials credentials;
  private SslContext client;
  private @Nullable SslContext server;
  private boolean isReleased;

  TlsContexts(TlsFiles files, String clusterId, boolean nativeLibraries) {
    provider = nativeLibraries && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    credentials = Credentials.readFiles(files, clusterId);
    client = buildClientContext(credentials);
    watcher = new CredentialWatcher(files, credentials, this::replaceCredentials);
  }

  CertificateStatus describeCertificate() {
    return watcher.describeCertificate();
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    synchronized (handlerLock) {
      return createHandler(client, allocator);
    }
  }

  /** Returns a source of server handlers. The first call is slow, so it is made off the loop. */
  synchronized Supplier<SslHandler> prepareServerHandlers(ByteBufAllocator allocator) {
    if (server == null) {
      replaceContexts(client, buildServerContext(credentials));
    }
    return () -> {
      synchronized (handlerLock) {
        return createHandler(requireNonNull(server), allocator);
      }
    };
  }

  /**
   * Follows the last creation of a handler. A native context has global references to its
   * callbacks, which keep their class loader from being collected.
   */
  synchronized void releaseContexts() {
    if (!isReleased) {
      isReleased = true;
      watcher.close();
      ReferenceCountUtil.release(client);
      ReferenceCountUtil.release(server);
    }
  }

  /** Each open connection keeps a reference to its context. */
  private synchronized void replaceCredentials(Credentials renewed) {
    if (!isReleased) {
      SslContext formerClient = client;
      SslContext formerServer = server;
      replaceContexts(
          buildClientContext(renewed), server == null ? null : buildServerContext(renewed));
      credentials = renewed;
      ReferenceCountUtil.release(formerClient);
      ReferenceCountUtil.release(formerServer);
    }
  }

  private void replaceContexts(SslContext newClient, @Nullable SslContext newServer) {
    synchronized (handlerLock) {
      client = newClient;
      server = newServer;
    }
  }

  private SslContext buildClientContext(Credentials holder) {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(holder.getPrivateKey(), holder.getCertificateChain())
            .trustManager(
                holder.createTrustManager(EnumSet.of(Role.COORDINATOR, Role.BLOB, Role.WORKER)))
            .endpointIdentificationAlgorithm(null));
  }

  private SslContext buildServerContext(Credentials holder) {
    return buildContext(
        SslContextBuilder.forServer(holder.getPrivateKey(), holder.getCertificateChain())
            .trustManager(holder.createTrustManager(EnumSet.allOf(Role.class)))
            .clientAuth(ClientAuth.REQUIRE));
  }

  private static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    // Only a handler's own engine accepts incomplete records.
    if (handler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      handler = new BulkTlsHandler(engine);
    }
    // Connections time out their own handshakes, and never wait for a dead peer when they close.
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(100);
    return handler;
  }

  private SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.sslProvider(provider).protocols(SslProtocols.TLS_v1_3).build();
    } catch (SSLException e) {
      throw new ConfigException("tls: cannot use certificate_file with key_file: " + e, e);
    }
  }
}
