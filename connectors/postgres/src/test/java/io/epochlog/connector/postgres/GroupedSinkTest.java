package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SqlQueryContract;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("server")
final class GroupedSinkTest extends PostgresFixture {
  private static final Schema SCHEMA =
      createSchema(List.of("shop"), "shop int64", "total int64", "name string");
  private static final String ROWS_SQL =
      "SELECT concat(shop, '|', total, '|', name) FROM events ORDER BY shop";

  private PostgresServer server;

  @BeforeEach
  void startServer() throws Exception {
    server = closeAfterTest(PostgresServer.startNew());
  }

  @Test
  void mergesGroupsThatConnectionsWriteInDifferentOrders() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Boolean>> results = new ArrayList<>();
      for (int vnode : List.of(0, 1, 2)) {
        SinkDriver driver = openGroupedDriver(vnode);
        results.add(
            executor.submit(
                () -> {
                  for (int transaction = 0; transaction < 50; transaction++) {
                    for (int index = 0; index < 3; index++) {
                      int shop = (vnode + index) % 3;
                      driver
                          .addRow(vnode, shop == 0 ? null : shop, 1, vnode == 0 ? "a" : "B")
                          .writeRows();
                    }
                    driver.commitRows();
                  }
                  return true;
                }));
      }
      for (Future<Boolean> result : results) {
        result.get();
      }
    }
    assertThat(queryColumn(server, ROWS_SQL)).containsExactly("1|150|a", "2|150|a", "|150|a");
  }

  @Test
  void updatesGroupsInItsOwnTableUnderAPublicationOfAllTables() throws Exception {
    server.executeSql("CREATE PUBLICATION everything FOR ALL TABLES");
    SinkDriver driver = openGroupedDriver(0);

    driver.addRow(0, null, 1, "a").commitRows();
    driver.addRow(0, null, 1, "a").commitRows();

    assertThat(queryColumn(server, ROWS_SQL)).containsExactly("|2|a");
  }

  @Test
  void refusesInexactTablesAndAcceptsTheirRemedies() throws Exception {
    server.executeSql(
        "CREATE TABLE events (shop bigint UNIQUE, total bigint CHECK (total > 0), name char(3))");
    assertThatThrownBy(() -> openGroupedDriver(0)).hasMessageContaining("NULLS NOT DISTINCT");
    server.executeSql("CREATE UNIQUE INDEX ON events (shop) NULLS NOT DISTINCT");
    assertThatThrownBy(() -> openGroupedDriver(0)).hasMessageContaining("change its type to text");
    server.executeSql("ALTER TABLE events ALTER name TYPE text COLLATE \"en-x-icu\"");
    SinkDriver driver = openGroupedDriver(0);
    driver.addRow(0, null, 5, "a").commitRows();
    driver.addRow(0, null, -2, "B").commitRows();
    assertThat(queryColumn(server, ROWS_SQL)).containsExactly("|3|a");
  }

  @Test
  void derivesTheQuotaFromTheTightestConnectionLimit() throws Exception {
    server.executeSql("ALTER DATABASE postgres CONNECTION LIMIT 11");
    assertThat(openGroupedDriver(0).getConnection().readConnectionQuota())
        .map(ConnectionQuota::connectionCount)
        .contains(6);
  }

  @Test
  void reportsTheQuotaOfTheServerBesideThatOfTheRole() throws Exception {
    server.executeSql("ALTER ROLE CURRENT_USER CONNECTION LIMIT 11");

    ConnectionQuota quota =
        openGroupedDriver(0).getConnection().readConnectionQuota().orElseThrow();

    assertThat(quota.serverId()).contains("/role/");
    assertThat(quota.widerQuotas())
        .singleElement()
        .matches(wider -> quota.serverId().startsWith(wider.serverId() + "/"))
        .matches(wider -> wider.connectionCount() > quota.connectionCount());
  }

  @Test
  void waitsForNoPartitionThatItDoesNotWrite() throws Exception {
    server.executeSql(
        """
        CREATE TABLE events (shop bigint, total bigint, name text, UNIQUE NULLS NOT DISTINCT (shop)) PARTITION BY LIST (shop);
        CREATE TABLE written PARTITION OF events FOR VALUES IN (1, NULL);
        CREATE TABLE locked PARTITION OF events FOR VALUES IN (2)
        """);
    SinkDriver driver = openGroupedDriver(0);
    Connection holder = closeAfterTest(server.openConnection());
    holder.setAutoCommit(false);
    Statements.executeSql(holder, "LOCK locked IN SHARE MODE");

    driver.addRow(0, 1, 1, "a").commitRows();
    driver.addRow(0, null, 1, "a").commitRows();
    driver.addRow(0, 1, 1, "a").addRow(0, null, 1, "a").commitRows();

    assertThat(queryColumn(server, ROWS_SQL)).containsExactly("1|2|a", "|2|a");
  }

  private SinkDriver openGroupedDriver(int vnode) throws SinkException {
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setSpansVnodes(true);
    plan.addColumnsBuilder().setName("shop").setNullableKey(true);
    plan.addColumnsBuilder().setName("total").setAggregate(Aggregate.SUM);
    plan.addColumnsBuilder().setName("name").setAggregate(Aggregate.MAX);
    return openVnodeDriver(createOptions(server.getPort()).withQuery(plan.build()), SCHEMA, vnode);
  }

  @Nested
  final class Contract extends SqlQueryContract {
    private @Nullable String url;

    @Test
    void skipsTheVersionOfALongKeyInAColumnWithItsOwnCompression() throws Exception {
      assertSkipsTheVersionOfALongKey("text COMPRESSION pglz");
    }

    @Override
    protected ConnectorOptions getConnectionOptions() {
      return createOptions(server.getPort());
    }

    @Override
    protected ConnectorOptions createDatabaseInOtherEncoding() throws SQLException {
      server.executeSql("CREATE DATABASE other ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0");
      url = server.getUrl().replaceFirst("/postgres$", "/other");
      return getConnectionOptions().withOption("url", url);
    }

    @Override
    protected Connection openConnection() throws SQLException {
      return url == null
          ? server.openConnection()
          : DriverManager.getConnection(url, PostgresServer.USER, "");
    }

    @Override
    protected List<String> createRestrictedKeyTypes() throws SQLException {
      server.executeSql("CREATE TYPE digit AS ENUM ('7', '8', '9')");
      return List.of("varchar(2)", "digit");
    }
  }
}
