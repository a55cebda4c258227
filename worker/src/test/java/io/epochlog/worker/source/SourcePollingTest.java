package io.epochlog.worker.source;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.SplitError;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourcePollingTest {
  private final WorkerFixture fixture = new WorkerFixture(2);
  private final ScriptedSource source = fixture.source;

  @Test
  void cutsEveryActorAtItsOffsetsUnderSaturation() {
    source.rowsPerSplit = Long.MAX_VALUE;
    fixture.startGeneration(1, 5);
    for (int epoch = 0; epoch < 5; epoch++) {
      fixture.runForMillis(10);
      assertThat(fixture.completeCheckpoint().getSegment().getCounts().getVnodesList()).hasSize(5);
    }
  }

  @Test
  void reportsSaturationOnlyWhileCreditAllowsMoreRows() {
    fixture.startGeneration(1, 2);
    assertThat(completeSecondCheckpoint().getSaturated()).as("drained").isFalse();

    source.rowsPerSplit = Long.MAX_VALUE;
    source.inputListener.run();
    assertThat(completeSecondCheckpoint().getSaturated()).as("endless input").isTrue();

    fixture.coordinator.updateWriters(state -> state.setCreditLimitBytes(0));
    assertThat(completeSecondCheckpoint().getSaturated()).as("no credit").isFalse();
  }

  @Test
  void reportsNoSaturationWhileAPollHangs() {
    source.afterPoll = _ -> fixture.cluster.blockCurrentTask();
    fixture.startGeneration(1, 1);
    fixture.runForMillis(1000);

    assertThat(completeSecondCheckpoint().getSaturated()).isFalse();
  }

  private ReportPhaseRequest completeSecondCheckpoint() {
    fixture.runForMillis(5);
    fixture.completeCheckpoint();
    fixture.runForMillis(5);
    return fixture.completeCheckpoint();
  }

  @Test
  void replacesHeldPollWhenASourceErrorAppearsOrClears() {
    fixture.startGeneration(1, 1);

    source.errors = List.of(new SplitError("a.csv is missing", false));
    source.inputListener.run();
    fixture.runForMillis(20);
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).contains("a.csv");

    source.errors = List.of();
    source.inputListener.run();
    fixture.runForMillis(20);
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).isEmpty();

    long pollNumber = fixture.coordinator.getLastWriterPoll().getPollNumber();
    fixture.runForMillis(1000);
    assertThat(fixture.coordinator.getLastWriterPoll().getPollNumber() - pollNumber)
        .as("polls of 200 ms in one second")
        .isBetween(4L, 5L);
  }

  @Test
  void runsThousandsOfActors() {
    source.rowsPerSplit = 1;
    source.bounded = true;
    fixture.startGeneration(1, 4000);
    fixture.runForMillis(20_000);
    fixture.coordinator.announceBarrier(Duration.ofMillis(300));
    fixture.runForMillis(1000);

    assertThat(fixture.completeCheckpoint().getEndedActorIdsList()).hasSize(4000);
    assertThat(fixture.getSavedRowCount()).isEqualTo(8000);
  }

  @Test
  void pollsIdleSourceRarelyAndOnceMoreBeforeBarrier() {
    fixture.startGeneration(1, 1);
    fixture.runForMillis(10_000);
    assertThat(source.pollCount).isLessThan(35);

    source.rowsPerSplit = 3;
    fixture.coordinator.announceBarrier(Duration.ofMillis(20));
    fixture.runForMillis(20);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(6);
  }

  @Test
  void pollsIdleSourceAtOnceWheneverItAnnouncesInput() {
    fixture.startGeneration(1, 1);
    for (int burst = 0; burst < 40; burst++) {
      fixture.runForMillis(2000);
      int pollCount = source.pollCount;
      source.rowsPerSplit++;
      source.inputListener.run();
      fixture.runForMillis(1);
      assertThat(source.pollCount).as("polls after burst %d", burst).isGreaterThan(pollCount);
    }
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(80);
  }

  @Test
  void pollsAgainAfterInputIsAnnouncedDuringEmptyPoll() {
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2000);
    source.afterPoll =
        _ -> {
          source.afterPoll = _ -> {};
          source.inputListener.run();
        };
    int pollCount = source.pollCount;

    source.inputListener.run();
    fixture.runForMillis(1);

    assertThat(source.pollCount).isGreaterThanOrEqualTo(pollCount + 2);
  }

  @Test
  void collectsAnnouncedRowsOfSteadySourceIntoFewPolls() {
    fixture.startGeneration(1, 1);
    for (int step = 0; step < 1000; step++) {
      source.rowsPerSplit++;
      source.inputListener.run();
      fixture.runForMillis(10);
    }

    assertThat(source.pollCount).isLessThan(150);
  }

  @Test
  void pollsAtEveryAnnouncementWhileInputIsBlocked() {
    source.hasBlockedInput = true;
    fixture.startGeneration(1, 1);
    fixture.runForMillis(10_000);
    assertThat(source.pollCount).as("polls without an announcement").isLessThan(35);

    for (int reply = 0; reply < 100; reply++) {
      int pollCount = source.pollCount;
      source.rowsPerSplit++;
      source.inputListener.run();
      fixture.runForMillis(1);
      assertThat(source.pollCount).as("polls after reply %d", reply).isGreaterThan(pollCount);
    }
  }

  @Test
  void pollsRarelyIfEveryEmptyPollAnnouncesInput() {
    source.afterPoll = _ -> source.inputListener.run();
    fixture.startGeneration(1, 1);
    fixture.runForMillis(10_000);

    assertThat(source.pollCount).isLessThan(50);
  }

  @Test
  void announcedInputCancelsScheduledPoll() {
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2000);
    source.bounded = true;
    source.inputListener.run();
    fixture.runForMillis(1);
    assertThat(source.openReaderCount).isZero();
    int pollCount = source.pollCount;

    fixture.runForMillis(2000);

    assertThat(source.pollCount).isEqualTo(pollCount);
  }

  @Test
  void boundsThePollsOfASourceThatAnnouncesInputFalsely() {
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2000);
    int pollCount = source.pollCount;

    for (int count = 0; count < 1000; count++) {
      source.inputListener.run();
      fixture.runForMillis(1);
    }

    assertThat(source.pollCount - pollCount).isLessThan(100);
  }

  @Test
  void keepsPollingASourceThatWorksForLongWithoutReturningRows() {
    long startNanos = fixture.cluster.getNanoTime();
    source.afterPoll =
        _ -> {
          source.inputListener.run();
          if (source.pollCount < 100) {
            fixture.runForMillis(250);
          }
        };
    fixture.startGeneration(1, 1);
    fixture.cluster.runUntil(() -> source.pollCount >= 100, Duration.ofMinutes(2));

    assertThat(Duration.ofNanos(fixture.cluster.getNanoTime() - startNanos))
        .as("100 polls of 250 ms")
        .isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void boundsTheHeapOfPollsWhenManySourcesSwitchToLargeRows() {
    long limitBytes = 8 << 20;
    WorkerFixture limited = new WorkerFixture(4, limitBytes);
    WriterAssignment.Builder assignment = limited.createAssignment(1, 1);
    limited.source.rowsPerSplit = 1;
    limited.coordinator.assignWriters(
        IntStream.range(0, 16)
            .mapToObj(
                job -> {
                  assignment.getStartPhaseBuilder().setLogId(new UUID(2, job).toString());
                  return assignment.build();
                })
            .toArray(WriterAssignment[]::new));
    limited.runForMillis(5000);
    AtomicLong heldBytes = new AtomicLong();
    Consumer<RowBatch> appendLargeRow =
        output -> {
          output
              .beginRow()
              .setLong(0, 1)
              .setBytes(1, new byte[1 << 20])
              .endRow(Operation.INSERT, 0);
          heldBytes.addAndGet(output.getValueBytes());
          // The other jobs' polls start within this one, and none returns before the last.
          limited.runForMillis(1000);
          limited.source.afterPoll = _ -> {};
        };

    limited.source.afterPoll = appendLargeRow;
    limited.runForMillis(1000);

    assertThat(heldBytes.get()).as("one large row for each job").isLessThan(17 << 20);
    assertFailsWith(
        "heap of the running polls",
        () ->
            assertThat(heldBytes.get())
                .as("heap of the running polls")
                .isLessThanOrEqualTo(limitBytes));
  }

  @Test
  void announcedInputDoesNotShortenRetryDelay() {
    source.afterPoll =
        _ -> {
          throw new IllegalStateException("connection reset");
        };
    fixture.startGeneration(1, 1);
    fixture.runForMillis(100);

    source.inputListener.run();
    fixture.runForMillis(500);

    assertThat(source.pollCount).isEqualTo(1);
  }

  @Test
  void drainsSourceThatReturnsOneRowPerPoll() {
    source.rowsPerSplit = 1000;
    source.maxRowsPerPoll = 1;
    fixture.startGeneration(1, 1);
    fixture.runForMillis(1000);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(2000);
  }

  @Test
  void handlesBarriersWithoutCredit() {
    source.rowsPerSplit = Long.MAX_VALUE;
    fixture.coordinator.updateWriters(state -> state.setCreditLimitBytes(0));
    fixture.startGeneration(1, 3);
    fixture.runForMillis(500);
    fixture.completeCheckpoint();
    assertThat(source.pollCount).isZero();
    assertThat(fixture.coordinator.getLastWriterPoll().getBackpressured()).isTrue();

    fixture.runForMillis(5);
    fixture.coordinator.updateWriters(state -> state.setCreditLimitBytes(1));
    fixture.runForMillis(500);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 40, 5000})
  void enforcesShareOfRowRate(double rowsPerSecond) {
    source.rowsPerSplit = Long.MAX_VALUE;
    WriterAssignment.Builder assignment = fixture.createAssignment(1, 3);
    assignment.getJobBuilder().getSourceBuilder().setRowsPerSecond(10_000);
    fixture.coordinator.updateWriters(state -> state.setRowsPerSecond(rowsPerSecond));
    fixture.coordinator.assignWriters(assignment.build());
    fixture.runForMillis(10_000);
    fixture.completeCheckpoint();

    assertThat((double) fixture.getSavedRowCount())
        .isBetween(rowsPerSecond * 9.9 - 1, rowsPerSecond * 10.01);
  }

  @Test
  void demandsALargerShareOfTheRowRateOnlyWhileItHasInput() {
    source.rowsPerSplit = 500;
    WriterAssignment.Builder assignment = fixture.createAssignment(1, 1);
    assignment.getJobBuilder().getSourceBuilder().setRowsPerSecond(10_000);
    fixture.coordinator.updateWriters(state -> state.setRowsPerSecond(200));
    fixture.coordinator.assignWriters(assignment.build());

    fixture.runForMillis(4000);
    assertThat(fixture.coordinator.getLastWriterPoll().getDemandedRowsPerSecond()).isInfinite();
    fixture.runForMillis(6000);
    assertThat(fixture.coordinator.getLastWriterPoll().getDemandedRowsPerSecond()).isZero();
  }

  @Test
  void delaysBusyActorNoMoreThanOthersWhileCapacityIsShort() {
    source.firstSplitFactor = 9;
    WriterAssignment.Builder assignment = fixture.createAssignment(1, 8);
    assignment.getJobBuilder().getSourceBuilder().setRowsPerSecond(1);
    fixture.coordinator.updateWriters(state -> state.setRowsPerSecond(100_000));
    fixture.coordinator.assignWriters(assignment.build());
    offerRowsForSeconds(5);
    // The offer is 24,000 rows a second, so the writer falls 2 s behind.
    fixture.coordinator.updateWriters(state -> state.setRowsPerSecond(19_200));
    offerRowsForSeconds(10);
    fixture.completeCheckpoint();

    long busyRowCount = fixture.getSavedRowCount(0) + fixture.getSavedRowCount(1);
    long otherRowCount = fixture.getSavedRowCount() - busyRowCount;
    assertThat(15 - (double) busyRowCount / 10_000).as("busy actor's delay, s").isBetween(1.0, 2.5);
    assertThat(15 - (double) otherRowCount / 14_000)
        .as("other actors' delay, s")
        .isBetween(1.0, 2.5);
  }

  private void offerRowsForSeconds(int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      source.rowsPerSplit += 10;
      fixture.runForMillis(10);
    }
  }

  @Test
  void reportsEndedActorsInEveryLaterCheckpoint() {
    source.rowsPerSplit = 500;
    source.bounded = true;
    WriterAssignment.Builder assignment = fixture.createAssignment(1, 2);
    assignment.addActorsBuilder().setActorId(2).getVnodesBuilder().setStart(4).setEnd(4);
    fixture.coordinator.assignWriters(assignment.build());
    fixture.runForMillis(1000);

    assertThat(fixture.completeCheckpoint().getEndedActorIdsList())
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(fixture.completeCheckpoint().getEndedActorIdsList()).hasSize(3);
    assertThat(fixture.getSavedRowCount()).isEqualTo(2000);
    assertThat(fixture.coordinator.getLastWriterPoll().getUnfinishedSplitCount()).isZero();
    assertThat(source.openReaderCount).isZero();
  }

  @Test
  void recreatesReaderAtLastOffsetsAfterException() {
    source.rowsPerSplit = 300;
    source.maxRowsPerPoll = 20;
    source.afterPoll =
        output -> {
          if (!output.isEmpty() && output.getColumn(0).getLong(output.getRowCount() - 1) >= 200) {
            throw new IllegalStateException("connection reset");
          }
        };
    fixture.startGeneration(1, 1);
    fixture.runForMillis(2500);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isBetween(181L, 200L);
    assertThat(fixture.coordinator.getLastWriterPoll().getError())
        .contains("IllegalStateException at io.epochlog.worker.source.SourcePollingTest")
        .doesNotContain("connection reset");

    source.afterPoll = output -> {};
    fixture.runForMillis(2000);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isEqualTo(600);
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).isEmpty();
    assertThat(source.openReaderCount).isEqualTo(1);
  }

  @Test
  void reportsRowWithForeignVnodeAsRejectedInput() {
    source.afterPoll = output -> output.beginRow().setLong(0, 0).endRow(Operation.INSERT, 9);
    fixture.startGeneration(1, 1);
    fixture.runForMillis(500);
    fixture.completeCheckpoint();

    assertThat(fixture.getSavedRowCount()).isZero();
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).contains("vnode 9");
    assertThat(fixture.coordinator.getLastWriterPoll().getInputRejected()).isTrue();
  }

  @Test
  void reportsRejectedInputAheadOfOtherSplitErrors() {
    source.errors =
        List.of(
            new SplitError("a.csv is missing", false), new SplitError("b.csv:7: bad amount", true));
    fixture.startGeneration(1, 1);
    fixture.runForMillis(500);

    assertThat(fixture.coordinator.getLastWriterPoll().getError())
        .isEqualTo("b.csv:7: bad amount (and 1 more)");
  }

  @Test
  void handlesBarriersWhileSourceCannotBeCreated() {
    source.rowsPerSplit = 1;
    source.beforeCreation =
        () -> {
          throw new NoClassDefFoundError("driver");
        };
    fixture.startGeneration(1, 1);
    fixture.runForMillis(500);
    assertThat(fixture.completeCheckpoint().getEndedActorIdsList()).isEmpty();
    assertThat(fixture.coordinator.getLastWriterPoll().getError()).contains("driver");

    source.beforeCreation = () -> {};
    fixture.runForMillis(1000);
    fixture.completeCheckpoint();
    assertThat(fixture.getSavedRowCount()).isEqualTo(2);
  }

  @Test
  void sendsDiscoveredSplitsWhenTheyChange() {
    source.canAddSplits = true;
    source.bounded = true;
    source.splitIds.add("a");
    fixture.startGeneration(1, 1);
    fixture.runForMillis(20_000);
    source.splitIds.add("b");
    fixture.runForMillis(20_000);

    assertThat(fixture.coordinator.getRequests(Request.BodyCase.ADD_SPLITS))
        .extracting(request -> List.copyOf(request.getAddSplits().getSplitIdsList()))
        .containsExactly(List.of("a"), List.of("a", "b"));
    assertThat(fixture.completeCheckpoint().getEndedActorIdsList()).isEmpty();
  }
}
