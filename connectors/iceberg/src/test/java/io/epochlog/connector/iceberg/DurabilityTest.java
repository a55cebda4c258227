package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.apache.iceberg.TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED;
import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.connector.sql.Statements;
import io.epochlog.testing.PgBouncer;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.consumer.RecordingStream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Everything that a commit depends on is on disk when the commit returns. */
@Tag("server")
class DurabilityTest {
  @TempDir Path directory;
  @AutoClose private TableFixture fixture;

  @BeforeEach
  void openCatalog() {
    fixture = new TableFixture(directory);
  }

  /** Level 3 is EXTRA, which syncs the directory after the unlink that commits a transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"", "?synchronous=OFF&journal_mode=MEMORY", "?journal_mode=OFF"})
  void commitsToSqliteWithJournalAndDirectorySync(String parameters) throws Exception {
    String uri = "jdbc:sqlite:" + directory.resolve("catalog.db");
    try (Connection connection = DriverManager.getConnection(uri)) {
      Statements.executeSql(connection, "CREATE TABLE commit_settings (setting TEXT)");
      Statements.executeSql(
          connection,
          """
          CREATE TRIGGER record_settings AFTER UPDATE ON iceberg_tables BEGIN
            INSERT INTO commit_settings
            SELECT synchronous || ' ' || journal_mode FROM pragma_synchronous, pragma_journal_mode;
          END
          """);
      fixture.setOption("uri", uri + parameters);
      fixture.openDriver(SCHEMA).addRow(0, 1, "a").commitRows();
      assertThat(
              Statements.queryRows(
                  connection, "SELECT setting FROM commit_settings", row -> row.getString(1)))
          .containsOnly("3 delete");
    }
  }

  @Test
  void readsNoProgressFromAReplacedSqliteCatalog() throws Exception {
    Path file = directory.resolve("catalog.db");
    SinkDriver driver = fixture.openDriver(SCHEMA);
    driver.addRow(0, 1, "a").commitRows();
    Path backup = Files.copy(file, directory.resolve("backup.db"));
    driver.addRow(0, 2, "b").commitRows();
    Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(driver::claimVnodes).hasMessageContaining("was replaced");
    assertThat(fixture.openDriver(SCHEMA).getCommittedRowCount()).isEqualTo(1);
  }

  @Test
  void refusesCatalogInMemory() {
    fixture.setOption("uri", "jdbc:sqlite:file:catalog?mode=memory&cache=shared");
    assertThatThrownBy(() -> fixture.openDriver(SCHEMA)).hasMessageContaining("not a file");
  }

  @Test
  void makesNoCommitWhileThePostgresCatalogIsUnlogged() throws Exception {
    try (PostgresServer server = PostgresServer.startNew()) {
      fixture.setOption("uri", server.getUrl());
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      SinkDriver driver = fixture.openDriver(SCHEMA);
      driver.addRow(0, 1, "a").commitRows();
      driver.addRow(0, 2, "b").writeRows();
      server.executeSql("ALTER TABLE iceberg_tables SET UNLOGGED");
      assertThatThrownBy(driver::commitRows).hasMessageContaining("SET LOGGED");
      server.executeSql("ALTER TABLE iceberg_tables SET LOGGED");
      assertThat(fixture.openDriver(SCHEMA).getCommittedRowCount()).isEqualTo(1);
    }
  }

  @Test
  void endsAnAbortedCommitThatWaitsForALockInThePostgresCatalog() throws Exception {
    try (PostgresServer server = PostgresServer.startNew("fsync = off");
        Connection holder = DriverManager.getConnection(server.getUrl(), PostgresServer.USER, "")) {
      fixture.setOption("uri", server.getUrl());
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      SinkDriver driver = fixture.openDriver(SCHEMA).addRow(0, 1, "late");
      Callable<Boolean> hasWaiter =
          () ->
              !Statements.queryRows(holder, "SELECT 1 FROM pg_locks WHERE NOT granted", _ -> true)
                  .isEmpty();
      holder.setAutoCommit(false);
      Statements.executeSql(holder, "LOCK TABLE iceberg_tables IN SHARE MODE");
      Thread committer =
          Thread.ofPlatform()
              .start(
                  () -> {
                    var _ = catchThrowable(driver::commitRows);
                  });
      await().atMost(Duration.ofMinutes(1)).until(hasWaiter);

      driver.getConnection().abort();
      committer.join();

      await().atMost(Duration.ofSeconds(30)).until(() -> !hasWaiter.call());
      holder.rollback();
      assertThat(fixture.openDriver(SCHEMA).getCommittedRowCount()).isZero();
    }
  }

  @Test
  void leavesAFormerPrimaryOfThePostgresCatalog() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew("fsync = off")) {
      fixture.setOption("uri", primary.getUrl());
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      fixture.openDriver(SCHEMA).addRow(0, 1, "a").commitRows();
      try (PostgresServer standby = primary.startStandby()) {
        fixture.setOption(
            "uri",
            "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
                .formatted(primary.getPort(), standby.getPort()));
        CoordinatedConnection open =
            (CoordinatedConnection) fixture.openDriver(SCHEMA).getConnection();
        standby.promoteStandby();
        fixture.openDriver(SCHEMA).addRow(0, 2, "b").commitRows();

        await().atMost(Duration.ofMinutes(1)).until(() -> open.readProgress().rowCount() == 2);

        standby.stop();
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> open.readProgress().rowCount() == 1 && open.isFailoverSuspected());
        SinkDriver driver = fixture.openDriver(SCHEMA);
        driver.addRow(0, 3, "c").commitRows();
        assertThat(driver.getConnection().hasUnreachableHost()).isTrue();
      }
    }
  }

  @Test
  void keepsTheMetadataFileOfAnUnreachableStandby() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew("fsync = off");
        PostgresServer standby = primary.startStandby()) {
      fixture.setOption(
          "uri",
          "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
              .formatted(primary.getPort(), standby.getPort()));
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      commitWithoutRetention(1);
      Path lastFileOfStandby = shortenMetadataLog(primary);
      standby.stop();

      assertThat(commitWithoutRetention(16).hasUnreachableHost()).isTrue();

      assertThat(lastFileOfStandby).exists();
    }
  }

  private CoordinatedConnection commitWithoutRetention(int commitCount) throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    CoordinatedConnection connection = (CoordinatedConnection) driver.getConnection();
    connection.setRetention(Duration.ZERO);
    for (int index = 0; index < commitCount; index++) {
      driver.addRow(0, index, "a").commitRows();
    }
    // This call follows the deletion on the connection's catalog thread.
    connection.readProgress();
    return connection;
  }

  /** Lets a few commits make a metadata file deletable, and returns the current one. */
  private Path shortenMetadataLog(PostgresServer server) throws IOException {
    try (JdbcCatalog catalog = new JdbcCatalog()) {
      catalog.initialize(
          fixture.getCatalog().name(),
          Map.of(
              "uri", server.getUrl(),
              "jdbc.user", PostgresServer.USER,
              "warehouse", directory.resolve("warehouse").toString(),
              "io-impl", WarehouseFileIo.class.getName()));
      Table table = catalog.loadTable(IcebergContract.TABLE);
      table.updateProperties().set(METADATA_PREVIOUS_VERSIONS_MAX, "4").commit();
      return Path.of(((HasTableOperations) table).operations().current().metadataFileLocation());
    }
  }

