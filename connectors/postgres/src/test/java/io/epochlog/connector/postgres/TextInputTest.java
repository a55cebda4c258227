package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("server")
final class TextInputTest extends PostgresFixture {
  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "increment"})
  void fillsArraysAndTextFormsAndRejectsInvalidValues(String mode) throws Exception {
    PostgresServer server = closeAfterTest(PostgresServer.startNew());
    server.executeSql(
        "CREATE TABLE events (ip inet PRIMARY KEY, hits bigint, tags text[], prices numeric(5,1)[], items jsonb[], words tsvector)");
    ConnectorOptions options =
        createOptions(server.getPort())
            .withOption("mode", mode)
            .withOption("dead_letter_table", "rejected");
    SinkDriver driver =
        openVnodeDriver(
            options,
            createSchema(
                List.of("ip"),
                "ip string",
                "hits int64",
                "tags json",
                "prices json",
                "items json",
                "words string"),
            0);

    driver
        .addRow(
            0,
            "10.0.0.1",
            1,
            "[\"a,\\\"b\\\\\", null, \"NULL\", \"é\"]",
            "[[1.5],[2e1]]",
            "[{\"a\": [1]}, \"x\", 2, [3]]",
            "b a")
        .addRow(0, "no address", 1, null, null, null, null)
        .addRow(0, "10.0.0.2", 1, "{}", null, null, null)
        .addRow(0, "10.0.0.3", 1, null, "[1.25]", null, null)
        .addRow(0, "10.0.0.4", 1, null, null, null, "'open")
        .addRow(0, "::1", 1, "[]", "null", null, null)
        .commitRows();

    assertThat(
            queryColumn(
                server,
                "SELECT concat_ws('|', ip, to_json(tags), prices, to_json(items), words) FROM events ORDER BY ip"))
        .containsExactly(
            "10.0.0.1|[\"a,\\\"b\\\\\",null,\"NULL\",\"é\"]|{{1.5},{20.0}}|[{\"a\": [1]},\"x\",2,[3]]|'a' 'b'",
            "::1|[]");
    assertThat(queryColumn(server, "SELECT count(*) FROM rejected")).containsExactly("4");
  }
}
