package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.verify.SinkDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BadInputIT {
  private static final String JOB =
      """
      name: events
      parallelism: 2
      backlog_cap: 1GiB
      schema:
        key: [card_id]
        columns:
          - {name: card_id, type: string}
          - {name: amount, type: int64}
      source: {type: file, path: "*.csv", format: csv}
      sinks:
        - {name: local, type: sqlite, path: output.db, table: events}
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void namesFileLineAndFieldAndDeliversEveryRowOnceTheInputIsCorrected() throws Exception {
    Path input =
        Files.writeString(
            cluster.getDirectory().resolve("a.csv"), "card_id,amount\na,1\nb,two\nc,3\n");
    Files.writeString(cluster.getDirectory().resolve("b.csv"), "card_id,amount\nd,4\n");
    Path jobFile =
        Files.writeString(
            cluster.getDirectory().resolve("job.yaml"), JOB.replace("parallelism", "paralelism"));

    TestCluster.CommandResult refusal = cluster.tryCommand("job", "submit", jobFile.toString());
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.errors())
        .contains("job.yaml", "2", "paralelism", "parallelism")
        .doesNotContain("\tat ");

    cluster.runCommand("job", "submit", Files.writeString(jobFile, JOB).toString());
    TestCluster.CommandResult stopped =
        cluster.tryCommand("job", "wait", TestCluster.JOB_NAME, "--timeout", "2m");
    assertThat(stopped.exitCode()).isNotZero();
    assertThat(stopped.errors()).contains("a.csv", "line 3", "amount").doesNotContain("two");
    cluster.waitForJob("the rows before the fault", job -> job.getSinks(0).getCommittedRows() == 2);

    Files.writeString(input, "card_id,amount\na,1\nb,2\nc,3\n");
    assertFinalRows("a1 b2 c3 d4");
  }

  @Test
  void stopsAtAGrowingFileThroughARestartUntilTheJobIsUpdated() throws Exception {
    Path input =
        Files.writeString(cluster.getDirectory().resolve("a.csv"), "card_id,amount\na,1\nb,12");
    // The wait for the last row then starts when a worker opens the file, however late that is.
    Files.setLastModifiedTime(input, FileTime.from(Instant.now().plusSeconds(600)));
    cluster.submitJob(JOB);
    cluster.waitForJob("the first row", job -> job.getSavedRows() > 0);

    Files.writeString(input, "34\nc,3\n", StandardOpenOption.APPEND);
    assertThat(cluster.tryCommand("job", "wait", TestCluster.JOB_NAME, "--timeout", "2m").errors())
        .contains("a.csv, line 3", "may be partial");
    cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "1");
    assertThat(cluster.waitForCheckpoints(3).getSavedRows()).isEqualTo(1);

    cluster.runCommand("job", "update", cluster.getDirectory().resolve("job.yaml").toString());
    assertFinalRows("a1 b1234 c3");
  }

  @Test
  void noticesAFinishedFileThatGrowsWhileTheJobReadsOrDelivers() throws Exception {
    Path input = writeOldFile("a.csv", "card_id,amount\na,1\nb,12");
    writeOldFile("b.csv", "card_id,amount\nd,four\n");
    cluster.submitJob(JOB);
    cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "local");
    cluster.waitForJob("the end of a.csv", job -> job.getSavedRows() == 2);
    cluster.waitForCheckpoints(1);

    Files.writeString(input, "\nc,3\n", StandardOpenOption.APPEND);
    writeOldFile("b.csv", "card_id,amount\nd,4\n");
    cluster.waitForJob("the end of b.csv", job -> job.getSavedRows() == 3);
    assertThat(cluster.tryCommand("job", "wait", TestCluster.JOB_NAME, "--timeout", "20s").errors())
        .contains("a.csv, line 3", "may be partial");
    assertThat(cluster.getJob().getLastError()).contains("a.csv, line 3");

    String jobFile = cluster.getDirectory().resolve("job.yaml").toString();
    cluster.runCommand("job", "update", jobFile);
    cluster.waitForJob("the end of the input", job -> job.getState().equals("draining"));
    Files.writeString(input, "e,5\n", StandardOpenOption.APPEND);
    cluster.runCommand("sink", "resume", TestCluster.JOB_NAME, "local");
    assertThat(cluster.tryCommand("job", "wait", TestCluster.JOB_NAME).errors())
        .contains("a.csv, line 4", "may be partial");

    cluster.runCommand("job", "update", jobFile);
    assertFinalRows("a1 b12 c3 d4 e5");
    cluster.runCommand("job", "wait", TestCluster.JOB_NAME);
  }

  private Path writeOldFile(String name, String text) throws IOException {
    return Files.setLastModifiedTime(
        Files.writeString(cluster.getDirectory().resolve(name), text),
        FileTime.from(Instant.now().minusSeconds(60)));
  }

  private void assertFinalRows(String expected) throws Exception {
    cluster.waitForJob("the end of the job", job -> job.getState().equals("finished"));
    SinkDatabase database = SinkDatabase.createSqlite(cluster.getDirectory().resolve("output.db"));
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT group_concat(card_id || amount, ' ' ORDER BY card_id) FROM events");
      assertThat(rows.getString(1)).isEqualTo(expected);
    }
  }
}
