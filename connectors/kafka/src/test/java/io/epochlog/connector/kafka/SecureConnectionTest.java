package io.epochlog.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Throwables;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** A broker with TLS and SASL. The build sets the variable {@code KAFKA_TEST_JAAS}. */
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
