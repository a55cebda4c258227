package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.ValkeyServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

class ServerFaultTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");

  @Test
  void writesNothingIfLaterKeyIsNoHash() throws Exception {
    assertAtomicFailure(
        client -> client.set("card:b", "text"),
        REJECTED,
        "WRONGTYPE",
        client -> client.del("card:b"));
  }

  @Test
  void writesNothingIfLaterFieldIsNoNumber() throws Exception {
    assertAtomicFailure(
        client -> client.hset("card:b", "v0", "0x10"),
        REJECTED,
        "field v0",
        client -> client.del("card:b"));
  }

  @Test
  void writesNothingIfLaterKeyIsReadOnly() throws Exception {
    assertAtomicFailure(
        client -> client.aclSetUser("default", "resetkeys", "~epochlog:*", "~card:a", "%R~card:b"),
        REJECTED,
        "NOPERM",
        client -> client.aclSetUser("default", "allkeys"));
  }

  @Test
  void writesNothingIfThePermissionsExcludeSingleKeys() throws Exception {
    SinkDriver driver = openSumDriver().addRow(0, "a", 1).addRow(0, "z", 2).addRow(0, "b", 3);
    Jedis client = openClient();
    client.aclSetUser("default", "resetkeys", "~epochlog:*", "~card:[^z]*", "%R~*");
    assertFailure(REJECTED, "NOPERM", driver::commitRows);
    assertThat(client.keys("card:*")).isEmpty();
    client.aclSetUser("default", "allkeys");

    SinkDriver next = openSumDriver();
    assertThat(next.getCommittedRowCount()).isZero();
    next.addRow(0, "a", 1).addRow(0, "z", 2).addRow(0, "b", 3).commitRows();

    assertThat(List.of("a", "z", "b"))
        .map(key -> client.hget("card:" + key, "v0"))
        .containsExactly("1", "2", "3");
  }

  @Test
  void refusesCommitAfterTheProgressHasReturnedToAnEarlierState() throws Exception {
    Jedis client = openClient();
    SinkDriver driver = openSumDriver();
    String progressKey = client.keys("epochlog:*progress*").iterator().next();
    Map<String, String> earlier = client.hgetAll(progressKey);
    driver.addRow(0, "a", 1).commitRows();
    client.hset(progressKey, earlier);
    assertFailure(
        SinkException.Kind.FENCED, "writes were lost", driver.addRow(1, "b", 1)::commitRows);
    assertThat(client.exists("card:b")).isFalse();
  }

  @Test
  void confirmsNothingOnceTheUrlLeadsToAnotherServer() throws Exception {
    try (ValkeyServer promoted = new ValkeyServer(product, directory.resolve("promoted"));
        BlackHoleProxy endpoint = new BlackHoleProxy(server.getPort())) {
      ConnectorOptions options =
          createUpsertOptions().withOption("url", "redis://127.0.0.1:" + endpoint.getPort());
      SinkConnection connection = openDriver(options, SCHEMA).getConnection();
      assertThat(connection.readClaimedProgress()).isNotEmpty();
      assertThat(connection.hasUnreachableHost()).isFalse();

      endpoint.redirectConnections(promoted.getPort());

      assertThat(connection.readClaimedProgress()).isEmpty();
    }
  }

  @Test
  void namesTheClientLimitOfTheServer() {
    openClient().configSet("maxclients", "1");

    assertFailure(RETRYABLE, "max number of clients", this::openSumDriver);
  }

  @Test
  void refusesASentinel() throws Exception {
    try (ValkeyServer sentinel =
        ValkeyServer.startSentinel(product, directory.resolve("sentinel"))) {
      assertFailure(
          REJECTED,
          "is a Sentinel",
          () -> openDriver(createUpsertOptions().withOption("url", sentinel.getUrl()), SCHEMA));
    }
  }

  @Test
  void reportsAUrlThatRefusesNewConnections() throws Exception {
    SinkConnection connection = openDriver(createUpsertOptions(), SCHEMA).getConnection();
    Jedis client = openClient();

    client.configSet("maxclients", "1");
    assertThat(connection.readClaimedProgress()).isNotEmpty();
    assertThat(connection.hasUnreachableHost()).isTrue();

    client.configSet("maxclients", "100");
    assertThat(connection.readClaimedProgress()).isNotEmpty();
    assertThat(connection.hasUnreachableHost()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void stopsAtASumThatAnotherClientHasDeletedOrExpired(FeatureLevel firstLevel) throws Exception {
    SinkDriver driver = openDriver(createGroupedOptions(SUM).withFeatureLevel(firstLevel), SCHEMA);
    driver.addRow(0, "a", 1).addRow(0, "b", 1).addRow(0, "c", 1).commitRows();
    Jedis client = openClient();
    client.del("card:a");
    client.pexpireAt("card:b", 1);

    driver.addRow(0, "c", 2).addRow(0, "a", 2).addRow(0, "b", 2);
    assertFailure(REJECTED, "HKEYS epochlog:missing-keys:1:card:", driver::commitRows);
    assertThat(client.hkeys("epochlog:missing-keys:1:card:"))
        .containsExactlyInAnyOrder("card:a", "card:b");

    client.hset("card:a", "v0", "1");
    if (firstLevel == FeatureLevel.V0_5) {
      client.hdel("epochlog:keys:1:card:", "card:b");
    } else {
      client.hset("epochlog:deleted-keys:1:card:", "card:b", "1");
    }
    openSumDriver().addRow(0, "c", 2).addRow(0, "a", 2).addRow(0, "b", 2).commitRows();
    assertThat(List.of("a", "b", "c"))
        .map(key -> client.hget("card:" + key, "v0"))
        .containsExactly("3", "2", "3");
  }

  @Test
  void stopsAtADeletedSumWhoseHashAnotherWriterHasCreatedAgain() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 1).commitRows();
    Jedis client = openClient();
    client.del("card:a");
    client.hset("card:a", "owner", "other");

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "a", 2)::commitRows);
    assertThat(client.hget("card:a", "v0")).isNull();
  }

  @Test
  void stopsAtADeletedSumThatItHasContinuedFromAnUnlistedHash() throws Exception {
    openClient().hset("card:a", "v0", "1");
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 1).commitRows();
    openClient().del("card:a");

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "a", 2)::commitRows);
  }

  @ParameterizedTest
  @CsvSource({"DELETE, V0_5", "INSERT, V0_5", "DELETE, V0_6", "INSERT, V0_6"})
  void continuesAKeyThatAnotherSinkHasEmptied(Operation operation, FeatureLevel level)
      throws Exception {
    SinkDriver sums = openDriver(createGroupedOptions(SUM).withFeatureLevel(level), SCHEMA);
    sums.addRow(0, "a", 1).commitRows();
    claimVnodes(
            new SinkDriver(
                new ValkeySinkFactory().createSink(createUpsertOptions(), SCHEMA),
                SCHEMA,
                new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES)))
        .addChange(operation, 0, "a", null)
        .commitRows();
    assertThat(openClient().keys("epochlog:keys:*")).isEmpty();

    sums.addRow(0, "a", 2).commitRows();

    assertThat(openClient().hget("card:a", "v0")).isEqualTo("2");
  }

  @Test
  void stopsAtASumThatAnotherClientHasRestored() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 1).addRow(0, "a", 1).commitRows();
    Jedis client = openClient();
    client.hset("card:a", "v0", "1");

    ExpectedFailure.assertFailsWith(
        "the sum of 1, 1 and 2 is 3",
        () -> {
          try {
            driver.addRow(0, "a", 2).commitRows();
          } catch (SinkException stop) {
            assertThat(stop.getKind()).isEqualTo(REJECTED);
            return;
          }
          String sum = client.hget("card:a", "v0");
          assertThat(sum).withFailMessage("the sum of 1, 1 and 2 is %s", sum).isEqualTo("4");
        });
  }

  /** The hash then differs from the sink's last write, as it does after a restore. */
  @Test
  void continuesASumThatASinkOfAnEarlierLevelHasChanged() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 2).commitRows();
    ConnectorOptions earlier = createGroupedOptions(SUM).withFeatureLevel(FeatureLevel.V0_5);
    claimVnodes(
            new SinkDriver(
                new ValkeySinkFactory().createSink(earlier, SCHEMA),
                SCHEMA,
                new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES)))
        .addRow(0, "a", -1)
        .commitRows();

    driver.addRow(0, "a", 2).commitRows();

    assertThat(openClient().hget("card:a", "v0")).isEqualTo("3");
  }

  @Test
  void continuesASumThatAnOperatorHasCorrected() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 2).commitRows();
    Jedis client = openClient();
    client.hset("card:a", "v0", "1");

    driver.addRow(0, "a", 2).commitRows();

    assertThat(client.hget("card:a", "v0")).isEqualTo("3");
  }

  @Test
  void writesNothingIfMemoryIsFull() throws Exception {
    assertAtomicFailure(
        client -> client.configSet("maxmemory", "1"),
        RETRYABLE,
        "OOM",
        client -> client.configSet("maxmemory", "0"));
  }

  @Test
  void keepsProgressEqualToRowsIfMemoryFillsDuringCommit() throws Exception {
    Schema schema = createSchema("string");
    SinkDriver driver = openDriver(createUpsertOptions(), schema);
    Jedis client = openClient();
    client.configSet("maxmemory", "8mb");
    for (int row = 0; row < 3000; row++) {
      driver.addRow(row % VNODES.end(), "k" + row, "x".repeat(5000));
    }
    assertFailure(RETRYABLE, "OOM", driver::commitRows);
    client.configSet("maxmemory", "0");
    assertThat(openDriver(createUpsertOptions(), schema).getCommittedRowCount())
        .isPositive()
        .isEqualTo(client.keys("card:*").size());
  }

  @ParameterizedTest
  @CsvSource({"appendonly, no", "maxmemory-policy, allkeys-lru"})
  void refusesServerThatCanLoseKeys(String setting, String value) throws Exception {
    SinkDriver running = openSumDriver();
    openClient().configSet(setting, value);
    assertFailure(REJECTED, setting, this::openSumDriver);
    assertFailure(REJECTED, setting, running.getConnection()::identifyStore);
  }

  @Test
  void retriesWhileTheServerLoadsItsFile() throws Exception {
    try (ValkeyServer loading =
            new ValkeyServer(
                product, directory.resolve("loading"), "--enable-debug-command", "yes");
        Jedis client = loading.openClient();
        Jedis loader = loading.openClient()) {
      try (Pipeline pipeline = client.pipelined()) {
        IntStream.range(0, 100_000).forEach(index -> pipeline.set("other:" + index, ""));
      }
      // The server answers other clients after every 1,024 commands, and needs 100 s for all.
      client.configSet("key-load-delay", "1000");
      loader.getConnection().sendCommand(() -> "DEBUG".getBytes(UTF_8), "LOADAOF");
      loader.getConnection().getMany(0);
      await().atMost(Duration.ofSeconds(50)).until(() -> client.info().contains("\nloading:1"));

      assertFailure(
          RETRYABLE,
          "is loading",
          () -> openDriver(createUpsertOptions().withOption("url", loading.getUrl()), SCHEMA));
    }
  }

  @Test
  void raisesTimelineEvenIfRestartLosesThePreviousIncrement() throws Exception {
    StoreIdentity previous = openSumDriver().getConnection().identifyStore();
    AutoCloseable restorePoint = server.createRestorePoint();
    for (int restart = 0; restart < 2; restart++) {
      assertThat(openSumDriver().getConnection().identifyStore()).isEqualTo(previous);
      restorePoint.close();
      StoreIdentity next = openSumDriver().getConnection().identifyStore();
      assertThat(next.timeline()).isGreaterThan(previous.timeline());
      previous = next;
    }
  }

  @Test
  void authenticatesWithPasswordFile() throws Exception {
    openClient()
        .aclSetUser(
            "loader",
            "on",
            ">secret",
            "~card:*",
            "~epochlog:*",
            "+@hash",
            "+@scripting",
            "+@transaction",
            "+@connection",
            "+del",
            "+unlink",
            "+scan",
            "+info",
            "+time");
    Path file = Files.writeString(directory.resolve("password"), "outdated\n");
    ConnectorOptions options =
        createUpsertOptions()
            .withOption("user", "loader")
            .withOption("password_file", file.toString());
    FakeCatalog.FakeJob job = new FakeCatalog().submitJob(SCHEMA, "split").addSink(options);
    assertFailure(RETRYABLE, "WRONGPASS", () -> claimVnodes(job.createDriver(0)));
    Files.writeString(file, "secret\n");
    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "a", 1).commitRows();
    assertThat(driver.getConnection().identifyStore().timeline()).isPositive();
    assertThat(openClient().hget("card:a", "v0")).isEqualTo("1");
  }

  @Test
  void verifiesCertificateAndHostName() throws Exception {
    String key = directory.resolve("key.pem").toString();
    String certificate = directory.resolve("certificate.pem").toString();
    assertThat(
            new ProcessBuilder(
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "rsa:2048",
                    "-nodes",
                    "-subj",
                    "/CN=test",
                    "-addext",
                    "subjectAltName=IP:127.0.0.1",
                    "-keyout",
                    key,
                    "-out",
                    certificate)
                .start()
                .waitFor())
        .isZero();
    int port = LocalPorts.findFreeRange(1);
    try (ValkeyServer secured =
            new ValkeyServer(
                product,
                directory.resolve("tls"),
                "--tls-port",
                Integer.toString(port),
                "--tls-cert-file",
                certificate,
                "--tls-key-file",
                key,
                "--tls-auth-clients",
                "no");
        Jedis client = secured.openClient()) {
      ConnectorOptions untrusting =
          createUpsertOptions().withOption("url", "rediss://127.0.0.1:" + port + "/2");
      ConnectorOptions trusting = untrusting.withOption("ca_file", certificate);
      assertFailure(RETRYABLE, "certification path", () -> openDriver(untrusting, SCHEMA));
      assertFailure(
          RETRYABLE,
          "No name matching",
          () -> openDriver(trusting.withOption("url", "rediss://localhost:" + port), SCHEMA));
      openDriver(trusting, SCHEMA).addRow(0, "a", 1).commitRows();
      client.select(2);
      assertThat(client.hget("card:a", "v0")).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "mode, append, GROUP BY",
    "url, redis://:secret@localhost, password_env",
    "key_prefix, epochlog:x, reserved",
    "ca_file, ca.pem, rediss://"
  })
  void refusesInvalidOption(String key, String value, String message) {
    assertThatThrownBy(
            () ->
                new ValkeySinkFactory()
                    .createSink(createUpsertOptions().withOption(key, value), SCHEMA))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("secret");
  }

  private SinkDriver openSumDriver() throws SinkException {
    return openDriver(createGroupedOptions(SUM), SCHEMA);
  }

  private void assertAtomicFailure(
      Consumer<Jedis> fault, SinkException.Kind kind, String message, Consumer<Jedis> repair)
      throws SinkException {
    Jedis client = openClient();
    SinkDriver driver = openSumDriver().addRow(0, "a", 1).addRow(0, "b", 2);
    fault.accept(client);
    assertFailure(kind, message, driver::commitRows);
    repair.accept(client);
    assertThat(client.exists("card:a")).isFalse();
    SinkDriver next = openSumDriver();
    assertThat(next.getCommittedRowCount()).isZero();
    next.addRow(0, "a", 1).addRow(0, "b", 2).commitRows();
    assertThat(client.hget("card:a", "v0")).isEqualTo("1");
    assertThat(next.getConnection().readSequenceSum()).hasValue(2);
  }
}
