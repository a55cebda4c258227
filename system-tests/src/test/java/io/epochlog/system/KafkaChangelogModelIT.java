package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.KeyedTables;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.RandomChangelog;
import io.epochlog.testing.RandomChangelog.Change;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends random changelogs through Kafka into each keyed mode, and compares whole tables. */
class KafkaChangelogModelIT {
  private static final int PARTITION_COUNT = 4;
  private static final int CHANGE_COUNT = 6000;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private int jobCount;

  KafkaChangelogModelIT() throws IOException {}

  @Test
  void tablesMatchTheModel() throws Exception {
    try (KafkaCluster kafka =
        KafkaCluster.startNew(
            cluster.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()))) {
      for (long seed : RandomChangelog.listSeeds(1).toArray()) {
        List<Change> changes = RandomChangelog.generateWithTombstones(seed, CHANGE_COUNT);
        verifyJob(
            kafka, seed, changes, /* partitionedByKey= */ true, Mode.UPSERT, Mode.VERSIONED_UPSERT);
        verifyJob(kafka, seed, changes, /* partitionedByKey= */ false, Mode.VERSIONED_UPSERT);
        // A tombstone has no values to subtract.
        List<Change> inserts =
            changes.stream().filter(change -> change.operation() == Operation.INSERT).toList();
        verifyJob(kafka, seed, inserts, /* partitionedByKey= */ true, Mode.INCREMENT);
      }
    }
  }

  private void verifyJob(
      KafkaCluster kafka, long seed, List<Change> changes, boolean partitionedByKey, Mode... modes)
      throws Exception {
    KeyedTables tables =
        new KeyedTables(
            postgres, cluster.getDirectory(), "seed_%d_job_%d".formatted(seed, ++jobCount), modes);
    Random random = new Random(seed);
    try (KafkaTopic topic = new KafkaTopic(kafka, PARTITION_COUNT)) {
      topic.sendRecords(
          changes.stream()
              .map(
                  change ->
                      createRecord(
                          topic, change, selectPartition(change, partitionedByKey, random)))
              .toList());
      cluster.submitJob(
          """
          name: events
          parallelism: 2
          vnodes: 64
          checkpoint_interval: 100ms
          backlog_cap: 1GiB
          source:
            type: kafka
            bootstrap_servers: "%s"
            topic: %s
            end: latest
            tombstones: %s
            partitioned_by_key: %s
            rows_per_second: 5000
          %s
          """
              .formatted(
                  topic.getServers(),
                  topic.getName(),
                  modes[0] == Mode.INCREMENT ? "error" : "delete",
                  partitionedByKey,
                  tables.formatJobSections(seed)));
      cluster.waitForJob("the first rows", job -> job.getSavedRows() > 0);
      cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "3");
      cluster.runCommand("job", "wait", TestCluster.JOB_NAME, "--timeout", "3m");

      assertThat(cluster.getJob().getSavedRows()).isEqualTo(changes.size());
      tables.assertMatchModel(changes);
      cluster.dropDeliveredJob(TestCluster.JOB_NAME);
    }
  }

  /** A tombstone has no version, so only its partition orders it. */
  private static int selectPartition(Change change, boolean partitionedByKey, Random random) {
    return partitionedByKey || RandomChangelog.isRemovable(change.id())
        ? (int) (change.id() % PARTITION_COUNT)
        : random.nextInt(PARTITION_COUNT);
  }

  private static ProducerRecord<String, String> createRecord(
      KafkaTopic topic, Change change, int partition) {
    String note = change.note() == null ? "null" : '"' + change.note() + '"';
    String value =
        "{\"id\": %d, \"version\": %d, \"amount\": %d, \"note\": %s}"
            .formatted(change.id(), change.version(), change.amount(), note);
    return topic.createRecord(
        partition,
        Long.toString(change.id()),
        change.operation() == Operation.DELETE ? null : value);
  }
}
