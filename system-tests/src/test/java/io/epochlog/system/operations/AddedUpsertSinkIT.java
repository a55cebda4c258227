package io.epochlog.system.operations;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Adds an upsert sink to an external job whose epochs end within updates. */
class AddedUpsertSinkIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private LogClient log;

  AddedUpsertSinkIT() throws IOException {}

  @BeforeEach
  void submitJob() throws Exception {
    postgres.executeSql(
        "CREATE TABLE latest (id bigint PRIMARY KEY, v bigint, note text); INSERT INTO latest VALUES (1, 1, 'kept')");
    cluster.submitJob(
        """
        name: %s
        parallelism: 1
        backlog_cap: 64MiB
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: external}
        sinks: [%s]
        """
            .formatted(JOB_NAME, formatSink("sums", "increment")));
    log =
        LogClient.connect(
            cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml"), JOB_NAME);
  }

  @Test
  void startsOnlyAfterPreparedAndCommittedEpochsThatEndWithinAnUpdate() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      Checkpoint first =
          log.createCheckpoint(
              log.getInitialCheckpoint(), stageRow(writer, Operation.UPDATE_BEFORE, 1));
      String whilePrepared = addSink("latest");
      log.commitCheckpoint(first);
      String whileRetained = addSink("retained");
      String afterCommit = addSink("latest");
      assertThat(readTable()).isEqualTo("(1,1,kept)");
      assertThat(whilePrepared).contains("ends within an update", "repeat the command");
      assertThat(whileRetained).contains("ends within an update", "--from latest");
      assertThat(afterCommit).isEmpty();
      log.commitCheckpoint(
          log.createCheckpoint(first, stageRow(writer, Operation.UPDATE_AFTER, 2)));
    }

    assertThat(readTable()).isEqualTo("(1,2,kept)");
  }

  @Test
  void refusesTheCheckpointOfACutThatWasStagedBeforeTheSink() throws Exception {
    Checkpoint start = log.getInitialCheckpoint();
    try (LogWriter writer = log.openWriter()) {
      List<StagedCut> cuts = stageRow(writer, Operation.UPDATE_BEFORE, 1);
      assertThat(addSink("latest")).isEmpty();
      assertThatThrownBy(() -> log.createCheckpoint(start, cuts))
          .hasMessageContaining("restore the last checkpoint");
    }
    log.restoreCheckpoint(start);
    try (LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.UPDATE_BEFORE, row -> row.setLong(0, 1).setLong(1, 1));
      log.commitCheckpoint(
          log.createCheckpoint(start, stageRow(writer, Operation.UPDATE_AFTER, 2)));
    }

    assertThat(readTable()).isEqualTo("(1,2,kept)");
  }

  @Test
  void stopsAtAnOpenUpdateThatTheClientHasNotReported() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.UPDATE_BEFORE, row -> row.setLong(0, 1).setLong(1, 1));
      UnaryOperator<StagedCutMessage.Builder> asRelease =
          StagedCutMessage.Builder::clearLastOpenUpdateSegment;
      Checkpoint last = log.getInitialCheckpoint();
      last = commitSegment(last, stageRow(writer, Operation.UPDATE_AFTER, 2), asRelease);
      last = commitSegment(last, stageRow(writer, Operation.UPDATE_BEFORE, 2), asRelease);

      assertThat(addSink("retained")).isEmpty();
      cluster.waitForJob(
          "the sink has stopped after epoch 1, or has all rows",
          job ->
              job.getBacklogRows() == 0
                  || (job.toString().contains("stopped")
                      && job.getSinksList().stream()
                          .allMatch(sink -> sink.getCommittedRows() >= 2)));
      assertThat(queryTable()).isEqualTo("(1,2,kept)");
      assertThat(cluster.getJob().toString()).contains("epoch 2 precedes", "--from latest");

      cluster.runCommand("sink", "remove", JOB_NAME, "latest", "--discard-undelivered");
      assertThat(addSink("latest")).isEmpty();
      commitSegment(last, stageRow(writer, Operation.UPDATE_AFTER, 3), asRelease);
    }

    assertThat(readTable()).isEqualTo("(1,3,kept)");
  }

  @Test
  void keepsTheRowOfAnUnreportedOpenUpdateThatCommitsAfterSinkAdd() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      List<StagedCut> cuts = stageRow(writer, Operation.UPDATE_BEFORE, 1);
      assertThat(addSink("latest")).isEmpty();
      commitSegment(
          log.getInitialCheckpoint(), cuts, StagedCutMessage.Builder::clearLastOpenUpdateSegment);
    }
    cluster.waitForJob(
        "the sink has stopped, or has all rows",
        job -> job.getBacklogRows() == 0 || job.toString().contains("stopped"));

    assertThat(queryTable()).isEqualTo("(1,1,kept)");
    assertThat(cluster.getJob().toString()).contains("epoch 1 precedes", "--from latest");
  }

  /** A Flink cut reports no open update for a delete that the pairing operator has intended. */
  @Test
  void appliesADeleteThatTheClientHasChecked() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      commitSegment(
          log.getInitialCheckpoint(),
          stageRow(writer, Operation.UPDATE_BEFORE, 1),
          cut -> cut.setLastOpenUpdateSegment(0));
    }

    assertThat(addSink("retained")).isEmpty();
    assertThat(readTable()).isEqualTo("no row");
  }

  private Checkpoint commitSegment(
      Checkpoint previous, List<StagedCut> cuts, UnaryOperator<StagedCutMessage.Builder> change)
      throws Exception {
    byte[] bytes = cuts.getFirst().toBytes();
    // The first byte is the format version.
    StagedCutMessage.Builder cut =
        StagedCutMessage.newBuilder().mergeFrom(bytes, 1, bytes.length - 1);
    Checkpoint next =
        log.createCheckpoint(previous, List.of(new StagedCut(change.apply(cut).build())));
    log.commitCheckpoint(next);
    return next;
  }

  private static List<StagedCut> stageRow(LogWriter writer, Operation operation, long value)
      throws InterruptedException {
    writer.writeRow(operation, row -> row.setLong(0, 1).setLong(1, value));
    return List.of(writer.stageCut());
  }

  /** Returns the command's error, or an empty string. */
  private String addSink(String start) throws IOException {
    Path file =
        Files.writeString(
            cluster.getDirectory().resolve("sink.yaml"), formatSink("latest", "upsert"));
    TestCluster.CommandResult result =
        cluster.tryCommand("sink", "add", JOB_NAME, file.toString(), "--from", start);
    return result.exitCode() == 0 ? "" : result.errors();
  }

  private String formatSink(String name, String mode) {
    return "{name: %1$s, type: postgres, url: '%2$s', user: postgres, table: %1$s, mode: %3$s}"
        .formatted(name, postgres.getUrl(), mode);
  }

  private String readTable() throws SQLException {
    cluster.waitForJob("all rows are delivered", job -> job.getBacklogRows() == 0);
    return queryTable();
  }

  private String queryTable() throws SQLException {
    try (Connection connection = postgres.openConnection();
        ResultSet result =
            connection.createStatement().executeQuery("SELECT latest::text FROM latest")) {
      return result.next() ? result.getString(1) : "no row";
    }
  }
}
