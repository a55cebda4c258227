package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Per-card counts from transactional topics, where a doubled or lost row changes a total. */
@Tag("wall-clock")
class KafkaToPostgresIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private final SchemaRegistryServer registry = new SchemaRegistryServer(null);
  private final List<PaymentStream> streams = new ArrayList<>();

  KafkaToPostgresIT() throws IOException {}

  @Test
  void countsAreExactThroughKillsARescaleAndAnOutage() throws Exception {
    Map<String, String> settings =
        Map.of(
            "min.insync.replicas",
            "2",
            "offsets.topic.num.partitions",
            "3",
            "broker.session.timeout.ms",
            "3000",
            "broker.heartbeat.interval.ms",
            "500");
    List<String> jvmOptions = KafkaCluster.Options.createForTests(List.of(), settings).jvmOptions();
    try (KafkaCluster kafka =
        KafkaCluster.startNew(
            cluster.getDirectory(), new KafkaCluster.Options(3, List.of(), settings, jvmOptions))) {
      for (PaymentFormat format : PaymentFormat.listFormats(registry)) {
        streams.add(new PaymentStream(kafka, format));
        cluster.submitJob(streams.getLast().formatJob(postgres));
      }
      injectFaults(kafka);
      streams.forEach(PaymentStream::stopProducer);

      kafka.killBrokers();
      cluster.waitForJob("the broker's error", job -> job.getLastError().contains("no answer"));
      cluster.assertCheckpointsWithinBound(
          "while the brokers are down", System.currentTimeMillis() - 2000);
      kafka.startBrokers();

      for (PaymentStream stream : streams) {
        stream.assertResults(cluster, postgres);
      }
    } finally {
      streams.forEach(PaymentStream::close);
    }
  }

  private void injectFaults(KafkaCluster kafka) throws Exception {
    cluster.waitForJob("rows in the sink", job -> job.getSinks(0).getCommittedRows() > 0);
    cluster.killAndRestartNode("worker-1");

    postgres.stopImmediately();
    for (PaymentStream stream : streams) {
      stream.addPartitions();
      cluster.runCommand("job", "rescale", stream.getJobName(), "--parallelism", "5");
    }
    assertThat(kafka.getBrokerProcess(1).destroyForcibly()).isTrue();
    cluster.killAndRestartNode(cluster.getAdmin().getStatus().getLeader());
    assertThat(cluster.getJob().getBacklogRows()).isPositive();

    postgres.start();
    cluster.killAndRestartNode("worker-0");
    long savedRows = cluster.getJob().getSavedRows();
    cluster.waitForJob("rows from two brokers", job -> job.getSavedRows() > savedRows + 5000);
  }
}
