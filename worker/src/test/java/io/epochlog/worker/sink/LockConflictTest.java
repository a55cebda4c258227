package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests a sink task whose transactions wait for the locks of the sink's other tasks. */
class LockConflictTest extends SinkTaskFixture {
  @Test
  void waitsForTheRateBeforeATransactionOfChanges() {
    server.sinkTaskResponse.setRowsPerSecond(100);
    sink.combining = true;
    sink.hasLockConflicts = true;
    log.keyCount = 1_000_000;
    log.commitEpochs(20, 50);
    startSinkTask();

    for (int millis = 10; millis <= 30_000; millis += 10) {
      cluster.runFor(Duration.ofMillis(10));
      assertThat(sink.uncommittedChangeCount).as("changes that hold locks").isZero();
      assertThat(sink.writtenChangeCount).isLessThanOrEqualTo(millis / 10 + 10);
    }

    assertThat(sink.writtenChangeCount).isGreaterThan(2000);
  }

  @Test
  void pacesItsWritesAgainAfterTheConflictsHaveEnded() {
    server.sinkTaskResponse.setRowsPerSecond(100);
    sink.combining = true;
    sink.hasLockConflicts = true;
    log.keyCount = 1_000_000;
    startSinkTask();
    cluster.runFor(Duration.ofSeconds(10));
    sink.hasLockConflicts = false;
    cluster.runFor(Duration.ofMinutes(1));

    log.commitEpochs(20, 50);
    for (int second = 0; second < 30; second++) {
      long previousCount = sink.writtenChangeCount;
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(sink.writtenChangeCount - previousCount).isLessThanOrEqualTo(120);
    }

    assertThat(sink.writtenChangeCount).isGreaterThan(2000);
  }
}
