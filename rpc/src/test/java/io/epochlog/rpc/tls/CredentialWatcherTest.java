package io.epochlog.rpc.tls;

import static io.epochlog.rpc.LoopbackNetwork.ECHO;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static io.epochlog.rpc.LoopbackNetwork.startServer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.LoopbackNetwork;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialWatcherTest {
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(30);
  private static final Request READ =
      Request.newBuilder().setReadBlob(ReadBlobRequest.getDefaultInstance()).build();

  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();
  @TempDir private Path directory;

  @Test
  void usesReplacedFilesForNewConnectionsAndKeepsOpenOnes() throws IOException {
    Endpoint renewedServer = createEndpoint(issueFiles("old", "blob", Role.BLOB));
    Endpoint renewedClient = createEndpoint(issueFiles("old", "worker", Role.WORKER));
    Endpoint oldClient = createEndpoint(issueFiles("old", "old-worker", Role.WORKER));
    Endpoint newClient = createEndpoint(issueFiles("new", "new-worker", Role.WORKER));
    String renewedAddress = startServer(renewedServer, ECHO);
    String newAddress = startServer(createEndpoint(issueFiles("new", "new-blob", Role.BLOB)), ECHO);
    sendRequest(oldClient, renewedAddress, READ).join();
    awaitFailure(sendRequest(newClient, renewedAddress, READ));
    awaitFailure(sendRequest(renewedClient, newAddress, READ));

    issueFiles("new", "blob", Role.BLOB);
    issueFiles("new", "worker", Role.WORKER);

    await()
        .atMost(RELOAD_TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              sendRequest(newClient, renewedAddress, READ).join();
              sendRequest(renewedClient, newAddress, READ).join();
            });
    assertThat(sendRequest(oldClient, renewedAddress, READ)).succeedsWithin(RELOAD_TIMEOUT);
  }

  @Test
  void keepsTheFormerFilesIfTheNewOnesNameAnotherRole() throws IOException {
    TlsFiles files = issueFiles("old", "node", Role.WORKER);
    List<Role> loadedRoles = new CopyOnWriteArrayList<>();
    Credentials initial = Credentials.readFiles(files, "test");
    issueFiles("old", "node", Role.BLOB);
    try (CredentialWatcher watcher =
        new CredentialWatcher(
            files, initial, loaded -> loadedRoles.add(loaded.getIdentity().role()))) {
      await().during(Duration.ofSeconds(3)).atMost(RELOAD_TIMEOUT).until(loadedRoles::isEmpty);
      issueFiles("old", "node", Role.WORKER);

      await().atMost(RELOAD_TIMEOUT).until(() -> !loadedRoles.isEmpty());
      assertThat(loadedRoles).containsExactly(Role.WORKER);
      assertThat(watcher.describeCertificate().getExpiring()).isFalse();
    }
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() throws IOException {
    TlsFiles files = issueFiles("old", "node", Role.WORKER);
    Files.copy(
        issueFiles("old", "other", Role.WORKER).keyFile(),
        files.keyFile(),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> Credentials.readFiles(files, "test"))
        .hasMessageContaining("key_file holds the key of another certificate");
  }

  @Test
  void warnsInTheLastThirtyDaysOfALongValidity() throws IOException {
    Credentials credentials = Credentials.readFiles(issueFiles("old", "node", Role.BLOB), "test");
    Instant expiry = credentials.getCertificateChain().get(0).getNotAfter().toInstant();

    assertThat(credentials.describeExpiry(expiry.minus(Duration.ofDays(31))).getExpiring())
        .isFalse();
    assertThat(credentials.describeExpiry(expiry.minus(Duration.ofDays(29))).getExpiring())
        .isTrue();
    assertThat(credentials.describeExpiry(expiry).getExpiresAtMs())
        .isEqualTo(expiry.toEpochMilli());
  }

  private TlsFiles issueFiles(String authorityName, String name, Role role) throws IOException {
    return CertificateAuthority.openOrCreate(directory.resolve(authorityName), "test")
        .issueCredentials(directory.resolve(name), name, role);
  }

  private Endpoint createEndpoint(TlsFiles files) {
    return network.createEndpoint(
        new ClusterConfig("test", LoopbackNetwork.PLAINTEXT.coordinators(), files));
  }
}
