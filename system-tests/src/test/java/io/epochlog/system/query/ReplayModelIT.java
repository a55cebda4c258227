package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.admin.EpochPoints;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Adds sinks at random earlier positions, between faults and operations in a seeded order. */
class ReplayModelIT {
  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    PAUSE_SINKS,
    UPDATE_JOB
  }

  private record Position(long epoch, Instant time, int rowCount) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final Random random = new Random(Long.getLong("seedOffset", 0));
  private final RandomEventLog log = new RandomEventLog(random);
  private final List<Position> positions = new ArrayList<>();
  private final List<Integer> skippedRowCounts = new ArrayList<>(List.of(0));

  @Test
  void deliversExactlyTheRowsFromATimeOrAnEpoch() throws Exception {
    cluster.runCommand("job", "submit", writeJob(List.of()));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    try (EventWriter writer = new EventWriter(cluster)) {
      for (Event event : events) {
        writeRows(writer);
        switch (event) {
          case KILL_LEADER ->
              EventWriter.crashNode(cluster, cluster.getAdmin().getStatus().getLeader());
          case KILL_WORKER -> EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
          case RESCALE ->
              cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "5");
          case PAUSE_SINKS -> runSinkCommand("pause");
          case UPDATE_JOB -> cluster.runCommand("job", "update", writeJob(List.of("added")));
        }
        writeRows(writer);
        writeRows(writer);
        // Paused sinks are all before the last position.
        Position start =
            event == Event.PAUSE_SINKS
                ? positions.getLast()
                : positions.get(random.nextInt(positions.size()));
        boolean hasKilledLeader = events.indexOf(Event.KILL_LEADER) <= events.indexOf(event);
        boolean isTimeAmbiguous = hasKilledLeader && isAfterUntimedCheckpoint(start.time);
        if (isTimeAmbiguous) {
          assertThatThrownBy(() -> addSink(start.time.toString()))
              .hasMessageContaining("the leader stopped before it recorded whether epoch");
        }
        addSink(
            skippedRowCounts.size() % 2 == 0 || isTimeAmbiguous
                ? "epoch:" + start.epoch
                : start.time.toString());
        skippedRowCounts.add(start.rowCount);
        runSinkCommand(event == Event.PAUSE_SINKS ? "resume" : "rewind");
        writeRows(writer);
        checkTables();
      }
    }

    cluster.runCommand("job", "set", TestCluster.JOB_NAME, "--retention", "0s");
    cluster.waitForJob("every sink has released a row of one vnode", _ -> isAnyRowReleased());
    assertThatThrownBy(() -> addSink("epoch:1")).hasMessageContaining("epoch 1 is not retained");
  }

  @Test
  void startsAtAnEpochThatIdleVnodesHaveReleased() throws Exception {
    Path file =
        Files.writeString(
            cluster.getDirectory().resolve("sparse.yaml"),
            """
            name: %s
            parallelism: 2
            backlog_cap: 64MiB
            checkpoint_interval: 100ms
            retention: 1h
            schema: {key: [card], columns: [{name: card, type: uuid}]}
            source: {type: generator, rows_per_second: 50}
            sinks: [%s]
            """
                .formatted(TestCluster.JOB_NAME, formatSink(0)));
    cluster.runCommand("job", "submit", file.toString());
    cluster.waitForJob("epoch 20 is saved", job -> job.getCommittedEpoch() >= 20);
    cluster.runCommand("job", "pause", TestCluster.JOB_NAME);
    cluster.runCommand("sink", "wait", TestCluster.JOB_NAME, "sink0");

    addSink("epoch:10");
    cluster.runCommand("sink", "wait", TestCluster.JOB_NAME, "sink1");

    assertThat(readCards(1, 0)).isNotEmpty().isEqualTo(readCards(0, 10));

    cluster.waitForJob(
        "an idle vnode has released epoch 1",
        _ -> EpochPoints.findFirstRetainedEpoch(getDetailedStatus()) > 1);
    skippedRowCounts.add(0);
    addSink("epoch:1");
    cluster.runCommand("sink", "wait", TestCluster.JOB_NAME, "sink2");

    assertThat(readCards(2, 0)).isEqualTo(readCards(0, 0));
  }

  /** Such a time is refused, because a killed leader has not recorded a completion around it. */
  private boolean isAfterUntimedCheckpoint(Instant time) {
    return cluster.getAdmin().getHistory(TestCluster.JOB_NAME, 0).reversed().stream()
        .takeWhile(
            record ->
                !record.hasCompletedAtMs()
                    || !Instant.ofEpochMilli(record.getCompletedAtMs()).isBefore(time))
        .anyMatch(
            record ->
                !record.hasCompletedAtMs()
                    && record.getRowCount() > 0
                    && Instant.ofEpochMilli(record.getDueAtMs()).isBefore(time));
  }

  /** A released epoch does not show this, because an idle vnode releases epochs without rows. */
  private boolean isAnyRowReleased() {
    JobStatus job = getDetailedStatus();
    return IntStream.range(0, job.getSpec().getVnodeCount())
        .anyMatch(
            vnode ->
                job.getSinksList().stream()
                    .allMatch(sink -> sink.getReleased().getNextSequences(vnode) > 0));
  }

  private JobStatus getDetailedStatus() {
    return cluster.getAdmin().getDetailedJobStatus(TestCluster.JOB_NAME);
  }

  private List<String> readCards(int sinkIndex, long firstEpoch) throws SQLException {
    return queryColumn(
        sinkIndex,
        "SELECT card FROM events WHERE _epoch >= " + firstEpoch + " ORDER BY _vnode, _seq");
  }

  private List<String> queryColumn(int sinkIndex, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:sqlite:" + cluster.getDirectory().resolve(sinkIndex + ".db"));
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private void writeRows(EventWriter writer) {
    long epoch = cluster.getAdmin().getJobStatus(TestCluster.JOB_NAME).getCommittedEpoch() + 1;
    positions.add(new Position(epoch, Instant.now(), log.getRows().size()));
    log.writeEpochs(writer, /* retracts= */ false);
  }

  private void addSink(String position) throws IOException {
    Path file =
        Files.writeString(
            cluster.getDirectory().resolve("sink.yaml"), formatSink(skippedRowCounts.size()));
    cluster.runCommand("sink", "add", TestCluster.JOB_NAME, file.toString(), "--from", position);
  }

  private void runSinkCommand(String command) {
    for (int index = 0; index < skippedRowCounts.size(); index++) {
      cluster.runCommand("sink", command, TestCluster.JOB_NAME, "sink" + index);
    }
  }

  private void checkTables() throws SQLException {
    cluster.waitForJob(
        "every sink has caught up", job -> job.getBacklogRows() == 0 && job.getBacklogBytes() == 0);
    for (int index = 0; index < skippedRowCounts.size(); index++) {
      assertThat(queryColumn(index, "SELECT card FROM events ORDER BY card"))
          .isEqualTo(
              log.getRows().stream()
                  .skip(skippedRowCounts.get(index))
                  .map(row -> row.values().getFirst())
                  .sorted()
                  .toList());
    }
  }

  private String writeJob(List<String> addedColumnNames) throws IOException {
    return EventWriter.writeJobFile(
        cluster,
        IntStream.range(0, skippedRowCounts.size()).mapToObj(ReplayModelIT::formatSink).toList(),
        addedColumnNames);
  }

  private static String formatSink(int index) {
    return "{name: sink%1$d, type: sqlite, path: %1$d.db, table: events, query: SELECT card FROM log}"
        .formatted(index);
  }
}
