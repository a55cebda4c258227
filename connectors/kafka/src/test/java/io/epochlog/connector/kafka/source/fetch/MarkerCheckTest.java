package io.epochlog.connector.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition in which each batch has one offset. Producer 7 uses the protocol of Kafka 4. */
class MarkerCheckTest {
  private static final long PRODUCER_ID = 7;

  private final SourceSetup setup = new SourceSetup(Path.of("."), "kafka.invalid:9092", "events");
  private final List<MemoryRecords> batches = new ArrayList<>();
  private final List<AbortedTransaction> aborted = new ArrayList<>();
  private final List<Long> readOffsets = new ArrayList<>();
  private int leaderEpoch;
  private int sequence;
  private ChunkQueue queue;
  private PartitionCursor cursor;

  MarkerCheckTest() {
    restartReader(new PartitionPosition(0, 0), List.of());
  }

  private void restartReader(PartitionPosition position, List<OpenTransaction> openTransactions) {
    KafkaOptions options = KafkaOptions.parse(setup.getOptions());
    queue = new ChunkQueue(new TopicPartition("events", 0), position, () -> {});
    queue.startMarkerCheck(openTransactions);
    cursor = new PartitionCursor(options, new Fetcher(new TopicGuard(options)), queue);
  }

  private void stateOutcome(String key, String... ids) {
    setup.setOption(key, ids);
    PartitionPosition position = queue.getFetchPosition();
    restartReader(position, queue.getOpenTransactions(position.offset()));
  }

  @Test
  void passesMarkedTransactionsAtEveryResponseBoundary() {
    for (int epoch = 1; epoch <= 3; epoch++) {
      addRecord(PRODUCER_ID, epoch);
      addRecord(PRODUCER_ID + 1, 0);
      addRecord(PRODUCER_ID, epoch);
      addMarker(epoch + 1, ControlRecordType.COMMIT);
    }

    for (int end = 1; end <= batches.size(); end++) {
      assertThat(fetchRecords(end)).isNull();
    }

    assertThat(readOffsets).hasSize(9);
    assertThat(queue.getOpenTransactions(batches.size()))
        .containsExactly(new OpenTransaction(PRODUCER_ID + 1, 0, 0, 1, -1));
  }

  @Test
  void stopsBeforeAbortedRecordsThatTheNextMarkerCommits() {
    addRecord(PRODUCER_ID + 1, 0);
    addUnmarkedTransaction(ControlRecordType.COMMIT);

    assertThat(fetchRecords(4))
        .contains("between offsets 1 and 2", "\"events:0:1-1/7\"")
        .doesNotContain("correct their rows");
    assertThat(fetchRecords(2)).as("a response that ends before the evidence").isNotNull();
    assertThat(readOffsets).containsExactly(0L);

    stateOutcome("aborted_transactions", "events:0:1-1/7");
    assertThat(fetchRecords(4)).isNull();
    assertThat(readOffsets).containsExactly(0L, 2L);
  }

  @Test
  void namesEveryKnownTransactionWithoutAMarker() {
    addRecord(PRODUCER_ID, 1);
    addRecord(PRODUCER_ID + 1, 1);
    leaderEpoch++;
    addRecord(PRODUCER_ID, 2);
    addRecord(PRODUCER_ID + 1, 2);

    assertThat(fetchRecords(4)).contains("\"events:0:0-1/7\"", "events:0:1-2/8");
  }

