package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Added partitions and compaction, through the command line and into PostgreSQL. */
class KafkaTopicChangesIT {
  private static final int KEY_COUNT = 1000;
  private static final String UPSERT = "mode: upsert";

  @AutoClose private static KafkaCluster kafka;
  @AutoClose private static PostgresServer postgres;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @BeforeAll
  static void startServers() throws IOException {
    postgres = PostgresServer.startNew();
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of("log.cleaner.backoff.ms", "50")));
  }

  @Test
  void everyKeyEndsAtItsLastVersionAfterAPartitionIncrease() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      cluster.runCommand("job", "submit", writeJob("paused_sink", topic, "", UPSERT));
      cluster.runCommand("job", "submit", writeJob("paused_job", topic, "", UPSERT));
      cluster.runCommand(
          "job", "submit", writeJob("versioned", topic, "", UPSERT + ", version_column: v"));
      cluster.runCommand("sink", "pause", "paused_sink", "paused_sink");
      cluster.runCommand("job", "pause", "paused_job");
      sendVersion(topic, 1);
      waitForJob("paused_sink", job -> job.getSavedRows() == KEY_COUNT);

      topic.addPartitions(3);
      sendVersion(topic, 2);
      cluster.runCommand("job", "resume", "paused_job");

      for (String name : List.of("paused_sink", "paused_job")) {
        JobStatus stopped =
            waitForJob(
                name, job -> !job.getLastError().isEmpty() || job.getSavedRows() > KEY_COUNT);
        assertThat(stopped.getLastError()).contains("grown from 2 to 3", "set partitions: 3");
        assertThat(stopped.getSavedRows()).isLessThanOrEqualTo(KEY_COUNT);
      }
      assertThat(tryAddSink("versioned", UPSERT)).contains("grown from 2 to 3");
      cluster.runCommand("job", "submit", writeJob("later", topic, "", UPSERT));
      cluster.runCommand("sink", "resume", "paused_sink", "paused_sink");
      for (String name : List.of("paused_sink", "paused_job")) {
        cluster.runCommand("job", "update", writeJob(name, topic, ", partitions: 3", UPSERT));
      }
      for (String name : List.of("paused_sink", "versioned")) {
        JobStatus job =
            waitForJob(
                name,
                status ->
                    status.getSinks(0).getCommittedRows() >= 2 * KEY_COUNT
                        && status.getLastError().isEmpty());
        assertThat(job.getSavedRows()).isEqualTo(2 * KEY_COUNT);
        assertThat(queryLongs("SELECT v FROM " + name)).hasSize(KEY_COUNT).containsOnly(2L);
      }
      Path sinkFile =
          Files.writeString(
              cluster.getDirectory().resolve("late.yaml"), formatSink("late", UPSERT));
      cluster.runCommand("sink", "add", "paused_sink", sinkFile.toString(), "--from", "retained");
      cluster.runCommand("sink", "wait", "paused_sink", "late", "--timeout", "2m");
      assertThat(queryLongs("SELECT v FROM late")).hasSize(KEY_COUNT).containsOnly(2L);
      // A pause takes effect after the command, so that job may have caught up before the increase.
      assertOnlyListedKeysAreStale("paused_job", /* minListedCount= */ 0);
      assertOnlyListedKeysAreStale("later", /* minListedCount= */ 1);
    }
  }

  /** Accepts the log's order if the sink of the job {@code name} stops, which lists moved keys. */
  private void assertOnlyListedKeysAreStale(String name, int minListedCount) throws SQLException {
    Predicate<JobStatus> isStopped =
        job -> job.getSinks(0).getLastError().contains("sink accept-order");
    JobStatus status =
        waitForJob(
            name,
            job ->
                job.getSavedRows() == 2 * KEY_COUNT
                    && (isStopped.test(job)
                        || job.getSinks(0).getCommittedRows() == 2 * KEY_COUNT));

    List<Long> movedIds =
        isStopped.test(status)
            ? KafkaOperationsModelIT.parseIds(
                cluster.runCommand("sink", "accept-order", name, name))
            : List.of();

    assertThat(movedIds).hasSizeBetween(minListedCount, KEY_COUNT - 1);
    assertThat(queryLongs("SELECT id FROM " + name)).hasSize(KEY_COUNT);
    assertThat(queryLongs("SELECT id FROM " + name + " WHERE v <> 2")).isSubsetOf(movedIds);
  }

  @Test
  void addsNoKeyedSinkBeforeAPartitionIncreaseThatTheJobReadWithoutOne() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      cluster.runCommand("job", "submit", writeJob("events", topic, "", "mode: append"));
      cluster.runCommand("job", "set", "events", "--retention", "1h");
      sendVersion(topic, 1);
      topic.addPartitions(3);
      sendVersion(topic, 2);
      waitForJob("events", job -> job.getSavedRows() == 2 * KEY_COUNT);
      cluster.runCommand(
          "job", "update", writeJob("events", topic, ", partitions: 3", "mode: append"));
      String file =
          Files.writeString(
                  cluster.getDirectory().resolve("keyed.yaml"), formatSink("keyed", UPSERT))
              .toString();

      assertThat(cluster.tryCommand("sink", "add", "events", file, "--from", "retained").errors())
          .contains("KEY_ORDER", "--from latest");
      cluster.runCommand("sink", "add", "events", file, "--from", "latest");
      sendVersion(topic, 3);
      waitForJob("events", job -> job.getSavedRows() == 3 * KEY_COUNT);
      cluster.runCommand("sink", "wait", "events", "keyed", "--timeout", "2m");
      assertThat(queryLongs("SELECT v FROM keyed")).hasSize(KEY_COUNT).containsOnly(3L);
    }
  }

  @Test
  void lateKeyedSinkPassesAMismatchAlthoughKeysHaveMovedBeforeItsStart() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      cluster.runCommand("job", "submit", writeJob("moved", topic, "", "mode: append"));
      topic.sendValues(0, formatRows(1));
      sendVersion(topic, 2);
      waitForJob("moved", job -> job.getSavedRows() == 2 * KEY_COUNT);
      Path file =
          Files.writeString(
              cluster.getDirectory().resolve("latest.yaml"), formatSink("latest", UPSERT));
      cluster.runCommand("sink", "add", "moved", file.toString(), "--from", "latest");
      sendVersion(topic, 3);
      for (int partition = 0; partition < 2; partition++) {
        topic.sendRecords(
            List.of(topic.createRecord(partition, "key", formatRow(KEY_COUNT + partition, 3))));
      }

      JobStatus status =
          waitForJob(
              "moved",
              job -> job.getSavedRows() == 3 * KEY_COUNT + 2 || !job.getLastError().isEmpty());
      assertThat(status.getLastError()).isEmpty();
    }
  }

  /** The job reads a backlog slowly, so its offsets advance during the command. */
  @Test
  void setsAnEndWhileTheOffsetsAdvanceAndLeavesTheJobRunning() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      sendVersion(topic, 1);
      String rate = ", rows_per_second: 200";
      cluster.runCommand("job", "submit", writeJob("ending", topic, rate, "mode: append"));
      waitForJob("ending", job -> job.getSavedRows() > 0);

      cluster.runCommand(
          "job", "update", writeJob("ending", topic, ", end: latest", "mode: append"));
      sendVersion(topic, 2);
      cluster.runCommand("job", "wait", "ending", "--timeout", "2m");

      assertThat(queryLongs("SELECT v FROM ending")).hasSize(KEY_COUNT).containsOnly(1L);
    }
  }

  /** At the submission no key is in two partitions yet, so no scan can find one. */
  @Test
  void keysThatMoveAfterTheSubmissionOfAGrownTopicEndAtTheirLastVersion() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 2);
        Connection locker = postgres.openConnection()) {
      sendVersion(topic, 1);
      topic.addPartitions(3);
      locker.createStatement().execute("CREATE TABLE grown (id bigint PRIMARY KEY, v bigint)");
      locker.setAutoCommit(false);
      locker.createStatement().execute("LOCK TABLE grown IN SHARE MODE");
      cluster.runCommand(
          "job", "submit", writeJob("grown", topic, ", rows_per_second: 1000", UPSERT));
      sendVersion(topic, 2);
      waitForJob("grown", job -> job.getSavedRows() == 2 * KEY_COUNT);
      locker.commit();

      waitForJob("grown", job -> job.getSinks(0).getCommittedRows() == 2 * KEY_COUNT);
      assertThat(queryLongs("SELECT count(*) FROM grown WHERE v = 2"))
          .containsExactly((long) KEY_COUNT);
    }
  }

  /**
   * The restore takes no commit from the sink task of partition 1, so only the other sink tasks
   * stop.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedKeysEndAtTheirLastVersionAfterARestoreToBeforeTheIncrease(boolean keepsConnections)
      throws Exception {
    String name = "restored_" + keepsConnections;
    try (KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      cluster.runCommand("job", "submit", writeJob(name, topic, "", UPSERT));
      cluster.runCommand("job", "set", name, "--retention", "1h");
      topic.sendValues(0, formatRows(0));
      waitForJob(name, job -> job.getSavedRows() == KEY_COUNT);
      cluster.runCommand("sink", "wait", name, name);
      Path backup = postgres.createBackup();
      postgres.executeSql(
          "CREATE TABLE %1$s_rows AS TABLE %1$s; CREATE TABLE %1$s_progress AS TABLE epochlog_progress"
              .formatted(name));
      topic.sendValues(0, formatRows(1));
      // An unread row would follow the barrier, where nothing orders it before its key's move.
      waitForJob(name, job -> job.getSavedRows() == 2 * KEY_COUNT);
      topic.addPartitions(3);
      cluster.runCommand("job", "update", writeJob(name, topic, ", partitions: 3", UPSERT));
      topic.sendValues(0, List.of(formatRow(KEY_COUNT, 2)));
      waitForJob(name, job -> job.getSinks(0).getCommittedRows() == 2 * KEY_COUNT + 1);

      if (keepsConnections) {
        postgres.executeSql(
            """
            DELETE FROM %1$s;
            INSERT INTO %1$s TABLE %1$s_rows;
            DELETE FROM epochlog_progress WHERE sink_id = '%2$s';
            INSERT INTO epochlog_progress SELECT * FROM %1$s_progress WHERE sink_id = '%2$s'
            """
                .formatted(name, cluster.getAdmin().getJobStatus(name).getSinks(0).getSinkId()));
      } else {
        postgres.stopImmediately();
      }
      topic.sendValues(1, formatRows(2));
      waitForJob(name, job -> job.getSavedRows() == 3 * KEY_COUNT + 1);
      waitForEpochs(name, 5);
      if (!keepsConnections) {
        postgres.restoreBackup(backup);
      }
      waitForJob(name, job -> job.getSinks(0).getLastError().contains("sink rewind"));
      waitForEpochs(name, 15);
      cluster.runCommand("sink", "rewind", name, name);
      cluster.runCommand("sink", "wait", name, name, "--timeout", "2m");

      assertThat(queryLongs("SELECT count(*) FROM " + name + " WHERE v = 2"))
          .containsExactly(KEY_COUNT + 1L);
    }
  }

  @Test
  void compactionStopsOnlyTheJobsThatMayHaveMissedRecords() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 1)) {
      topic.enableCompaction(Duration.ofMillis(1));
      assertThat(
              cluster
                  .tryCommand("job", "submit", writeJob("sums", topic, "", "mode: increment"))
                  .errors())
          .contains("cleanup.policy includes compact");
      String deletes = ", tombstones: delete";
      String recordKey = ", fields: {id: $key}, ignore_fields: [id]";
      cluster.runCommand("job", "submit", writeJob("healthy", topic, deletes, UPSERT));
      cluster.runCommand("job", "submit", writeJob("stopped", topic, recordKey, UPSERT));
      assertThat(tryAddSink("healthy", "mode: increment"))
          .contains("cleanup.policy includes compact");
      topic.sendRecords(
          List.of(topic.createRecord(0, "1", formatRow(1, 1)), topic.createRecord(0, "1", null)));
      waitForJob("healthy", job -> job.getSavedRows() == 2);
      waitForJob(
          "stopped", job -> job.getSavedRows() == 1 && job.getLastError().contains("no value"));

      for (int id = 2; id <= 3; id++) {
        topic.startSegment(Integer.toString(id), formatRow(id, 1));
        topic.waitForRemoval(id - 2);
      }
      cluster.runCommand("job", "rescale", "stopped", "--parallelism", "2");

      assertThat(
              waitForJob(
                      "stopped",
                      job -> job.getLastError().contains("expired") || job.getSavedRows() > 1)
                  .getLastError())
          .contains("partition 0, offset 1", "accept_loss: 1", "reload");
      assertThat(
              waitForJob("healthy", job -> job.getSinks(0).getCommittedRows() == 4).getLastError())
          .isEmpty();
      assertThat(queryLongs("SELECT id FROM healthy")).containsExactlyInAnyOrder(2L, 3L);
      cluster.runCommand(
          "job", "update", writeJob("stopped", topic, deletes + ", accept_loss: 1", UPSERT));
      waitForJob(
          "stopped",
          job -> job.getSinks(0).getCommittedRows() == 3 && job.getLastError().isEmpty());
    }
  }

  @Test
  void stoppedJobWarnsOfRetentionAndContinuesAfterOneSkipCommand() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 1)) {
      topic.setConfigs(Map.of("retention.ms", "4000000"));
      long oldMillis = System.currentTimeMillis() - 3_000_000;
      topic.sendRecords(
          IntStream.rangeClosed(0, 2000)
              .mapToObj(
                  id ->
                      new ProducerRecord<>(
                          topic.getName(),
                          0,
                          oldMillis,
                          "key",
                          id % 2000 == 0 ? formatRow(id, 1) : "invalid"))
              .toList());
      cluster.runCommand(
          "job",
          "submit",
          writeJob("skipping", topic, ", end: latest, consumer_group: tools", "mode: append"));
      waitForJob(
          "skipping", job -> job.getSavedRows() == 1 && job.getLastError().contains("job skip"));
      cluster.runCommand("job", "pause", "skipping");
      waitForJob("skipping", job -> job.getSplitsCount() == 1 && job.getSplits(0).getOffset() == 1);

      assertThat(cluster.runCommand("status"))
          .contains("offset 1, lag 2,000, on worker-", "% of the source's retention");
      assertThat(cluster.runCommand("status", "--json")).contains("\"offset\":1,\"lag\":2000,");
      assertThat(
              cluster.tryCommand("job", "skip", "skipping", topic.getName() + ":0:2001").errors())
          .contains("must end at an unread record");

      cluster.runCommand("job", "skip", "skipping", topic.getName() + ":0:1-1999");
      cluster.runCommand("job", "resume", "skipping");
      cluster.runCommand("job", "wait", "skipping");

      assertThat(queryLongs("SELECT id FROM skipping")).containsExactlyInAnyOrder(0L, 2000L);
      await("the final offset")
          .atMost(Duration.ofMinutes(1))
          .until(() -> topic.fetchGroupOffsets("tools").equals(Map.of(0, 2001L)));
    }
  }

  @Test
  void shardsATableWhoseRowsAllFollowAPartitionIncrease() throws Exception {
    try (KafkaTopic topic = new KafkaTopic(kafka, 1)) {
      cluster.runCommand("job", "submit", writeJob("resharded", topic, "", "mode: append"));
      topic.addPartitions(2);
      cluster.runCommand(
          "job", "update", writeJob("resharded", topic, ", partitions: 2", "mode: append"));
      String sink = formatSink("sums", "mode: increment");
      Path sinkFile = Files.writeString(cluster.getDirectory().resolve("sums.yaml"), sink);
      cluster.runCommand("sink", "add", "resharded", sinkFile.toString(), "--from", "latest");
      sendVersion(topic, 1);
      waitForJob("resharded", job -> job.getSavedRows() == KEY_COUNT && job.getBacklogRows() == 0);
      postgres.executeSql("CREATE DATABASE second_shard");
      Files.writeString(
          sinkFile,
          sink.replace(
              "\"%s\"".formatted(postgres.getUrl()),
              "['%s', '%s']".formatted(postgres.getUrl(), postgres.getUrl("second_shard"))));

      String errors =
          cluster
              .tryCommand("sink", "add", "resharded", sinkFile.toString(), "--replace", "sums")
              .errors();

      assertThat(errors).contains("--rows-moved");
    }
  }

  private static void sendVersion(KafkaTopic topic, int version) throws Exception {
    topic.sendRecords(
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                id ->
                    new ProducerRecord<>(
                        topic.getName(), Integer.toString(id), formatRow(id, version)))
            .toList());
  }

  private static String formatRow(int id, int version) {
    return "{\"id\": %d, \"v\": %d}".formatted(id, version);
  }

  private static List<String> formatRows(int version) {
    return IntStream.range(0, KEY_COUNT).mapToObj(id -> formatRow(id, version)).toList();
  }

  private void waitForEpochs(String name, int epochCount) {
    long lastEpoch = cluster.getAdmin().getJobStatus(name).getCommittedEpoch() + epochCount;
    waitForJob(name, job -> job.getCommittedEpoch() >= lastEpoch);
  }

  private JobStatus waitForJob(String name, Predicate<JobStatus> condition) {
    return await("job " + name)
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.getAdmin().getJobStatus(name), condition);
  }

  private String tryAddSink(String jobName, String mode) throws IOException {
    Path file =
        Files.writeString(cluster.getDirectory().resolve("sink.yaml"), formatSink("added", mode));
    return cluster.tryCommand("sink", "add", jobName, file.toString()).errors();
  }

  private static String formatSink(String name, String mode) {
    return "{name: %s, type: postgres, url: \"%s\", user: postgres, table: %s, %s}"
        .formatted(name, postgres.getUrl(), name, mode);
  }

  private String writeJob(String name, KafkaTopic topic, String sourceFields, String mode)
      throws IOException {
    String text =
        """
        name: %s
        parallelism: 3
        checkpoint_interval: 200ms
        backlog_cap: 64MiB
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true%s}
        sinks: [%s]
        """
            .formatted(
                name, topic.getServers(), topic.getName(), sourceFields, formatSink(name, mode));
    return Files.writeString(cluster.getDirectory().resolve(name + ".yaml"), text).toString();
  }

  private static List<Long> queryLongs(String query) throws SQLException {
    List<Long> values = new ArrayList<>();
    try (Connection connection = postgres.openConnection();
        ResultSet row = connection.createStatement().executeQuery(query)) {
      while (row.next()) {
        values.add(row.getLong(1));
      }
    }
    return values;
  }
}
