package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.HasTableOperations;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EndedSinkTest {
  private static final SinkId OTHER_SINK_ID = new SinkId(new UUID(1, 1));

  @TempDir Path directory;
  @AutoClose private TableFixture fixture;
  @AutoClose private RestCatalogServer server;

  @BeforeEach
  void createCatalog() throws IOException {
    fixture = new TableFixture(directory);
    server = new RestCatalogServer(fixture.getCatalog(), IcebergContract.TABLE);
  }

  @Test
  void commitsNothingAfterItIsFenced() throws Exception {
    SinkDriver ended = fixture.openDriver(SCHEMA).addRow(0, 1, "late");
    try (SinkDriver other = openOtherSink()) {
      fenceSink();

      assertThatThrownBy(ended::commitRows).hasMessageContaining("has been removed or replaced");
      other.addRow(0, 2, "other").commitRows();
    }
    assertThat(fixture.readColumn("name")).containsExactly("other");
    assertThat(fixture.loadTable().snapshots()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesARequestThatIsAlreadyInARestCatalog(int earlierRowCount) throws Exception {
    fixture.setOption("uri", server.getUri());
    SinkDriver ended = fixture.openDriver(SCHEMA);
    for (int id = 0; id < earlierRowCount; id++) {
      ended.addRow(0, id, "early").commitRows();
    }
    server.interceptNextCommit(
        commit -> {
          fenceSink();
          return commit.get();
        });

    assertThatThrownBy(ended.addRow(0, 1, "late")::commitRows)
        .hasMessageContaining("has been removed or replaced");

    assertThat(fixture.readColumn("name")).hasSize(earlierRowCount).doesNotContain("late");
  }

  @ParameterizedTest
  @EnumSource(ReplacementKind.class)
  void commitsNothingAfterTheClaimOfASuccessor(ReplacementKind succession) throws Exception {
    SinkDriver ended = fixture.openDriver(SCHEMA).addRow(0, 1, "late");

    try (SinkDriver successor = openOtherSink(createFormerSink(succession))) {
      assertThatThrownBy(ended::commitRows).hasMessageContaining("has been removed or replaced");
      successor.addRow(0, 1, "successor").commitRows();
    }

    assertThat(fixture.readColumn("name")).containsExactly("successor");
  }

  @Test
  void refusesARequestInARestCatalogAfterTheFirstCommitOfASuccessor() throws Exception {
    fixture.setOption("uri", server.getUri());
    SinkDriver ended = fixture.openDriver(SCHEMA).addRow(0, 1, "late");
    server.interceptNextCommit(
        commit -> {
          try (SinkDriver successor = openOtherSink(createFormerSink(ReplacementKind.OTHER_JOB))) {
            successor.addRow(0, 1, "successor").commitRows();
          }
          return commit.get();
        });

    assertThatThrownBy(ended::commitRows).hasMessageContaining("has been removed or replaced");

    assertThat(fixture.readColumn("name")).containsExactly("successor");
  }

  /** A sink without a backlog ends without a fence, and its successor may never connect. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesALateDuplicateCommitWithoutAFence(boolean isRestCatalog, boolean isRolledBack)
      throws Exception {
    if (isRestCatalog) {
      fixture.setOption("uri", server.getUri());
    }
    SinkDriver frozen = fixture.openDriver(SCHEMA);
    frozen.addRow(0, 0, "early").commitRows();
    long earlySnapshotId = fixture.loadTable().currentSnapshot().snapshotId();
    frozen.addRow(0, 1, "late").writeRows();
    fixture.openDriver(SCHEMA).addRow(0, 1, "delivered").commitRows();
    if (isRolledBack) {
      fixture.loadTable().manageSnapshots().rollbackTo(earlySnapshotId).commit();
    }

    assertThatThrownBy(frozen::commitRows)
        .isInstanceOfSatisfying(
            SinkException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(SinkException.Kind.FENCED));

    assertThat(fixture.readColumn("name")).doesNotContain("late");
  }

  @Test
  void changesNoTableThatTheEndedSinkHasNotUsed() throws Exception {
    fenceSink();
    assertThat(fixture.getCatalog().tableExists(IcebergContract.TABLE)).isFalse();
    openOtherSink().close();
    Path metadataFile = getMetadataFile();

    fenceSink();
    openOtherSink(createFormerSink(ReplacementKind.REMOVED)).close();

    assertThat(getMetadataFile()).isEqualTo(metadataFile);
  }

  @Test
  void writesNoSnapshotOnAMachineThatLacksTheWarehouse() throws Exception {
    fixture.setOption("uri", server.getUri());
    fixture.openDriver(SCHEMA).close();
    Path warehouse = directory.resolve("warehouse");
    String location = getMetadataFile().toString();
    Files.move(warehouse, directory.resolve("unmounted"));

    assertThatThrownBy(() -> LocalFileIo.checkNewFilesReadable(location))
        .hasMessageContaining("this process cannot write in");
    assertThatThrownBy(this::fenceSink).isInstanceOf(SinkException.class);

    assertThat(warehouse).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "rw-r--r--, rw-------, false",
    "rw-r--r--, rw-r-----, false",
    "rw-r-----, rw-------, false",
    "rw-r-----, rw-r-----, true",
    "rw-------, rw-------, true",
    "rw-rw-r--, rw-r--r--, true"
  })
  void writesOnlyFilesThatAllReadersOfTheTableCanRead(
      String existingMode, String createdMode, boolean expected) throws IOException {
    assertThat(
            LocalFileIo.hasSameReaders(createFile("a", createdMode), createFile("b", existingMode)))
        .isEqualTo(expected);
  }

  private PosixFileAttributes createFile(String name, String mode) throws IOException {
    Path file = Files.createFile(directory.resolve(name));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    return Files.readAttributes(file, PosixFileAttributes.class);
  }

  private void fenceSink() throws SinkException {
    fixture.createSink(SCHEMA).fenceReaders(createFormerSink(ReplacementKind.REMOVED), 0);
  }

  private PredecessorSink createFormerSink(ReplacementKind succession) {
    return new PredecessorSink(
        fixture.getSinkId(), ConnectorOptions.create("iceberg", directory), succession);
  }

  private SinkDriver openOtherSink(PredecessorSink... predecessors) throws SinkException {
    SinkClaim claim =
        new SinkClaim(
            OTHER_SINK_ID, new Generation(1), 0, new VnodeRange(0, 4), List.of(predecessors));
    SinkDriver other = new SinkDriver(fixture.createSink(SCHEMA), SCHEMA, claim);
    other.claimVnodes();
    return other;
  }

  private Path getMetadataFile() {
    return Path.of(
        ((HasTableOperations) fixture.loadTable()).operations().current().metadataFileLocation());
  }
}
