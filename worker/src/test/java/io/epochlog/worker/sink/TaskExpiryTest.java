package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.LogTime;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TaskExpiryTest {
  private final TaskExpiry expiry = new TaskExpiry(() -> 1);

  @Test
  void reportsOnlyTheBarrierOfAnEpochThatEveryVnodeHasCommitted() {
    recordTime(/* headEpoch= */ 10, 4, 4);
    recordTime(/* headEpoch= */ 20, 15, 9);
    assertThat(expiry.getCommittedTime()).isEqualTo(Instant.EPOCH);

    recordTime(/* headEpoch= */ 30, 15, 10);
    assertThat(expiry.getCommittedTime()).isEqualTo(Instant.ofEpochSecond(10));

    recordTime(/* headEpoch= */ 40, 29, 29);
    assertThat(expiry.getCommittedTime()).isEqualTo(Instant.ofEpochSecond(10));
    assertThat(expiry.getCoordinatorTime()).isEqualTo(Instant.ofEpochSecond(1040));

    recordTime(/* headEpoch= */ 40, 30, 35);
    assertThat(expiry.getCommittedTime()).isEqualTo(Instant.ofEpochSecond(30));
  }

  /** The barrier of epoch N is at second N, and the response 1,000 s later. */
  private void recordTime(long headEpoch, long firstVnodeEpoch, long secondVnodeEpoch) {
    expiry.recordTime(
        LogTime.newBuilder()
            .setHeadEpoch(headEpoch)
            .setBarrierTimeMs(1000 * headEpoch)
            .setTimeMs(1000 * (headEpoch + 1000))
            .build(),
        TruncationPoints.newBuilder()
            .addEpochs(firstVnodeEpoch)
            .addEpochs(secondVnodeEpoch)
            .build());
  }
}
