package io.epochlog.connector.kafka.sink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkException.Kind;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.kafka.RestrictedUser;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sink on a broker that loses data, and after many failed or slow attempts. */
@Tag("server")
@Tag("slow")
@Timeout(300)
class KafkaSinkFaultTest {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final int MAX_TRANSACTION_MILLIS = 90_000;

  @AutoClose private static KafkaCluster cluster;

  private final RestrictedUser user = new RestrictedUser(cluster);
  private final BrokerLogs logs = new BrokerLogs(cluster);
  private final SinkId sinkId = new SinkId(UUID.randomUUID());
  private final List<AutoCloseable> resources = new ArrayList<>();

  private record Target(KafkaTopic topic, KafkaTopic progress, ConnectorOptions options) {
    Sink createSink() {
      return new KafkaSinkFactory().createSink(options, SinkContract.SCHEMA);
    }
  }

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            RestrictedUser.createClusterOptions(
                Map.of(
                    "transaction.abort.timed.out.transaction.cleanup.interval.ms",
                    "100",
                    "log.cleaner.backoff.ms",
                    "50",
                    "log.cleaner.dedupe.buffer.size",
                    "2097152",
                    "transaction.max.timeout.ms",
                    Integer.toString(MAX_TRANSACTION_MILLIS))));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  /** The cases share one restart of the broker. */
  @Test
  void stopsOnlyIfARestartHasLostCommittedRecords() throws Exception {
    Target intact = createTarget();
    Target truncated = createTarget();
    Target refilled = createTarget();
    Target interrupted = createTarget();
    SinkDriver intactDriver = commitTwoRows(intact);
    SinkDriver truncatedDriver = commitTwoRows(truncated);
    SinkDriver refilledDriver = commitTwoRows(refilled);
    SinkDriver interruptedDriver = commitTwoRows(interrupted).addRow(0, 3, "c").writeRows();
    logs.waitForBatchCount(interrupted.topic, 5);
    Target shared = createTarget();
    writeUnrelatedRecords(shared);
    Target withoutCommitMarker = createTarget();
    commitTwoRows(withoutCommitMarker).addRow(0, 3, "c").writeRows();
    logs.waitForBatchCount(withoutCommitMarker.topic, 5);
    Target withoutProgress = createTarget();
    Target withoutClaim = createTarget();
    Target rewritten = createTarget();
    Map<Target, Long> progressLengths = new HashMap<>();
    Map<Target, SinkDriver> drivers = new HashMap<>();
    for (Target target : List.of(withoutProgress, withoutClaim, rewritten)) {
      SinkDriver first = commitTwoRows(target);
      try (RandomAccessFile segment = logs.openSegment(target.progress)) {
        progressLengths.put(target, segment.length());
      }
      SinkDriver last = target.equals(withoutClaim) ? openDriver(target.createSink()) : first;
      last.addRow(0, 3, "c").commitRows();
      drivers.put(target, last);
    }

    cluster.killBrokers();
    logs.removeLastBatches(withoutCommitMarker.topic, 2);
    for (Map.Entry<Target, Long> entry : progressLengths.entrySet()) {
      try (RandomAccessFile segment = logs.openSegment(entry.getKey().progress)) {
        segment.setLength(entry.getValue());
      }
    }
    logs.removeLastBatches(truncated.topic, 2);
    logs.removeLastBatches(refilled.topic, 2);
    logs.removeLastBatches(interrupted.topic, 1);
    cluster.startBrokers();
    refilled.topic.sendValues(0, Collections.nCopies(10, "other"));

    intactDriver.addRow(0, 3, "c").commitRows();
    assertThat(openDriver(intact.createSink()).getCommittedRowCount()).isEqualTo(3);

    String loss = "has lost committed records between offsets 2 and 3";
    assertFailure(Kind.REJECTED, truncatedDriver.addRow(0, 3, "c")::commitRows).contains(loss);
    assertFailure(Kind.REJECTED, () -> openDriver(truncated.createSink())).contains(loss);
    assertThat(truncated.topic.readRecords()).hasSize(1);
    assertFailure(Kind.REJECTED, refilledDriver.getConnection()::readClaimedProgress)
        .contains(loss);
    assertFailure(Kind.REJECTED, () -> openDriver(refilled.createSink())).contains(loss);

    assertThatExceptionOfType(SinkException.class).isThrownBy(interruptedDriver::commitRows);
    assertThat(openDriver(interrupted.createSink()).getCommittedRowCount()).isEqualTo(2);

    assertThat(openDriver(shared.createSink()).getCommittedRowCount()).isEqualTo(2);

    // The abort marker of the open transaction also ends the committed one before it.
    assertFailure(Kind.REJECTED, () -> openDriver(withoutCommitMarker.createSink()))
        .contains("has lost the commit marker of the records before offset 3");

    String progressLoss = "has lost the progress of committed records, such as offset 4";
    assertFailure(Kind.REJECTED, () -> openDriver(withoutProgress.createSink()))
        .contains(progressLoss);
    assertFailure(Kind.REJECTED, () -> openDriver(withoutClaim.createSink()))
        .contains(progressLoss);
    // That claim could not fence the connection whose claim record is lost.
    assertFailure(
            Kind.RETRYABLE, requireNonNull(drivers.get(withoutClaim)).addRow(0, 4, "d")::commitRows)
        .contains("has lost the claim");
    assertThat(requireNonNull(drivers.get(rewritten)).getConnection().readClaimedProgress())
        .map(VnodeProgress::nextSequence)
        .containsExactly(3L);
    assertContinuesAfter(rewritten, 1, 2, 3);
  }

  /** The cases share one restart of the broker, at which it forgets all transactional ids. */
  @Test
  void stopsAtALossWhoseEvidenceHasExpired() throws Exception {
    Target intact = createTarget();
    writeUnrelatedRecords(intact);
    Target withoutProgress = createTarget();
    Target withoutClaim = createTarget();
    Map<Target, Long> progressLengths = new HashMap<>();
    for (Target target : List.of(withoutProgress, withoutClaim)) {
      SinkDriver first = commitTwoRows(target);
      try (RandomAccessFile segment = logs.openSegment(target.progress)) {
        progressLengths.put(target, segment.length());
      }
      SinkDriver last = target.equals(withoutClaim) ? openDriver(target.createSink()) : first;
      last.addRow(0, 3, "c").commitRows();
    }
    Target shared = createTarget();
    commitTwoRows(shared);
    commitRowThroughAnotherProgressTopic(shared);
    Target compacted = createTarget();
    Target withoutMarker = createTarget();
    commitTwoRows(withoutMarker);
    commitTwoRows(compacted).addRow(0, 3, "c").writeRows();
    logs.waitForBatchCount(compacted.topic, 5);

    cluster.killBrokers();
    for (Map.Entry<Target, Long> entry : progressLengths.entrySet()) {
      try (RandomAccessFile segment = logs.openSegment(entry.getKey().progress)) {
        segment.setLength(entry.getValue());
      }
    }
    logs.removeBatch(compacted.topic, 3);
    logs.removeLastBatches(withoutMarker.topic, 1);
    logs.forgetTransactionalIds();
    cluster.startBrokers();

    assertThat(openDriver(intact.createSink()).getCommittedRowCount()).isEqualTo(2);
    assertFailure(Kind.REJECTED, () -> openDriver(withoutProgress.createSink()))
        .contains("has lost the progress of committed records, such as offset 4");

    openDriver(withoutMarker.createSink()).close();
    assertThat(withoutMarker.topic.readStableRecords(0, new StringDeserializer())).hasSize(2);
    assertContinuesAfter(withoutMarker, 1, 2);

    assertThat(withoutClaim.topic.readRecords()).hasSize(3);
    assertClaimMissesLoss(withoutClaim, 3);
    // Its batches equal those of withoutClaim, but the third record is another sink's.
    assertThat(openDriver(shared.createSink()).getCommittedRowCount()).isEqualTo(2);

    logs.abortHangingTransaction(compacted.topic);
    compacted.topic.enableCompaction(Duration.ofDays(1));
    compacted.topic.startSegment("other", "");
    logs.waitForRemovedBatch(compacted.options, 2);
    assertThat(compacted.topic.readRecords())
        .map(ConsumerRecord::key)
        .containsExactly("{\"id\":1}", "other");
    assertClaimMissesLoss(compacted, 1);
  }

  /** A marker that a restart has lost looks like one that Kafka has omitted. */
  @Test
  void writesAMissingMarkerWithTheResultOfTheOtherPartitions(@TempDir Path directory)
      throws Exception {
    Target restricted = createRestrictedTarget(directory);
    Target withoutTargetMarker = createTarget();
    Target withoutProgressMarker = createTarget();
    Target withoutAnyMarker = createTarget();
    Target withoutAbortMarker = createTarget();
    Target earlierRelease = createTarget();
    Target removed = createTarget();
    commitTwoRows(removed);
    SinkDriver running = commitTwoRows(withoutTargetMarker);
    for (Target target :
        List.of(withoutProgressMarker, withoutAnyMarker, earlierRelease, restricted)) {
      commitTwoRows(target);
    }
    commitTwoRows(withoutAbortMarker).addRow(0, 3, "aborted").writeRows();
    logs.waitForBatchCount(withoutAbortMarker.topic, 5);
    abortOpenTransactions(withoutAbortMarker);
    String claimKey = earlierRelease.progress.readRecords().getFirst().key();
    earlierRelease.progress.sendRecords(
        List.of(earlierRelease.progress.createRecord(0, claimKey, "")));

    cluster.killBrokers();
    for (Target target :
        List.of(
            withoutTargetMarker,
            withoutAnyMarker,
            withoutAbortMarker,
            earlierRelease,
            removed,
            restricted)) {
      logs.removeLastBatches(target.topic, 1);
    }
    logs.removeLastBatches(withoutProgressMarker.progress, 1);
    logs.removeLastBatches(withoutAnyMarker.progress, 1);
    cluster.startBrokers();

    assertFailure(Kind.RETRYABLE, running.addRow(0, 3, "c")::commitRows)
        .contains("lack the marker");
    running.close();
    assertContinuesAfter(withoutTargetMarker, 1, 2);
    assertContinuesAfter(withoutProgressMarker, 1, 2);
    assertContinuesAfter(withoutAnyMarker, 1);
    assertContinuesAfter(withoutAbortMarker, 1, 2);
    assertFailure(Kind.REJECTED, () -> openDriver(earlierRelease.createSink()))
        .contains("do not show whether it has committed");
    removed
        .createSink()
        .fenceReaders(new PredecessorSink(sinkId, removed.options, ReplacementKind.REMOVED), 0);
    assertThat(removed.topic.readStableRecords(0, new StringDeserializer())).hasSize(2);

    assertFailure(Kind.REJECTED, () -> openDriver(restricted.createSink()))
        .contains("Alter on the cluster");
    ExpectedFailure.assertFailsWith(
        "Alter on the cluster", () -> assertContinuesAfter(restricted, 1, 2));
    user.grantOperations(ResourceType.CLUSTER, "kafka-cluster", AclOperation.ALTER);
    assertContinuesAfter(restricted, 1, 2);
  }

  /** A former leader answers in this way for records that its successor has acknowledged. */
  @Test
  void takesNoEpochFromALeaderThatLacksTheAcknowledgedRecords() throws Exception {
    Target target = createTarget();
    target.topic.sendValues(0, List.of("a"));
    KafkaSinkOptions options = KafkaSinkOptions.parseOptions(target.options, SinkContract.SCHEMA);
    try (SinkClients clients = new SinkClients(options)) {
      TargetPositions positions =
          new TargetPositions(new SinkTopics(options, clients.createAdmin()), clients);

      assertThat(positions.addTransaction(Map.of(0, 1L))).containsOnlyKeys(0);
      assertThatExceptionOfType(IOException.class)
          .isThrownBy(() -> positions.addTransaction(Map.of(0, 2L)))
          .withMessageContaining("has changed during a transaction");
    }
  }

  @Test
  void commitsNothingAfterItsProgressTopicWasCreatedAgain() throws Exception {
    Target target = createTarget();
    SinkDriver driver = commitTwoRows(target).addRow(0, 3, "c").writeRows();

    target.progress.recreateTopic(1);
    target.progress.setConfigs(Map.of("cleanup.policy", "compact"));

    assertThatExceptionOfType(SinkException.class).isThrownBy(driver::commitRows);
    driver.close();
    assertThat(claimMissingProgress(target)).allMatch(VnodeProgress::isMissing);
    assertThat(target.topic.readRecords()).hasSize(2);
  }

  @Test
  void refusesTheCommitOfARemovedSink() throws Exception {
    Target target = createTarget();
    PredecessorSink removed = new PredecessorSink(sinkId, target.options, ReplacementKind.REMOVED);
    SinkDriver driver = commitTwoRows(target).addRow(0, 3, "c").writeRows();

    target.createSink().fenceReaders(removed, 0);

    assertThatExceptionOfType(SinkException.class).isThrownBy(driver::commitRows);
    assertThat(target.topic.readRecords()).hasSize(2);
  }

  /** Release 0.4.0 has used the present count in this mode, and has stored no positions. */
  @Test
  void keepsThePartitionCountOfAnAppendSinkOfTheEarlierRelease() throws Exception {
    Target target = createTarget();
    Uuid targetId;
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", target.topic.getServers()))) {
      String name = target.topic.getName();
      targetId = admin.describeTopics(List.of(name)).allTopicNames().get().get(name).topicId();
    }
    // The values are a count of 1, and vnode 0 at epoch 0 and sequence 0.
    target.progress.sendRecords(
        List.of(
            target.progress.createRecord(0, "partitions/" + targetId + "/upsert", "\0\0\0\1"),
            target.progress.createRecord(
                0, "progress/" + targetId + "/" + sinkId + "/0/1", "\0".repeat(20))));
    target.topic.addPartitions(4);
    Sink upsert =
        new KafkaSinkFactory()
            .createSink(target.options.withOption("mode", "upsert"), SinkContract.SCHEMA);

    assertThat(countUsedPartitions(openDriver(target.createSink()), target)).isEqualTo(4);
    target.topic.addPartitions(8);
    assertThat(countUsedPartitions(openDriver(target.createSink()), target)).isEqualTo(4);
    assertThat(countUsedPartitions(openDriver(upsert), target)).isOne();

    // That release claims again, with an empty record that a claim of only vnode 0 leaves.
    String key = new ClaimRecord(sinkId, 1, new VnodeRange(0, 2), "earlier").formatKey();
    target.progress.sendRecords(List.of(target.progress.createRecord(0, key, "")));
    assertThat(countUsedPartitions(openDriver(target.createSink()), target)).isEqualTo(8);
    target.topic.addPartitions(16);
    assertThat(countUsedPartitions(openDriver(target.createSink()), target)).isEqualTo(8);
  }

  @Test
  void fencesAndDeletesTheRecordsOfManyFailedClaims() throws Exception {
    Target target = createTarget();
    target.progress.sendRecords(
        IntStream.range(0, 200)
            .mapToObj(index -> new ClaimRecord(sinkId, 1, VNODES, "failed-" + index).formatKey())
            .map(key -> target.progress.createRecord(0, key, ""))
            .toList());

    assertThat(claimMissingProgress(target)).allMatch(VnodeProgress::isMissing);

    Set<String> keys = new HashSet<>();
    for (ConsumerRecord<String, String> record : target.progress.readRecords()) {
      var _ = record.value() == null ? keys.remove(record.key()) : keys.add(record.key());
    }
    assertThat(keys).filteredOn(key -> key.startsWith(ClaimRecord.KEY_PREFIX)).hasSize(1);
  }

  @Test
  void repeatsAnExpiredTransactionWithALongerTimeout() throws Exception {
    Target target = createTarget();
    Sink sink =
        new KafkaSinkFactory()
            .createSink(
                target.options.withOption("properties.transaction.timeout.ms", "1500"),
                SinkContract.SCHEMA);

    // On a slow machine, a claim's own transactions can expire too.
    for (int attempt = 0; attempt < 8 && target.topic.readRecords().isEmpty(); attempt++) {
      try (SinkDriver driver = createDriver(sink)) {
        driver.claimVnodes();
        if (driver.getCommittedRowCount() == 0) {
          driver.addRow(0, 1, "a").writeRows();
          Thread.sleep(2200);
          driver.commitRows();
        }
      } catch (SinkException e) {
        assertThat(e.getKind()).isNotEqualTo(Kind.REJECTED);
      }
    }

    assertThat(target.topic.readRecords()).hasSize(1);
  }

  @Test
  void raisesTheTransactionTimeoutOnlyToTheLimitOfTheBrokers() throws Exception {
    TransactionTimeout timeout = new TransactionTimeout();
    try (SinkClients clients =
        new SinkClients(
            KafkaSinkOptions.parseOptions(createTarget().options, SinkContract.SCHEMA))) {
      timeout.recordExpiry(Duration.ofSeconds(60));
      assertThat(timeout.startProducer(clients, "slow", 1, /* isRateLimited= */ false).timeout())
          .hasMillis(MAX_TRANSACTION_MILLIS);
      timeout.recordExpiry(Duration.ofMillis(MAX_TRANSACTION_MILLIS));
      assertThat(timeout.startProducer(clients, "slow", 1, /* isRateLimited= */ false).timeout())
          .hasMillis(MAX_TRANSACTION_MILLIS);
      timeout.recordCommit();
      assertThat(timeout.startProducer(clients, "slow", 1, /* isRateLimited= */ false).timeout())
          .hasSeconds(60);
      assertThat(timeout.startProducer(clients, "slow", 1, /* isRateLimited= */ true).timeout())
          .isBetween(Duration.ofSeconds(75), Duration.ofMillis(MAX_TRANSACTION_MILLIS));
    }
  }

  @Test
  void reportsTheStepsOfAClaimAndOfNoCommit() throws Exception {
    Target target = createTarget();
    SinkDriver driver = createDriver(target.createSink());
    List<String> steps = new ArrayList<>();
    driver.getConnection().setClaimListener(steps::add);

    driver.claimVnodes();

    assertThat(steps)
        .allMatch(step -> step.contains(target.topic.getServers()))
        .anyMatch(step -> step.contains("transaction.state.log.replication.factor"))
        .anyMatch(step -> step.contains("reading progress topic " + target.progress.getName()));
    steps.clear();
    driver.addRow(0, 1, "a").commitRows();
    assertThat(steps).isEmpty();
  }

  private void commitRowThroughAnotherProgressTopic(Target target) throws Exception {
    ConnectorOptions options =
        target.options.withOption("progress_topic", createTarget().progress.getName());
    try (SinkDriver other =
        new SinkDriver(
            new KafkaSinkFactory().createSink(options, SinkContract.SCHEMA),
            SinkContract.SCHEMA,
            new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES))) {
      other.claimVnodes();
      other.addRow(0, 3, "c").commitRows();
    }
  }

  private Target createTarget() throws Exception {
    KafkaTopic topic = new KafkaTopic(cluster, 1);
    KafkaTopic progress = new KafkaTopic(cluster, 1);
    Collections.addAll(resources, topic, progress);
    progress.setConfigs(Map.of("cleanup.policy", "compact"));
    return new Target(
        topic,
        progress,
        ConnectorOptions.create("kafka", Path.of("."))
            .withOption("bootstrap_servers", topic.getServers())
            .withOption("topic", topic.getName())
            .withOption("progress_topic", progress.getName()));
  }

  /** Its user has only the permissions that the manual lists for a sink. */
  private Target createRestrictedTarget(Path directory) throws Exception {
    Target target = createTarget();
    for (KafkaTopic topic : List.of(target.topic, target.progress)) {
      user.grantOperations(
          ResourceType.TOPIC, topic.getName(), AclOperation.READ, AclOperation.WRITE);
    }
    user.grantOperations(
        ResourceType.TOPIC, target.progress.getName(), AclOperation.DESCRIBE_CONFIGS);
    user.grantOperations(ResourceType.TRANSACTIONAL_ID, "epochlog-", AclOperation.WRITE);
    return new Target(target.topic, target.progress, user.addLogin(target.options, directory));
  }

  private SinkDriver createDriver(Sink sink) {
    SinkDriver driver =
        new SinkDriver(
            sink, SinkContract.SCHEMA, new SinkClaim(sinkId, new Generation(1), 0, VNODES));
    resources.add(driver);
    return driver;
  }

  private SinkDriver openDriver(Sink sink) throws SinkException {
    SinkDriver driver = createDriver(sink);
    driver.claimVnodes();
    return driver;
  }

  /** Leaves a record, a marker, a record and a marker in the target. */
  private SinkDriver commitTwoRows(Target target) throws SinkException {
    SinkDriver driver = openDriver(target.createSink());
    driver.addRow(0, 1, "a").commitRows();
    driver.addRow(0, 2, "b").commitRows();
    return driver;
  }

  /** The records of other vnodes, sinks and producers, and aborted ones, show no loss. */
  private void writeUnrelatedRecords(Target target) throws Exception {
    SinkDriver interrupted = commitTwoRows(target).addRow(0, 3, "aborted").writeRows();
    logs.waitForBatchCount(target.topic, 5);
    interrupted.close();
    for (SinkClaim claim :
        List.of(
            new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(1, 2)),
            new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES))) {
      try (SinkDriver other = new SinkDriver(target.createSink(), SinkContract.SCHEMA, claim)) {
        other.claimVnodes();
        other.addRow(claim.vnodes().start(), 4, "other").commitRows();
      }
    }
    target.topic.sendValues(0, List.of("other"));
  }

  /** Commits many keys, and returns the number of partitions that have got any. */
  private static long countUsedPartitions(SinkDriver driver, Target target) throws Exception {
    KafkaSinkOptions options = KafkaSinkOptions.parseOptions(target.options, SinkContract.SCHEMA);
    try (SinkClients clients = new SinkClients(options)) {
      SinkTopics topics = new SinkTopics(options, clients.createAdmin());
      Map<Integer, TargetPosition> before = topics.fetchTargetEnds();
      IntStream.range(0, 100).forEach(id -> driver.addRow(0, id, "a"));
      driver.commitRows();
      return Maps.difference(before, topics.fetchTargetEnds()).entriesDiffering().size();
    }
  }

  private void assertContinuesAfter(Target target, int... committedIds) throws Exception {
    SinkDriver driver = openDriver(target.createSink());
    assertThat(driver.getCommittedRowCount()).isEqualTo(committedIds.length);
    driver.addRow(0, 9, "next").commitRows();
    assertThat(target.topic.readRecords())
        .map(ConsumerRecord::key)
        .isEqualTo(
            IntStream.concat(IntStream.of(committedIds), IntStream.of(9))
                .mapToObj(id -> "{\"id\":" + id + "}")
                .toList());
  }

  private static void abortOpenTransactions(Target target) throws Exception {
    String claimKey = target.progress.readRecords().getFirst().key();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", target.topic.getServers()))) {
      admin.fenceProducers(List.of(ClaimRecord.parseKey(claimKey).transactionalId())).all().get();
    }
  }

  /** A right claim stops, or returns the {@code recordCount} that consumers get of the sink. */
  private void assertClaimMissesLoss(Target target, long recordCount) {
    ExpectedFailure.assertFailsWith(
        "the progress has 2 rows",
        () -> {
          try {
            long rowCount = openDriver(target.createSink()).getCommittedRowCount();
            assertThat(rowCount)
                .withFailMessage("the progress has %d rows", rowCount)
                .isEqualTo(recordCount);
          } catch (SinkException stop) {
            assertThat(stop.getKind()).isEqualTo(Kind.REJECTED);
          }
        });
  }

  private List<VnodeProgress> claimMissingProgress(Target target) throws SinkException {
    return createDriver(target.createSink())
        .getConnection()
        .claimVnodes(List.of(VnodeProgress.createMissing(0)));
  }

  private static AbstractStringAssert<?> assertFailure(Kind kind, ThrowingCallable call) {
    return assertThat(
        assertThatExceptionOfType(SinkException.class)
            .isThrownBy(call)
            .matches(error -> error.getKind() == kind, kind.name())
            .actual()
            .getMessage());
  }
}
