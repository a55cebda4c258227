package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.sink.SqlSink;
import io.epochlog.testing.PostgresServer;
import java.sql.Connection;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("server")
final class WriterLockTest extends PostgresFixture {
  @ParameterizedTest
  @CsvSource({"events,leaf", "leaf,events", "middle,leaf"})
  void excludesTheClaimsOfAPartitionAndItsAncestor(String firstTable, String secondTable)
      throws Exception {
    PostgresServer server = closeAfterTest(PostgresServer.startNew("fsync = off"));
    server.executeSql(
        """
        CREATE TABLE events (id bigint) PARTITION BY RANGE (id);
        CREATE TABLE middle PARTITION OF events DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF middle DEFAULT
        """);
    ShardReader reader = ((SqlSink) createSink(createOptions(server.getPort()))).getShardReader();
    Connection first = closeAfterTest(server.openConnection());
    Connection second = closeAfterTest(server.openConnection());
    Statements.executeSql(second, "SET lock_timeout = 1");
    first.setAutoCommit(false);

    reader.lockWriterRecords(first, TableName.parse(firstTable));
    Statements.executeSql(first, "SET LOCAL idle_in_transaction_session_timeout = 0");

    assertThatThrownBy(() -> reader.lockWriterRecords(second, TableName.parse(secondTable)))
        .hasMessageContaining("lock timeout");
  }
}
