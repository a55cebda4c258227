package io.epochlog.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.BarrierTimer;
import io.epochlog.rpc.proto.PollWriterResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BarrierTimerTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final EventLoop loop = cluster.createNode("worker").createEndpoint("writer").getLoop();
  private final long startNanos = loop.getNanoTime();
  private final Map<Long, Long> startMillisByEpoch = new TreeMap<>();
  private final BarrierTimer timer =
      new BarrierTimer(
          loop,
          1,
          epoch -> startMillisByEpoch.put(epoch, (loop.getNanoTime() - startNanos) / 1_000_000));

  @Test
  void startsOverdueBarriersTogetherAndPlannedOnesOnTime() {
    applyResponse(
        createResponse(5, 1, 0, 200).addAllEarlierBarrierDelaysUs(List.of(0L, 100_000L)), 300);

    assertThat(startMillisByEpoch).isEqualTo(Map.of(3L, 0L, 4L, 100L, 5L, 200L));
  }

  @Test
  void subtractsTheDelayOfALateResponse() {
    applyResponse(createResponse(1, 1, 0, 10), 140);
    applyResponse(createResponse(2, 1, 100, 100), 300);

    assertThat(startMillisByEpoch).containsEntry(2L, 200L);
  }

  @Test
  void comparesNoTimesOfDifferentLeaders() {
    applyResponse(createResponse(1, 1, 0, 10), 140);
    applyResponse(createResponse(2, 2, 100, 100), 300);

    assertThat(startMillisByEpoch).containsEntry(2L, 240L);
  }

  private void applyResponse(PollWriterResponse.Builder response, long runMillis) {
    loop.execute(() -> timer.applyResponse(response.build()));
    cluster.runFor(Duration.ofMillis(runMillis));
  }

  private static PollWriterResponse.Builder createResponse(
      long epoch, long clockId, long clockMillis, long delayMillis) {
    return PollWriterResponse.newBuilder()
        .setBarrierEpoch(epoch)
        .setClockId(clockId)
        .setClockUs(1_000 * clockMillis)
        .setBarrierDelayUs(1_000 * delayMillis);
  }
}
