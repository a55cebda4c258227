package io.epochlog.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void handlesBarriersWithoutCreditAndResumesWithoutBarrier() {
    try (WriterFixture fixture = new WriterFixture(4)) {
      fixture.appendRow(0, 100);
      setCreditLimit(fixture, 0);
      assertThat(fixture.appendRow(0, 100)).isFalse();
      assertThat(fixture.coordinator.getLastWriterPoll().getBackpressured()).isTrue();
      long storedBytes = fixture.completeCheckpoint().getCounts().getStoredBytes(0);
      fixture.completeCheckpoint();
      assertThat(fixture.coordinator.getLastWriterPoll().getHeldCreditBytes())
          .isEqualTo(storedBytes);

      setCreditLimit(fixture, 10_000);

      assertThat(fixture.appendRow(0, 100)).isTrue();
      assertThat(fixture.coordinator.getLastWriterPoll().getBackpressured()).isFalse();
    }
  }

  @Test
  void admitsExactlyOneLargeRowWithOneByteOfCredit() {
    try (WriterFixture fixture = new WriterFixture(4)) {
      setCreditLimit(fixture, 1);

      assertThat(fixture.appendRow(0, 100_000)).isTrue();
      assertThat(fixture.appendRow(1, 1)).isFalse();
      fixture.completeCheckpoint();
    }
  }

  @Test
  void boundsPendingBytesWhileNoAppendCompletes() {
    BufferOptions buffers = new BufferOptions(4096, 1, 1 << 20, 1 << 20, 20_000, 20_000, 1000);
    try (WriterFixture fixture = new WriterFixture(1, 4, buffers, WriterFixture.UPLOADS)) {
      fixture.delayAppendReplies(message -> Duration.ofMillis(300));
      fixture.appendBlocks(5);
      assertThat(fixture.appendRow(0, 1)).isFalse();
      fixture.runForMillis(250);
      assertThat(fixture.coordinator.getLastWriterPoll().getBackpressured()).isFalse();

      fixture.completeCheckpoint();
      assertThat(fixture.appendRow(0, 1)).isTrue();
    }
  }

  @Test
  void lowersPendingLimitWhenAppendsQueue() {
    BufferOptions buffers = new BufferOptions(4096, 1, 1 << 20, 1 << 20, 20_000, 1 << 20, 1000);
    try (WriterFixture fixture = new WriterFixture(1, 4, buffers, WriterFixture.UPLOADS)) {
      for (int round = 0; round < 5; round++) {
        fillPendingLimit(fixture);
      }
      int initialCount = fillPendingLimit(fixture);
      fixture.delayAppendReplies(message -> Duration.ofMillis(300));
      for (int round = 0; round < 5; round++) {
        fillPendingLimit(fixture);
      }

      assertThat(fillPendingLimit(fixture)).isLessThan(initialCount / 2);
    }
  }

  @Test
  void encodesPartialBufferThatExceedsRetentionLimit() {
    BufferOptions buffers = new BufferOptions(4096, 1, 1, 1 << 20, 1 << 20, 1 << 20, 1000);
    try (WriterFixture fixture = new WriterFixture(1, 4, buffers, WriterFixture.UPLOADS)) {
      fixture.appendRow(0, 10);
      fixture.runForMillis(100);

      assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(3);
    }
  }

  @Test
  void waitsForBarrierOnceSegmentHasMaximumBlockCount() {
    BufferOptions buffers = new BufferOptions(4096, 1, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 3);
    try (WriterFixture fixture = new WriterFixture(1, 4, buffers, WriterFixture.UPLOADS)) {
      fixture.appendBlocks(3);
      fixture.runForMillis(100);
      assertThat(fixture.appendRow(0, 1)).isFalse();

      fixture.completeCheckpoint();
      assertThat(fixture.appendRow(0, 1)).isTrue();
    }
  }

  /** Returns the number of blocks that were admitted, once they are durable. */
  private static int fillPendingLimit(WriterFixture fixture) {
    int blockCount = 0;
    while (fixture.appendRow(0, 4096)) {
      blockCount++;
    }
    fixture.completeCheckpoint();
    return blockCount;
  }

  private static void setCreditLimit(WriterFixture fixture, long limitBytes) {
    fixture.coordinator.updateWriters(state -> state.setCreditLimitBytes(limitBytes));
    fixture.runForMillis(5);
  }
}
