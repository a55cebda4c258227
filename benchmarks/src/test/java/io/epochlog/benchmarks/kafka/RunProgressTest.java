package io.epochlog.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.bench.CommitTracker;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.bench.Phase;
import io.epochlog.connector.generator.OfferSchedule;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RunProgressTest {
  private static final Map<String, String> OPTIONS = Map.of("start_time_ms", "0");

  @Test
  void barrierLastsUntilTheSlowestProducerHasCommittedItOrALaterOne() {
    OfferSchedule schedule = Workload.createSource(OPTIONS, 2).getSchedule();
    RunProgress progress =
        new RunProgress(
            new Workload(0, OPTIONS, 2, 2, 2, 1, Map.of(), Map.of(), RecordFormat.Type.ROWS, null),
            schedule,
            new CommitTracker(schedule, 2));

    progress.recordEvent(createCommit(0, 1, 1010, 10));
    progress.recordEvent(createCommit(0, 2, 2010, 20));
    assertThat(progress.getCheckpointRowCount()).isZero();
    progress.recordEvent(createCommit(1, 2, 2300, 5));

    assertThat(progress.getCheckpointRowCount()).isEqualTo(25);
    assertThat(progress.summarizeCheckpoints(new TreeMap<>(Map.of(Phase.HEALTHY, 0L)), 3000))
        .containsEntry(Phase.HEALTHY, new Latencies.Summary(300, 1300, 1300));
  }

  private static ClientEvent createCommit(
      int producer, long barrier, long timeMillis, long rowCount) {
    return new ClientEvent.Saved(
        producer, barrier, timeMillis, producer, new long[] {rowCount}, /* last= */ false);
  }
}
