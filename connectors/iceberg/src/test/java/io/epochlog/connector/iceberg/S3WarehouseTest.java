package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink reaches SeaweedFS through a proxy, and the assertions read it directly. */
@Tag("server")
class S3WarehouseTest {
  @TempDir static Path serverDirectory;
  private static SeaweedServer server;

  @AutoClose private BlackHoleProxy proxy;
  @AutoClose private TableFixture fixture;

  @BeforeAll
  static void startServer() throws IOException {
    server = new SeaweedServer(serverDirectory);
    server.createBucket();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void openCatalog(@TempDir Path directory) throws IOException {
    proxy = new BlackHoleProxy(server.getPort());
    fixture =
        new TableFixture(
            directory,
            "s3://" + SeaweedServer.BUCKET + "/" + UUID.randomUUID(),
            server.getClientProperties());
    SeaweedServer.getPublicProperties(proxy.getPort())
        .forEach((key, value) -> fixture.setOption("properties." + key, value));
    fixture.setOption(
        "secrets_env." + SeaweedServer.SECRET_PROPERTY, SeaweedServer.SECRET_VARIABLE);
    fixture.setOption("partition_by", "name");
  }

  @Test
  void createsPartitionedTable() throws Exception {
    fixture.openDriver(SCHEMA).addRow(0, 1, "a").addRow(0, 2, "b").addRow(0, 3, "a").commitRows();
    assertThat(fixture.listDataFiles())
        .allMatch(file -> file.location().startsWith("s3://"))
        .map(file -> file.partition().get(0, String.class) + "=" + file.recordCount())
        .containsExactlyInAnyOrder("a=2", "b=1");
    assertThat(fixture.readColumn("id")).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsEachRowOnceThroughOutage(boolean isStagedBeforeOutage) throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    driver.addRow(0, 1, "a").commitRows();
    CoordinatedConnection connection = IcebergContract.getTableConnection(driver);
    TableProgress progress = connection.readProgress();
    driver.addRow(0, 2, "a").addRow(0, 3, "b").writeRows();
    List<byte[]> staged = isStagedBeforeOutage ? List.of(connection.stageRows()) : List.of();
    proxy.abandonConnections();
    FutureTask<byte[]> call =
        new FutureTask<>(
            () -> {
              if (isStagedBeforeOutage) {
                connection.commitStagedRows(progress, new TableProgress(new Epoch(2), 3), staged);
              }
              return connection.stageRows();
            });
    Thread.startVirtualThread(call);
    assertThatThrownBy(() -> call.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    connection.abort();
    // This timeout is shorter than the SDK's socket timeout of 30 s.
    assertThatThrownBy(() -> call.get(20, TimeUnit.SECONDS))
        .cause()
        .isInstanceOfSatisfying(
            SinkException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(SinkException.Kind.RETRYABLE));
    driver.close();

    proxy.resumeForwarding();
    SinkDriver successor = fixture.openDriver(SCHEMA);
    assertThat(successor.getCommittedRowCount()).isEqualTo(1);
    successor.addRow(0, 2, "a").addRow(0, 3, "b").commitRows();
    assertThat(fixture.readColumn("id")).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void reportsRefusedConnectionAsRetryable() throws Exception {
    fixture.setOption("properties.s3.retry.num-retries", "1");
    SinkDriver driver = fixture.openDriver(SCHEMA).addRow(0, 1, "a").writeRows();
    proxy.close();
    assertThatThrownBy(driver::commitRows)
        .isInstanceOfSatisfying(
            SinkException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(SinkException.Kind.RETRYABLE))
        .hasMessageContaining("Connection refused");
    assertThat(fixture.readRecords()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "io.epochlog.connector.iceberg.WarehouseFileIo",
        "org.apache.iceberg.aws.s3.S3FileIO"
      })
  void buffersUploadsInAPrivateDirectory(String fileIo) throws Exception {
    fixture.setOption("properties.io-impl", fileIo);
    Set<Path> writtenFiles = ConcurrentHashMap.newKeySet();
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.onEvent(
          "jdk.FileWrite",
          event -> writtenFiles.add(Path.of(String.valueOf(event.getString("path")))));
      recording.startAsync();
      fixture.openDriver(SCHEMA).addRow(0, 1, "a").commitRows();
      recording.stop();
    }
    assertThat(writtenFiles)
        .filteredOn(file -> file.toString().contains("s3fileio-"))
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(Files.getPosixFilePermissions(file.getParent()))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------")));
  }
}
