package io.epochlog.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.PrefetchingSource;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.rpc.proto.PollWriterResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A barrier that is not announced starts its own prefetch. */
class InputPrefetcherTest {
  /** For each of the actor's two splits. They fill several buffers. */
  private static final int ROW_COUNT = 500;

  private final WorkerFixture fixture = new WorkerFixture(1);
  private final ScriptedSource source = fixture.source;

  private interface Prefetch {
    void startFetch(Runnable onFetched);
  }

  private record ScriptedPrefetches(ScriptedSource rows, Prefetch prefetch)
      implements PrefetchingSource {
    @Override
    public void prefetchInput(Runnable onFetched) {
      prefetch.startFetch(onFetched);
    }

    @Override
    public List<String> discoverSplits() {
      return rows.discoverSplits();
    }

    @Override
    public SourceReader createReader(List<Split> splits) {
      return rows.createReader(splits);
    }
  }

  @Test
  void checkpointHasAllRowsOfAPrefetchThatEndsAfterItsBarrier() {
    startWriter(
        onFetched ->
            fixture.cluster.schedule(
                Duration.ofMillis(10),
                () -> {
                  source.rowsPerSplit += ROW_COUNT;
                  source.inputListener.run();
                  onFetched.run();
                }));

    for (int epoch = 1; epoch <= 20; epoch++) {
      fixture.completeCheckpoint();
      assertThat(fixture.getSavedRowCount()).isEqualTo(2L * epoch * ROW_COUNT);
    }
  }

  @Test
  void endsTheSegmentOfAnAnnouncedBarrierEarlyAndReportsItWhenDue() {
    startWriter(
        onFetched -> {
          source.rowsPerSplit += ROW_COUNT;
          source.inputListener.run();
          onFetched.run();
        });
    fixture.completeCheckpoint();
    long savedRowCount = fixture.getSavedRowCount();
    fixture.coordinator.updateWriters(state -> state.setBarrierEpoch(2).setBarrierDelayUs(200_000));

    fixture.runForMillis(195);
    int appendCount = fixture.blobNodes.getAppendCount();
    assertThat(fixture.coordinator.getCheckpointReports(2)).isEmpty();
    source.rowsPerSplit++;
    source.inputListener.run();
    fixture.completeCheckpoint(Duration.ofMillis(10));

    assertThat(fixture.blobNodes.getAppendCount()).isEqualTo(appendCount);
    assertThat(fixture.getSavedRowCount()).isEqualTo(savedRowCount + 2 * ROW_COUNT);
    fixture.coordinator.updateWriters(PollWriterResponse.Builder::clearBarrierDelayUs);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isEqualTo(savedRowCount + 4 * ROW_COUNT + 2);
  }

  @Test
  void prefetchThatNeverEndsDelaysOnlyOneBarrier() {
    source.rowsPerSplit = ROW_COUNT;
    startWriter(_ -> {});

    fixture.completeCheckpoint(InputPrefetcher.MAX_BARRIER_DELAY.plusMillis(20));

    assertThat(fixture.getSavedRowCount()).isEqualTo(2 * ROW_COUNT);
    assertThat(fixture.completeCheckpoint(Duration.ofMillis(20)).hasSegment()).isTrue();
  }

  @Test
  void barrierWaitsNeitherForAFailedCallNorForABacklog() {
    source.rowsPerSplit = Long.MAX_VALUE;
    startWriter(
        _ -> {
          throw new IllegalStateException("the prefetch has failed");
        });
    fixture.completeCheckpoint(InputPrefetcher.MAX_BARRIER_DELAY.plusMillis(50));

    assertThat(fixture.completeCheckpoint(Duration.ofMillis(45)).hasSegment()).isTrue();
  }

  private void startWriter(Prefetch prefetch) {
    source.createdSource = new ScriptedPrefetches(source, prefetch);
    fixture.startGeneration(1, 1);
  }
}
