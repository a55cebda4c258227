package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MetadataSnapshotTest extends StateMachineFixture {
  @Test
  void restoresASnapshotExactly() throws IOException {
    long deletedBlobId = blobId;
    commitEpoch();
    startWriters();
    truncateToHead(SINK_ID);
    tryDeleteBlob(deletedBlobId);
    commitEpoch();
    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    Command.Builder next = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    assertThat(restored.applyCommand(next.build())).isEqualTo(applyCommand(next));
    assertThat(writeSnapshot(restored)).isEqualTo(writeSnapshot(machine));
    assertThat(restored.getState().getBlobs().isDeleted(deletedBlobId)).isTrue();
  }

  @Test
  void refusesTruncatedSnapshotAndEntryOfALaterFormat() throws IOException {
    byte[] snapshot = writeSnapshot(machine);

    assertThatThrownBy(
            () ->
                machine.restoreSnapshot(new ByteArrayInputStream(snapshot, 0, snapshot.length - 1)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(
            () ->
                machine.applyBatch(
                    CommandBatch.newBuilder().setFormatVersion(4).build().toByteArray()))
        .hasMessageContaining("format version 4");
  }
}
