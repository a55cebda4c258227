package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crashed writer's segments fill the job's disk space, and its successor is backpressured. */
class AbandonedAttemptTest extends ExternalRunFixture {
  private static final long EMBEDDED = 0;
  private static final int ROW_COUNT = 2_000_000;

  private ScriptedAttempt crashed;
  private ExternalCheckpoint last;

  @BeforeEach
  void limitDisks() {
    for (int index = 0; index < 4; index++) {
      coordinator.getHeartbeat("blob-" + index).setFreeBytes(100 << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsCutsThatNoCheckpointNames(boolean hasCommitted) {
    stageAndCrash(EMBEDDED, hasCommitted);

    ScriptedAttempt successor = waitInSuccessor(EMBEDDED, /* isBackpressured= */ true);

    assertThat(coordinator.getJob().getStagedRows()).isZero();
    verifyRestore(markStored(last, EMBEDDED));
    commitCheckpoint(createNext(last, successor.stageCut(3)));
    assertRows(hasCommitted ? 4 : 3, 0);
  }

  @Test
  void keepsTheCutsOfTheCurrentCandidate() {
    stageAndCrash(EMBEDDED, /* hasCommitted= */ false);
    ExternalCheckpoint stored = createNext(last, crashed.getLastSegment());
    prepareCheckpoint(stored);

    waitInSuccessor(EMBEDDED, /* isBackpressured= */ true);

    commitCheckpoint(markStored(stored, EMBEDDED));
    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void replaysBesideACandidateThatFillsTheShare() {
    prepareAndClose(EMBEDDED, fetchStart(EMBEDDED), ROW_COUNT);
    ScriptedAttempt successor = openWriter(EMBEDDED);
    for (int index = 0; index < 150; index++) {
      successor.pollCredit(/* backpressured= */ true);
      coordinator.runFor(Duration.ofMillis(300));
    }

    ExpectedFailure.assertFailsWith(
        "LogClient.discardPendingCheckpoint",
        () -> assertThat(coordinator.getJob().getLastError()).isEmpty());
  }

  @Test
  void keepsAReplacedCandidateIfUnpreparedCutsFreeEnough() {
    ExternalCheckpoint storedLate = prepareAndClose(EMBEDDED, fetchStart(EMBEDDED), 1);
    prepareAndClose(EMBEDDED, fetchStart(EMBEDDED), 2);
    stageAndCrash(EMBEDDED, /* hasCommitted= */ false);

    waitInSuccessor(EMBEDDED, /* isBackpressured= */ true);

    assertRows(0, 3);
    commitCheckpoint(markStored(storedLate, EMBEDDED));
  }

  @Test
  void discardsOnlyTheOldestReplacedCandidatesThatAreNeeded() {
    for (int rowCount : new int[] {ROW_COUNT, 1, 2}) {
      prepareAndClose(EMBEDDED, fetchStart(EMBEDDED), rowCount);
    }

    waitInSuccessor(EMBEDDED, /* isBackpressured= */ true);

    assertRows(0, 3);
  }

  @Test
  void keepsTheCutsThatASavepointMayName() {
    stageAndCrash(FIRST_RUN, /* hasCommitted= */ true);

    waitInSuccessor(FIRST_RUN, /* isBackpressured= */ true);

    assertRows(1, ROW_COUNT);
  }

  @Test
  void keepsTheCutsWhileTheSuccessorNeedsNoSpace() {
    stageAndCrash(EMBEDDED, /* hasCommitted= */ false);

    waitInSuccessor(EMBEDDED, /* isBackpressured= */ false);

    assertRows(0, ROW_COUNT);
  }

  private void stageAndCrash(long runId, boolean hasCommitted) {
    last = fetchStart(runId);
    crashed = openWriter(runId);
    if (hasCommitted) {
      last = createNext(last, crashed.stageCut(1));
      prepareCheckpoint(last);
      commitCheckpoint(last);
    }
    crashed.stageCut(ROW_COUNT);
  }

  private ScriptedAttempt waitInSuccessor(long runId, boolean isBackpressured) {
    ScriptedAttempt successor = openWriter(runId);
    for (int index = 0; index < 40; index++) {
      successor.pollCredit(isBackpressured);
      coordinator.runFor(Duration.ofMillis(300));
    }
    return successor;
  }
}
