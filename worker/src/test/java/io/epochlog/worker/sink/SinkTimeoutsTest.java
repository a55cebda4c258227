package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.stream.ReaderOptions;
import org.junit.jupiter.api.Test;

class SinkTimeoutsTest {
  private static final int SHARD_COUNT = 80;
  private static final long CLAIM_NANOS = ReaderOptions.DEFAULT.claimTimeout().toNanos();

  @Test
  void givesTheFirstAndEveryEighthClaimTimeForEachShard() {
    SinkTimeouts timeouts = new SinkTimeouts(ReaderOptions.DEFAULT, SHARD_COUNT);

    for (int claimNumber = 1; claimNumber <= 16; claimNumber++) {
      boolean isLong = claimNumber == 1 || claimNumber % 8 == 0;
      assertThat(timeouts.getClaimTimeoutNanos())
          .as("claim %d", claimNumber)
          .isEqualTo(isLong ? SHARD_COUNT * CLAIM_NANOS : CLAIM_NANOS);
      timeouts.recordClaimTimeout();
    }
  }
}
