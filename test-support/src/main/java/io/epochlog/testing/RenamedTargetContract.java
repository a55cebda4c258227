package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.FakeCatalog.FakeJob;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests a SQL sink's check of key order across a change of its table's name. */
public interface RenamedTargetContract {
  /** Returns the sink's type and the options that locate the test's database. */
  ConnectorOptions getConnectionOptions();

  /** Opens the test's own connection to the database. */
  Connection openConnection() throws SQLException;

  @Test
  default void comparesWithKeysFromBeforeARenameButNotWithThoseOfAnotherTable() throws Exception {
    assertCheckFollowsARename();
  }

  /** The table has no position columns, so only the position table shows the key's split. */
  default void assertCheckFollowsARename() throws Exception {
    ConnectorOptions upsert = getConnectionOptions().withOption("mode", "upsert");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE events (id bigint PRIMARY KEY, name text)");
      statement.execute("CREATE TABLE other (id bigint PRIMARY KEY, name text)");
      FakeJob job =
          new FakeCatalog()
              .submitJob(SinkContract.SCHEMA, "a")
              .addSink(upsert.withOption("table", "events"));
      commitCheckedRow(job, 0);
      statement.execute("ALTER TABLE events RENAME TO renamed");
      job.updateSink(upsert.withOption("table", "renamed"));

      assertThatThrownBy(() -> commitCheckedRow(job, 1)).hasMessageContaining("two splits");
      job.updateSink(upsert.withOption("table", "other"));
      commitCheckedRow(job, 1);
    }
  }

  private static void commitCheckedRow(FakeJob job, int vnode) throws SinkException {
    SinkClaim claim = job.createClaim(0, new VnodeRange(0, 2));
    KeyOrderRule rule = new KeyOrderRule("cards", "latest", List.of(), 0);
    try (SinkDriver driver =
        new SinkDriver(
            ((KeyOrderCheckingSink) job.createSink()).createCheckingConnection(claim, () -> rule),
            SinkContract.SCHEMA,
            claim)) {
      driver.claimVnodes();
      job.recordStore(driver.getConnection().identifyStore());
      driver.addRow(vnode, 1, "a").commitRows();
    }
  }
}
