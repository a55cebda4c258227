package io.epochlog.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Throwables;
import io.epochlog.client.connector.MemoryReservation;
import io.epochlog.client.connector.Source;
import io.epochlog.connector.kafka.common.ClientSettings;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** A broker with TLS and SASL. The build sets the variable {@code KAFKA_TEST_JAAS}. */
@Tag("server")
class SecureConnectionTest {
  private static final String SECRET = "hunter2secret";
  private static final String MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule";
  private static final Schema SCHEMA =
      new Schema(List.of(new Column("id", ColumnType.INT64)), List.of("id"));

  @TempDir static Path directory;
  private static KafkaCluster cluster;
  private static KafkaTopic topic;

  private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();

  @BeforeAll
  static void startBroker() throws Exception {
    runKeytool("-genkeypair -keyalg EC -dname CN=broker -ext san=ip:127.0.0.1");
    runKeytool("-exportcert -rfc -file ca.pem");
    Map<String, String> settings =
        Map.of(
            "ssl.keystore.location",
            directory.resolve("broker.p12").toString(),
            "ssl.keystore.password",
            "changeit",
            "sasl.enabled.mechanisms",
            "PLAIN",
            "listener.name.sasl_ssl.plain.sasl.jaas.config",
            MODULE + " required user_loader=\"" + SECRET + "\";");
    cluster =
        KafkaCluster.startNew(
            directory, KafkaCluster.Options.createForTests(List.of("SASL_SSL"), settings));
    topic = new KafkaTopic(cluster, 1);
    topic.sendValues(0, List.of("{\"id\": 1}"));
  }

  @AfterAll
  static void stopBroker() {
    topic.close();
    cluster.close();
  }

  @BeforeEach
  void recordLog() {
    log.start();
    rootLogger.addAppender(log);
    rootLogger.setLevel(Level.DEBUG);
  }

  @AfterEach
  void assertLogHasNoSecret() {
    rootLogger.setLevel(Level.WARN);
    rootLogger.detachAppender(log);
    synchronized (log) {
      for (ILoggingEvent event : log.list) {
        assertThat(
                event.getFormattedMessage()
                    + ThrowableProxyUtil.asString(event.getThrowableProxy()))
            .doesNotContain(SECRET);
      }
    }
  }

  @Test
  void readsWithASecretFromTheEnvironment() throws Exception {
    assertReadsWithoutStoringSecret(
        createSetup().setOption("properties_env.sasl.jaas.config", "KAFKA_TEST_JAAS"));
  }

  @Test
  void readsWithAPropertiesFileThatCannotWeakenTheGuarantees() throws Exception {
    SourceSetup setup =
        createSetupWithFile(
            formatJaas('"' + SECRET + '"') + "\ngroup.id=old\nauto.offset.reset=latest\n");

    assertReadsWithoutStoringSecret(setup);
    assertThat(ClientSettings.parse(setup.resolveOptions()).loadProperties())
        .containsEntry("auto.offset.reset", "none")
        .doesNotContainKey("group.id");
  }

  @Test
  void failuresNameTheCauseAndNoSecret() throws Exception {
    assertRefused(createSetupWithFile(formatJaas("\"not" + SECRET + '"')), "Authentication failed");
    assertRefused(createSetupWithFile(formatJaas("two " + SECRET)), "sasl.jaas.config");
    assertRefused(createSetup(), "sasl.jaas.config");
    assertRefused(createSetup().setOption("properties_file", "absent"), "properties_file");
    assertRefused(
        createSetup().setOption("properties_env.sasl.jaas.config", "EPOCHLOG_ABSENT"), "not set");
    assertRefused(
        createSetupWithFile(formatJaas('"' + SECRET + '"'))
            .setOption("properties.ssl.truststore.type", "JKS"),
        "cannot read topic");
  }

  @Test
  void refusesSecretsAndManagedPropertiesInTheJobFile() {
    assertRefused(createSetup().setOption("properties.sasl.jaas.config", SECRET), "properties_env");
    assertRefused(createSetup().setOption("properties.ssl.key.password", SECRET), "properties_env");
    assertRefused(
        createSetup().setOption("properties_env.sasl.jaas.config", formatJaas(SECRET)), "the name");
    assertRefused(
        createSetup().setOption("properties.isolation.level", "read_uncommitted"), "manages");
    assertRefused(
        createSetup().setOption("properties.sasl.mechanisms", "PLAIN"), "sasl.mechanism\"");
  }

