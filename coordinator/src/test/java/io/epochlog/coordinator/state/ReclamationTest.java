package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.rpc.proto.AddSinkRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReclamationTest extends StateMachineFixture {
  @Test
  void keepsOpenBlobWhoseCommittedRowsAreAllDelivered() {
    commitEpoch();
    truncateToHead(SINK_ID);

    assertThat(tryDeleteBlob(blobId)).isFalse();
    commitEpoch();
    assertThat(getLog().getBacklogBytes()).isEqualTo(BYTES_PER_EPOCH);
  }

  @Test
  void deletesClosedBlobOnlyAfterEverySinkHasCommittedIt() {
    applyCommand(
        Command.newBuilder()
            .setAddSink(
                AddSinkRequest.newBuilder().setJobName("job").setSink(createSink(SECOND_SINK_ID))));
    long closedBlobId = blobId;
    commitEpoch();
    startWriters();

    truncateToHead(SINK_ID);
    assertThat(tryDeleteBlob(closedBlobId)).isFalse();
    truncateToHead(SECOND_SINK_ID);
    assertThat(machine.getState().getBlobs().findReclaimableBlobs(getLog(), 10))
        .containsExactly(closedBlobId);
    assertThat(tryDeleteBlob(closedBlobId)).isTrue();
  }

  @Test
  void reclaimsEachBlobAsASlowDrainPassesIt() {
    List<Long> blobIds = new ArrayList<>();
    List<Truncate.Builder> truncations = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      blobIds.add(blobId);
      commitEpoch();
      truncations.add(createTruncation(SINK_ID));
      startWriters();
    }

    for (int i = 0; i < truncations.size(); i++) {
      applyCommand(Command.newBuilder().setTruncate(truncations.get(i)));
      assertThat(machine.getState().getBlobs().findReclaimableBlobs(getLog(), 100))
          .containsExactly(blobIds.get(i));
      assertThat(tryDeleteBlob(blobIds.get(i))).isTrue();
    }
  }

  @Test
  void refusesTruncationThatSkipsRowsOrPassesTheHead() {
    commitEpoch();
    Truncate.Builder skipping = createTruncation(SINK_ID);
    skipping.getPointsBuilder().setNextSequences(0, ROWS_PER_EPOCH - 1);
    Truncate.Builder ahead = createTruncation(SINK_ID);
    ahead.getPointsBuilder().setEpochs(0, 2);

    assertRefused(Command.newBuilder().setTruncate(skipping), "contradicts the log");
    assertRefused(Command.newBuilder().setTruncate(ahead), "contradicts the log");
  }

  @Test
  void ignoresDelayedTruncation() {
    commitEpoch();
    Truncate.Builder delayed = createTruncation(SINK_ID);
    commitEpoch();
    truncateToHead(SINK_ID);

    applyCommand(Command.newBuilder().setTruncate(delayed));
    assertThat(getLog().getBacklogRows()).isZero();
  }

  @Test
  void movesReplicaOnlyOfAClosedBlob() {
    commitEpoch();
    Command.Builder replace =
        Command.newBuilder()
            .setReplaceReplica(
                ReplaceReplica.newBuilder()
                    .setBlobId(blobId)
                    .setOldNodeId("blob-0")
                    .setNewNodeId("blob-3"));

    assertRefused(replace, "is not a closed blob");
    startWriters();
    applyCommand(replace);
    assertThat(machine.getState().getBlobs().countReplicas("blob-3")).isEqualTo(1);
  }
}
