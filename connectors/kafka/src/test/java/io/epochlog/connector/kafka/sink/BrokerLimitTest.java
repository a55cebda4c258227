package io.epochlog.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The sink on a broker with a short transaction limit, a quota or many partitions. */
@Tag("server")
@Timeout(120)
class BrokerLimitTest {
  @AutoClose private static KafkaCluster cluster;

  private final SinkId sinkId = new SinkId(UUID.randomUUID());

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(), Map.of("transaction.max.timeout.ms", "60000")));
  }

  @Test
  void fencesItsPredecessorWithATimeoutAboveTheTransactionLimit() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(cluster, 1)) {
      ConnectorOptions options = createOptions(topic).withOption("timeout", "90s");
      for (int id = 1; id <= 2; id++) {
        try (SinkDriver driver = openDriver(options)) {
          driver.addRow(0, id, "a").commitRows();
        }
      }

      assertThat(topic.readRecords()).hasSize(2);
    }
  }

  @Test
  void fillsItsBatchesInATopicWithManyPartitions() throws Exception {
    int rowCount = 20_000;
    try (KafkaTopic topic = new KafkaTopic(cluster, 128);
        SinkDriver driver = openDriver(createOptions(topic))) {
      for (int id = 0; id < rowCount; id++) {
        driver.addRow(0, id, "a");
      }
      driver.commitRows();

      // Only a stall above linger.ms divides the records of one partition.
      assertThat(new BrokerLogs(cluster).countBatches(topic))
          .isLessThan(topic.readRecords().size() / 4);
    }
  }

  @Test
  void namesTheQuotaThatMakesItsRecordsExpire() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(cluster, 1);
        SinkDriver driver =
            openDriver(
                createOptions(topic)
                    .withOption("timeout", "5s")
                    .withOption("properties.client.id", "limited")
                    .withOption("properties.compression.type", "none")
                    .withOption("properties.delivery.timeout.ms", "6000"))) {
      topic.setProduceQuota("limited", 1000);
      AtomicReference<String> waitCause = new AtomicReference<>();
      driver.getConnection().setWaitListener(waitCause::set);

      assertThatThrownBy(
              () -> {
                for (int id = 0; ; id++) {
                  driver.addRow(0, id, "a".repeat(100_000)).commitRows();
                }
              })
          .hasMessageContaining("a Kafka quota delays its requests");
      assertThat(waitCause.get()).contains("producer_byte_rate");
    }
  }

  private static ConnectorOptions createOptions(KafkaTopic topic) {
    return ConnectorOptions.create("kafka", Path.of("."))
        .withOption("bootstrap_servers", topic.getServers())
        .withOption("topic", topic.getName());
  }

  private SinkDriver openDriver(ConnectorOptions options) throws SinkException {
    SinkDriver driver =
        new SinkDriver(
            new KafkaSinkFactory().createSink(options, SinkContract.SCHEMA),
            SinkContract.SCHEMA,
            new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(0, 1)));
    driver.claimVnodes();
    return driver;
  }
}