  @Test
  void refusesSecretsInPropertiesThatAreNotPasswords() {
    String urlKey = "properties.sasl.oauthbearer.token.endpoint.url";
    assertRefused(
        createSetup().setOption(urlKey, "https://id:" + SECRET + "@idp.invalid/token"),
        "properties_env");
    assertRefused(
        createSetup().setOption(urlKey, "https://idp.invalid/token?key=" + SECRET),
        "properties_env");
    assertRefused(
        createSetup().setOption("properties.sasl.mechanism", formatJaas(SECRET)), "properties_env");
  }

  @Test
  void invalidValueFromTheEnvironmentIsNotQuoted() {
    assertRefused(
        createSetup().setOption("properties_env.retry.backoff.ms", "KAFKA_TEST_JAAS"),
        "the value of the property retry.backoff.ms is invalid");
  }

  @Test
  void rejectedRecordsLeaveNoKeyValueOrHeaderInErrorsOrLogs() throws Exception {
    List<String> texts =
        List.of(
            SECRET, "{\"id\": \"" + SECRET + "\"}", "{\"id\": " + SECRET + "}", '"' + SECRET + '"');
    try (KafkaTopic rejected = new KafkaTopic(cluster, 2 * texts.size())) {
      List<ProducerRecord<String, String>> records = new ArrayList<>();
      for (String text : texts) {
        records.add(rejected.createRecord(records.size(), SECRET, text));
        records.add(rejected.createRecord(records.size(), text, null));
      }
      records.forEach(record -> record.headers().add(SECRET, SECRET.getBytes(UTF_8)));
      rejected.sendRecords(records);
      Source source =
          new SourceSetup(rejected).setOption("tombstones", "delete").createSource(SCHEMA);

      try (SourceDriver driver = SourceSetup.openReader(source, SCHEMA)) {
        driver.pollUntil(
            "all errors", 99, () -> driver.getReader().getErrors().size() == records.size());
        assertThat(driver.getReader().getErrors().toString()).doesNotContain(SECRET);
      }
    }
  }

  /** The selector must resume a response that waited for memory in the TLS layer's buffer. */
  @Test
  void readsOverTlsAfterWaitingForMemory() throws Exception {
    try (KafkaTopic large = new KafkaTopic(cluster, 2)) {
      large.sendRecords(
          IntStream.range(0, 200)
              .mapToObj(id -> large.createRecord(id % 2, null, "{\"id\": 1}" + " ".repeat(9000)))
              .toList(),
          Map.of("compression.type", "none"));
      Source source =
          createSetup()
              .setOption("topic", large.getName())
              .setOption("properties_env.sasl.jaas.config", "KAFKA_TEST_JAAS")
              .createSource(SCHEMA);
      ExclusiveAccount account = new ExclusiveAccount();
      source.setMemoryAccount(account);

      try (SourceDriver driver = SourceSetup.openReader(source, SCHEMA)) {
        try (MemoryReservation _ = account.reserveBytes(1)) {
          driver.pollUntil("two waiting requests", 200, () -> account.getRequestCount() == 3);
          assertThat(driver.getLongs(0)).isEmpty();
        }
        assertThat(driver.pollRows(200).getLongs(0)).hasSize(200);
      }
    }
  }

  private static void assertReadsWithoutStoringSecret(SourceSetup setup) throws IOException {
    assertThat(setup.resolveOptions().toSpec().toString()).doesNotContain(SECRET);
    try (SourceDriver driver = SourceSetup.openReader(setup.createSource(SCHEMA), SCHEMA)) {
      assertThat(driver.pollRows(1).getLongs(0)).containsExactly(1L);
    }
  }

  private static void assertRefused(SourceSetup setup, String expectedText) {
    assertThatThrownBy(setup::resolveOptions)
        .hasMessageContaining(expectedText)
        .extracting(Throwables::getStackTraceAsString)
        .asString()
        .doesNotContain(SECRET);
  }

  private static SourceSetup createSetup() {
    return new SourceSetup(directory, cluster.getBootstrapServers("SASL_SSL"), topic.getName())
        .setOption("properties.security.protocol", "SASL_SSL")
        .setOption("properties.sasl.mechanism", "PLAIN")
        .setOption("properties.ssl.truststore.type", "PEM")
        .setOption("properties.ssl.truststore.location", "ca.pem");
  }

  private static SourceSetup createSetupWithFile(String text) throws IOException {
    Files.writeString(directory.resolve("client.properties"), text);
    return createSetup().setOption("properties_file", "client.properties");
  }

  private static String formatJaas(String password) {
    return "sasl.jaas.config="
        + MODULE
        + " required username=\"loader\" password="
        + password
        + ";";
  }

  private static void runKeytool(String arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of((arguments + " -keystore broker.p12 -storepass changeit").split(" ")));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }
}
