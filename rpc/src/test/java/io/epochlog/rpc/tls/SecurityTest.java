package io.epochlog.rpc.tls;

import static io.epochlog.rpc.LoopbackNetwork.ECHO;
import static io.epochlog.rpc.LoopbackNetwork.EMPTY;
import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static io.epochlog.rpc.LoopbackNetwork.startServer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.LoopbackNetwork;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.Request;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityTest {
  private static final Request APPEND =
      Request.newBuilder().setAppendBlob(AppendBlobRequest.getDefaultInstance()).build();
  private static final Request READ =
      Request.newBuilder().setReadBlob(ReadBlobRequest.getDefaultInstance()).build();
  private static final Request DROP_JOB =
      Request.newBuilder().setDropJob(DropJobRequest.getDefaultInstance()).build();

  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();
  private final AtomicInteger handledCount = new AtomicInteger();
  @TempDir private Path directory;

  @Test
  void writerMayAppendButNotReadOrAdminister() throws IOException {
    String blobNode = startCountingServer(issueConfig(Role.BLOB));
    String coordinator = startCountingServer(issueConfig(Role.COORDINATOR));
    Endpoint writer = network.createEndpoint(issueConfig(Role.WRITER));

    assertThat(sendRequest(writer, blobNode, APPEND).join().response()).isEqualTo(EMPTY);
    assertDenied(writer, blobNode, READ, "may not send READ_BLOB");
    assertDenied(writer, coordinator, DROP_JOB, "may not send DROP_JOB");
    assertThat(handledCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"EC, 521, SHA512withECDSA, P-521", "Ed25519, 255, Ed25519, EdDSA"})
  void refusesKeyThatNoHandshakeCouldUse(
      String algorithm, int keyBits, String signature, String expectedType) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    KeyPair keys = generator.generateKeyPair();
    X500Principal subject = new Identity("test", Role.BLOB, "blob-0").toPrincipal();
    Instant now = Instant.now();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                subject,
                BigInteger.ONE,
                Date.from(now.minusSeconds(3600)),
                Date.from(now.plusSeconds(3600)),
                subject,
                keys.getPublic())
            .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()))
            .getEncoded();
    TlsFiles files = CertificateAuthority.locateCredentials(directory, "blob-0");
    Files.write(files.certificateFile(), certificate);
    Files.write(files.authorityFile(), certificate);
    Files.write(files.keyFile(), Base64.getEncoder().encode(keys.getPrivate().getEncoded()));

    assertThatThrownBy(() -> Credentials.readFiles(files, "test"))
        .hasMessageContaining("the key type " + expectedType + " is not supported");
  }

  @Test
  void administratorMayAdministerButNotReadRows() throws IOException {
    Endpoint administrator = network.createEndpoint(issueConfig(Role.ADMINISTRATOR));

    sendRequest(administrator, startCountingServer(issueConfig(Role.COORDINATOR)), DROP_JOB).join();
    assertDenied(administrator, startCountingServer(issueConfig(Role.BLOB)), READ, "may not send");
  }

  @Test
  void inspectorMayReadRowsButChangeNothing() throws IOException {
    Endpoint inspector = network.createEndpoint(issueConfig(Role.INSPECTOR));
    String blobNode = startCountingServer(issueConfig(Role.BLOB));

    sendRequest(inspector, blobNode, READ).join();
    assertDenied(inspector, blobNode, APPEND, "may not send");
    assertDenied(
        inspector, startCountingServer(issueConfig(Role.COORDINATOR)), DROP_JOB, "may not send");
  }

  @Test
  void clientSendsNothingToServerWithWrongRole() throws IOException {
    Endpoint worker = network.createEndpoint(issueConfig(Role.WORKER));
    String coordinator = startCountingServer(issueConfig(Role.COORDINATOR));

    assertDenied(
        worker, startCountingServer(issueConfig(Role.WRITER)), APPEND, "none of the roles");
    assertDenied(worker, coordinator, APPEND, "may not serve APPEND_BLOB");
    assertDenied(worker, coordinator, READ, "may not serve READ_BLOB");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void serverRejectsCertificateFromAnotherAuthority() throws IOException {
    ClusterConfig server = issueConfig(Role.BLOB);
    TlsFiles foreign = issueFiles("foreign", "cluster-a", Role.WORKER);
    TlsFiles trustsServer =
        new TlsFiles(server.tls().authorityFile(), foreign.certificateFile(), foreign.keyFile());
    String address = startCountingServer(server);

    assertDenied(network.createEndpoint(PLAINTEXT.withTls(trustsServer)), address, READ, "TLS");
    assertDenied(network.createEndpoint(PLAINTEXT.withTls(foreign)), address, READ, "TLS");
    assertThat(handledCount).hasValue(0);
  }

  /** The reset races with the client's write of its TLS hello, so the test repeats it. */
  @Test
  void connectionResetDuringHandshakeIsRetryable() throws IOException {
    Endpoint client = network.createEndpoint(issueConfig(Role.WORKER));
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      for (int attempt = 0; attempt < 500; attempt++) {
        CompletableFuture<?> call =
            sendRequest(client, "127.0.0.1:" + listener.getLocalPort(), READ);
        try (Socket socket = listener.accept()) {
          socket.setSoLinger(true, 0);
        }

        RpcException failure = awaitFailure(call);
        assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }
  }

  @Test
  void rejectsAnotherClusterEvenUnderSameAuthority() throws IOException {
    String address = startCountingServer(issueConfig(Role.BLOB));
    ClusterConfig other =
        new ClusterConfig("cluster-b", List.of(), issueFiles("trusted", "cluster-b", Role.WORKER));

    assertDenied(network.createEndpoint(other), address, READ, "expected cluster-b");
  }

  @Test
  void rejectsAnotherClusterOverPlaintext() throws IOException {
    Endpoint client = network.createEndpoint(new ClusterConfig("cluster-b", List.of(), null));

    assertDenied(client, startCountingServer(PLAINTEXT), READ, "cluster-a, expected cluster-b");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void explainsPlaintextClientOfTlsServer() throws IOException {
    String address = startCountingServer(issueConfig(Role.BLOB));

    assertThat(awaitFailure(sendRequest(network.createEndpoint(PLAINTEXT), address, READ)))
        .hasMessageContaining("may require TLS");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void allowsPlaintextOnLoopbackOnly() {
    // Listening and connecting both resolve through this method, which opens no socket.
    assertThatThrownBy(() -> Addresses.resolveAddress("0.0.0.0:7400", PLAINTEXT))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("loopback addresses only");
    assertThat(Addresses.resolveAddress("[::1]:7400", PLAINTEXT).getPort()).isEqualTo(7400);
  }

  @Test
  void refusesOwnCertificateOfAnotherCluster() throws IOException {
    ClusterConfig config = PLAINTEXT.withTls(issueFiles("trusted", "cluster-b", Role.WORKER));

    assertThatThrownBy(() -> network.createEndpoint(config))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("worker.crt", "cluster-b", "cluster-a");
  }

  @Test
  void writesKeysForOwnerOnly() throws IOException {
    Path keyFile = issueFiles("trusted", "cluster-a", Role.WORKER).keyFile();

    for (Path file : List.of(keyFile, directory.resolve("trusted/authority.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  private static void assertDenied(
      Endpoint client, String address, Request request, String expectedText) {
    RpcException failure = awaitFailure(sendRequest(client, address, request));
    assertThat(failure).hasMessageContaining(expectedText);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private String startCountingServer(ClusterConfig config) throws IOException {
    return startServer(
        network.createEndpoint(config),
        (request, payload) -> {
          handledCount.incrementAndGet();
          return ECHO.handleRequest(request, payload);
        });
  }

  private ClusterConfig issueConfig(Role role) throws IOException {
    return PLAINTEXT.withTls(issueFiles("trusted", "cluster-a", role));
  }

  private TlsFiles issueFiles(String authorityName, String clusterId, Role role)
      throws IOException {
    return CertificateAuthority.openOrCreate(directory.resolve(authorityName), clusterId)
        .issueCredentials(directory.resolve(authorityName + "-issued"), role.getName(), role);
  }
}
