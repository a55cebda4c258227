package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SchemaRegistryTest {
  private static final String SECRET_VARIABLE = "REGISTRY_TEST_SECRET";
  private static final String SECRET = System.getenv(SECRET_VARIABLE);
  private static final byte[] RECORD = SchemaRegistryServer.addHeader(1, new byte[] {2});

  @AutoClose private final SchemaRegistryServer registry = new SchemaRegistryServer(null);
  private final DecoderFixture fixture = createFixture(registry);

  SchemaRegistryTest() throws IOException {}

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void retriesWhileTheRegistryIsDownAndThenNeedsItNoLonger(SchemaRegistryServer.Fault fault) {
    registry.setFault(fault);
    assertThat(fixture.setOption("timeout", "500ms").decodeRecord(null, RECORD))
        .startsWith("unavailable: cannot fetch schema 1");
    registry.setFault(SchemaRegistryServer.Fault.NONE);
    assertThat(
            await()
                .until(
                    () -> fixture.decodeRecord(null, RECORD),
                    result -> !result.startsWith("unavailable")))
        .isEqualTo("INSERT 1");
    registry.setFault(fault);
    assertThat(fixture.decodeRecord(null, RECORD)).isEqualTo("INSERT 1");
  }

  @Test
  void readsAnIdInTheContextOfTheTopicsSubject() {
    registry.registerInContext(
        ":.team:events-value",
        1,
        """
        {"type": "record", "name": "Event", "fields": [{"name": "id", "type": "Id"}]}""",
        "Id",
        """
        {"type": "enum", "name": "Id", "symbols": ["x", "y", "7"]}""");
    byte[] record = SchemaRegistryServer.addHeader(1, new byte[] {4});

    assertThat(fixture.setOption("topic", "other").decodeRecord(null, record))
        .isEqualTo("INSERT 2");
    assertThat(
            new DecoderFixture("id string")
                .setRegistry("avro", registry)
                .setOption("topic", "events")
                .decodeRecord(null, record))
        .isEqualTo("INSERT 7");
  }

  @Test
  void rejectsAnIdOnlyIfEveryInstanceRepeatedlyLacksIt() throws IOException {
    try (SchemaRegistryServer lagging = new SchemaRegistryServer(null)) {
      assertThat(fixture.setRegistry("avro", lagging).decodeRecord(null, RECORD))
          .startsWith("rejected: the schema registry does not have schema 1");
      assertThat(lagging.getRequestCount()).isEqualTo(3);
      String[] urls = {registry.getUrl(), lagging.getUrl()};
      assertThat(
              fixture.setOption("schema_registry.url", urls[1], urls[0]).decodeRecord(null, RECORD))
          .isEqualTo("INSERT 1");
      registry.setFault(SchemaRegistryServer.Fault.UNAVAILABLE);
      assertThat(fixture.setOption("schema_registry.url", urls).decodeRecord(null, RECORD))
          .startsWith("unavailable");
    }
  }

  @Test
  void authenticatesWithAPasswordOrAToken() {
    registry.requireAuthorization("Bearer " + SECRET);
    assertThat(fixture.decodeRecord(null, RECORD)).contains("unavailable", "check the credentials");
    assertThat(
            fixture
                .setOption("secrets_env.schema_registry_token", SECRET_VARIABLE)
                .decodeRecord(null, RECORD))
        .isEqualTo("INSERT 1");
    registry.requireAuthorization(
        "Basic " + Base64.getEncoder().encodeToString(("loader:" + SECRET).getBytes(UTF_8)));
    fixture
        .setOption("secrets_env.schema_registry_token")
        .setOption("schema_registry.user", "loader")
        .setOption("secrets_env.schema_registry_password", SECRET_VARIABLE);
    assertThat(fixture.decodeRecord(null, RECORD)).isEqualTo("INSERT 1");
    fixture.setOption(
        "schema_registry.url", registry.getUrl().replace("//", "//loader:" + SECRET + "@"));
    assertThatThrownBy(fixture::createFormat)
        .hasMessageContaining("without credentials")
        .hasMessageNotContaining(SECRET);
  }

  @Test
  void verifiesTheServerAndPresentsAClientCertificate(@TempDir Path directory) throws Exception {
    String keystore = directory.resolve("identity.p12").toString();
    String authority = directory.resolve("ca.pem").toString();
    runKeytool(
        keystore,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-dname",
        "CN=localhost",
        "-ext",
        "san=dns:localhost");
    runKeytool(keystore, "-exportcert", "-rfc", "-file", authority);
    SecretVariable password =
        ConnectorOptions.create("kafka", directory)
            .withOption("password_env", SECRET_VARIABLE)
            .findSecretVariable("password_env")
            .orElseThrow();
    RegistryOptions identity =
        new RegistryOptions(
            List.of(),
            null,
            null,
            null,
            Path.of(authority),
            Path.of(keystore),
            password,
            Duration.ZERO);
    try (SchemaRegistryServer secure = new SchemaRegistryServer(identity.createTlsContext())) {
      DecoderFixture client =
          createFixture(secure)
              .setOption("schema_registry.keystore_file", keystore)
              .setOption("secrets_env.schema_registry_keystore_password", SECRET_VARIABLE);
      assertThat(client.decodeRecord(null, RECORD)).contains("unavailable", "certification path");
      assertThat(client.setOption("schema_registry.ca_file", authority).decodeRecord(null, RECORD))
          .isEqualTo("INSERT 1");
    }
  }

  private static DecoderFixture createFixture(SchemaRegistryServer server) {
    server.registerSchema("events", "AVRO", "\"long\"");
    return new DecoderFixture("id int64 $value").setRegistry("avro", server);
  }

  private static void runKeytool(String keystore, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/keytool",
                "-keystore",
                keystore,
                "-storepass",
                SECRET));
    Collections.addAll(command, arguments);
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
