package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lag that is hard or impossible to measure, with a real broker. */
@Tag("server")
class LagTest {
  private static final long RETENTION_MILLIS = 4_000_000;
  private static final long AGE_MILLIS = 3_000_000;

  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 1);
  private final SourceSetup setup = new SourceSetup(topic);
  private final List<String> warnings = new CopyOnWriteArrayList<>();

  LagTest() throws Exception {
    topic.setConfigs(Map.of("retention.ms", Long.toString(RETENTION_MILLIS)));
  }

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(),
                Map.of(
                    "authorizer.class.name",
                    "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "allow.everyone.if.no.acl.found",
                    "true")));
  }

  @Test
  void measuresTheRecordsBehindAnOpenTransaction() throws Exception {
    SourceJob job = submitJob();
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    producer.send(createRecord(AGE_MILLIS, 0)).get();
    topic.sendRecords(List.of(createRecord(AGE_MILLIS, 0)));

    SplitProgress.Lag lag = measureLag(job);

    assertThat(lag.age()).isGreaterThanOrEqualTo(Duration.ofMillis(AGE_MILLIS));
    assertThat(lag.retentionUsed()).isBetween(0.75, 0.8);
    assertThat(warnings).singleElement().asString().contains("offset 0", "open transaction");
  }

  @Test
  void measuresARecordThatFollowsATimestampInTheFuture() throws Exception {
    topic.sendRecords(List.of(createRecord(-600_000, 0), createRecord(AGE_MILLIS, 0)));
    SourceJob job = submitJob();
    job.resumeJob().pollRows(1);

    assertThat(measureLag(job).retentionUsed()).isBetween(0.75, 0.8);
  }

  @Test
  void measuresARecordThatAQuotaWithholds() throws Exception {
    setup.setOption("properties.client.id", "throttled");
    topic.setFetchQuota("throttled", 1000);
    SourceJob job = submitJob();
    topic.sendRecords(
        List.of(createRecord(AGE_MILLIS, 100_000)), Map.of("compression.type", "none"));

    assertThat(measureLag(job).retentionUsed()).isBetween(0.74, 0.8);
  }

  @Test
  void reportsAnUnknownRetentionUseWithoutTheConfigs() throws Exception {
    SourceJob job = submitJob();
    topic.denyDescribeConfigs();
    assertThat(measureLag(job).retentionUsed()).isZero();
    topic.sendRecords(List.of(createRecord(AGE_MILLIS, 0)));

    assertThat(measureLag(job).retentionUsed()).isNaN();
    assertThat(warnings).singleElement().asString().contains("DescribeConfigs");
  }

  @Test
  void reportsAnUnknownAgeForARemovedRecord() throws Exception {
    SourceJob job = submitJob();
    topic.sendRecords(List.of(createRecord(AGE_MILLIS, 0)));
    topic.deleteRecords(0, 1);

    assertThat(measureLag(job)).isEqualTo(new SplitProgress.Lag(1, null, 1));
  }

  private ProducerRecord<String, String> createRecord(long ageMillis, int paddingBytes) {
    return new ProducerRecord<>(
        topic.getName(),
        0,
        System.currentTimeMillis() - ageMillis,
        null,
        SourceJob.formatRow(1, 1) + " ".repeat(paddingBytes));
  }

  private SplitProgress.Lag measureLag(SourceJob job) {
    List<Split> splits = job.getState(/* active= */ true, /* drained= */ true).splits();
    return Objects.requireNonNull(
        job.createSource()
            .getMonitor()
            .orElseThrow()
            .handleCheckpoint(splits, warnings::add)
            .getFirst()
            .lag());
  }

  private SourceJob submitJob() throws IOException {
    return new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD);
  }
}
