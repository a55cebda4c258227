package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.connector.postgres.table.ErrorContext;
import io.epochlog.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the errors of a server whose messages are not English. */
@Tag("server")
final class TranslatedErrorsTest extends PostgresFixture {
  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.startTranslated("de_DE");
    assertThatThrownBy(() -> server.executeSql("SELECT 1 / 0"))
        .hasMessageContaining("Division durch Null");
    server.executeSql(
        """
        CREATE DOMAIN positive AS bigint CONSTRAINT is_positive CHECK (VALUE > 0);
        CREATE FUNCTION events() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN RAISE check_violation USING CONSTRAINT = NEW.id; END$$
        """);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(id bigint CONSTRAINT is_positive CHECK (id > 0))|(constraint \"is_positive\"",
        "(id bigint, note text NOT NULL)|(column \"note\"",
        "(id numeric(2))|(column \"id\"",
        "(id positive)|(column \"id\", constraint \"is_positive\", domain \"positive\"",
        "(id bigint); CREATE TRIGGER on_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION events()|(function events() line 1",
        "(id bigint); CREATE TRIGGER on_row AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION events()|(function events() line 1"
      })
  void namesTheCauseOfARejectedRow(String definition, String expectedCause) throws Exception {
    server.executeSql(
        "DROP TABLE IF EXISTS events, epochlog_progress; CREATE TABLE events " + definition);

    assertThatThrownBy(
            openDriver(createOptions(server.getPort()), 1).addRow(0, -411_111)::commitRows)
        .hasMessageContaining(expectedCause)
        .hasMessageNotContaining("411111");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY events_2, line 7, column unit price",
        "COPY events_2, строка 7, столбец unit price",
        "events_2のCOPY、行 7、列 unit price",
        "events_2 복사, 7번째 줄, unit price 열"
      })
  void findsTheColumnInAnyWordOrder(String context) {
    assertThat(
            ErrorContext.parseCopyContext(
                context, "events_2", List.of("column", "price", "unit price", "unit")))
        .isEqualTo(new ErrorContext("unit price", ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fonction PL/pgSQL audit.check_2(), ligne 3 à RAISE",
        "PL/pgSQL関数audit.check_2()の3行目 - RAISE",
        "PL/pgSQL 함수 \"audit.check_2()\" 의 3번째 RAISE",
        "在RAISE的第3行的PL/pgSQL函数audit.check_2()"
      })
  void findsTheFunctionInAnyWordOrder(String context) {
    assertThat(ErrorContext.parseCopyContext(context, "audit", List.of("id")).describeFunction())
        .contains("function audit.check_2() line 3");
  }
}