  @Test
  void stopsBeforeCommittedRecordsThatTheNextMarkerAborts() {
    addUnmarkedTransaction(ControlRecordType.ABORT);
    aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));

    assertThat(fetchRecords(3)).contains("omitted the marker");
    assertThat(queue.getFetchPosition().offset()).isZero();

    stateOutcome("committed_transactions", "events:0:0-0/7");
    assertThat(fetchRecords(3)).isNull();
    assertThat(readOffsets).containsExactly(0L);
  }

  /** The broker has refused the records of the next transaction. */
  @Test
  void stopsBeforeRecordsThatTheMarkerOfAnEmptyTransactionEnds() {
    addRecord(PRODUCER_ID, 1);
    leaderEpoch++;
    addMarker(3, ControlRecordType.ABORT);
    aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));

    assertThat(fetchRecords(2)).contains("omitted the marker", "\"events:0:0-0/7\"");

    stateOutcome("committed_transactions", "events:0:0-0/7");
    assertThat(fetchRecords(2)).isNull();
    assertThat(readOffsets).containsExactly(0L);
  }

  /** Kafka 4.0.0 raises the epoch twice when it fences a producer (KAFKA-19367). */
  @Test
  void passesTheMarkerOfAFencingAndOneOfTheNextLeader() {
    addRecord(PRODUCER_ID, 1);
    addMarker(3, ControlRecordType.ABORT);
    aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));
    addRecord(PRODUCER_ID, 4);
    leaderEpoch++;
    addMarker(5, ControlRecordType.COMMIT);

    assertThat(fetchRecords(4)).isNull();
    assertThat(readOffsets).containsExactly(2L);
  }

  @Test
  void searchesLaterResponsesForTheMarkerOfAnEndedLeaderEpoch() {
    addRecord(PRODUCER_ID, 0);
    addRecord(PRODUCER_ID, 0);
    addMarker(1, ControlRecordType.COMMIT);
    addRecord(PRODUCER_ID, 1);
    addUnmarkedTransaction(ControlRecordType.COMMIT);
    cursor.markValidated(Optional.of(1));

    String stopCause = null;
    for (int count = 0; stopCause == null && count < 20; count++) {
      stopCause = fetchRecords((int) cursor.getRequestOffset() + 1);
    }

    assertThat(stopCause).contains("between offsets 3 and 5").doesNotContain("correct their rows");
    assertThat(readOffsets).containsExactly(0L, 1L);
  }

  /** No known fault omits a marker within one leader epoch. */
  @Test
  void namesTheRecordsThatAnEarlierResponseHasPassed() {
    addUnmarkedTransaction(ControlRecordType.COMMIT);

    assertThat(fetchRecords(1)).isNull();

    assertThat(fetchRecords(3)).contains("Its records before offset 1 were saved or skipped");
  }

  /** A producer of the older protocol has one epoch until it restarts. */
  @Test
  void appliesAStatementToNoOtherTransactionOfTheEpoch() {
    addRecord(PRODUCER_ID, 1);
    addMarker(1, ControlRecordType.ABORT);
    aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));
    addUnmarkedTransaction(ControlRecordType.COMMIT);

    stateOutcome("committed_transactions", "events:0:2-2/7", "events:1:0-9/7", "other:0:0-9/7");

    assertThat(fetchRecords(5)).isNull();
    assertThat(readOffsets).containsExactly(2L, 3L);
  }

  /** The cleaner removes a marker only after all records of its transaction. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void passesAGapAsTheMarkerOnlyOfRecordsThatWereReadBefore(boolean wereRead) {
    addRecord(PRODUCER_ID, 1);
    batches.add(MemoryRecords.EMPTY);
    addRecord(PRODUCER_ID, 2);
    if (wereRead) {
      assertThat(fetchRecords(1)).isNull();
    }

    cursor.scanResponse(createResponse(3));

    assertThat(
            queue.getMarkers().openTransactions().stream().anyMatch(OpenTransaction::lacksMarker))
        .isEqualTo(!wereRead);
  }

  @Test
  void fetchesRecordsAgainWhoseMarkerWasRemovedDuringTheSearch() {
    addRecord(PRODUCER_ID, 1);
    batches.add(MemoryRecords.EMPTY);
    addRecord(PRODUCER_ID + 1, 0);
    cursor.markValidated(Optional.of(1));
    assertThat(fetchRecords(1)).isNull();
    assertThat(cursor.getRequestOffset()).isOne();

    cursor.scanResponse(createResponse(3).setHighWatermark(3));

    assertThat(cursor.getRequestOffset()).isZero();
    assertThat(queue.getMarkers().openTransactions()).isEmpty();
  }

  /** The search for one marker has passed another transaction, and the reader has then waited. */
  @Test
  void forgetsAnUnreadTransactionThatCompactionHasRemoved() {
    addRecord(PRODUCER_ID + 1, 0);
    addRecord(PRODUCER_ID, 1);
    cursor.scanResponse(createResponse(2));
    batches.set(1, MemoryRecords.EMPTY);
    batches.add(MemoryRecords.EMPTY);
    addRecord(PRODUCER_ID, 2);

    cursor.scanResponse(createResponse(4));

    assertThat(queue.getMarkers().openTransactions())
        .containsExactly(
            new OpenTransaction(PRODUCER_ID + 1, 0, 0, 0, -1),
            new OpenTransaction(PRODUCER_ID, 2, 0, 3, -1));
  }

  /** Each row describes the batches after a record of producer epoch 1 and a change of leader. */
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
      leaderEpoch, sequence, hasLaterRecord, markerEpoch, marker, expectedStop
      2, 0, true,  1, COMMIT, true
      2, 0, true,  1, ABORT,  true
      2, 0, false, 1, ABORT,  true
      2, 5, true,  2, ABORT,  true
      2, 0, false, 1, COMMIT, false
      1, 5, true,  1, COMMIT, false
      1, 5, true,  1, ABORT,  false
      2, 0, true,  2, COMMIT, false
      2, 0, true,  2, ABORT,  false
      """)
  void stopsOnlyAtAnOlderProducersTransactionThatSpansASkippedLeaderEpoch(
      int nextLeaderEpoch,
      int firstSequence,
      boolean hasLaterRecord,
      int markerEpoch,
      ControlRecordType marker,
      boolean expectedStop) {
    sequence = firstSequence;
    addRecord(PRODUCER_ID, 1);
    leaderEpoch = nextLeaderEpoch;
    if (hasLaterRecord) {
      addRecord(PRODUCER_ID, 1);
    }
    addMarker(markerEpoch, marker);
    if (marker == ControlRecordType.ABORT) {
      aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));
    }

    String stopCause = fetchEachBatch();

    if (expectedStop) {
      assertThat(stopCause).contains("may have omitted", "\"events:0:0-0/7\"");
      assertThat(queue.getFetchPosition().offset()).isZero();
      stateOutcome("trust_transaction_markers", "true");
      assertThat(fetchEachBatch()).isNull();
    } else {
      assertThat(stopCause).isNull();
    }
    assertThat(queue.getFetchPosition().offset()).isEqualTo(batches.size());
  }

  /** One aborted transaction of Kafka 4's protocol has the same batches. */
  @Test
  void stopsAtAnOlderProducersFirstCommitBeforeAFencedTransaction() {
    addRecord(PRODUCER_ID, 1);
    leaderEpoch = 2;
    sequence = 1;
    addRecord(PRODUCER_ID, 1);
    addMarker(2, ControlRecordType.ABORT);
    aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(0));

    String stopCause = fetchEachBatch();

    ExpectedFailure.assertFailsWith("not to be null", () -> assertThat(stopCause).isNotNull());
  }

  @Test
  void asksForTheOutcomeBeforeEachSkippedLeaderEpoch() {
    for (int epoch : List.of(0, 2, 4)) {
      leaderEpoch = epoch;
      addRecord(PRODUCER_ID, 1);
    }
    addMarker(1, ControlRecordType.COMMIT);

    assertThat(fetchEachBatch()).contains("\"events:0:0-0/7\"");
    stateOutcome("committed_transactions", "events:0:0-0/7");
    assertThat(fetchEachBatch()).contains("\"events:0:1-1/7\"");
    stateOutcome("aborted_transactions", "events:0:1-1/7");
    assertThat(fetchEachBatch()).isNull();

    assertThat(readOffsets).containsExactly(0L, 2L);
  }

  @Test
  void passesASkippedLeaderEpochOfABrokerThatWritesEveryMarker() {
    addRecord(PRODUCER_ID, 1);
    leaderEpoch = 2;
    addRecord(PRODUCER_ID, 1);
    addMarker(1, ControlRecordType.COMMIT);
    SupportedFeatureKey kafka42 =
        new SupportedFeatureKey()
            .setName("metadata.version")
            .setMinVersion((short) 7)
            .setMaxVersion((short) 29);
    queue.setMayOmitMarkers(
        MarkerCheck.mayOmitMarkers(new NodeApiVersions(List.of(), List.of(kafka42))));

    assertThat(fetchEachBatch()).isNull();
    assertThat(readOffsets).containsExactly(0L, 1L);
  }

  /** Fetches one batch at a time from the last leader, until the partition stops or ends. */
  private @Nullable String fetchEachBatch() {
    cursor.markValidated(Optional.of(leaderEpoch));
    String stopCause = null;
    for (int count = 0;
        stopCause == null && cursor.getRequestOffset() < batches.size() && count < 50;
        count++) {
      stopCause = fetchRecords((int) cursor.getRequestOffset() + 1);
    }
    return stopCause;
  }

  private void addUnmarkedTransaction(ControlRecordType nextOutcome) {
    addRecord(PRODUCER_ID, 1);
    addRecord(PRODUCER_ID, 2);
    addMarker(3, nextOutcome);
  }

  private void addRecord(long producerId, int epoch) {
    batches.add(
        MemoryRecords.withTransactionalRecords(
            batches.size(),
            Compression.NONE,
            producerId,
            (short) epoch,
            sequence,
            leaderEpoch,
            new SimpleRecord(new byte[1])));
  }

  private void addMarker(int epoch, ControlRecordType type) {
    batches.add(
        MemoryRecords.withEndTransactionMarker(
            batches.size(),
            0,
            leaderEpoch,
            PRODUCER_ID,
            (short) epoch,
            new EndTransactionMarker(type, 0)));
  }

  private PartitionData createResponse(int endOffset) {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 12);
    batches
        .subList((int) cursor.getRequestOffset(), endOffset)
        .forEach(batch -> bytes.put(batch.buffer()));
    return new PartitionData()
        .setRecords(MemoryRecords.readableRecords(bytes.flip()))
        .setAbortedTransactions(aborted);
  }

  /**
   * Decodes a response that ends at {@code endOffset}, and returns why the partition has stopped.
   */
  private @Nullable String fetchRecords(int endOffset) {
    KafkaOptions options = KafkaOptions.parse(setup.getOptions());
    PartitionData response = createResponse(endOffset);
    if (!cursor.scanResponse(response)) {
      return null;
    }
    try (BatchDecoder decoder =
        new BatchDecoder(
            response,
            queue.getFetchPosition(),
            new GapPolicy(
                options,
                Set.of(InputRequirement.EVERY_RECORD),
                /* takesKeyFromRecordKey= */ false,
                0,
                0,
                /* hasClusterTime= */ false),
            queue.getMarkers(),
            new BatchDecoder.Options(
                options.transactionOutcomes(),
                1 << 20,
                /* omitsContents= */ false,
                cursor.getLeaderEpoch()))) {
      while (!decoder.isFinished()) {
        RecordChunk chunk = decoder.decodeChunk();
        queue.addChunk(chunk, null);
        IntStream.range(0, chunk.getRecordCount())
            .forEach(index -> readOffsets.add(chunk.getEntry(index).offset()));
      }
      cursor.setUnverifiedTransaction(decoder.getUnverifiedTransaction());
      return decoder.getStopCause();
    }
  }
}
