package io.epochlog.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.generator.GeneratorSourceFactory;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private final OfferSchedule schedule = createSchedule();
  private final CheckpointHistory history = new CheckpointHistory();

  @Test
  void countsCheckpointWithoutCompletionTimeUntilNextCompletion() {
    history.addCheckpoints(
        List.of(
            CheckpointRecord.newBuilder().setEpoch(1).setDueAtMs(1000).build(),
            createCheckpoint(7, 2000, 2900)));

    assertThat(history.computeLatencies(0, 2000, INTERVAL).computeSummary().max()).isEqualTo(1900);
    assertThat(history.computeLatencies(2000, 3000, INTERVAL).computeSummary().max())
        .isEqualTo(900);
  }

  @Test
  void countsEachSkippedBarrierInPhaseInWhichItWasDue() {
    history.addCheckpoints(
        List.of(createCheckpoint(1, 1000, 4200), createCheckpoint(2, 5000, 5010)));

    assertThat(history.computeLatencies(0, 9000, INTERVAL).computeSummary())
        .isEqualTo(new Latencies.Summary(1200, 3200, 3200));
    assertThat(history.computeLatencies(2500, 9000, INTERVAL).computeSummary().max())
        .isEqualTo(1200);
  }

  @Test
  void findsSaveDelayOfOneStarvedVnode() {
    SaveDelays delays = new SaveDelays(schedule);
    for (long epoch = 1; epoch <= 7; epoch++) {
      long starvedMillis = epoch < 7 ? 1000 : 7000;
      delays.recordCheckpoint(
          epoch,
          List.of(schedule.countDueRows(0, epoch * 1000), schedule.countDueRows(1, starvedMillis)));
    }

    assertThat(delays.computeMaxDelayMillis(epoch -> epoch * 1000 + 50))
        .isCloseTo(6050, within(5L));
  }

  @Test
  void measuresFreshnessOverRowsAndNotOverCommits() {
    CommitTracker commits = new CommitTracker(schedule, 2);
    commits.setMeasuringFreshness(true);
    for (long millis = 1000; millis <= 2_000_000; millis += 1000) {
      commits.recordCommits(millis + 100, countDueRows(millis, millis));
    }

    Freshness.Summary freshness = commits.getFreshness().computeSummary();
    assertThat(freshness.p50()).isCloseTo(600, within(30L));
    assertThat(freshness.max()).isCloseTo(1100, within(5L));
  }

  @Test
  void reportsTheTailOfTheWorstWindow() {
    Freshness freshness = new Freshness();
    for (long millis = 0; millis < 100_000; millis += 1000) {
      freshness.recordRows(millis, 100, 1000);
      if (millis == 35_000) {
        freshness.recordRows(millis, 700, 50);
        freshness.recordRows(millis, 900, 1);
      }
    }

    assertThat(freshness.computeSummary())
        .isEqualTo(new Freshness.Summary(100, 100, 100, 700, 900));
  }

  @Test
  void endsCatchUpOnlyWhenEveryVnodeIsNearHead() {
    CommitTracker commits = new CommitTracker(schedule, 2);
    commits.recordCommits(1000, countDueRows(1000, 1000));
    commits.startCatchUp();

    commits.recordCommits(10_000, countDueRows(10_000, 7000));
    commits.recordCommits(11_000, countDueRows(10_000, 9500));
    commits.recordCommits(12_000, countDueRows(12_000, 12_000));

    assertThat(commits.getCaughtUpMillis()).hasValue(11_000);
  }

  @Test
  void printsFiguresOfPassedRunAndLeavesOutAbsentPhases() {
    assertThat(createReport(List.of(), 3000, 4000).formatJson())
        .startsWith(
            """
            {"verified":true,"rows_per_second":100,"rows_per_core_second":250,\
            "stored_bytes_per_row":70.5,"checkpoint_ms":{"healthy":{"p50":1,"p99":2,"max":3000}},\
            """);
  }

  @Test
  void printsNoFiguresOfFailedRun() {
    assertThat(
            List.of(
                createReport(List.of("vnode 1: expected 2 rows, found 1"), 10, 10),
                createReport(List.of(), 3001, 10),
                createReport(List.of(), 10, 4001)))
        .allSatisfy(
            report -> {
              assertThat(report.listFailures()).hasSize(1);
              assertThat(report.formatJson())
                  .startsWith("{\"verified\":false")
                  .doesNotContain("rows_per");
            });
  }

  private static BenchReport createReport(
      List<String> problems, long checkpointMillis, long saveDelayMillis) {
    return new BenchReport(
        1,
        problems,
        1000,
        new BenchReport.Window(10, 1000, Map.of("worker", 3.0, "blob", 1.0)),
        70.5,
        saveDelayMillis,
        null,
        null,
        0,
        Map.of(Phase.HEALTHY, new Latencies.Summary(1, 2, checkpointMillis)),
        Map.of(),
        StoreFigures.NONE);
  }

  private long[] countDueRows(long... timesMillis) {
    return IntStream.range(0, timesMillis.length)
        .mapToLong(vnode -> schedule.countDueRows(vnode, timesMillis[vnode]))
        .toArray();
  }

  private static CheckpointRecord createCheckpoint(long epoch, long dueMillis, long doneMillis) {
    return CheckpointRecord.newBuilder()
        .setEpoch(epoch)
        .setDueAtMs(dueMillis)
        .setCompletedAtMs(doneMillis)
        .build();
  }

  private static OfferSchedule createSchedule() {
    GeneratorSourceFactory factory = new GeneratorSourceFactory();
    ConnectorOptions options =
        ConnectorOptions.create("generator", Path.of(".")).withOption("rows_per_second", "10000");
    return factory
        .createSource(options, factory.getDefaultSchema(options).orElseThrow(), 2)
        .getSchedule();
  }
}
