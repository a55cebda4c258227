package io.epochlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class JobWaitTest {
  private static final JobStatus FINISHED = createJob("finished", "running", "");
  private static final JobStatus SINK_STOPPED = createJob("draining", "stopped", "value too long");

  private Duration elapsed = Duration.ZERO;

  @Test
  void outlastsARetryingSinkAndAMissingLeader() {
    String result =
        waitForJob(
            second -> {
              if (second >= 20 && second < 40) {
                throw new RpcException(ErrorCode.TIMEOUT, "no leader");
              }
              return second < 20 ? createJob("draining", "retrying", "refused") : FINISHED;
            });

    assertThat(result).startsWith("job events is finished");
    assertThat(elapsed).hasSeconds(40);
  }

  @Test
  void failsOnceASinkHasBeenStoppedForFiveSeconds() {
    assertThatThrownBy(() -> waitForJob(_ -> SINK_STOPPED))
        .hasMessage("sink warehouse is stopped: value too long");
    assertThat(elapsed).hasSeconds(5);
  }

  @Test
  void failsWhileTheRowsMayBeOnAFormerPrimary() {
    JobStatus.Builder job = FINISHED.toBuilder();
    job.getSinksBuilder(0).setHostUnreachable(true).setRetainedRows(1);

    assertThat(waitForJob(second -> second < 3 ? job.build() : FINISHED)).contains("finished");
    assertThat(elapsed).hasSeconds(3);
    assertThatThrownBy(() -> waitForJob(_ -> job.build()))
        .hasMessageContainingAll("former primary", "sink update");
  }

  @Test
  void sinkWaitFailsWhileTheRowsMayBeOnAFormerPrimary() {
    JobStatus.Builder job = createJob("running", "running", "").toBuilder();
    job.getSinksBuilder(0).setTruncatedEpoch(7).setRetainedRows(1);
    assertThat(JobProgress.measureConfirmedDelivery(job.build(), "warehouse", 7).isDone()).isTrue();

    job.getSinksBuilder(0).setHostUnreachable(true);
    StatusWaiter.Progress progress =
        JobProgress.measureConfirmedDelivery(job.build(), "warehouse", 7);

    assertThat(progress.isDone()).isFalse();
    assertThat(progress.stoppingError().orElseThrow()).contains("former primary");
  }

  @Test
  void waitsUntilANewLeaderKnowsTheStateOfTheHosts() {
    JobStatus.Builder job = FINISHED.toBuilder();
    job.getSinksBuilder(0).setHostCheckPending(true).setRetainedRows(1);

    assertThat(waitForJob(second -> second < 20 ? job.build() : FINISHED)).contains("finished");
    assertThat(elapsed).hasSeconds(20);
  }

  @Test
  void failsWithThePositionOfARejectedRow() {
    JobStatus job =
        createJob("running", "running", "").toBuilder()
            .setInputRejected(true)
            .setLastError("a.jsonl: line 7: amount")
            .build();

    assertThatThrownBy(() -> waitForJob(_ -> job)).hasMessageEndingWith("a.jsonl: line 7: amount");
  }

  @Test
  void toleratesStopsShorterThanFiveSeconds() {
    JobStatus running = createJob("running", "running", "");

    String result =
        waitForJob(second -> second >= 30 ? FINISHED : second % 5 == 4 ? running : SINK_STOPPED);

    assertThat(result).contains("finished");
  }

  @Test
  void namesTheLastErrorAtTheTimeout() {
    assertThatThrownBy(() -> waitForJob(_ -> createJob("draining", "retrying", "refused")))
        .hasMessageStartingWith("timed out after 1m 0s")
        .hasMessageContaining("sink warehouse is retrying")
        .hasMessageContaining("refused");
  }

  @Test
  void failsAtOnceForAnUnknownJob() {
    assertThatThrownBy(
            () ->
                waitForJob(
                    _ -> {
                      throw new RpcException(ErrorCode.NOT_FOUND, "unknown job");
                    }))
        .hasMessage("unknown job");
    assertThat(elapsed).isZero();
  }

  private String waitForJob(LongFunction<JobStatus> statusBySecond) {
    StatusWaiter waiter =
        new StatusWaiter(() -> elapsed.toNanos(), delay -> elapsed = elapsed.plus(delay), _ -> {});
    return waiter.waitUntilDone(
        () -> JobProgress.measureCompletion(statusBySecond.apply(elapsed.toSeconds())),
        Duration.ofMinutes(1));
  }

  private static JobStatus createJob(String jobState, String sinkState, String sinkError) {
    return JobStatus.newBuilder()
        .setName("events")
        .setState(jobState)
        .addSinks(
            SinkStatus.newBuilder()
                .setName("warehouse")
                .setState(sinkState)
                .setLastError(sinkError))
        .build();
  }
}
