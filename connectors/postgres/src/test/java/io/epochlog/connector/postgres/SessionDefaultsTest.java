package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.testing.PgBouncer;
import io.epochlog.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests that a session has the settings of its server, database and role, whatever the JVM's are.
 */
@Tag("server")
final class SessionDefaultsTest extends PostgresFixture {
  private final TimeZone originalZone = TimeZone.getDefault();
  private PostgresServer server;
  private ConnectorOptions options;

  @BeforeEach
  void startServer() throws Exception {
    server = closeAfterTest(PostgresServer.startNew("fsync = off", "timezone = 'Europe/Berlin'"));
    options = createLoader(server, server.getPort());
    server.executeSql(
        """
        CREATE TABLE events (id bigint, zone text DEFAULT current_setting('timezone'), day date DEFAULT '01/02/2026'::text::date);
        GRANT ALL ON events TO loader
        """);
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
  }

  @AfterEach
  void restoreZone() {
    TimeZone.setDefault(originalZone);
  }

  @Test
  void usesTheZoneOfTheServerThenTheDatabaseThenTheRole() throws Exception {
    openDriver(options, 1).addRow(0, 1).commitRows();
    server.executeSql("ALTER DATABASE postgres SET timezone = 'America/Lima'");
    openDriver(options, 2).addRow(0, 2).commitRows();
    server.executeSql("ALTER ROLE loader SET timezone = 'Africa/Lagos'");
    openDriver(options, 3).addRow(0, 3).commitRows();

    assertThat(readZones()).containsExactly("Europe/Berlin", "America/Lima", "Africa/Lagos");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=require",
        "sslmode=verify-ca&sslfactory=org.postgresql.ssl.NonValidatingFactory",
        "sslmode=require&channelBinding=require"
      })
  void usesTheZoneOfTheServerOverTls(String parameters) throws Exception {
    enableTls();

    openDriver(options.withOption("url", server.getUrl() + "?" + parameters), 1)
        .addRow(0, 1)
        .commitRows();

    assertThat(readZones()).containsExactly("Europe/Berlin");
  }

  @Test
  void usesTheZoneOfTheServerInAPooledSessionThatAnotherClientHasUsed(@TempDir Path directory)
      throws Exception {
    PgBouncer pooler = closeAfterTest(new PgBouncer(directory, server, "pool_mode = session"));
    try (Connection other = pooler.openConnection()) {
      Statements.executeSql(other, "SELECT 1");
    }

    openDriver(createOptions(pooler.getPort()), 1).addRow(0, 1).commitRows();

    assertThat(readZones()).containsExactly("Europe/Berlin");
  }

  @Test
  void usesTheZoneOfTheDatabaseIfTheStartupMessageMayBeEncrypted() throws Exception {
    server.executeSql("ALTER DATABASE postgres SET timezone = 'America/Lima'");

    openDriver(options.withOption("url", server.getUrl() + "?gssEncMode=prefer"), 1)
        .addRow(0, 1)
        .commitRows();

    assertThat(readZones()).containsExactly("America/Lima");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO, DMY", "German"})
  void usesTheDateOrderOfTheRole(String dateStyle) throws Exception {
    server.executeSql(
        "ALTER DATABASE postgres SET datestyle = 'MDY'; ALTER ROLE loader SET datestyle = '%s'"
            .formatted(dateStyle));

    openDriver(options, 1).addRow(0, 1).commitRows();

    assertThat(queryColumn(server, "SELECT day FROM events")).containsExactly("2026-02-01");
  }

  @Test
  void usesAZoneThatTheRoleGainedAfterThePoolerConnected(@TempDir Path directory) throws Exception {
    PgBouncer pooler = closeAfterTest(new PgBouncer(directory, server, "pool_mode = session"));
    openDriver(createOptions(pooler.getPort()), 1).close();
    server.executeSql("ALTER ROLE postgres SET timezone = 'Africa/Lagos'");

    openDriver(createOptions(pooler.getPort()), 2).addRow(0, 1).commitRows();

    assertThat(readZones()).containsExactly("Africa/Lagos");
  }

  @Test
  void prefersTheSettingsInTheUrl() throws Exception {
    server.executeSql(
        "ALTER ROLE loader SET timezone = 'Africa/Lagos'; ALTER ROLE loader SET datestyle = 'MDY'");
    String url = server.getUrl() + "?options=-c%20TimeZone=America/Lima%20-c%20DateStyle=DMY";

    openDriver(options.withOption("url", url), 1).addRow(0, 1).commitRows();

    assertThat(queryColumn(server, "SELECT zone || ' ' || day FROM events"))
        .containsExactly("America/Lima 2026-02-01");
  }

  @Test
  void verifiesTheCertificateAndTheHostNameOfAFilteredSocket(@TempDir Path directory)
      throws Exception {
    enableTls();
    Path certificate = directory.resolve("root.crt");
    String url = server.getUrl() + "?sslmode=verify-full&sslrootcert=" + certificate;

    assertThatThrownBy(() -> openDriver(options.withOption("url", url), 1))
        .hasMessageContaining("Could not open SSL root certificate file");
    Files.write(certificate, queryColumn(server, "SELECT pg_read_file('server.crt')"));
    assertThatThrownBy(() -> openDriver(options.withOption("url", url), 1))
        .hasMessageContaining("hostname 127.0.0.1 could not be verified");
    openDriver(options.withOption("url", url.replace("127.0.0.1", "localhost")), 1)
        .addRow(0, 1)
        .commitRows();

    assertThat(readZones()).containsExactly("Europe/Berlin");
  }

  private void enableTls() throws Exception {
    server.executeSql(
        "COPY (SELECT WHERE false) TO PROGRAM 'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout server.key -out server.crt'");
    server.executeSql("ALTER SYSTEM SET ssl = on");
    server.stop();
    server.start();
  }

  private List<String> readZones() throws SQLException {
    return queryColumn(server, "SELECT zone FROM events ORDER BY id");
  }
}
