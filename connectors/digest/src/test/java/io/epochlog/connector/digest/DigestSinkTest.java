package io.epochlog.connector.digest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("server")
class DigestSinkTest {
  private static final int VNODE = 5;
  private static final VnodeRange VNODES = new VnodeRange(VNODE, VNODE + 1);
  private static final SinkId SINK_ID = new SinkId(new UUID(1, 2));
  private static final Schema SCHEMA =
      new Schema(List.of(new Column("text", ColumnType.STRING)), List.of());

  @TempDir private Path directory;

  @Test
  void continuesDigestInSqliteAcrossGenerations() throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("digests.db");
    try (Connection database = DriverManager.getConnection(url)) {
      checkHandover(ConnectorOptions.create("digest", directory).withOption("url", url), database);
    }
  }

  @Test
  void continuesDigestInPostgresAcrossGenerations() throws Exception {
    try (PostgresServer server = PostgresServer.startNew();
        Connection database = server.openConnection()) {
      checkHandover(
          ConnectorOptions.create("digest", directory)
              .withOption("url", server.getUrl())
              .withOption("user", PostgresServer.USER),
          database);
    }
  }

  @Test
  void endsCommitOnBrokenPostgresConnectionOnceServerIsReachable() throws Exception {
    try (PostgresServer server = PostgresServer.startNew();
        BlackHoleProxy proxy = new BlackHoleProxy(server.getPort())) {
      ConnectorOptions options =
          ConnectorOptions.create("digest", directory)
              .withOption("url", proxy.getUrl().replace("jdbc:", ""))
              .withOption("user", PostgresServer.USER)
              .withOption("timeout", "2m");
      Sink sink = new DigestSinkFactory().createSink(options, SCHEMA);
      try (SinkConnection broken = claimVnode(sink, 1)) {
        proxy.abandonConnections();
        proxy.resumeForwarding();
        assertThatExceptionOfType(SinkException.class)
            .isThrownBy(() -> commitRows(broken, 0, "a"))
            .withMessageContaining("the connection is broken");
      }
      try (SinkConnection replacement = claimVnode(sink, 1)) {
        commitRows(replacement, 0, "a");
      }
    }
  }

  @Test
  void distinguishesNullEmptyAndOrder() {
    assertThat(
            Stream.of(
                    createRows(0, "a", ""),
                    createRows(0, "a", null),
                    createRows(0, "", "a"),
                    createRows(0, "a", "\0"),
                    createRows(1, "a", ""))
                .map(DigestSinkTest::computeDigest))
        .doesNotHaveDuplicates();
  }

  private static void checkHandover(ConnectorOptions options, Connection database)
      throws Exception {
    Sink sink = new DigestSinkFactory().createSink(options, SCHEMA);
    options.rejectUnknownKeys(List.of());
    try (SinkConnection old = claimVnode(sink, 1)) {
      commitRows(old, 0, "a", "b");
      try (SinkConnection successor = claimVnode(sink, 2)) {
        assertThatExceptionOfType(SinkException.class).isThrownBy(() -> commitRows(old, 2, "old"));
        commitRows(successor, 2, "c");
        commitRows(successor, 3, null, "e");
        successor.writeRows(createRows(5, "uncommitted"));
      }
    }
    assertThat(DigestTable.readDigests(database, DigestTable.DEFAULT_NAME))
        .isEqualTo(Map.of(VNODE, computeDigest(createRows(0, "a", "b", "c", null, "e"))));
  }

  private static SinkConnection claimVnode(Sink sink, long generation) throws SinkException {
    SinkConnection connection =
        sink.createConnection(new SinkClaim(SINK_ID, new Generation(generation), 0, VNODES));
    connection.claimVnodes(List.of(new VnodeProgress(VNODE, new Epoch(0), 0)));
    return connection;
  }

  private static void commitRows(SinkConnection connection, long firstSequence, String... values)
      throws SinkException {
    RowBatch rows = createRows(firstSequence, values);
    connection.writeRows(rows);
    VnodeProgress progress =
        new VnodeProgress(VNODE, rows.getEpoch(), firstSequence + values.length);
    connection.commitRows(List.of(new ProgressUpdate(firstSequence, progress)));
  }

  private static RowBatch createRows(long firstSequence, String... values) {
    RowBatch rows = new RowBatch(SCHEMA);
    rows.setEpoch(new Epoch(firstSequence + 1));
    for (int index = 0; index < values.length; index++) {
      (values[index] == null ? rows.beginRow() : rows.beginRow().setString(0, values[index]))
          .endRow(Operation.INSERT, VNODE);
      rows.getSequences()[index] = firstSequence + index;
    }
    return rows;
  }

  private static VnodeDigest computeDigest(RowBatch rows) {
    DigestAccumulator accumulator = new DigestAccumulator(VNODES);
    accumulator.addRows(rows);
    return accumulator.takeDigest(VNODE);
  }
}
