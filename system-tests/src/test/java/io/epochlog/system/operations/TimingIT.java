package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.system.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code status JOB --timing} on real nodes. */
class TimingIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @Test
  void namesTheShardAndTheStageThatAreLate() throws Exception {
    cluster.submitJob(
        """
        name: events
        parallelism: 4
        backlog_cap: 1GiB
        source: {type: generator, rows_per_second: 2000}
        sinks: [{name: local, type: digest, url: ["%s", "%s"]}]
        """
            .formatted(getShardUrl(0), getShardUrl(1)));
    waitUntilShown(job -> listStages(job.at("/sinks/0/shards/1")).contains("sink_commit"));

    try (Connection lock = DriverManager.getConnection(getShardUrl(1));
        Statement statement = lock.createStatement()) {
      statement.execute("BEGIN IMMEDIATE");
      JsonNode sink =
          waitUntilShown(job -> job.at("/sinks/0/shards/1/lag_ms").asLong() > 5000).at("/sinks/0");
      assertThat(sink.at("/shards/0/lag_ms").asLong())
          .isLessThan(sink.at("/shards/1/lag_ms").asLong());
      assertThat(listStages(sink)).contains("log_read", "sink_write", "sink_commit");
      assertThat(cluster.runCommand("status", "events", "--timing"))
          .contains(
              "barrier_delay", "segment_upload", "writer_report", "last_report", "epoch_commit")
          .containsPattern("loop_delay +[0-9]")
          .containsPattern("log_read +[0-9,]+ +[0-9.,]+ +[0-9.,]+ +worker-[01] ")
          .containsPattern("SHARD.*\n +1 .*\n +0 ");
    }

    assertThat(cluster.runCommand("status", "events", "--json")).doesNotContain("stages");
    assertThat(cluster.tryCommand("status", "event").errors()).contains("events");
    assertThat(cluster.tryCommand("status", "--timing").errors()).contains("needs a job");
  }

  private String getShardUrl(int index) {
    return "jdbc:sqlite:" + cluster.getDirectory().resolve("shard-" + index + ".db");
  }

  private JsonNode waitUntilShown(Predicate<JsonNode> condition) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                JsonMapper.shared()
                    .readTree(cluster.runCommand("status", "events", "--timing", "--json"))
                    .at("/jobs/0"),
            condition);
  }

  private static List<String> listStages(JsonNode owner) {
    return owner.path("stages").valueStream().map(stage -> stage.get("name").asString()).toList();
  }
}