  @Test
  void refusesTransactionPoolingOfThePostgresCatalog() throws Exception {
    try (PostgresServer server = PostgresServer.startNew("fsync = off");
        PgBouncer pooler = new PgBouncer(directory, server, "pool_mode = transaction")) {
      fixture.setOption("uri", "jdbc:postgresql://127.0.0.1:" + pooler.getPort() + "/postgres");
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      assertThatThrownBy(() -> fixture.openDriver(SCHEMA))
          .hasMessageContaining("transaction pooling");
    }
  }

  /** The directories exist without a sync, as after a sink task that died while it created them. */
  @Test
  void syncsEveryFileAndEveryDirectoryAboveIt() throws Exception {
    Path warehouse = directory.resolve("warehouse");
    Files.createDirectories(warehouse.resolve("lake/events/data"));
    Files.createDirectories(warehouse.resolve("lake/events/metadata"));
    Set<String> syncedPaths = ConcurrentHashMap.newKeySet();
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent("jdk.FileForce", event -> syncedPaths.add(event.getString("path")));
      recording.startAsync();
      fixture.openDriver(SCHEMA).addRow(0, 1, "a").commitRows();
      recording.stop();
    }
    assertThat(MoreFiles.fileTraverser().breadthFirst(warehouse))
        .map(Path::toString)
        .anyMatch(path -> path.endsWith(".parquet"))
        .isSubsetOf(syncedPaths);
    assertThat(syncedPaths).contains(directory.toString());
  }

  @Test
  void commitsSynchronouslyAfterEachReloadOfThePostgresCatalog() throws Exception {
    try (PostgresServer server = PostgresServer.startNew();
        Connection connection = server.openConnection()) {
      fixture.setOption("uri", server.getUrl());
      fixture.setOption("properties.jdbc.user", PostgresServer.USER);
      reloadSynchronousCommit(server, connection, "on");
      SinkDriver driver = fixture.openDriver(SCHEMA);
      server.executeSql(
          """
          CREATE TABLE commit_settings (position serial, setting text);
          CREATE RULE record_setting AS ON UPDATE TO iceberg_tables DO ALSO
            INSERT INTO commit_settings (setting) VALUES (current_setting('synchronous_commit'))
          """);
      for (String setting : List.of("off", "remote_apply", "off")) {
        reloadSynchronousCommit(server, connection, setting);
        driver.addRow(0, 1, setting).commitRows();
      }
      assertThat(
              Statements.queryRows(
                  connection,
                  "SELECT setting FROM commit_settings ORDER BY position",
                  row -> row.getString(1)))
          .containsExactly("on", "remote_apply", "on");
    }
  }

  /** The server accepts the last connection only after it has signaled every session. */
  private static void reloadSynchronousCommit(
      PostgresServer server, Connection connection, String setting) throws Exception {
    Statements.executeSql(connection, "ALTER SYSTEM SET synchronous_commit = " + setting);
    Statements.queryRows(connection, "SELECT pg_reload_conf()", _ -> true);
    while (!Statements.queryRows(connection, "SHOW synchronous_commit", row -> row.getString(1))
        .contains(setting)) {
      Thread.sleep(10);
    }
    server.executeSql("SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesFromCatalogBackupThatIsOlderThanTheMetadataLog(boolean isTableOfEarlierRelease)
      throws Exception {
    Path file = directory.resolve("catalog.db");
    SinkDriver driver = fixture.openDriver(SCHEMA);
    if (isTableOfEarlierRelease) {
      fixture
          .loadTable()
          .updateProperties()
          .set(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
          .remove(MetadataCleaner.RETENTION_KEY)
          .commit();
      // The step of docs/upgrading.md.
      fixture
          .loadTable()
          .updateProperties()
          .remove(METADATA_DELETE_AFTER_COMMIT_ENABLED)
          .set(MetadataCleaner.RETENTION_KEY, "0")
          .commit();
    }
    driver.addRow(0, 1, "a").commitRows();
    byte[] backup = Files.readAllBytes(file);
    driver.addRow(0, 2, "b").commitRows();
    driver.close();
    fixture.fillMetadataLog();

    Files.write(file, backup);

    SinkDriver restored = fixture.openDriver(SCHEMA);
    assertThat(restored.getCommittedRowCount()).isEqualTo(1);
    restored.addRow(0, 2, "b").commitRows();
    assertThat(fixture.readColumn("id")).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void keepsDeletionOfMetadataFilesWithAnExplicitLimit() throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture
        .loadTable()
        .updateProperties()
        .set(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
        .set(METADATA_PREVIOUS_VERSIONS_MAX, "500")
        .commit();
    driver.addRow(0, 1, "a").commitRows();
    assertThat(fixture.loadTable().properties())
        .containsEntry(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
  }
}
