package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink task has a share of 100 rows a second. */
class SinkRateLimitTest extends SinkTaskFixture {
  @BeforeEach
  void setRateLimit() {
    server.sinkTaskResponse.setRowsPerSecond(100);
  }

  @Test
  void pacesTheCombinedChangesOfALargeTable() {
    sink.combining = true;
    log.keyCount = 1_000_000;
    log.commitEpochs(20, 50);
    startSinkTask();

    for (int second = 0; second < 30; second++) {
      long previousCount = sink.writtenChangeCount;
      runForSeconds(1);
      assertThat(sink.writtenChangeCount - previousCount).isLessThan(500);
    }

    assertThat(sink.writtenChangeCount).isBetween(2000L, 3020L);
  }

  @Test
  void waitsForTheRateBeforeATransactionOfGroupsThatSpanVnodes() {
    sink.spansVnodes = true;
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
  void keepsItsShareWhileEachTransactionWaitsForALock() {
    sink.lockDuration = Duration.ofMillis(1500);
    log.commitEpochs(100, 25);
    startSinkTask();

    runForSeconds(60);

    assertThat(sink.committedRowCount).isBetween(5500L, 6010L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 11})
  void keepsUpWithInputBelowTheLimitUnderACommitInterval(int rowsPerVnode) {
    commitIntervalMs = 10_000;
    log.commitEpochs(20, rowsPerVnode);
    startSinkTask();

    for (int second = 0; second < 400; second++) {
      log.commitEpochs(1, rowsPerVnode);
      runForSeconds(1);
    }

    assertThat(sink.committedRowCount).isGreaterThanOrEqualTo(8L * rowsPerVnode * (420 - 15));
    if (rowsPerVnode == 1) {
      assertThat(sink.commitCount)
          .as("commits of a sink that the limit does not delay")
          .isLessThan(45);
    }
  }

  @Test
  void accumulatesNoBurstWhileItIsIdle() {
    log.commitEpochs(1, 5);
    startSinkTask();
    runForSeconds(30);
    log.commitEpochs(100, 5);

    runForSeconds(1);

    assertThat(sink.receivedRowCount - 40).isBetween(50L, 120L);
  }

  @Test
  void demandsMoreDuringABacklogAndNothingDuringAnOutage() {
    log.commitEpochs(100, 25);
    startSinkTask();
    runForSeconds(5);
    assertThat(server.lastReport.getDemandedRowsPerSecond()).isInfinite();

    sink.refusing = true;
    runForSeconds(5);
    assertThat(server.lastReport.hasDemandedRowsPerSecond()).isTrue();
    assertThat(server.lastReport.getDemandedRowsPerSecond()).isZero();
  }
}
