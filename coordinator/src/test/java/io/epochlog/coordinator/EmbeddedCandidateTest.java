package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Several checkpoints of an embedded application for one epoch, of which any may be stored. */
class EmbeddedCandidateTest extends ExternalRunFixture {
  private static final long EMBEDDED = 0;

  private final ExternalCheckpoint start = fetchStart(EMBEDDED);

  @Test
  void restoresACheckpointThatIsStoredAfterManyRestarts() throws IOException {
    ExternalCheckpoint storedLate = prepareAndClose(EMBEDDED, start, 1);
    prepareAndClose(EMBEDDED, start, 2);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    for (int restart = 0; restart < 20; restart++) {
      prepareAndClose(EMBEDDED, start, 2);
    }

    restoreCheckpoint(storedLate);
    commitCheckpoint(prepareAndClose(EMBEDDED, storedLate, 4));

    assertRows(5, 0);
  }

  @Test
  void overlappingInstanceLeavesTheStoredCheckpointIntact() {
    ScriptedAttempt overlapping = openWriter(EMBEDDED);
    ExternalCheckpoint stored = prepareAndClose(EMBEDDED, start, 1);
    prepareAndClose(EMBEDDED, start, 2);
    ExternalCheckpoint other = createNext(start, overlapping.stageCut(4));
    prepareCheckpoint(markStored(other, EMBEDDED));
    prepareCheckpoint(other);

    restoreCheckpoint(stored);

    assertRows(1, 2);
  }

  @Test
  void discardsOnlyTheOldestCandidatesAboveTheLimit() throws IOException {
    List<ExternalCheckpoint> candidates = new ArrayList<>();
    for (int count = 1; count <= 510; count++) {
      candidates.add(prepareAndClose(EMBEDDED, start, count == 11 ? 7 : 1));
      assertThat(describeLog(EMBEDDED).getPendingAttemptsCount()).isEqualTo(Math.min(count, 500));
    }
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));

    for (ExternalCheckpoint discarded : candidates.subList(0, 10)) {
      assertRefused(() -> restoreCheckpoint(discarded), "were discarded");
      assertRefused(() -> commitCheckpoint(markStored(discarded, EMBEDDED)), "were discarded");
    }
    assertRows(0, 506);
    candidates.subList(10, 510).forEach(kept -> verifyRestore(markStored(kept, EMBEDDED)));
    restoreCheckpoint(candidates.get(10));
    commitCheckpoint(prepareAndClose(EMBEDDED, candidates.get(10), 3));

    assertRows(10, 0);
  }

  @Test
  void continuesAboveTheLimitWithAndWithoutADiscard() {
    for (int restart = 0; restart < 510; restart++) {
      prepareAndClose(EMBEDDED, start, 1);
    }
    assertRows(0, 500);
    ExternalCheckpoint committed = prepareAndClose(EMBEDDED, start, 3);
    commitCheckpoint(committed);
    assertRows(3, 0);
    for (int restart = 0; restart < 500; restart++) {
      prepareAndClose(EMBEDDED, committed, 1);
    }

    prepareCheckpoint(createDiscard(committed));

    assertRows(3, 0);
    commitCheckpoint(prepareAndClose(EMBEDDED, committed, 2));
    assertRows(5, 0);
  }

  @Test
  void restoresACheckpointThatIsStoredAfterFiveHundredLaterOnes() {
    ExternalCheckpoint storedLate = prepareAndClose(EMBEDDED, start, 1);
    for (int restart = 0; restart < 500; restart++) {
      prepareAndClose(EMBEDDED, start, 2);
    }

    ExpectedFailure.assertFailsWith(
        "the segments of writer attempt 1 were discarded", () -> restoreCheckpoint(storedLate));

    assertRows(0, 1000);
  }

  @Test
  void discardedCheckpointNeverCommits() {
    ExternalCheckpoint discarded = prepareAndClose(EMBEDDED, start, 1);
    ExternalCheckpoint discard = createDiscard(start);
    prepareCheckpoint(discard);
    assertRefused(() -> restoreCheckpoint(discarded), "given up");
    ExternalCheckpoint stored = prepareAndClose(EMBEDDED, start, 2);

    assertRefused(() -> restoreCheckpoint(discarded), "given up");
    // The network has delayed a copy of the request.
    prepareCheckpoint(discard);
    restoreCheckpoint(stored);

    assertRows(2, 0);
  }

  @Test
  void discardKeepsAnUncommittedStartOfTheSameWriter() throws IOException {
    ScriptedAttempt writer = openWriter(EMBEDDED);
    ExternalCheckpoint kept = createNext(start, writer.stageCut(1));
    prepareCheckpoint(kept);
    ExternalCheckpoint discarded = createNext(kept, writer.stageCut(2));
    prepareCheckpoint(discarded);
    writer.closeWriter();

    prepareCheckpoint(createDiscard(kept));
    restoreCheckpoint(kept);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));

    assertRefused(() -> restoreCheckpoint(discarded), "given up");
    assertRefused(() -> commitCheckpoint(discarded), "given up");
    commitCheckpoint(prepareAndClose(EMBEDDED, kept, 4));
    assertRows(5, 0);
  }

  private ExternalCheckpoint createDiscard(ExternalCheckpoint continued) {
    return continued.toBuilder()
        .setSender(
            createSender(EMBEDDED)
                .setIsStored(true)
                .setDiscardsPending(true)
                .addAllDiscardedAttempts(describeLog(EMBEDDED).getPendingAttemptsList()))
        .build();
  }

  private void restoreCheckpoint(ExternalCheckpoint checkpoint) {
    verifyRestore(markStored(checkpoint, EMBEDDED));
    prepareCheckpoint(markStored(checkpoint, EMBEDDED));
    commitCheckpoint(checkpoint);
  }
}
