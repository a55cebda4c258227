package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.PostgresServer;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The main job as a user runs it: JSON Lines files into PostgreSQL, through the command line. */
@Tag("wall-clock")
class FileToPostgresIT {
  private static final int FILE_COUNT = 8;
  private static final int ROWS_PER_FILE = 640_000;
  private static final long ROW_COUNT = (long) FILE_COUNT * ROWS_PER_FILE;
  private static final int CARDS_PER_FILE = 5_000;

  /**
   * These lines of each file are invalid until the test corrects them, one before each fault. So on
   * any machine a fault meets a running source, and the input cannot end before the last kill.
   */
  private static final List<Integer> HELD_LINES =
      List.of(20_000, 200_000, 300_000, 400_000, 500_000, 630_000);

  /** For each held line, its byte offset in each file. */
  private final Table<Integer, Path, Long> heldOffsets = HashBasedTable.create();

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew("max_wal_size = 4GB");

  FileToPostgresIT() throws IOException {}

  @Test
  void deliversEveryRowOnceAndInOrderThroughAnOutageAndKills() throws Exception {
    writeInput();
    submitJob();
    cluster.waitForJob("rows in the sink", job -> job.getSinks(0).getCommittedRows() > 0);

    resumeInput(0);
    postgres.stopImmediately();
    long outageMillis = System.currentTimeMillis();
    JobStatus duringOutage = cluster.waitForCheckpoints(8);
    cluster.assertCheckpointsWithinBound("while the sink is down", outageMillis);
    assertThat(duringOutage.getSinks(0).getState()).isEqualTo("retrying");
    assertThat(duringOutage.getBacklogRows()).isGreaterThan(300_000);

    resumeInput(1);
    cluster.killAndRestartNode("worker-1");
    resumeInput(2);
    cluster.killAndRestartNode("blob-0");
    resumeInput(3);
    postgres.start();
    cluster.killAndRestartNode(cluster.getAdmin().getStatus().getLeader());

    resumeInput(4);
    assertThat(cluster.getJob().getSavedRows()).isLessThan(ROW_COUNT);
    cluster.getCluster().killNodes();
    correctLine(HELD_LINES.getLast());
    cluster.getCluster().startNodes();

    cluster.runCommand("job", "wait", TestCluster.JOB_NAME, "--timeout", "10m");
    assertExactTable();
    // SeededFaultsIT waits for the default retention to pass.
    cluster.runCommand("job", "set", TestCluster.JOB_NAME, "--retention", "2s");
    cluster.waitForEmptyBlobDisks();
  }

  /** Returns once the source has passed the held line at {@code index}. */
  private void resumeInput(int index) throws IOException {
    int line = HELD_LINES.get(index);
    correctLine(line);
    cluster.waitForJob(
        "rows after line " + line, job -> job.getSavedRows() > (long) FILE_COUNT * line);
  }

  private void correctLine(int line) throws IOException {
    for (Map.Entry<Path, Long> held : heldOffsets.row(line).entrySet()) {
      try (RandomAccessFile file = new RandomAccessFile(held.getKey().toFile(), "rw")) {
        file.seek(held.getValue());
        file.write('{');
      }
    }
  }

  private void writeInput() throws IOException {
    Path input = Files.createDirectory(cluster.getDirectory().resolve("input"));
    for (int file = 0; file < FILE_COUNT; file++) {
      Path path = input.resolve(file + ".jsonl");
      try (BufferedWriter writer = Files.newBufferedWriter(path)) {
        for (int line = 0; line < ROWS_PER_FILE; line++) {
          boolean isHeld = HELD_LINES.contains(line);
          if (isHeld) {
            writer.flush();
            heldOffsets.put(line, path, Files.size(path));
          }
          writer.write(
              (isHeld ? "?" : "{")
                  + "\"card_id\": \""
                  + createCardId(file, line)
                  + "\", \"file\": "
                  + file
                  + ", \"line\": "
                  + line
                  + "}\n");
        }
      }
    }
  }

  private void submitJob() throws IOException, SQLException {
    // The identity column records the order of insertion.
    postgres.executeSql(
        "CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY, card_id text, file int, line bigint, _epoch bigint, _vnode int, _seq bigint)");
    Path jobFile =
        Files.writeString(
            cluster.getDirectory().resolve("job.yaml"),
            """
            name: events
            parallelism: 8
            backlog_cap: 10GiB
            schema:
              key: [card_id]
              columns:
                - {name: card_id, type: string}
                - {name: file, type: int32}
                - {name: line, type: int64}
            source: {type: file, path: "input/*.jsonl", format: jsonl, rows_per_second: 100000}
            sinks:
              - {name: warehouse, type: postgres, url: "%s", user: postgres, table: events}
            """
                .formatted(postgres.getUrl()));
    cluster.runCommand("job", "submit", jobFile.toString());
  }

  /** Squaring makes the low card numbers far busier than the rest. */
  private static String createCardId(int file, int line) {
    double position = new SplittableRandom(line).nextDouble();
    return "card-" + file + "-" + (int) (position * position * CARDS_PER_FILE);
  }

  private void assertExactTable() throws SQLException {
    BitSet seenRows = new BitSet();
    long[] nextSequences = new long[4096];
    long[] lastEpochs = new long[4096];
    long[] nextPositions = new long[4096];
    Map<String, Integer> vnodesByCard = new HashMap<>();
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(50_000);
      ResultSet rows =
          statement.executeQuery(
              "SELECT card_id, file, line, _epoch, _vnode, _seq FROM events ORDER BY id");
      while (rows.next()) {
        int position = rows.getInt(2) * ROWS_PER_FILE + rows.getInt(3);
        int vnode = rows.getInt(5);
        boolean correct =
            rows.getString(1).equals(createCardId(rows.getInt(2), rows.getInt(3)))
                && !seenRows.get(position)
                && position >= nextPositions[vnode]
                && rows.getLong(4) >= lastEpochs[vnode]
                && rows.getLong(6) == nextSequences[vnode]++
                && vnodesByCard.computeIfAbsent(rows.getString(1), _ -> vnode) == vnode;
        assertThat(correct).as("row %d in vnode %d", position, vnode).isTrue();
        seenRows.set(position);
        nextPositions[vnode] = position + 1L;
        lastEpochs[vnode] = rows.getLong(4);
      }
    }
    assertThat((long) seenRows.cardinality()).isEqualTo(ROW_COUNT);
  }
}
