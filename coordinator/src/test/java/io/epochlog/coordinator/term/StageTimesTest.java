package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.DurationSummary;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.StageTime;
import io.epochlog.rpc.proto.WorkerTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTimesTest {
  private static final StageTimes.Owner FIRST_SHARD = new StageTimes.Owner("sink", 0);
  private static final StageTimes.Owner SECOND_SHARD = new StageTimes.Owner("sink", 1);

  private long nowNanos = -Duration.ofSeconds(20).toNanos();
  private final StageTimes times = new StageTimes(() -> nowNanos);

  @Test
  void namesTheWorkersWithTheHighestMeans() {
    for (int index = 1; index <= 5; index++) {
      recordCommit(FIRST_SHARD, "worker-" + index, index);
    }
    recordCommit(SECOND_SHARD, "worker-1", 19);

    StageTime sink = times.describeStages(List.of(FIRST_SHARD, SECOND_SHARD)).getFirst();

    assertThat(sink.getDurations()).isEqualTo(createSummary(6, 34, 19));
    assertThat(sink.getSlowestWorkersList())
        .extracting(WorkerTime::getWorker)
        .containsExactly("worker-1", "worker-5", "worker-4");
    assertThat(times.describeStages(List.of(FIRST_SHARD)).getFirst().getDurations())
        .isEqualTo(createSummary(5, 15, 5));
  }

  @Test
  void forgetsDurationsAfterAMinute() {
    recordCommit(FIRST_SHARD, "worker-1", 900);
    advanceClock(44);
    recordCommit(FIRST_SHARD, "worker-1", 2);
    assertThat(times.describeStages(List.of(FIRST_SHARD)).getFirst().getDurations())
        .isEqualTo(createSummary(2, 902, 900));

    advanceClock(16);
    assertThat(times.describeStages(List.of(FIRST_SHARD)).getFirst().getDurations())
        .isEqualTo(createSummary(1, 2, 2));
    advanceClock(60);
    assertThat(times.describeStages(List.of(FIRST_SHARD))).isEmpty();
  }

  @Test
  void countsEachReportedDurationOnce() {
    StageTimer timer = new StageTimer(() -> nowNanos);
    for (int second = 0; second < 9; second++) {
      timer.runStage(Stage.STAGE_COMBINE, () -> advanceClock(1));
      times.recordReport(FIRST_SHARD, "worker-1", timer.takeDueTimes());
    }

    assertThat(times.describeStages(List.of(FIRST_SHARD)).getFirst().getDurations())
        .isEqualTo(createSummary(9, 9000, 1000));
  }

  private void advanceClock(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }

  private void recordCommit(StageTimes.Owner shard, String worker, int millis) {
    times.recordDuration(
        shard, Stage.STAGE_SINK_COMMIT, worker, Duration.ofMillis(millis).toNanos());
  }

  private static DurationSummary createSummary(int count, long sumMillis, long maxMillis) {
    return DurationSummary.newBuilder()
        .setCount(count)
        .setSumMicros(sumMillis * 1000)
        .setMaxMicros(maxMillis * 1000)
        .build();
  }
}
