package io.epochlog.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.proto.RepairPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairPacerTest {
  private static final Duration CHUNK_DURATION = Duration.ofMillis(10);

  private final FakeCluster cluster = new FakeCluster(1);
  private final EventLoop loop = cluster.createNode("blob").createEndpoint("blob").getLoop();
  private final RepairPacer pacer = new RepairPacer(loop, loop::getNanoTime);
  private final List<Long> startMillis = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"LAST_REPLICA, 200", "MISSING_REPLICA, 50", "MOVED_REPLICA, 33"})
  void sharesTimeAmongTwoCopiesByPriority(RepairPriority priority, int expectedChunkCount) {
    copyChunks(priority);
    copyChunks(priority);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(startMillis).hasSizeBetween(expectedChunkCount - 2, expectedChunkCount + 2);
  }

  @Test
  void copiesOnlyBetweenAnnouncedBarriersAndThenWithoutPauses() {
    copyChunks(RepairPriority.MISSING_REPLICA);
    for (int second = 0; second < 5; second++) {
      startMillis.clear();
      pacer.announceBarrier(Duration.ofMillis(900));
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(startMillis)
        .hasSizeBetween(73, 77)
        .noneMatch(millis -> millis > 4_700 && millis < 4_950);
  }

  @Test
  void copiesSmallChunksInOneTurn() {
    for (int index = 0; index < 16; index++) {
      copyChunks(RepairPriority.MISSING_REPLICA, 128 << 10);
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(startMillis).hasSizeBetween(8 * 48, 8 * 52);
  }

  private void copyChunks(RepairPriority priority) {
    copyChunks(priority, 1 << 20);
  }

  private void copyChunks(RepairPriority priority, int byteCount) {
    pacer.scheduleChunk(
        priority,
        byteCount,
        () -> {
          startMillis.add(Duration.ofNanos(cluster.getNanoTime()).toMillis());
          CompletableFuture<Void> chunk = new CompletableFuture<>();
          loop.schedule(CHUNK_DURATION, () -> chunk.complete(null));
          return chunk.thenRun(() -> copyChunks(priority, byteCount));
        });
  }
}
