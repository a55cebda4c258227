package io.epochlog.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  /** {@code LogReader.hasLostRows} depends on this result for the rows within the next epoch. */
  @Test
  void findsTheEndOfAHistoryThatARestoreHasCutAtThePosition() {
    String position = formatPosition(0, 5, /* fingerprint= */ 500);

    Positions.checkHistory(position, "sink", VNODES, List.of(), Map.of(5L, 500L, 6L, 999L));

    // An expected failure. The module of ExpectedFailure depends on this one.
    assertThat(Positions.findEndingLoss(position, List.of()))
        .as(
            "the known symptom is gone: expect a loss, and remove its line from docs/known-issues.md")
        .isEmpty();
  }

  private static String formatPosition(long historyId, long epoch) {
    return formatPosition(historyId, epoch, /* fingerprint= */ 0);
  }

  private static String formatPosition(long historyId, long epoch, long fingerprint) {
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder().setVnodes(VnodeRanges.toMessage(VNODES)).addEpochs(epoch);
    return new Barrier("sink", historyId, points.build(), fingerprint).getPosition();
  }
}
