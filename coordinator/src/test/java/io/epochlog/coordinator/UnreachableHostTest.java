package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the retention of a sink whose store has a host that may have been promoted. */
class UnreachableHostTest {
  private static final int BLOB_BYTES = 1 << 20;
  private static final int BLOB_COUNT = 20;
  private static final long TOTAL_BYTES = (long) BLOB_COUNT * BLOB_BYTES;

  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setRetentionMs(Duration.ofSeconds(10).toMillis()));

  @BeforeEach
  void deliverBlobs() {
    coordinator.setHostUnreachable(true);
    coordinator.startDelivery();
    for (int index = 0; index < BLOB_COUNT; index++) {
      coordinator.commitBlob(BLOB_BYTES);
    }
  }

  @Test
  void keepsTheRowsUntilTheHostAnswers() {
    coordinator.runFor(Duration.ofSeconds(40));
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(40));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo(TOTAL_BYTES);
    assertThat(coordinator.getJob().getSinks(0).getHostUnreachable()).isTrue();
    assertThat(coordinator.getJob().getSinks(0).getFailoverSuspected()).isTrue();

    coordinator.setHostUnreachable(false);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
    assertThat(coordinator.getJob().getSinks(0).getHostUnreachable()).isFalse();
  }

  @Test
  void reportsTheTimeUntilTheKeptRowsThrottleTheJob() {
    commitBlobEachSecond();
    assertThat(coordinator.getJob().getSecondsToCap()).isPositive();

    coordinator.setHostUnreachable(false);
    commitBlobEachSecond();
    assertThat(coordinator.getJob().hasSecondsToCap()).isFalse();
  }

  private void commitBlobEachSecond() {
    for (int second = 0; second < 30; second++) {
      coordinator.commitBlob(BLOB_BYTES);
      coordinator.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void reportsTheHostUntilNewSinkTasksHaveCheckedTheStore() {
    coordinator.runFor(Duration.ofSeconds(2));
    coordinator.stopDelivery();
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getJob().getSinks(0).getHostUnreachable()).isTrue();

    coordinator.setHostUnreachable(false);
    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getJob().getSinks(0).getHostUnreachable()).isFalse();
  }

  @Test
  void newLeaderReportsAPendingCheckUnlessAllRowsWereConfirmed() {
    coordinator.runFor(Duration.ofSeconds(2));
    coordinator.stopDelivery();
    coordinator.restartLeadership();
    assertThat(coordinator.getJob().getSinks(0).getHostCheckPending()).isTrue();

    coordinator.setHostUnreachable(false);
    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(3));
    assertThat(coordinator.getJob().getSinks(0).getHostCheckPending()).isFalse();
    coordinator.stopDelivery();
    coordinator.restartLeadership();

    assertThat(coordinator.getJob().getSinks(0).getRetainedRows()).isPositive();
    assertThat(coordinator.getJob().getSinks(0).getHostCheckPending()).isFalse();
  }

  @Test
  void keepsTheRowsAndLimitsTheJobIfDisksAreShort() {
    for (int index = 0; index < 4; index++) {
      coordinator
          .getHeartbeat("blob-" + index)
          .setUsedBytes(TOTAL_BYTES)
          .setFreeBytes(3L * BLOB_BYTES);
    }
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo(TOTAL_BYTES);
    assertThat(coordinator.getJob().getWarningsList())
        .anyMatch(text -> text.contains("disk space limits the backlog"));

    coordinator.setHostUnreachable(false);
    coordinator.runFor(Duration.ofSeconds(15));

    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
  }
}
