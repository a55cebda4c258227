package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.Programs;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The metrics and health checks of real nodes, and the files for Prometheus and Grafana. */
class MetricsIT {
  private static final Path MONITORING_DIRECTORY = Programs.CHECKOUT.resolve("deploy/monitoring");
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(epochlog|jvm|process)_[a-z_]+");

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          new LocalClusterOptions().setNodeCount(Role.BLOB, 3).setNodeCount(Role.WORKER, 2));

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void describesAnOutageAndTheLossOfNodes() throws Exception {
    runPromtool("", "test", "rules", "alerts-test.yaml");
    runPromtool("", "check", "config", "prometheus.yaml");
    cluster.submitJob(
        """
        name: events
        parallelism: 4
        backlog_cap: 1GiB
        source: {type: generator, rows_per_second: 2000}
        sinks: [{name: local, type: digest, path: local.db}]
        """);
    cluster.runCommand("sink", "pause", "events", "local");
    cluster.waitForJob(
        "a growing backlog", job -> job.hasSecondsToCap() && job.getSinks(0).getLagMs() > 5000);

    StringBuilder allMetrics = new StringBuilder();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      assertThat(sendRequest(node, "/healthz").statusCode()).isEqualTo(200);
      assertThat(sendRequest(node, "/readyz").body()).isEqualTo("ok\n");
      String metrics = sendRequest(node, "/metrics").body();
      runPromtool(metrics, "check", "metrics");
      allMetrics.append(metrics);
    }
    assertThat(allMetrics)
        .contains("epochlog_sink_state{job_name=\"events\",sink=\"local\",state=\"paused\"} 1")
        .containsPattern(
            "epochlog_shard_lag_seconds\\{job_name=\"events\",shard=\"0\",sink=\"local\"} [1-9]")
        .contains("epochlog_leader_stage_max_seconds{stage=\"loop_delay\"}")
        .doesNotContain("vnode=");
    cluster.runCommand("sink", "set", "events", "local", "--rows-per-second", "3000");
    cluster.runCommand("sink", "resume", "events", "local");
    allMetrics.append(
        await("a catch-up estimate")
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> sendRequest(getLeader(), "/metrics").body(),
                metrics -> metrics.contains("sink_catch_up_seconds")));
    for (String fileName : List.of("alerts.yaml", "grafana-dashboard.json")) {
      assertThat(findMetricNames(allMetrics))
          .containsAll(findMetricNames(Files.readString(MONITORING_DIRECTORY.resolve(fileName))));
    }

    cluster.getCluster().getNode("worker-1").killProcess();
    getLeader().killProcess();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(sendRequest(getLeader(), "/metrics").body())
                    .contains(
                        "epochlog_node_state{node=\"worker-1\",role=\"worker\",state=\"down\"} 1")
                    .contains(
                        "epochlog_node_state{node=\"worker-0\",role=\"worker\",state=\"up\"} 1")
                    .containsPattern(
                        "epochlog_job_checkpoint_latency_seconds_count\\{job_name=\"events\"} [1-9]"));

    getLeader().killProcess();
    for (LocalNode node :
        cluster.getCluster().getNodes().stream().filter(LocalNode::isRunning).toList()) {
      await(node.getId() + " is not ready")
          .atMost(Duration.ofMinutes(1))
          .until(() -> sendRequest(node, "/readyz").statusCode() == 503);
      assertThat(sendRequest(node, "/healthz").statusCode()).isEqualTo(200);
    }
  }

  private LocalNode getLeader() {
    return cluster.getCluster().getNode(cluster.getAdmin().getStatus().getLeader());
  }

  private HttpResponse<String> sendRequest(LocalNode node, String path)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(URI.create("http://" + node.readConfig().httpAddress() + path))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static List<String> findMetricNames(CharSequence text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  private static void runPromtool(String input, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(Programs.findProgram("promtool").toString());
    builder.command().addAll(List.of(arguments));
    Programs.runProcess(builder.directory(MONITORING_DIRECTORY.toFile()), input);
  }
}
