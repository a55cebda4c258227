package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Mixes a partition increase with crashes, a rescale, an outage, a rewind and {@code job update} in
 * a seeded order, and compares the table with a model. Then keys move in an order that nothing
 * proves: the job or the sink must stop, and the advice of its error must lead to an exact table.
 */
class KafkaKeyOrderModelIT {
  private static final int KEY_COUNT = 200;
  private static final String JOB = TestCluster.JOB_NAME;
  private static final String SINK = "cards";

  /** Shifts all seeds, for further runs. */
  private static final long SEED_OFFSET = Long.getLong("seedOffset", 0);

  enum Producer {
    /** The Java client's partitioner, on a topic with records, which the source checks. */
    DEFAULT,
    /** An unknown partitioner, which the sink checks. */
    CUSTOM
  }

  private enum Step {
    ADD_PARTITIONS,
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    STOP_DATABASE,
    RESTORE_DATABASE,
    UPDATE_JOB
  }

  enum Ending {
    MOVED_KEY,
    INCREASE_WITH_UNREAD_RECORDS
  }

  @AutoClose private static KafkaCluster kafka;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private final KafkaTopic topic = new KafkaTopic(kafka, 1);
  private final Map<Long, Long> expectedVersions = new HashMap<>();
  private final Map<String, Object> sourceOptions =
      new LinkedHashMap<>(Map.of("tombstones", "delete"));
  private Random random = new Random(0);
  private Producer producer = Producer.DEFAULT;
  private int partitionCount;
  private int parallelism = 3;
  private long rowCount;

