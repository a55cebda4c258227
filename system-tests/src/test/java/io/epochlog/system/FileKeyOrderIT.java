package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.connector.sql.Statements;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.proto.ChangeJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Files whose {@code partitioned_by_key} is not true of their rows. */
class FileKeyOrderIT {
  private static final String ONE_SHARD = "a.db";
  private static final String TWO_SHARDS = "[a.db, b.db]";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @Test
  void stopsAtAKeyOfAnAddedFileThatSharesTheVnodesOfTheFirst() throws Exception {
    writeFile("1.csv", "id,v\n1,1\n2,1\n");
    cluster.runCommand("job", "submit", writeJob(16, ONE_SHARD));
    cluster.runCommand("job", "wait", JOB_NAME);
    writeFile("2.csv", "id,v\n2,2\n3,2\n");

    cluster.runCommand("job", "update", writeJob(16, ONE_SHARD));

    assertThat(cluster.tryCommand("job", "wait", JOB_NAME).errors())
        .contains("epochlog sink accept-order events latest");
    assertThat(cluster.runCommand("sink", "accept-order", JOB_NAME, "latest").lines())
        .containsExactly("{\"id\":2}");
    cluster.runCommand("job", "wait", JOB_NAME);
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + cluster.getDirectory().resolve(ONE_SHARD))) {
      String query = "SELECT v FROM events ORDER BY id";
      assertThat(Statements.<Integer>queryRows(connection, query, row -> row.getInt(1)))
          .containsExactly(1, 2, 2);
    }
  }

  @Test
  void refusesAKeyInTwoFilesThatTheSinkCouldNotDetect() throws Exception {
    writeFile("1.csv", "id,v\n1,1\n1,2\n");
    writeFile("2.csv", "id,v\n2,1\n");
    writeFile("3.csv", "id,v\n3,1\n");
    cluster.runCommand("job", "submit", "--dry-run", writeJob(16, TWO_SHARDS));
    cluster.runCommand("job", "submit", "--dry-run", writeJob(2, ONE_SHARD));

    writeFile("3.csv", "id,v\n3,1\n1,3\n");

    assertThat(cluster.tryCommand("job", "submit", writeJob(16, TWO_SHARDS)).errors())
        .contains("1.csv and ", "3.csv have rows of the same key");
    assertThat(cluster.tryCommand("job", "submit", writeJob(2, ONE_SHARD)).errors())
        .contains("1.csv and ", "3.csv have rows of the same key");
  }

  @Test
  void addsFilesToShardsOnlyAfterAScanOfAllKeysOrAStatement() throws Exception {
    Path first = Path.of(writeFile("1.csv", "id,v\n1,1\n"));
    cluster.runCommand("job", "submit", writeJob(16, TWO_SHARDS));
    cluster.runCommand("job", "wait", JOB_NAME);
    Files.delete(first);
    writeFile("2.csv", "id,v\n2,1\n");
    ChangeJobRequest.Builder unscanned = ChangeJobRequest.newBuilder();
    unscanned
        .getUpdateJobBuilder()
        .addAddedSplitIds("2.csv")
        .getSettingsBuilder()
        .setJobName(JOB_NAME);

    assertThatThrownBy(() -> cluster.getAdmin().changeJob(unscanned.build(), RetentionWait.NONE))
        .as("the request of release 0.3.0")
        .hasMessageContaining("which this command line does not check");
    Path job = Path.of(writeJob(16, TWO_SHARDS));
    assertThat(cluster.tryCommand("job", "update", job.toString()).errors())
        .contains("1.csv no longer exists", "trust_deleted_files: true");

    Files.writeString(
        job, Files.readString(job).replace("format:", "trust_deleted_files: true, format:"));
    cluster.runCommand("job", "update", job.toString());
    cluster.runCommand("job", "wait", JOB_NAME);
    assertThat(cluster.getJob().getSinks(0).getCommittedRows()).isEqualTo(2);
  }

  /** Without its sharded sink, the job rotates the vnodes of the second file. */
  @Test
  void refusesAShardedSinkOnRowsFromBeforeTheVnodeOffsets() throws Exception {
    writeFile("1.csv", "id,v\n1,1\n");
    cluster.runCommand("job", "submit", writeJob(16, TWO_SHARDS));
    writeFile("2.csv", "id,v\n2,1\n");
    cluster.runCommand("job", "update", writeJob(16, TWO_SHARDS));
    cluster.runCommand("job", "wait", JOB_NAME);
    cluster.runCommand("sink", "add", JOB_NAME, writeSink("other", "c.db"), "--from", "latest");
    cluster.runCommand("sink", "remove", JOB_NAME, "latest", "--discard-undelivered");

    assertThat(
            cluster
                .tryCommand(
                    "sink", "add", JOB_NAME, writeSink("again", TWO_SHARDS), "--from", "latest")
                .errors())
        .contains("could store keys in two shards");
    cluster.runCommand(
        "sink", "add", JOB_NAME, writeSink("empty", "[d.db, e.db]"), "--from", "latest");
  }

  private String writeSink(String name, String paths) throws IOException {
    return writeFile(
        "sink.yaml",
        "{name: %s, type: sqlite, path: %s, table: events, mode: upsert}".formatted(name, paths));
  }

  private String writeJob(int vnodeCount, String paths) throws IOException {
    return writeFile(
        "job.yaml",
        """
        name: %s
        parallelism: 2
        vnodes: %d
        checkpoint_interval: 100ms
        backlog_cap: 64MiB
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: file, path: "*.csv", format: csv, partitioned_by_key: true}
        sinks: [{name: latest, type: sqlite, path: %s, table: events, mode: upsert}]
        """
            .formatted(JOB_NAME, vnodeCount, paths));
  }

  private String writeFile(String name, String text) throws IOException {
    return Files.writeString(cluster.getDirectory().resolve(name), text).toString();
  }
}
