package io.epochlog.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.tls.Role;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every connector that takes a secret, with logins that succeed and then fail. */
class SecretsIT {
  private static final String VARIABLE = "EPOCHLOG_TEST_SECRET";
  private static final String SECRET =
      Objects.requireNonNull(System.getenv(VARIABLE), "the build sets " + VARIABLE);
  private static final String MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule";
  private static final String LISTENER = "SASL_PLAINTEXT";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  /** Holds the files that are meant to contain the secret. */
  @TempDir Path privateDirectory;

  SecretsIT() throws IOException {}

  @Test
  void passwordReachesNoLogStatusOrStoredState() throws Exception {
    postgres.executeSql("CREATE ROLE loader SUPERUSER LOGIN PASSWORD '" + SECRET + "'");
    Map<String, String> settings =
        Map.of(
            "sasl.enabled.mechanisms",
            "PLAIN",
            "listener.name.sasl_plaintext.plain.sasl.jaas.config",
            MODULE + " required user_loader=\"" + SECRET + "\";");
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                privateDirectory,
                KafkaCluster.Options.createForTests(List.of(LISTENER), settings));
        KafkaTopic topic = new KafkaTopic(kafka, 1)) {
      writeKafkaPassword('"' + SECRET + '"');
      String job = formatJob(kafka, topic);
      assertRefused(job.replace("password_env: " + VARIABLE, "password: " + SECRET));
      assertRefused(job.replace("password_env: " + VARIABLE, "password_env: " + SECRET));
      assertRefused(job.replace(postgres.getUrl(), postgres.getUrl() + "?password=" + SECRET));
      assertRefused(job.replace("sasl.mechanism: PLAIN", "ssl.key.password: " + SECRET));
      for (String key :
          List.of("jdbc.password", "header.X-Api-Key", "s3.sse.key", "adls.sas-token.lake")) {
        assertRefused(job.replace("jdbc.user: loader", key + ": " + SECRET));
      }
      assertRefused(job.replace("warehouse: lake", "warehouse: s3a://key:" + SECRET + "@lake"));
      assertRefused(job.replace("password_env: " + VARIABLE, "password: [" + SECRET));

      assertThat(submitJob(job).exitCode()).isZero();
      topic.sendValues(0, List.of("{\"id\": 1}"));
      cluster.waitForJob(
          "a row in each sink",
          status -> status.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() == 1));
      assertStatusHasNoSecret();

      postgres.executeSql("ALTER ROLE loader PASSWORD 'changed'");
      writeKafkaPassword("unquoted " + SECRET);
      for (LocalNode worker : cluster.getCluster().getNodes(Role.WORKER)) {
        worker.stopProcess();
        worker.startProcess();
      }
      cluster.waitForJob(
          "a failed login of each connector",
          status ->
              status.getLastError().contains("sasl.jaas.config")
                  && status.getSinksList().stream()
                      .allMatch(sink -> sink.toString().contains("authentication failed")));
      assertStatusHasNoSecret();
    }
    cluster.getCluster().killNodes();
    assertThat(listFilesContaining(SECRET)).isEmpty();
    // The search can read both logs and replicated options.
    assertThat(listFilesContaining("authentication failed"))
        .anyMatch(name -> name.contains("worker-"));
    assertThat(listFilesContaining(VARIABLE)).anyMatch(name -> name.contains("coordinator-"));
  }

  private String formatJob(KafkaCluster kafka, KafkaTopic topic) {
    return """
        name: events
        parallelism: 2
        backlog_cap: 1GiB
        schema:
          key: [id]
          columns: [{name: id, type: int64}]
        source:
          type: kafka
          bootstrap_servers: "%1$s"
          topic: %2$s
          properties: {security.protocol: SASL_PLAINTEXT, sasl.mechanism: PLAIN}
          properties_file: client.properties
        sinks:
          - name: warehouse
            type: postgres
            url: "%3$s"
            user: loader
            password_env: %4$s
            table: events
          - name: lake
            type: iceberg
            uri: "%3$s"
            warehouse: lake
            table: lake.events
            commit_interval: 1s
            properties: {jdbc.user: loader}
            secrets_env: {jdbc.password: %4$s}
        """
        .formatted(
            kafka.getBootstrapServers(LISTENER), topic.getName(), postgres.getUrl(), VARIABLE);
  }

  private void writeKafkaPassword(String text) throws IOException {
    Files.writeString(
        privateDirectory.resolve("client.properties"),
        "sasl.jaas.config=%s required username=\"loader\" password=%s;".formatted(MODULE, text));
  }

  private TestCluster.CommandResult submitJob(String text) throws IOException {
    Path file = Files.writeString(privateDirectory.resolve("job.yaml"), text);
    TestCluster.CommandResult result = cluster.tryCommand("job", "submit", file.toString());
    assertThat(result.toString()).doesNotContain(SECRET);
    return result;
  }

  private void assertRefused(String text) throws IOException {
    assertThat(submitJob(text).exitCode()).as(text).isNotZero();
  }

  private void assertStatusHasNoSecret() {
    assertThat(cluster.tryCommand("status", "--json").toString())
        .contains("warehouse")
        .doesNotContain(SECRET);
    assertThat(cluster.getAdmin().getDetailedJobStatus(TestCluster.JOB_NAME).toString())
        .doesNotContain(SECRET);
  }

  private List<String> listFilesContaining(String text) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.getDirectory())) {
      if (Files.isRegularFile(file) && Files.readString(file, ISO_8859_1).contains(text)) {
        names.add(file.toString());
      }
    }
    return names;
  }
}
