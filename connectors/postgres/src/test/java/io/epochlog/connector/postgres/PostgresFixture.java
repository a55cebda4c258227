package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** The base of tests that start their own servers. A sink appends to the table {@code events}. */
@Timeout(120)
abstract class PostgresFixture {
  static final Schema SCHEMA =
      new Schema(List.of(new Column("id", ColumnType.parse("int64"))), List.of("id"));

  private final SinkId sinkId = new SinkId(UUID.randomUUID());
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  static ConnectorOptions createOptions(int... ports) {
    String hosts =
        Arrays.stream(ports).mapToObj(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
    return ConnectorOptions.create("postgres", Path.of("."))
        .withOption("url", "jdbc:postgresql://" + hosts + "/postgres")
        .withOption("user", PostgresServer.USER)
        .withOption("table", "events")
        .withOption("buffer_size", "0");
  }

  /** Creates the role {@code loader}, whose password is the value of the variable PATH. */
  static ConnectorOptions createLoader(PostgresServer server, int... ports) throws SQLException {
    server.executeSql(
        "CREATE ROLE loader LOGIN PASSWORD $p$%s$p$; GRANT ALL ON SCHEMA public TO PUBLIC"
            .formatted(System.getenv("PATH")));
    return createOptions(ports).withOption("user", "loader").withOption("password_env", "PATH");
  }

  static Sink createSink(ConnectorOptions options) {
    return new PostgresSinkFactory().createSink(options, SCHEMA);
  }

  SinkDriver createDriver(ConnectorOptions options, long generation) {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(generation), 0, new VnodeRange(0, 1));
    return closeAfterTest(new SinkDriver(createSink(options), SCHEMA, claim));
  }

  SinkDriver openDriver(ConnectorOptions options, long generation) throws SinkException {
    SinkDriver driver = createDriver(options, generation);
    driver.claimVnodes();
    return driver;
  }

  /** Each of {@code definitions} is a column's name and type, separated by a space. */
  static Schema createSchema(List<String> key, String... definitions) {
    return new Schema(
        Arrays.stream(definitions)
            .map(definition -> definition.split(" ", 2))
            .map(parts -> new Column(parts[0], ColumnType.parse(parts[1])))
            .toList(),
        key);
  }

  SinkDriver openVnodeDriver(ConnectorOptions options, Schema schema, int vnode)
      throws SinkException {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(vnode, vnode + 1));
    SinkDriver driver =
        closeAfterTest(
            new SinkDriver(
                new PostgresSinkFactory().createSink(options, schema),
                new Schema(schema.columns(), List.of()),
                claim));
    driver.claimVnodes();
    return driver;
  }

  SinkDriver openRewoundDriver(ConnectorOptions options) throws SinkException {
    SinkClaim claim =
        new SinkClaim(
            sinkId,
            new Generation(2),
            0,
            new VnodeRange(0, 1),
            List.of(),
            0,
            /* wasRewound= */ true);
    SinkDriver driver = closeAfterTest(new SinkDriver(createSink(options), SCHEMA, claim));
    driver.claimVnodes();
    return driver;
  }

  static List<String> queryColumn(PostgresServer server, String sql) throws SQLException {
    try (Connection connection = server.openConnection()) {
      return Statements.queryRows(connection, sql, row -> row.getString(1));
    }
  }
}
