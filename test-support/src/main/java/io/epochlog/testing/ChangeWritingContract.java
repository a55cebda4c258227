package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The tests of {@link io.epochlog.client.connector.ChangeWriting}. */
public interface ChangeWritingContract extends SinkFixture {
  @Test
  default void commitsAChangeOnlyWithTheProgressOfAllItsRows() throws Exception {
    ChangeBatch changes = new ChangeBatch(SinkContract.SCHEMA);
    changes.getRows().beginRow().setLong(0, 7).setString(1, "a").endRow(Operation.INSERT, 0);
    changes.getRows().getSequences()[0] = 9;
    changes.setEpoch(0, 3);

    for (boolean commits : List.of(false, true)) {
      try (SinkDriver driver = claimVnodes(SINK_ID, 1)) {
        assertIds(List.of());
        assertThat(driver.getConnection().writeChanges(changes)).isTrue();
        if (commits) {
          driver
              .getConnection()
              .commitRows(List.of(new ProgressUpdate(0, new VnodeProgress(0, new Epoch(3), 10))));
        }
      }
    }

    try (SinkDriver driver = claimVnodes(SINK_ID, 2)) {
      assertThat(driver.getCommittedRowCount()).isEqualTo(10);
    }
    assertIds(List.of(7L));
  }
}
