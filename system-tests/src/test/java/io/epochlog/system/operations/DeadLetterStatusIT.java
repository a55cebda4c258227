package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Dead letters of a real source and a real sink, in the status and the metrics. */
class DeadLetterStatusIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  DeadLetterStatusIT() throws IOException {}

  @Test
  void countsEachLetterOnceAcrossARescale() throws Exception {
    postgres.executeSql(
        """
        CREATE ROLE loader LOGIN PASSWORD 'secret';
        GRANT ALL ON SCHEMA public TO loader;
        CREATE TABLE payments (amount bigint CHECK (amount > 0));
        ALTER TABLE payments OWNER TO loader
        """);
    Files.writeString(cluster.getDirectory().resolve("password"), "secret\n");
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                cluster.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, 2);
        KafkaTopic letters = new KafkaTopic(kafka, 1)) {
      cluster.submitJob(
          """
          name: events
          parallelism: 2
          backlog_cap: 4MiB
          schema: {key: [amount], columns: [{name: amount, type: int64}]}
          source: {type: kafka, bootstrap_servers: "%s", topic: %s, dead_letter_topic: %s}
          sinks:
            - {name: warehouse, type: postgres, url: "%s", table: payments, user: loader,
               password_file: password, dead_letter_table: letters}
          """
              .formatted(
                  topic.getServers(), topic.getName(), letters.getName(), postgres.getUrl()));
      sendPayments(topic);
      waitForLetters(4, 2);
      cluster.runCommand("job", "rescale", "events", "--parallelism", "1");
      sendPayments(topic);
      waitForLetters(8, 4);

      assertThat(cluster.tryCommand("status").toString())
          .containsPattern("the source has written 8 dead letters.*unknown field")
          .containsPattern("sink warehouse has written 4 dead letters.*payments_amount_check");
      assertThat(cluster.tryCommand("status", "--json").toString())
          .contains("\"dead_letter_count\":8", "\"dead_letter_count\":4")
          .doesNotContain("\"certificate_expires_at_ms\":null");
      assertThat(fetchMetrics())
          .contains("epochlog_job_dead_letters_total{job_name=\"events\"} 8")
          .contains("epochlog_sink_dead_letters_total{job_name=\"events\",sink=\"warehouse\"} 4");
    }
  }

  /** Each partition gets two records that the source rejects, and one that the sink rejects. */
  private static void sendPayments(KafkaTopic topic) throws Exception {
    for (int partition : List.of(0, 1)) {
      topic.sendRecords(
          Stream.of("1", "-1", "2, \"channel\": \"web\"", "3, \"channel\": \"web\"")
              .map(fields -> topic.createRecord(partition, null, "{\"amount\": " + fields + "}"))
              .toList());
    }
  }

  private void waitForLetters(int sourceCount, int sinkCount) {
    cluster.waitForJob(
        "the dead letters",
        job ->
            job.getDeadLetters().getCount() == sourceCount
                && job.getSinks(0).getDeadLetters().getCount() == sinkCount);
  }

  private String fetchMetrics() throws IOException {
    String leader = cluster.getAdmin().getStatus().getLeader();
    String address = cluster.getCluster().getNode(leader).readConfig().httpAddress();
    return Resources.toString(
        URI.create("http://" + address + "/metrics").toURL(), StandardCharsets.UTF_8);
  }
}
