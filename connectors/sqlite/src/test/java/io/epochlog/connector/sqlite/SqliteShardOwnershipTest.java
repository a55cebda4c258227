package io.epochlog.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SqliteShardOwnershipTest {
  @Test
  void admitsOneOfTwoClustersWithDifferentShardOrders(@TempDir Path directory) throws Exception {
    commitToFirstShard(directory, "jdbc:sqlite:a.db", "jdbc:sqlite:b.db");

    ExpectedFailure.assertFailsWith(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(
                    () -> commitToFirstShard(directory, "jdbc:sqlite:b.db", "jdbc:sqlite:a.db"))
                .hasMessageContaining("would replay split a"));
  }

  private static void commitToFirstShard(Path directory, String... urls) throws SinkException {
    ConnectorOptions options =
        ConnectorOptions.create("sqlite", directory)
            .withOption("url", urls)
            .withOption("table", "events");
    try (SinkDriver driver =
        new FakeCatalog().submitJob(SinkContract.SCHEMA, "a").addSink(options).createDriver(0)) {
      driver.claimVnodes();
      driver.addRow(0, 1, "row").commitRows();
    }
  }
}
