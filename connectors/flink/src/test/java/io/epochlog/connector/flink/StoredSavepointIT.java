package io.epochlog.connector.flink;

import static com.google.common.collect.Iterables.getLast;
import static io.epochlog.connector.flink.StoredFlinkJob.KEY_COUNT;
import static io.epochlog.connector.flink.StoredFlinkJob.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.proto.JobStatus;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This release continues the cluster and the Flink job that each earlier release has left. */
@Timeout(300)
class StoredSavepointIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void deliversTheBacklogAndTheStagedRowsOfFormatVersion(int version) throws Exception {
    FileUtils.copyDirectory(new File("stored-formats/version-" + version), directory.toFile());
    try (LocalCluster cluster = StoredFlinkJob.startCluster(directory);
        AdminClient admin = cluster.createAdminClient()) {
      JobStatus stored = admin.getJobStatus(StoredFlinkJob.JOB_NAME);
      assertThat(stored.getSavedRows()).isEqualTo(StoredFlinkJob.SAVED_COUNT);
      assertThat(stored.getBacklogRows())
          .isEqualTo(StoredFlinkJob.SAVED_COUNT - StoredFlinkJob.DELIVERED_COUNT);
      assertThat(stored.getStagedRows()).isPositive();

      if (!admin.getFeatureLevel().canRunJobs()) {
        admin.finalizeUpgrade();
      }
      String savepoint = directory.resolve("savepoint").toUri().toString();
      StoredFlinkJob.startFlinkJob(directory, savepoint, Long.MAX_VALUE, 3)
          .getJobExecutionResult()
          .get();
      StoredFlinkJob.setSinksPaused(admin, false);
      StoredFlinkJob.waitForJob(
          admin, job -> job.getSavedRows() == RECORD_COUNT && job.getBacklogRows() == 0);
    }

    List<Long> amounts =
        LongStream.range(0, RECORD_COUNT).map(StoredFlinkJob::getAmount).boxed().toList();
    for (int key = 0; key < KEY_COUNT; key++) {
      long id = key;
      List<Long> history = amounts.stream().filter(amount -> amount % KEY_COUNT == id).toList();
      assertThat(readAmounts("history", id)).isEqualTo(history);
      assertThat(readAmounts("latest", id)).containsExactly(getLast(history));
      assertThat(readAmounts("totals", id)).containsExactly(getLast(history));
    }
  }

  private List<Long> readAmounts(String table, long id) throws SQLException {
    List<Long> amounts = new ArrayList<>();
    try (Connection connection = StoredFlinkJob.openDatabase(directory);
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT amount FROM %s WHERE id = %d ORDER BY rowid".formatted(table, id))) {
      while (result.next()) {
        amounts.add(result.getLong(1));
      }
    }
    return amounts;
  }
}
