package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RetentionRecord;
import io.epochlog.coordinator.state.sink.Retention;
import io.epochlog.coordinator.state.sink.VnodePositions;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest extends StateMachineFixture {
  @Test
  void releasesRowsOnceTheSinkHoldsThemAMinuteAfterTheirCommit() {
    deliverEpochs(1);
    long closedBlobId = blobId;
    startWriters();
    applyStep(createStep(59, true));
    applyStep(createStep(1, true));
    assertThat(tryDeleteBlob(closedBlobId)).isFalse();
    assertThat(getLog().getBacklogBytes()).isZero();
    assertThat(getLog().getRetainedBytes()).isEqualTo(BYTES_PER_EPOCH);

    applyStep(createStep(0, true));
    assertThat(tryDeleteBlob(closedBlobId)).isTrue();
  }

  @Test
  void releasesTheEmptyEpochsOfAQuietVnode() {
    assertThat(releaseQuietVnode(/* releaseEmptyEpochs= */ true)).isZero();
  }

  @Test
  void replaysStepsOfAnEarlierReleaseWithoutReleasingEmptyEpochs() {
    assertThat(releaseQuietVnode(/* releaseEmptyEpochs= */ false)).isGreaterThan(30);
  }

  @Test
  void keepsTheLastMinuteThroughAnOutageAndAShortageOfDisk() {
    deliverEpochs(100);
    applyStep(createStep(1200, false));
    applyStep(createStep(5, false).setTargetReleasedBytes(Long.MAX_VALUE));
    assertThat(getRetainedSeconds()).isBetween(60L, 80L);
  }

  @Test
  void givesUpLongerRetentionFirstEvenInAnOutage() {
    setRetention(Duration.ofDays(2));
    deliverEpochs(1000);
    assertThat(getRetainedSeconds()).isEqualTo(5000);

    applyStep(createStep(5, false).setTargetReleasedBytes(100 * BYTES_PER_EPOCH));
    assertThat(getRetainedSeconds()).isBetween(2500L, 4500L);
    applyStep(createStep(5, false).setTargetReleasedBytes(Long.MAX_VALUE));
    assertThat(getRetainedSeconds()).isBetween(60L, 100L);
  }

  @Test
  void replaysAnEntryOfAnEarlierReleaseThatGaveUpTheDefaultRetention() {
    deliverEpochs(5);
    applyStep(
        createStep(0, true)
            .setTargetReleasedBytes(Long.MAX_VALUE)
            .addHealthyVnodes(VnodeRanges.toMessage(getLog().getAllVnodes())));
    assertThat(getRetainedSeconds()).isZero();
  }

  @Test
  void boundsTheSnapshotsOfALongRetentionAndRestoresThem() throws IOException {
    setRetention(Duration.ofDays(1));
    deliverEpochs(30_000);
    assertThat(getRetainedSeconds()).isBetween(86_400L, 86_400L * 9 / 8 + 10);
    assertThat(getSink().toRecord().getRetention().getSnapshotsCount()).isLessThan(60);

    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));
    assertThat(writeSnapshot(restored)).isEqualTo(writeSnapshot(machine));
  }

  @Test
  void retainsNothingWithARetentionOfZero() {
    setRetention(Duration.ZERO);
    deliverEpoch();
    assertThat(getLog().getRetainedBytes()).isZero();
  }

  /**
   * Vnode 0 has a row in each of 110 epochs of 1 s, and vnode 1 only in epochs 1 and 55. Returns by
   * how many epochs the release of vnode 1 lags.
   */
  private long releaseQuietVnode(boolean releaseEmptyEpochs) {
    VnodeRange vnodes = new VnodeRange(0, 2);
    List<Long> zeros = List.of(0L, 0L);
    VnodePositions committed =
        new VnodePositions(
            TruncationPoints.newBuilder()
                .addAllEpochs(zeros)
                .addAllNextSequences(zeros)
                .addAllStoredBytes(zeros)
                .build());
    Retention retention = new Retention(RetentionRecord.getDefaultInstance(), committed);
    for (long epoch = 1; epoch <= 110; epoch++) {
      committed.setPosition(0, epoch, epoch, epoch);
      committed.setPosition(1, epoch, epoch < 55 ? 1 : 2, epoch < 55 ? 1 : 2);
      retention.recordCommit(0, /* retainRows= */ true);
      retention.recordCommit(1, /* retainRows= */ true);
      AdvanceRetention.Builder step =
          AdvanceRetention.newBuilder()
              .setElapsedMs(1000)
              .setReleaseEmptyEpochs(releaseEmptyEpochs);
      step.addConfirmationsBuilder()
          .setVnodes(VnodeRanges.toMessage(vnodes))
          .setTimeMs(retention.getTimeMillis());
      retention.advanceTime(step.build(), getLog().getSpec(), _ -> true, false);
    }
    assertThat(retention.getReleased().getEpoch(0)).isBetween(35L, 50L);
    return retention.getReleased().getEpoch(0) - retention.getReleased().getEpoch(1);
  }

  private long getRetainedSeconds() {
    return getSink().getRetention().getRetainedRowCount() / ROWS_PER_EPOCH * 5;
  }

  private void applyStep(AdvanceRetention.Builder step) {
    applyCommand(Command.newBuilder().setAdvanceRetention(step));
  }

  private void setRetention(Duration retention) {
    applyCommand(
        Command.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder()
                    .setJobName("job")
                    .setRetentionMs(retention.toMillis())));
  }
}
