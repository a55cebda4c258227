package io.epochlog.connector.kafka.source.topic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionHistoryTest {
  @Test
  void keepsOpenTransactionsAndSnapshotVersionsWithoutAClaim() throws IOException {
    ByteString position = new PartitionPosition(9, 0).encode();
    PartitionHistory history = new PartitionHistory(position);
    history.setOpenTransactions(
        List.of(new OpenTransaction(7, 1, 0, 3, -1), new OpenTransaction(8, 2, 5, 4, 6)));
    // A lower version is saved, and column 1 has the snapshot version 50.
    history
        .getFields()
        .getSnapshotVersions()
        .readVersions(CodedInputStream.newInstance(new byte[] {1, 1, 1, 50, 0, 0}));
    ByteString offset = history.addPrefix(position);

    PartitionHistory restored = new PartitionHistory(offset);

    assertThat(restored.getClaim()).isNull();
    assertThat(restored.getOpenTransactions()).isEqualTo(history.getOpenTransactions());
    assertThat(restored.getFields().getSnapshotVersions().hasLowerSavedVersion()).isTrue();
    assertThat(restored.addPrefix(PartitionHistory.removePrefix(offset))).isEqualTo(offset);
  }
}
