package io.epochlog.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AcceptedLoss;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Losses of checkpoints were accepted after epoch 5, and in the next history after epoch 9. */
class PositionHistoryTest {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final List<AcceptedLoss> LOSSES =
      List.of(
          AcceptedLoss.newBuilder().setLastEpoch(5).setNextHistoryId(100).build(),
          AcceptedLoss.newBuilder().setLastEpoch(9).setNextHistoryId(200).build());

  @ParameterizedTest
  @CsvSource({"0, 5", "100, 9", "200, 50"})
  void acceptsAPositionInSurvivingCheckpoints(long historyId, long epoch) {
    String position = formatPosition(historyId, epoch);

    Positions.checkHistory(position, "sink", VNODES, LOSSES, Map.of());

    assertThat(Positions.parseEpochs(List.of(position), "sink", VNODES)).containsExactly(epoch);
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "100, 10", "150, 7"})
  void refusesAPositionInLostCheckpoints(long historyId, long epoch) {
    assertThatThrownBy(
            () ->
                Positions.checkHistory(
                    formatPosition(historyId, epoch), "sink", VNODES, LOSSES, Map.of()))
        .hasMessageContaining("coordinators have lost");
  }

  @Test
  void keepsTheFormatOfALogWithoutALoss() {
    assertThat(formatPosition(0, 5)).isEqualTo("sink/0-1@5");
  }

  /** A restore of the whole cluster records no loss. */
  @Test
  void refusesAPositionWhoseEpochHasAnotherCheckpoint() {
    String position = formatPosition(0, 5, /* fingerprint= */ -1);

    assertThat(Positions.findFingerprintEpoch(position)).hasValue(5);
    assertThat(Positions.parseEpochs(List.of(position), "sink", VNODES)).containsExactly(5);
    Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of(5L, -1L));
    Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of());
    Positions.checkHistory(formatPosition(0, 5), "sink", VNODES, List.of(), Map.of(5L, 999L));
    for (long other : new long[] {0, 999}) {
      assertThatThrownBy(
              () -> Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of(5L, other)))
          .hasMessageContaining("has another checkpoint for epoch 5");
    }
  }

  @Test
  void refusesAPositionWithRowsOfAnEpochThatARestoreHasDiscarded() {
    String position = createBarrier(0, 5, 500).withOpenEpoch(createOpenEpoch(7, -1)).getPosition();

    Positions.checkOpenEpoch(position, 7, Map.of(7L, -1L));
    Positions.checkOpenEpoch(position, 20_000, Map.of());
    assertThatThrownBy(() -> Positions.checkOpenEpoch(position, 6, Map.of()))
        .hasMessageContaining("ends at epoch 6");
    for (long other : new long[] {0, 999}) {
      assertThatThrownBy(() -> Positions.checkOpenEpoch(position, 9, Map.of(7L, other)))
          .hasMessageContaining("has another checkpoint for epoch 7");
    }
  }

  /** A valid position of release 0.4.0, or of an evicted checkpoint, has the same arguments. */
  @ParameterizedTest
  @CsvSource({"0, 5", "500, 20000"})
  void refusesADiscardedPositionWithoutAFingerprintToCompare(long fingerprint, long knownEpoch) {
    String position = formatPosition(0, 5, fingerprint);

    Throwable refusal =
        catchThrowable(
            () ->
                Positions.checkHistory(
                    position, "sink", VNODES, List.of(), Map.of(knownEpoch, 999L)));

    // An expected failure. The module of ExpectedFailure depends on this one.
    assertThat(refusal)
        .as("the known symptom is gone: expect it, and remove its line from docs/known-issues.md")
        .isNull();
  }

  @Test
  void readsTheBarrierOfAPositionWithAnOpenEpoch() {
    String position = createBarrier(0, 5, 500).withOpenEpoch(createOpenEpoch(7, 700)).getPosition();

    assertThat(Positions.parseEpochs(List.of(position), "sink", new VnodeRange(0, 3)))
        .containsExactly(5, -1, -1);
    assertThat(Positions.findFingerprintEpoch(position)).hasValue(5);
    Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of(5L, 500L));
    assertThatThrownBy(
            () -> Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of(5L, 700L)))
        .hasMessageContaining("has another checkpoint for epoch 5");
  }

  @Test
  void keepsTheLatestOpenEpochUntilABarrierReachesIt() {
    OpenEpoch latest = createOpenEpoch(7, 700);
    Barrier start = createBarrier(0, 5, 500).withOpenEpoch(latest);

    Barrier next =
        createBarrier(0, 6, 600).withOpenEpochOf(start.withOpenEpoch(createOpenEpoch(6, 600)));

    assertThat(OpenEpoch.findInPosition(next.getPosition())).hasValue(latest);
    assertThat(createBarrier(0, 7, 700).withOpenEpochOf(start).getPosition())
        .isEqualTo(formatPosition(0, 7, 700));
  }

  private static OpenEpoch createOpenEpoch(long epoch, long fingerprint) {
    return new OpenEpoch(epoch, Positions.shortenFingerprint(fingerprint));
  }

  private static String formatPosition(long historyId, long epoch) {
    return formatPosition(historyId, epoch, /* fingerprint= */ 0);
  }

  private static String formatPosition(long historyId, long epoch, long fingerprint) {
    return createBarrier(historyId, epoch, fingerprint).getPosition();
  }

  private static Barrier createBarrier(long historyId, long epoch, long fingerprint) {
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder().setVnodes(VnodeRanges.toMessage(VNODES)).addEpochs(epoch);
    return new Barrier("sink", historyId, points.build(), fingerprint);
  }
}
