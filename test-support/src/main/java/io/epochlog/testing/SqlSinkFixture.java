package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs the contracts of the capabilities that every SQL sink has, on an upsert table. */
public interface SqlSinkFixture
    extends TargetChecksContract,
        TargetInspectionContract,
        SinkLifecycleContract,
        ChangeWritingContract,
        RenamedTargetContract {
  @Override
  default ConnectorOptions getFixtureOptions() {
    return getConnectionOptions().withOption("table", "events").withOption("mode", "upsert");
  }

  @Override
  default Sink createFixtureSink() {
    ConnectorOptions options = getFixtureOptions();
    return ConnectorRegistry.load()
        .getSinkFactory(options.getType())
        .createSink(options, SinkContract.SCHEMA);
  }

  @Override
  default void assertIds(List<Long> ids) throws SQLException {
    List<Long> storedIds = new ArrayList<>();
    try (Connection connection = openConnection();
        ResultSet row =
            connection.createStatement().executeQuery("SELECT id FROM events ORDER BY 1")) {
      while (row.next()) {
        storedIds.add(row.getLong(1));
      }
    }
    assertThat(storedIds).isEqualTo(ids);
  }

  @Override
  default void makeTargetUnsuitable() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE events (other bigint)");
    }
  }
}
