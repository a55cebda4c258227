package io.epochlog.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.TestCluster.CommandResult;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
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

  /** Longer than the source needs to treat a stream as steady. */
  private static final Duration STREAM_DURATION = Duration.ofSeconds(6);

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
  private final List<PostgresServer> shards = new ArrayList<>(List.of(postgres));
  private int partitionCount;
  private int parallelism = 3;
  private String maxBarrierWait = System.getProperty("maxBarrierWait", "unlimited");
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

  /** With no wait, an epoch often omits a writer. */
  @ParameterizedTest
  @CsvSource({"8, CUSTOM, 4, 6, INCREASE_WITH_UNREAD_RECORDS"})
  void tableEqualsTheModelOrTheJobStopsWithLateWriters(
      long seed, Producer selectedProducer, int oldCount, int newCount, Ending ending)
      throws Exception {
    maxBarrierWait = "0ms";
    tableEqualsTheModelOrTheJobStops(seed, selectedProducer, oldCount, newCount, ending);
  }

  /**
   * The topic grows under a steady stream, whose records do not wait for the brokers. One producer
   * then uses the new count, while another keeps the old one. Only the keys that a command names
   * are reloaded.
   */
  @ParameterizedTest
  @CsvSource({"5, DEFAULT, 6, 1", "6, CUSTOM, 6, 1", "7, DEFAULT, 8, 2"})
  void tableEqualsTheModelAfterProducersWithBothCounts(
      long seed, Producer selectedProducer, int newCount, int shardCount) throws Exception {
    random = new Random(KeyHasher.mixBits(seed + SEED_OFFSET));
    producer = selectedProducer;
    partitionCount = 4;
    topic.recreateTopic(4);
    try (PostgresServer secondShard = shardCount > 1 ? PostgresServer.startNew() : null) {
      Optional.ofNullable(secondShard).ifPresent(shards::add);
      sendAllKeys();
      cluster.runCommand("job", "submit", writeJob());
      checkTable();
      streamChangesThroughIncrease(newCount);
      cluster.killAndRestartNode(
          random.nextBoolean() ? "worker-0" : cluster.getAdmin().getStatus().getLeader());
      cluster.waitForJob("a stop", job -> job.getLastError().contains("partitions: " + newCount));

      sourceOptions.put("partitions", newCount);
      CommandResult update = tryUpdateJob();
      // The job may have stopped before it saved a late record, and then the sink finds every key.
      if (update.exitCode() != 0 || shardCount > 1) {
        assertThat(update.errors()).contains(shardCount > 1 ? "accept_order" : "key_order_check");
        sourceOptions.putAll(
            shardCount > 1 ? Map.of("accept_order", newCount) : Map.of("key_order_check", "sink"));
        update = tryUpdateJob();
      }
      assertThat(update.exitCode()).as("%s", update).isZero();
      String namedKeys = update.output();
      waitUntilSaved();
      if (shardCount == 1) {
        waitForSinkError("sink accept-order");
        cluster.runCommand("sink", "accept-order", JOB, SINK);
        waitUntilDelivered();
        namedKeys += cluster.runCommand("sink", "moved-keys", JOB, SINK);
      }
      List<Long> ids = KafkaOperationsModelIT.parseIds(namedKeys).stream().distinct().toList();
      assertThat(ids).hasSizeBetween(1, KEY_COUNT - 1);
      topic.sendRecords(ids.stream().map(id -> createChange(id, /* isDelete= */ false)).toList());
      checkTable();

      cluster.runCommand("job", "rescale", JOB, "--parallelism", "5");
      sendRandomChanges();
      checkTable();
    }
  }

  /**
   * Right after the increase, each of the upper keys is written to its added partition, and then to
   * its old one. The other keys come from both producers at random.
   */
  private void streamChangesThroughIncrease(int newCount) throws Exception {
    int oldCount = partitionCount;
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (executor;
        KafkaProducer<String, String> client =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", topic.getServers(), "linger.ms", 0),
                new StringSerializer(),
                new StringSerializer())) {
      Future<?> increase =
          executor.submit(
              () -> {
                Thread.sleep(STREAM_DURATION);
                topic.addPartitions(newCount);
                return null;
              });
      while (!increase.isDone()) {
        client.send(createChange(random.nextInt(KEY_COUNT / 2), /* isDelete= */ false)).get();
      }
      increase.get();
      List<ProducerRecord<String, String>> early = new ArrayList<>();
      List<ProducerRecord<String, String>> late = new ArrayList<>();
      for (long id = KEY_COUNT / 2; id < KEY_COUNT; id++) {
        if (selectPartition(id, newCount) >= oldCount) {
          partitionCount = newCount;
          early.add(createChange(id, /* isDelete= */ false));
          partitionCount = oldCount;
          late.add(createChange(id, /* isDelete= */ false));
        }
      }
      for (ProducerRecord<String, String> record : Iterables.concat(early, late)) {
        client.send(record).get();
      }
      for (int count = 0; count < 10 * KEY_COUNT; count++) {
        // The stream goes on until the job can have saved the late records.
        partitionCount = count > 9 * KEY_COUNT && random.nextBoolean() ? newCount : oldCount;
        client.send(createChange(random.nextInt(KEY_COUNT / 2), /* isDelete= */ false)).get();
      }
    }
    partitionCount = newCount;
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
    return topic.createRecord(
        selectPartition(id, partitionCount),
        Long.toString(id),
        isDelete ? null : "{\"id\": %d, \"v\": %d}".formatted(id, version));
  }

  private int selectPartition(long id, int count) {
    return Math.floorMod(
        producer == Producer.DEFAULT
            ? Utils.toPositive(Utils.murmur2(Utils.utf8(Long.toString(id))))
            : KeyHasher.mixBits(id),
        count);
  }

  private void updateJob(String key, Object value) throws IOException {
    sourceOptions.put(key, value);
    cluster.runCommand("job", "update", writeJob());
  }

  /** The result's output is that of the connector's notices, which go to the standard error. */
  private CommandResult tryUpdateJob() throws IOException {
    PrintStream standardError = System.err;
    ByteArrayOutputStream notices = new ByteArrayOutputStream();
    System.setErr(new PrintStream(notices, /* autoFlush= */ true, UTF_8));
    try {
      CommandResult result = cluster.tryCommand("job", "update", writeJob());
      return new CommandResult(result.exitCode(), notices.toString(UTF_8), result.errors());
    } finally {
      System.setErr(standardError);
    }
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
    ImmutableMap.Builder<Long, Long> versions = ImmutableMap.builder();
    for (PostgresServer shard : shards) {
      versions.putAll(KafkaOperationsModelIT.queryVersions(shard, SINK));
    }
    return versions.buildOrThrow();
  }

  private String writeJob() throws IOException {
    String text =
        """
        name: %s
        parallelism: %d
        checkpoint_interval: 100ms
        max_barrier_wait: %s
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true, %s}
        sinks: [{name: %s, type: postgres, url: %s, user: postgres, table: cards, mode: upsert}]
        """
            .formatted(
                JOB,
                parallelism,
                maxBarrierWait,
                topic.getServers(),
                topic.getName(),
                Joiner.on(", ").withKeyValueSeparator(": ").join(sourceOptions),
                SINK,
                shards.stream().map(shard -> "'" + shard.getUrl() + "'").toList());
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }
}
