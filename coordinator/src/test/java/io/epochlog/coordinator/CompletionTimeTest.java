package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompletionTimeTest {
  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setCheckpointIntervalMs(10));

  @Test
  void reportsTimesOfAllCheckpointsThatCompleteBetweenTwoBackgroundEntries() {
    for (int checkpointCount = 1; checkpointCount <= 10; checkpointCount++) {
      completeCheckpoint();

      assertThat(getHistory())
          .hasSize(checkpointCount)
          .allMatch(CheckpointRecord::hasCompletedAtMs);
    }
  }

  @Test
  void replicatesTimeAgainAfterItsEntryWasRefused() {
    completeCheckpoint();
    List<CheckpointRecord> expected = getHistory();
    coordinator.refuseNextEntry();
    coordinator.runFor(Duration.ofSeconds(2));

    coordinator.restartLeadership();

    assertThat(getHistory())
        .isEqualTo(expected)
        .singleElement()
        .matches(CheckpointRecord::hasCompletedAtMs);
  }

  private void completeCheckpoint() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
  }

  private List<CheckpointRecord> getHistory() {
    return coordinator
        .call(Request.newBuilder().setGetHistory(GetHistoryRequest.newBuilder().setJobName("job")))
        .getGetHistory()
        .getCheckpointsList();
  }
}
