package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.IcebergContract.getTableConnection;
import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.apache.iceberg.TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED;
import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.PropertyUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of the sink, whose metadata log has 4 entries instead of 100. */
@Tag("slow")
class MetadataCleanerTest {
  private static final String SINK_RETENTION_PREFIX = "epochlog.metadata-job-retention-ms.";
  private static final int LOG_SIZE = 4;
  private static final int COMMIT_COUNT = 4 * LOG_SIZE;

  @TempDir Path directory;
  @AutoClose private TableFixture fixture;
  private SinkDriver driver;

  @BeforeEach
  void createTable() throws SinkException {
    fixture = new TableFixture(directory);
    driver = fixture.openDriver(SCHEMA);
    setProperty(METADATA_PREVIOUS_VERSIONS_MAX, Integer.toString(LOG_SIZE));
  }

  @Test
  void boundsTheFilesAndPropertiesAcrossConnectionsAndOtherWriters() throws Exception {
    for (int round = 0; round < COMMIT_COUNT / 2; round++) {
      commitRows(fixture.openDriver(SCHEMA), Duration.ZERO, 2);
      fixture.loadTable().newFastAppend().commit();
    }

    assertThat(listMetadataFiles()).hasSizeLessThanOrEqualTo(3 * LOG_SIZE);
    assertThat(loadMetadata().previousFiles())
        .allMatch(entry -> Files.exists(Path.of(entry.file())));
    assertThat(loadMetadata().properties().keySet())
        .filteredOn(key -> key.startsWith(MetadataCleaner.BATCH_PREFIX))
        .hasSizeLessThanOrEqualTo(LOG_SIZE);
    assertThat(fixture.loadTable().snapshots()).hasSize(COMMIT_COUNT + COMMIT_COUNT / 2);
    assertThat(fixture.readColumn("id")).hasSize(COMMIT_COUNT);
  }

  @Test
  void deletesFilesWhileTheTableIsDatedInTheFuture() throws Exception {
    Path file = Path.of(loadMetadata().metadataFileLocation());
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("(\"last-updated-ms\" *: *)\\d+", "$1" + 4_102_444_800_000L));

    commitRows(fixture.openDriver(SCHEMA), Duration.ZERO, COMMIT_COUNT);

