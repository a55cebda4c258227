package io.epochlog.cli.common;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Initializes a client's libraries on other threads while picocli builds its model. A short command
 * spends most of its time on that, and a sink waits for a restarted worker; see
 * journal/decisions/command-start-up.md.
 */
public final class ClientWarmUp {
  private static volatile List<Thread> threads = List.of();

  private ClientWarmUp() {}

  /**
   * Starts the threads. Each takes other libraries, so their class initializers cannot deadlock.
   */
  public static void startThreads() {
    threads =
        Stream.<Runnable>of(
                ClientWarmUp::loadTransport,
                ClientWarmUp::loadTls,
                ClientWarmUp::loadMessages,
                ClusterConfig::loadParser)
            .map(Thread.ofPlatform().name("warm-up").daemon()::start)
            .toList();
  }

  /** Must precede the caller's own use of those libraries. */
  public static void joinThreads() {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private static void loadTransport() {
    try (NettyRuntime runtime = new NettyRuntime(new ClusterConfig("warm-up", List.of(), null))) {
      runtime.createEndpoint("warm-up");
    }
  }

  private static void loadTls() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, new TrustManager[0], null);
      context.createSSLEngine();
      CertificateFactory.getInstance("X.509");
      KeyPairGenerator.getInstance("X25519").generateKeyPair();
      KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
      keys.initialize(256);
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(keys.generateKeyPair().getPrivate());
      signature.sign();
    } catch (GeneralSecurityException _) {
      // The connection reports the same failure, with its context.
    }
  }

  private static void loadMessages() {
    byte[] _ =
        Request.newBuilder()
            .setGetStatus(GetStatusRequest.getDefaultInstance())
            .build()
            .toByteArray();
    byte[] _ =
        Response.newBuilder()
            .setGetStatus(GetStatusResponse.newBuilder().addJobs(JobStatus.getDefaultInstance()))
            .build()
            .toByteArray();
  }
}
