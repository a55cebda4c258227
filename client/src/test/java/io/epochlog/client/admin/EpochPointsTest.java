package io.epochlog.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restart of the writers has skipped the epochs 6 and 7. Each checkpoint has 10 rows. */
class EpochPointsTest {
  private static final List<CheckpointRecord> HISTORY =
      LongStream.of(4, 5, 8, 9)
          .mapToObj(epoch -> CheckpointRecord.newBuilder().setEpoch(epoch).setRowCount(10).build())
          .toList();

  @ParameterizedTest
  @CsvSource({
    "70, 5, 30, true",
    "70, 6, 20, true",
    "70, 5, 20, false",
    "70, 3, 40, false",
    "40, 1, 40, true"
  })
  void comparesTheIndexedRowsWithTheCheckpointsThatAreNotEvicted(
      long savedRowCount, long firstEpoch, long indexedRowCount, boolean expected) {
    JobStatus job = JobStatus.newBuilder().setCommittedEpoch(9).setSavedRows(savedRowCount).build();

    assertThat(EpochPoints.hasRowCount(HISTORY, job, firstEpoch, 9, indexedRowCount))
        .isEqualTo(expected);
  }
}
