package io.epochlog.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.proto.CheckpointRecord;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkStartsTest {
  /** Epoch 8 was due at 2 s, and has completed between then and 11 s. */
  private static final List<CheckpointRecord> HISTORY =
      List.of(
          CheckpointRecord.newBuilder().setEpoch(7).setDueAtMs(1000).setCompletedAtMs(1010).build(),
          CheckpointRecord.newBuilder().setEpoch(8).setDueAtMs(2000).setRowCount(5).build(),
          CheckpointRecord.newBuilder()
              .setEpoch(9)
              .setDueAtMs(3000)
              .setCompletedAtMs(11_000)
              .build());

  @ParameterizedTest
  @CsvSource({"1500, 7", "2000, 7", "11001, 9"})
  void findsTheLastCheckpointBeforeAnUnambiguousTime(long timeMillis, long expectedEpoch) {
    assertThat(SinkStarts.findLastCheckpointBefore(HISTORY, Instant.ofEpochMilli(timeMillis)))
        .map(CheckpointRecord::getEpoch)
        .contains(expectedEpoch);
  }

  @ParameterizedTest
  @CsvSource({"2001", "5000", "11000"})
  void refusesATimeAroundWhichACheckpointMayHaveCompleted(long timeMillis) {
    assertThatThrownBy(
            () -> SinkStarts.findLastCheckpointBefore(HISTORY, Instant.ofEpochMilli(timeMillis)))
        .hasMessageContainingAll("epoch:8 to include", "epoch:9 to omit");
  }
}
