package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application that outlives a loss of checkpoints must store none that it cannot restore. */
class ExternalLossTest extends ExternalRunFixture {
  /** The application may count {@code stored} as committed, and would then replace it. */
  @ParameterizedTest
  @ValueSource(longs = {0, FIRST_RUN})
  void refusesANewCheckpointOfASurvivingWriterAndRestoresTheStoredOne(long runId) {
    ScriptedAttempt writer = openWriter(runId);
    ExternalCheckpoint stored = createNext(fetchStart(runId), writer.stageCut(1));
    prepareCheckpoint(stored);
    StagedCutMessage laterSegment = writer.stageCut(2);

    acceptLoss();

    assertRefused(() -> prepareCheckpoint(createNext(stored, laterSegment)), "lost checkpoints");
    assertRefused(() -> writer.stageCut(1), "open a new writer");
    verifyRestore(markStored(stored, runId));
    prepareCheckpoint(markStored(stored, runId));
    commitCheckpoint(markStored(stored, runId));
    commitCheckpoint(prepareAndClose(runId, stored, 4));
    assertRows(5, 0);
  }

  @Test
  void refusesALostCut() {
    ScriptedAttempt writer = openWriter(0);
    ExternalCheckpoint committed = createNext(fetchStart(0), writer.stageCut(1));
    commitCheckpoint(committed);
    StagedCutMessage lostSegment = writer.getLastSegment().toBuilder().setSegmentNumber(2).build();

    acceptLoss();

    assertRefused(() -> prepareCheckpoint(createNext(committed, lostSegment)), "lost checkpoints");
  }

  @Test
  void acceptsTheCommittedLastCutOfAClosedWriterAgain() {
    ExternalCheckpoint committed = prepareAndClose(0, fetchStart(0), 1);
    commitCheckpoint(committed);
    acceptLoss();

    ExternalCheckpoint next = createNext(committed, committed.getSegments(0));
    prepareCheckpoint(next);
    commitCheckpoint(next);

    assertThat(getLog().getCommittedEpoch().value()).isEqualTo(2);
  }

  /** The digest of a checkpoint covers only the numbers of its attempts and cuts. */
  @Test
  void reusesNoLostAttemptNumber() {
    acceptLoss();

    assertThat(openWriter(0).id.getGeneration()).isGreaterThan(100_000);
  }

  /** No loss is reported after a restore of the whole cluster. */
  @Test
  void refusesAnEmbeddedCheckpointWhosePredecessorIsUnknown() {
    ExternalCheckpoint lost = createNext(fetchStart(0), StagedCutMessage.getDefaultInstance());

    assertRefused(() -> prepareAndClose(0, lost, 1), "has no record of epoch 1");
  }

  @Test
  void refusesAnEmbeddedCheckpointAfterACommitThatTheLogLacks() {
    ExternalCheckpoint stored = prepareAndClose(0, fetchStart(0), 1);
    ExternalCheckpoint.Builder previous = stored.toBuilder();
    previous.getSenderBuilder().setCommittedEpoch(1);

    assertRefused(() -> prepareAndClose(0, previous.build(), 1), "lost the commit of epoch 1");

    commitCheckpoint(markStored(stored, 0));
    commitCheckpoint(prepareAndClose(0, previous.build(), 1));
    assertRows(2, 0);
  }

  private void acceptLoss() {
    coordinator.getHeartbeat("blob-0").setHighestBlobId(999);
    coordinator.getLog().acceptLoss();
    coordinator.runFor(Duration.ofSeconds(1));
  }
}
