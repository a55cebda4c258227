package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.VnodeCounts;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An outside engine that stages more than the cluster can hold gets an error. */
class StagingLimitTest {
  @Test
  void writerFailsBeforeItsSegmentsExhaustTheHeap() {
    int vnodeCount = 32_768;
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.clearSource().setVnodeCount(vnodeCount));
    ScriptedAttempt writer = new ScriptedAttempt(coordinator, "engine", 0, vnodeCount);
    SplittableRandom random = new SplittableRandom(1);

    assertThatThrownBy(
            () -> {
              for (int segmentIndex = 0; segmentIndex < 1000; segmentIndex++) {
                Request.Builder request = writer.createStageRequest(1);
                VnodeCounts.Builder counts =
                    request.getStageCutBuilder().getSegmentBuilder().getCountsBuilder();
                for (int vnode = 1; vnode < vnodeCount; vnode++) {
                  counts.addVnodes(vnode).addFirstSequences(segmentIndex).addRowCounts(1);
                  counts.addStoredBytes(random.nextLong(1L << 35));
                }
                coordinator.call(request);
              }
            })
        .hasMessageContaining("fill 64 MiB of the coordinator's heap");
    assertThat(coordinator.getState().getJob("job").getAttempts().estimateHeapBytes())
        .isLessThan(65 << 20);
  }

  @Test
  void writerFailsOnceItsRowsHaveFilledTheDisksForTenMinutes() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.clearSource());
    ScriptedAttempt writer = new ScriptedAttempt(coordinator, "engine", 0, 8);
    writer.stageCut(10_000);
    for (int index = 0; index < 4; index++) {
      coordinator.getHeartbeat("blob-" + index).setUsedBytes(1_000_000).setFreeBytes(0);
    }

    pollFor(coordinator, writer, Duration.ofMinutes(5));

    assertThatThrownBy(() -> pollFor(coordinator, writer, Duration.ofMinutes(6)))
        .hasMessageContaining("uncommitted rows fill the job's disk space");
  }

  private static void pollFor(
      ScriptedCoordinator coordinator, ScriptedAttempt writer, Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      writer.pollCredit(true);
      coordinator.runFor(Duration.ofSeconds(1));
    }
  }
}
