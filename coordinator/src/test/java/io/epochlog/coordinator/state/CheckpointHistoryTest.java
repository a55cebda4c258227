package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.RecordCompletion;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointHistoryTest {
  private final NavigableMap<Long, CheckpointRecord> model = new TreeMap<>();
  private final CheckpointHistory history = new CheckpointHistory(LogRecord.getDefaultInstance());

  /** A member that is restored from snapshots of both formats. */
  private CheckpointHistory restored = new CheckpointHistory(LogRecord.getDefaultInstance());

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void behavesLikeASortedMapAcrossEvictionsAndSnapshots(long seed) {
    Random random = new Random(seed);
    long epoch = 0;
    for (int step = 0; step < CheckpointHistory.CAPACITY + 2_000; step++) {
      epoch += random.nextInt(50) == 0 ? random.nextInt(1, 300) : 1;
      addRecord(
          CheckpointRecord.newBuilder()
              .setEpoch(epoch)
              .setGeneration(random.nextInt(3))
              .setDueAtMs(1_800_000_000_000L + step * 1_000L + random.nextInt(2_000))
              .setRowCount(random.nextInt(1 << 21))
              .setStoredBytes(random.nextInt(1 << 28))
              .setDigest(random.nextLong())
              .build());
      recordCompletion(epoch - (random.nextInt(10) == 0 ? random.nextInt(500) : 0));
      if (random.nextInt(200) == 0) {
        LogRecord stored = restored.toRecord();
        assertThat(stored).isEqualTo(history.toRecord());
        restored =
            new CheckpointHistory(
                switch (random.nextInt(3)) {
                  case 0 -> stored;
                  case 1 -> CheckpointHistory.decompressHistory(stored);
                  default -> CheckpointHistory.unpackHistory(stored);
                });
        checkRecordsAfter(random.nextLong(epoch + 2));
        checkRecordsAfter(Math.max(0, model.firstKey() - random.nextInt(3)));
      }
    }
    assertThat(history.toRecord().getSerializedSize()).isLessThan(CheckpointHistory.CAPACITY * 24);
  }

  @Test
  void keepsTheHistoryOfASmallJobWithinItsReservation() {
    Random values = new Random(1);
    for (long epoch = 1; epoch <= 2 * CheckpointHistory.CAPACITY; epoch++) {
      long dueAtMillis = 1_800_000_000_000L + epoch * 1_000;
      long rowCount = 80L + values.nextInt(40);
      history.addRecord(
          CheckpointRecord.newBuilder()
              .setEpoch(epoch)
              .setGeneration(1)
              .setDueAtMs(dueAtMillis)
              .setCompletedAtMs(dueAtMillis + 10 + values.nextInt(30))
              .setRowCount(rowCount)
              .setStoredBytes(rowCount * 75 + values.nextInt(500))
              .build());
    }

    assertThat(history.getRecordsAfter(new Epoch(0))).hasSize(CheckpointHistory.CAPACITY);
    assertThat(history.estimatePackedBytes()).isLessThan(9L * CheckpointHistory.CAPACITY);
  }

  private void addRecord(CheckpointRecord record) {
    history.addRecord(record);
    restored.addRecord(record);
    model.put(record.getEpoch(), record);
    if (model.size() > CheckpointHistory.CAPACITY) {
      model.pollFirstEntry();
    }
  }

  private void recordCompletion(long epoch) {
    long timeMillis = model.lastEntry().getValue().getDueAtMs() + 20;
    RecordCompletion completion =
        RecordCompletion.newBuilder().setEpoch(epoch).setCompletedAtMs(timeMillis).build();
    history.recordCompletion(completion);
    restored.recordCompletion(completion);
    model.computeIfPresent(
        epoch, (_, record) -> record.toBuilder().setCompletedAtMs(timeMillis).build());
  }

  private void checkRecordsAfter(long epoch) {
    for (CheckpointHistory actual : List.of(history, restored)) {
      assertThat(List.copyOf(actual.getRecordsAfter(new Epoch(epoch)).reversed()))
          .isEqualTo(List.copyOf(model.tailMap(epoch, false).values()).reversed());
      assertThat(actual.findLastRecord()).contains(model.lastEntry().getValue());
      assertThat(actual.isEvictedAfter(new Epoch(epoch)))
          .isEqualTo(model.size() == CheckpointHistory.CAPACITY && model.firstKey() > epoch + 1);
    }
  }
}
