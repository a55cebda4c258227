package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two clusters write one Iceberg table. */
class IcebergOwnershipIT {
  private static final String JOB =
      """
      name: events
      parallelism: 2
      backlog_cap: 64MiB
      schema: {columns: [{name: id, type: int64}]}
      source: {type: file, path: "%1$s/%2$s", format: jsonl}
      sinks:
        - {name: lake, type: iceberg, uri: "jdbc:sqlite:%1$s/catalog.db", warehouse: "%1$s/lake",
           table: lake.events, commit_interval: 1s}
      """;

  @RegisterExtension final TestCluster first = new TestCluster(TestCluster.createMinimalLayout(1));
  @RegisterExtension final TestCluster second = new TestCluster(TestCluster.createMinimalLayout(1));

  @Test
  void stopsAtAddedInputThatAnotherClusterHasWritten() throws Exception {
    Path directory = first.getDirectory();
    Files.writeString(directory.resolve("a.jsonl"), "{\"id\": 1}\n");
    Files.writeString(directory.resolve("b.jsonl"), "{\"id\": 2}\n");
    first.submitJob(JOB.formatted(directory, "b.jsonl"));
    first.runCommand("job", "wait", "events");
    second.runCommand("job", "submit", writeJobFile("a.jsonl"), "--allow-replay");
    second.runCommand("job", "wait", "events");

    second.runCommand("job", "update", writeJobFile("*.jsonl"));

    second.waitForJob(
        "a stopped sink", status -> status.getSinks(0).getLastError().contains("would replay"));
    assertThat(readIds()).containsExactly(1L, 2L);
    second.runCommand("sink", "adopt", "events", "lake", "--allow-replay");
    second.waitForJob("the replay", status -> status.getSinks(0).getCommittedRows() == 2);
    assertThat(readIds()).containsExactly(1L, 2L, 2L);
  }

  private String writeJobFile(String pattern) throws IOException {
    return Files.writeString(
            second.getDirectory().resolve("second.yaml"),
            JOB.formatted(first.getDirectory(), pattern))
        .toString();
  }

  private List<Long> readIds() throws IOException {
    Path directory = first.getDirectory();
    String uri = "jdbc:sqlite:" + directory.resolve("catalog.db");
    try (JdbcCatalog catalog = IcebergTable.openCatalog(uri, "", directory.resolve("lake"));
        CloseableIterable<Record> records =
            IcebergGenerics.read(catalog.loadTable(IcebergTable.NAME)).build()) {
      return Streams.stream(records).map(record -> (Long) record.getField("id")).sorted().toList();
    }
  }
}