    assertThat(file).doesNotExist();
  }

  @Test
  void measuresTheRetentionWithoutAWallClock() throws Exception {
    commitRows(driver, Duration.ofHours(1), COMMIT_COUNT);

    assertThat(
            PropertyUtil.propertiesWithPrefix(
                    loadMetadata().properties(), MetadataCleaner.BATCH_PREFIX)
                .values())
        .extracting(value -> Long.parseLong(value.substring(0, value.indexOf(' '))))
        .as("the ages of the batches")
        .allMatch(ageMillis -> ageMillis < Duration.ofHours(1).toMillis())
        .anyMatch(ageMillis -> ageMillis > 0);
  }

  @Test
  void storesTheRaisedRetentionOfAnIdleSink() throws Exception {
    commitRows(driver, Duration.ofHours(1), 0);

    assertThat(fixture.loadTable().properties()).containsKey(SINK_RETENTION_PREFIX + "3600000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheRetentionThatAUserSetsDuringARaiseInARestCatalog(boolean isRemoved)
      throws Exception {
    try (RestCatalogServer server = openRestCatalog()) {
      server.interceptNextCommit(
          commit -> {
            if (isRemoved) {
              fixture.loadTable().updateProperties().remove(MetadataCleaner.RETENTION_KEY).commit();
            } else {
              setProperty(MetadataCleaner.RETENTION_KEY, "3600000");
            }
            return commit.get();
          });
      Path backupFile = Path.of(loadMetadata().metadataFileLocation());

      commitRows(driver, Duration.ofMillis(1), COMMIT_COUNT);

      assertThat(backupFile).exists();
    }
  }

  @Test
  void keepsTheRetentionThatAnotherSinkStoresDuringARaiseInARestCatalog() throws Exception {
    try (RestCatalogServer server = openRestCatalog();
        SinkDriver other = openOtherSink()) {
      server.interceptNextCommit(
          commit -> {
            commitRows(other, Duration.ofHours(1), 0);
            return commit.get();
          });
      Path backupFile = Path.of(loadMetadata().metadataFileLocation());

      commitRows(driver, Duration.ofMillis(1), COMMIT_COUNT);

      assertThat(backupFile).exists();
    }
  }

  @Test
  void readsOneLargeFileOnceForASinkWhoseHistoryIsGone() throws Exception {
    setProperty("padding", "x".repeat(5 << 20));
    try (SinkDriver dropped = openOtherSink()) {
      commitRows(dropped, Duration.ZERO, 1);
    }
    fixture.loadTable().newFastAppend().commit();
    fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    setProperty("other", "value");
    TableMetadata base = loadMetadata();
    AtomicInteger searchCount = new AtomicInteger();
    MetadataCleaner cleaner =
        new MetadataCleaner(
            new LocalFileIo(),
            fixture.getOwner(),
            new PropertyKeys(fixture.getSinkId()),
            searchCount::incrementAndGet);
    PropertyKeys otherKeys = new PropertyKeys(new SinkId(new UUID(1, 1)));
    TableMetadata withoutBatches =
        TableMetadata.buildFrom(
                TableMetadata.buildFrom(base)
                    .removeProperties(
                        Sets.filter(
                            base.properties().keySet(),
                            key -> key.startsWith(MetadataCleaner.BATCH_PREFIX)))
                    .discardChanges()
                    .build())
            .withMetadataLocation(base.metadataFileLocation())
            .build();

    for (int attempt = 0; attempt < 2; attempt++) {
      TableMetadata.Builder commit = TableMetadata.buildFrom(withoutBatches);
      cleaner.recordCommit(withoutBatches, commit, Duration.ZERO);
      assertThat(commit.build().properties().keySet())
          .doesNotContain(otherKeys.confirmedProgress());
    }

    assertThat(searchCount).hasValue(1);
  }

  @Test
  void leavesTheDeletionToIcebergInATableOfAnEarlierRelease() throws Exception {
    setPropertiesOfAnEarlierRelease();

    commitRows(driver, Duration.ZERO, TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT + 2);

    assertThat(fixture.loadTable().properties())
        .containsEntry(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
    assertThat(listMetadataFiles())
        .hasSize(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT + 1);
  }

  @ParameterizedTest
  @CsvSource({"3600000, true", ", false"})
  void appliesTheRetentionInATableThatAnEarlierReleaseMarkedForDeletion(
      String retentionMillis, boolean isFileKept) throws Exception {
    fixture
        .loadTable()
        .updateProperties()
        .remove(MetadataCleaner.RETENTION_KEY)
        .set("epochlog.metadata-deletion", "true")
        .commit();
    if (retentionMillis != null) {
      setProperty(MetadataCleaner.RETENTION_KEY, retentionMillis);
    }
    Path backupFile = Path.of(loadMetadata().metadataFileLocation());

    commitRows(driver, Duration.ZERO, COMMIT_COUNT);

    assertThat(Files.exists(backupFile)).isEqualTo(isFileKept);
  }

  @Test
  void keepsAllFilesIfAUserDisablesTheDeletionDuringACommit() throws Exception {
    try (RestCatalogServer server = openRestCatalog()) {
      setPropertiesOfAnEarlierRelease();
      server.interceptNextCommit(
          commit -> {
            setProperty(METADATA_DELETE_AFTER_COMMIT_ENABLED, "false");
            setProperty(METADATA_PREVIOUS_VERSIONS_MAX, Integer.toString(LOG_SIZE));
            return commit.get();
          });
      Path backupFile = Path.of(loadMetadata().metadataFileLocation());

      commitRows(driver, Duration.ZERO, COMMIT_COUNT);

      assertThat(backupFile).exists();
    }
  }

  @Test
  void keepsTheFilesWithinTheLongestRetentionUntilThatIsLowered() throws Exception {
    try (SinkDriver other = openOtherSink()) {
      commitRows(other, Duration.ofHours(1), 1);
    }
    List<String> earlierFiles =
        loadMetadata().previousFiles().stream()
            .map(entry -> Path.of(entry.file()).getFileName().toString())
            .toList();

    commitRows(driver, Duration.ZERO, COMMIT_COUNT);
    assertThat(listMetadataFiles()).containsAll(earlierFiles);

    fixture.loadTable().updateProperties().remove(SINK_RETENTION_PREFIX + "3600000").commit();
    commitRows(driver, Duration.ZERO, COMMIT_COUNT);
    assertThat(listMetadataFiles()).doesNotContainAnyElementsOf(earlierFiles);
  }

  @ParameterizedTest
  @CsvSource({
    METADATA_DELETE_AFTER_COMMIT_ENABLED + ", false",
    TableProperties.GC_ENABLED + ", false",
    MetadataCleaner.RETENTION_KEY + ","
  })
  void keepsAllFilesIfTheTableSaysSo(String key, String value) throws Exception {
    if (value == null) {
      fixture.loadTable().updateProperties().remove(key).commit();
    } else {
      setProperty(key, value);
    }
    List<String> earlierFiles = listMetadataFiles();

    commitRows(driver, Duration.ZERO, COMMIT_COUNT);

    assertThat(listMetadataFiles()).containsAll(earlierFiles);
  }

  @Test
  void keepsTheFilesOfATableWhoseDirectoryAndPropertiesItShares() throws Exception {
    commitRows(driver, Duration.ZERO, 2);
    Table original = fixture.loadTable();
    List<String> originalFiles = listMetadataFiles();
    fixture.getCatalog().renameTable(IcebergContract.TABLE, TableIdentifier.of("lake", "original"));
    fixture
        .getCatalog()
        .buildTable(IcebergContract.TABLE, original.schema())
        .withProperties(original.properties())
        .create();

    commitRows(fixture.openDriver(SCHEMA), Duration.ZERO, COMMIT_COUNT);

    assertThat(listMetadataFiles()).containsAll(originalFiles);
  }

  /** The table of an earlier release names no owner. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesOnlyItsOwnFilesInARegisteredCopyOfATable(boolean hasOwner) throws Exception {
    commitRows(driver, Duration.ZERO, 2);
    if (!hasOwner) {
      fixture.loadTable().updateProperties().remove("epochlog.metadata-owner").commit();
    }
    List<String> originalFiles = listMetadataFiles();
    fixture
        .getCatalog()
        .registerTable(TableIdentifier.of("lake", "copy"), loadMetadata().metadataFileLocation());
    fixture.setOption("table", "lake.copy");

    commitRows(fixture.openDriver(SCHEMA), Duration.ZERO, COMMIT_COUNT);

    assertThat(listMetadataFiles())
        .containsAll(originalFiles)
        .hasSizeLessThan(originalFiles.size() + COMMIT_COUNT);
    assertThat(fixture.readColumn("id")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void deletesOnlyItsOwnFilesInACopyOfTheSameNameInAnotherCatalog(int commitCount)
      throws Exception {
    commitRows(driver, Duration.ZERO, commitCount);
    List<String> originalFiles = listMetadataFiles();
    try (TableFixture copy = registerCopyInAnotherCatalog()) {
      commitRows(copy.openDriver(SCHEMA), Duration.ZERO, COMMIT_COUNT);
    }

    assertThat(listMetadataFiles())
        .containsAll(originalFiles)
        .hasSizeLessThan(originalFiles.size() + COMMIT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "properties.jdbc.currentSchema, false",
    "properties.header.Polaris-Realm, false",
    "secrets_env.credential, false",
    "properties.s3.endpoint, true"
  })
  void takesAnyPropertyButThoseOfS3ForAnotherCatalog(String key, boolean isSameCatalog) {
    fixture.setOption(key, "OTHER");

    assertThat(fixture.getOwner().isRecordedIn(loadMetadata())).isEqualTo(isSameCatalog);
  }

  @Test
  void deletesFilesWhileTwoSinksSpellTheCatalogDifferently() throws Exception {
    fixture.setOption("uri", "jdbc:sqlite:file:" + directory.resolve("catalog.db"));
    try (SinkDriver other = openOtherSink()) {
      for (int round = 0; round < COMMIT_COUNT; round++) {
        commitRows(round % 2 == 0 ? driver : other, Duration.ZERO, 1);
      }
      List<String> earlierFiles = listMetadataFiles();
      for (int round = 0; round < LOG_SIZE; round++) {
        commitRows(round % 2 == 0 ? driver : other, Duration.ZERO, 1);
      }

      assertThat(earlierFiles).isNotEmpty().anyMatch(Predicate.not(listMetadataFiles()::contains));
    }
  }

  /**
   * Registering writes only the other catalog; see journal/bugs/iceberg/iceberg-metadata-growth.md.
   */
  @Test
  void keepsTheFileOfARegisteredCopyForTheDeclaredRetention() throws Exception {
    setProperty(MetadataCleaner.RETENTION_KEY, "3600000");
    Path registeredFile = Path.of(loadMetadata().metadataFileLocation());
    List<String> earlierFiles = listMetadataFiles();
    registerCopyInAnotherCatalog().close();
    assertThat(listMetadataFiles()).hasSameElementsAs(earlierFiles);

    commitRows(driver, Duration.ZERO, COMMIT_COUNT);

    assertThat(registeredFile).exists();
  }

  @Test
  void keepsTheRowsOfADeletedMetadataFileReadable() throws Exception {
    commitRows(driver, Duration.ZERO, 2);
    TableMetadata earlier = loadMetadata();
    commitRows(driver, Duration.ZERO, COMMIT_COUNT);
    assertThat(Path.of(earlier.metadataFileLocation())).doesNotExist();

    try (TableFixture copy = registerCopyInAnotherCatalog()) {
      copy.loadTable()
          .manageSnapshots()
          .rollbackTo(earlier.currentSnapshot().snapshotId())
          .commit();

      assertThat(copy.readColumn("id")).containsExactlyInAnyOrder(0L, 1L);
    }
    assertThat(fixture.readColumn("id")).hasSize(2 + COMMIT_COUNT);
  }

  @Test
  void keepsTheProgressOfAPausedSinkAfterARollbackToBeforeItsConfirmation() throws Exception {
    try (SinkDriver paused = openOtherSink()) {
      commitRows(paused, Duration.ZERO, 1);
    }
    fixture.loadTable().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    commitRows(driver, Duration.ZERO, 1);
    fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    long earlierSnapshotId = fixture.loadTable().currentSnapshot().snapshotId();
    commitRows(driver, Duration.ZERO, COMMIT_COUNT);

    fixture.loadTable().manageSnapshots().rollbackTo(earlierSnapshotId).commit();

    try (SinkDriver resumed = openOtherSink()) {
      assertThat(resumed.getCommittedRowCount()).isEqualTo(1);
    }
  }

  @Test
  void keepsTheProgressOfAPausedSinkWhoseSnapshotAndFilesAreGone() throws Exception {
    try (SinkDriver paused = openOtherSink()) {
      commitRows(paused, Duration.ZERO, 1);
    }
    fixture.loadTable().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    for (int round = 0; round < 2; round++) {
      commitRows(driver, Duration.ZERO, 1);
      fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
      commitRows(driver, Duration.ZERO, COMMIT_COUNT / 2);
    }

    try (SinkDriver resumed = openOtherSink()) {
      assertThat(resumed.getCommittedRowCount()).isEqualTo(1);
    }
  }

  @Test
  void namesTheWayOnFromACatalogBackupBeyondTheRetention() throws Exception {
    Path catalogFile = directory.resolve("catalog.db");
    byte[] backup = Files.readAllBytes(catalogFile);
    commitRows(driver, Duration.ZERO, COMMIT_COUNT);
    driver.close();

    Files.write(catalogFile, backup);

    assertThatThrownBy(() -> fixture.openDriver(SCHEMA))
        .hasMessageContaining("metadata_location in it to the newest metadata file");
  }

  /** Replaces {@link #driver} with one that reaches the table through the returned server. */
  private RestCatalogServer openRestCatalog() throws Exception {
    RestCatalogServer server = new RestCatalogServer(fixture.getCatalog(), IcebergContract.TABLE);
    fixture.getCatalog().dropTable(IcebergContract.TABLE);
    fixture.setOption("uri", server.getUri());
    driver = fixture.openDriver(SCHEMA);
    setProperty(METADATA_PREVIOUS_VERSIONS_MAX, Integer.toString(LOG_SIZE));
    return server;
  }

  private void setPropertiesOfAnEarlierRelease() {
    fixture
        .loadTable()
        .updateProperties()
        .remove(MetadataCleaner.RETENTION_KEY)
        .remove(METADATA_PREVIOUS_VERSIONS_MAX)
        .set(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
        .commit();
  }

  private TableFixture registerCopyInAnotherCatalog() throws IOException {
    TableFixture copy = new TableFixture(Files.createDirectory(directory.resolve("copy")));
    copy.getCatalog().registerTable(IcebergContract.TABLE, loadMetadata().metadataFileLocation());
    return copy;
  }

  private SinkDriver openOtherSink() throws SinkException {
    SinkClaim claim =
        new SinkClaim(new SinkId(new UUID(1, 1)), new Generation(1), 0, new VnodeRange(0, 4));
    SinkDriver other = new SinkDriver(fixture.createSink(SCHEMA), SCHEMA, claim);
    other.claimVnodes();
    return other;
  }

  private static void commitRows(SinkDriver target, Duration retention, int commitCount)
      throws SinkException {
    getTableConnection(target).setRetention(retention);
    for (int index = 0; index < commitCount; index++) {
      target.addRow(0, index, "a").commitRows();
    }
    // This call follows the deletion on the connection's catalog thread.
    getTableConnection(target).readProgress();
  }

  private void setProperty(String key, String value) {
    fixture.loadTable().updateProperties().set(key, value).commit();
  }

  private TableMetadata loadMetadata() {
    return ((HasTableOperations) fixture.loadTable()).operations().current();
  }

  private List<String> listMetadataFiles() {
    Path metadataDirectory = Path.of(fixture.loadTable().location(), "metadata");
    return List.of(metadataDirectory.toFile().list((_, name) -> name.endsWith(".metadata.json")));
  }
}
