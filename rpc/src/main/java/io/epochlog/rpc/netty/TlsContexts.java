package io.epochlog.rpc.netty;

import com.google.common.base.Suppliers;
import io.epochlog.rpc.config.ConfigException;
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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Mutual TLS 1.3, with BoringSSL where it loads and the JDK's provider elsewhere. Thread-safe. */
final class TlsContexts {
  private final SslProvider provider;
  private final SslContext client;
  private final Supplier<SslContext> server;
  private final Queue<SslContext> unreleasedContexts = new ConcurrentLinkedQueue<>();

  TlsContexts(Credentials credentials, boolean nativeLibraries) {
    provider = nativeLibraries && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    client =
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(credentials.getPrivateKey(), credentials.getCertificateChain())
                .trustManager(
                    credentials.createTrustManager(EnumSet.of(Role.COORDINATOR, Role.BLOB)))
                .endpointIdentificationAlgorithm(null));
    server =
        Suppliers.memoize(
            () ->
                buildContext(
                    SslContextBuilder.forServer(
                            credentials.getPrivateKey(), credentials.getCertificateChain())
                        .trustManager(credentials.createTrustManager(EnumSet.allOf(Role.class)))
                        .clientAuth(ClientAuth.REQUIRE)));
  }

  SslHandler createClientHandler(ByteBufAllocator allocator) {
    return createHandler(client, allocator);
  }

  /** Returns a source of server handlers. The first call is slow, so it is made off the loop. */
  Supplier<SslHandler> prepareServerHandlers(ByteBufAllocator allocator) {
    SslContext context = server.get();
    return () -> createHandler(context, allocator);
  }

  /**
   * Follows the last creation of a handler. A native context has global references to its
   * callbacks, which keep their class loader from being collected.
   */
  void releaseContexts() {
    for (SslContext context; (context = unreleasedContexts.poll()) != null; ) {
      ReferenceCountUtil.release(context);
    }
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
      SslContext context = builder.sslProvider(provider).protocols(SslProtocols.TLS_v1_3).build();
      unreleasedContexts.add(context);
      return context;
    } catch (SSLException e) {
      throw new ConfigException("tls: cannot use certificate_file with key_file: " + e, e);
    }
  }
}