  KafkaKeyOrderModelIT() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "1, DEFAULT, 1, 2, INCREASE_WITH_UNREAD_RECORDS",
    "2, DEFAULT, 4, 6, MOVED_KEY",
    "3, CUSTOM, 4, 8, MOVED_KEY",
    "4, CUSTOM, 4, 6, INCREASE_WITH_UNREAD_RECORDS"
  })
  void tableEqualsTheModelOrTheJobStops(
      long seed, Producer selectedProducer, int oldCount, int newCount, Ending ending)
      throws Exception {
    random = new Random(KeyHasher.mixBits(seed + SEED_OFFSET));
    producer = selectedProducer;
    partitionCount = oldCount;
    topic.recreateTopic(oldCount);
    sendAllKeys();
    cluster.runCommand("job", "submit", writeJob());
    checkTable();
    Path backup = postgres.createBackup();

    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    Collections.shuffle(steps, random);
    for (Step step : steps) {
      sendRandomChanges();
      switch (step) {
        case ADD_PARTITIONS -> {
          waitUntilSaved();
          addPartitions(newCount);
        }
        case KILL_WORKER -> cluster.killAndRestartNode("worker-" + random.nextInt(2));
        case KILL_LEADER -> cluster.killAndRestartNode(cluster.getAdmin().getStatus().getLeader());
        case RESCALE -> {
          parallelism = 4 + random.nextInt(4);
          cluster.runCommand("job", "rescale", JOB, "--parallelism", Integer.toString(parallelism));
        }
        case STOP_DATABASE -> {
          postgres.stopImmediately();
          sendRandomChanges();
          waitUntilSaved();
          postgres.start();
        }
        case RESTORE_DATABASE -> restoreDatabase(backup);
        case UPDATE_JOB -> updateJob("consumers", 3);
      }
    }
    sendRandomChanges();
    checkTable();

    switch (ending) {
      case MOVED_KEY -> moveKey();
      case INCREASE_WITH_UNREAD_RECORDS -> addPartitionsWithUnreadRecords();
    }
    checkTable();
  }

  private void addPartitions(int newCount) throws Exception {
    partitionCount = newCount;
    topic.addPartitions(newCount);
    sendRandomChanges();
    cluster.waitForJob("a stop", job -> job.getLastError().contains("set partitions: " + newCount));
    updateJob("partitions", newCount);
  }

  private void restoreDatabase(Path backup) throws Exception {
    checkTable();
    postgres.stopImmediately();
    postgres.restoreBackup(backup);
    sendRandomChanges();
    waitForSinkError("sink rewind");
    cluster.runCommand("sink", "rewind", JOB, SINK);
  }

  /** From 4 to 8 partitions, the key moves to the split that shares its vnode range. */
  private void moveKey() throws Exception {
    long id = random.nextInt(KEY_COUNT);
    topic.sendRecords(List.of(createChange(id, /* isDelete= */ random.nextBoolean())));
    checkTable();
    Map<Long, Long> previousVersions = Map.copyOf(expectedVersions);
    ProducerRecord<String, String> change = createChange(id, /* isDelete= */ false);
    int otherPartition = (change.partition() + partitionCount / 2) % partitionCount;
    topic.sendRecords(List.of(topic.createRecord(otherPartition, change.key(), change.value())));

    if (producer == Producer.DEFAULT) {
      JobStatus stopped =
          cluster.waitForJob("a stop", job -> job.getLastError().contains("key_order_check: sink"));
      assertThat(stopped.getSavedRows()).isEqualTo(rowCount - 1);
      updateJob("key_order_check", "sink");
    }
    waitForSinkError("sink accept-order");
    assertThat(queryVersions()).isEqualTo(previousVersions);
    cluster.runCommand("sink", "accept-order", JOB, SINK);
  }

  private void addPartitionsWithUnreadRecords() throws Exception {
    cluster.runCommand("job", "pause", JOB);
    cluster.waitForJob("the pause", job -> job.getState().equals("paused"));
    sendAllKeys();
    topic.addPartitions(++partitionCount);
    sendAllKeys();
    updateJob("partitions", partitionCount);
    cluster.runCommand("job", "resume", JOB);
    waitUntilSaved();
    waitForSinkError("sink accept-order");
    cluster.runCommand("sink", "accept-order", JOB, SINK);
    waitUntilDelivered();

    // Only the listed keys are reloaded, so every other key must be right already.
    List<ProducerRecord<String, String>> reload =
        KafkaOperationsModelIT.parseIds(cluster.runCommand("sink", "moved-keys", JOB, SINK))
            .stream()
            .map(id -> createChange(id, /* isDelete= */ false))
            .toList();
    assertThat(reload).hasSizeBetween(1, KEY_COUNT - 1);
    topic.sendRecords(reload);
  }

  private void sendAllKeys() throws Exception {
    topic.sendRecords(
        LongStream.range(0, KEY_COUNT)
            .mapToObj(id -> createChange(id, /* isDelete= */ false))
            .toList());
  }

  private void sendRandomChanges() throws Exception {
    topic.sendRecords(
        random
            .longs(KEY_COUNT / 2, 0, KEY_COUNT)
            .mapToObj(id -> createChange(id, random.nextInt(4) == 0))
            .toList());
  }

  /** Returns the record of a change, and applies it to the model. */
  private ProducerRecord<String, String> createChange(long id, boolean isDelete) {
    long version = ++rowCount;
    expectedVersions.compute(id, (_, _) -> isDelete ? null : version);
    String key = Long.toString(id);
    long hash =
        producer == Producer.DEFAULT
            ? Utils.toPositive(Utils.murmur2(Utils.utf8(key)))
            : KeyHasher.mixBits(id);
    return topic.createRecord(
        Math.floorMod(hash, partitionCount),
        key,
        isDelete ? null : "{\"id\": %d, \"v\": %d}".formatted(id, version));
  }

  private void updateJob(String key, Object value) throws IOException {
    sourceOptions.put(key, value);
    cluster.runCommand("job", "update", writeJob());
  }

  private void waitForSinkError(String text) {
    cluster.waitForJob(text, job -> job.getSinks(0).getLastError().contains(text));
  }

  private void waitUntilSaved() {
    cluster.waitForJob(rowCount + " saved rows", job -> job.getSavedRows() == rowCount);
  }

  private void waitUntilDelivered() {
    cluster.waitForJob(
        rowCount + " committed rows",
        job ->
            job.getSinks(0).getCommittedRows() == rowCount
                && job.getSinks(0).getLastError().isEmpty());
    cluster.runCommand("sink", "wait", JOB, SINK, "--timeout", "2m");
  }

  private void checkTable() throws SQLException {
    waitUntilDelivered();
    assertThat(queryVersions()).isEqualTo(expectedVersions);
  }

  private Map<Long, Long> queryVersions() throws SQLException {
    return KafkaOperationsModelIT.queryVersions(postgres, SINK);
  }

  private String writeJob() throws IOException {
    String text =
        """
        name: %s
        parallelism: %d
        checkpoint_interval: 100ms
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true, %s}
        sinks: [{name: %s, type: postgres, url: "%s", user: postgres, table: cards, mode: upsert}]
        """
            .formatted(
                JOB,
                parallelism,
                topic.getServers(),
                topic.getName(),
                Joiner.on(", ").withKeyValueSeparator(": ").join(sourceOptions),
                SINK,
                postgres.getUrl());
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }
}
