package io.epochlog.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Real Kafka Connect and Apicurio Registry processes, which end with their {@link KafkaCluster}.
 */
final class KafkaConnect {
  private static final Path BUILD_DIRECTORY = Path.of("kafka-connect/target").toAbsolutePath();
  private static final List<String> JVM_OPTIONS =
      List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private final KafkaCluster kafka;
  private final int registryPort = LocalPorts.findFreeRange(1);

  /** Starts the registry, and waits until it has bound its port. */
  KafkaConnect(KafkaCluster kafka) throws IOException {
    this.kafka = kafka;
    Path jar =
        MoreFiles.listFiles(BUILD_DIRECTORY.resolve("registry")).stream()
            .filter(Files::isRegularFile)
            .findFirst()
            .orElseThrow();
    kafka.startJvm(
        "registry",
        JVM_OPTIONS,
        List.of(
            "-Dquarkus.http.host=" + LocalPorts.HOST,
            "-Dquarkus.http.port=" + registryPort,
            "-Dquarkus.log.console.stderr=true",
            "-jar",
            jar.toString()));
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> assertThat(kafka.readLog("registry")).contains("Listening on"));
  }

  /** Returns the root of the registry's Confluent-compatible API. */
  String getRegistryUrl() {
    return getApiUrl("ccompat/v6");
  }

  /** Returns a connector's settings for Avro in Confluent's wire format. */
  String formatAvroSettings() {
    return formatConverters(
        """
        =io.apicurio.registry.utils.converter.AvroConverter
        .apicurio.registry.url=%s
        .apicurio.registry.auto-register=true
        .apicurio.registry.as-confluent=true
        .apicurio.registry.use-id=contentId
        .apicurio.registry.headers.enabled=false
        """
            .formatted(getApiUrl("registry/v2")));
  }

  static String formatJsonSettings(boolean hasSchemas) {
    return formatConverters(
        "=org.apache.kafka.connect.json.JsonConverter\n.schemas.enable=" + hasSchemas);
  }

  /** Starts a standalone worker. Each of {@code connectors} is the text of a properties file. */
  void startWorker(Path directory, List<String> connectors) throws IOException {
    String worker =
        """
        bootstrap.servers=%s
        listeners=http://%s
        offset.storage.file.filename=%s
        plugin.discovery=service_load
        """
            .formatted(
                kafka.getBootstrapServers(KafkaCluster.PLAINTEXT),
                LocalPorts.findFreeAddress(),
                directory.resolve("connect.offsets"));
    List<String> command =
        new ArrayList<>(
            List.of(
                "-cp",
                Files.readString(BUILD_DIRECTORY.resolve("classpath")),
                "org.apache.kafka.connect.cli.ConnectStandalone"));
    for (String text : Iterables.concat(List.of(worker + formatJsonSettings(true)), connectors)) {
      command.add(
          Files.writeString(Files.createTempFile(directory, "connect", ".properties"), text)
              .toString());
    }
    kafka.startJvm("connect", JVM_OPTIONS, command);
  }

  private String getApiUrl(String api) {
    return "http://%s:%d/apis/%s".formatted(LocalPorts.HOST, registryPort, api);
  }

  private static String formatConverters(String suffixes) {
    return suffixes
        .lines()
        .map(suffix -> "key.converter" + suffix + "\nvalue.converter" + suffix + "\n")
        .collect(joining());
  }
}
