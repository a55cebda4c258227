package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryPlan;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of grouped queries that every SQL sink passes. The database starts empty. */
public abstract class SqlGroupingContract {
  private static final Schema SCHEMA =
      SinkContract.createSchema("id string", "total float64", "note string");

  private final SinkId sinkId = new SinkId(UUID.randomUUID());
  private long acceptedEpoch;

  /** Returns the sink's type and the options that locate the test's database. */
  protected abstract ConnectorOptions getConnectionOptions();

  /** Opens the test's own connection to the database. */
  protected abstract Connection openConnection() throws SQLException;

  @Test
  void sumsInfinityAndNanAsPostgresDoes() throws Exception {
    commitRow(0, 1, "a", 1.5, "first");
    commitRow(0, 2, "a", Double.NEGATIVE_INFINITY, "second");
    assertThat(readGroup()).matches("-Inf(inity)? second");
    commitRow(0, 3, "a", Double.POSITIVE_INFINITY, "third");
    assertThat(readGroup()).isEqualTo("NaN third");
    commitRow(0, 4, "a", Double.NaN, "fourth");
    commitRow(0, 5, "a", 1, "fifth");
    assertThat(readGroup()).isEqualTo("NaN fifth");
  }

  @Test
  void sumsTheShortestDecimalFormOfLargeFloat() throws Exception {
    commitRow(0, 1, "a", 4.842484546665069e17, "first");
    commitRow(0, 2, "a", 0.5, "second");
    assertThat(readGroup()).isEqualTo("484248454666506900.5 second");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "a")
  void stopsAtMovedGroupAndThenSumsItsOutdatedRow(@Nullable String key) throws Exception {
    commitRow(0, 5, key, 1.5, "later");
    SinkContract.assertFailure(
            SinkException.Kind.REJECTED, () -> commitRow(1, 3, key, 0.25, "earlier"))
        .contains("accept-order");
    acceptedEpoch = 5;

    commitRow(1, 3, key, 0.25, "earlier");
    assertThat(readGroup()).isEqualTo("1.75 later");
  }

  private void commitRow(int vnode, long epoch, @Nullable String key, double value, String note)
      throws SinkException {
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setSpansVnodes(false);
    plan.addColumnsBuilder().setName("id").setNullableKey(key == null);
    plan.addColumnsBuilder().setName("total").setAggregate(Aggregate.SUM);
    plan.addColumnsBuilder().setName("note").setAggregate(Aggregate.LAST);
    ConnectorOptions options =
        getConnectionOptions().withOption("table", "events").withQuery(plan.build());
    KeyOrderCheckingSink sink =
        (KeyOrderCheckingSink)
            ConnectorRegistry.load().getSinkFactory(options.getType()).createSink(options, SCHEMA);
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(vnode, vnode + 1));
    try (SinkDriver driver =
        new SinkDriver(
            sink.createCheckingConnection(
                claim, () -> new KeyOrderRule("cards", "features", List.of(), acceptedEpoch)),
            new Schema(SCHEMA.columns(), List.of()),
            claim)) {
      driver.claimVnodes();
      driver.setEpoch(epoch).addRow(vnode, key, value, note).commitRows();
    }
  }

  private String readGroup() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT total || ' ' || note FROM events")) {
      assertThat(rows.next()).isTrue();
      String group = rows.getString(1);
      assertThat(rows.next()).isFalse();
      return group;
    }
  }
}
