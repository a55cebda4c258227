package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * This release opens the committed files of each released format version, and finishes their job.
 */
class StoredFormatIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void drainsAClusterOfFormatVersion(int version) throws IOException, SQLException {
    StoredCluster.copyFiles(Path.of("stored-formats/version-" + version), directory);
    try (LocalCluster cluster = StoredCluster.startCluster(directory);
        AdminClient admin = cluster.createAdminClient()) {
      JobStatus stored = admin.getJobStatus("events");
      assertThat(stored.getSinks(0).getCommittedRows()).isPositive();
      assertThat(stored.getBacklogRows()).isPositive();
      assertThat(stored.getSavedRows()).isLessThan(StoredCluster.ROW_COUNT);

      if (!admin.getFeatureLevel().canRunJobs()) {
        assertThat(stored.getLastError()).contains("finalize-upgrade");
        admin.finalizeUpgrade();
      }
      StoredCluster.submitJob(admin, directory, "expected", 1_000_000);
      for (String command :
          List.of(
              "log verify events",
              "sink resume events local",
              "job resume events",
              "job wait events --timeout 2m",
              "job wait expected --timeout 2m")) {
        TestCluster.CommandResult result =
            TestCluster.runStandaloneCommand(
                Stream.concat(
                        Stream.of(command.split(" ")), Stream.of("--config", directory.toString()))
                    .toArray(String[]::new));
        assertThat(result.exitCode()).as("%s: %s", command, result).isZero();
      }
    }
    assertThat(readRows("events")).hasSize(StoredCluster.ROW_COUNT).isEqualTo(readRows("expected"));
  }

  /** Includes the vnode and the sequence, because the key hash is part of the format. */
  private List<String> readRows(String table) throws SQLException {
    SinkDatabase database =
        SinkDatabase.createSqlite(directory.resolve(StoredCluster.DATABASE_FILE));
    String values =
        StoredCluster.COLUMNS.stream()
            .map(column -> "quote(" + column.substring(0, column.indexOf(' ')) + ")")
            .collect(Collectors.joining(", "));
    List<String> rows = new ArrayList<>();
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT concat_ws(' ', _vnode, _seq, "
                    + values
                    + ") FROM "
                    + table
                    + " ORDER BY id")) {
      while (result.next()) {
        rows.add(result.getString(1));
      }
    }
    return rows;
  }
}
