package io.epochlog.jobs;

import static org.assertj.core.api.Assertions.assertThat;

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
          CheckpointRecord.newBuilder().setEpoch(8).setDueAtMs(2000).build(),
          CheckpointRecord.newBuilder()
              .setEpoch(9)
              .setDueAtMs(3000)
              .setCompletedAtMs(11_000)
              .build());

  @ParameterizedTest
  @CsvSource({"5000, 7", "11000, 7", "11001, 9"})
  void skipsNoCheckpointThatMayHaveCompletedLater(long timeMillis, long expectedEpoch) {
    assertThat(SinkStarts.findLastCheckpointBefore(HISTORY, Instant.ofEpochMilli(timeMillis)))
        .map(CheckpointRecord::getEpoch)
        .contains(expectedEpoch);
  }
}
