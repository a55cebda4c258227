package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogTest extends IcebergContract {
  @AutoClose private RestCatalogServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = new RestCatalogServer(catalog, TABLE);
  }

  @Override
  String getUri() {
    return server.getUri();
  }

  @Test
  void refusesCommitThatAnotherCommitterOvertakesAfterItsCheck() throws Exception {
    SinkDriver stale = openDriver(1).addRow(0, 1, "stale");
    SinkDriver current = openDriver(2).addRow(0, 2, "current");
    server.interceptNextCommit(
        commit -> {
          current.commitRows();
          return commit.get();
        });

    assertFailure(SinkException.Kind.FENCED, stale::commitRows);
    assertThat(readIds()).containsExactly(2L);
  }

  @Test
  void retriesCommitThatAnotherWriterOvertakes() throws Exception {
    SinkDriver driver = openDriver(1).addRow(0, 1, "a");
    server.interceptNextCommit(
        commit -> {
          commitOtherSnapshot();
          return commit.get();
        });

    driver.commitRows();

    assertThat(loadTable().snapshots()).hasSize(2);
    assertThat(readIds()).containsExactly(1L);
  }

  /** A client or proxy that repeats an applied commit turns its outcome into a false conflict. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsSnapshotWhoseReplyIsLost(boolean reportsConflict) throws Exception {
    byte[] description = stageRows(openDriver(1).addRow(0, 1, "a"));
    TableProgress next = new TableProgress(new Epoch(1), 1);
    server.interceptNextCommit(
        commit -> {
          var _ = commit.get();
          throw reportsConflict ? new CommitFailedException("conflict") : new IOException("lost");
        });

    for (SinkException.Kind expected :
        List.of(
            reportsConflict ? SinkException.Kind.FENCED : SinkException.Kind.RETRYABLE,
            SinkException.Kind.FENCED)) {
      assertFailure(
          expected,
          () ->
              getTableConnection(openDriver(1))
                  .commitStagedRows(TableProgress.NONE, next, List.of(description)));
    }

    assertThat(getTableConnection(openDriver(1)).readProgress()).isEqualTo(next);
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void commitsWhileTheWorkersClockIsAnHourBehindTheCatalogs() throws Exception {
    server.setClockOffset(Duration.ofHours(1));
    SinkDriver driver = openDriver(1);

    driver.addRow(0, 1, "a").commitRows();
    driver.addRow(0, 2, "b").commitRows();
    Schema extended = createSchema("id int64", "name string", "score float64");
    openDriver(createSink(extended), extended, 2).addRow(0, 3, "c", 0.5).commitRows();
    server.setClockOffset(Duration.ZERO);
    openDriver(3).addRow(0, 4, "d").commitRows();

    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void loadsTheSnapshotsInOneSinkTaskAtATimeAfterANewColumn() throws Exception {
    openDriver(1);
    Schema extended = createSchema("id int64", "name string", "score float64");
    SinkDriver staging = createDriver(createSink(extended), extended, 2, ALL_VNODES.getPart(1, 2));
    SinkDriver committing =
        createDriver(createSink(extended), extended, 2, ALL_VNODES.getPart(0, 2));
    FutureTask<List<VnodeProgress>> claim = new FutureTask<>(committing::claimVnodes);
    AtomicInteger overlappingLoadCount = new AtomicInteger(-1);
    server.interceptNextCommit(
        commit -> {
          int earlierLoadCount = server.getFullLoadCount();
          Thread.ofPlatform().start(claim).join(Duration.ofSeconds(1));
          overlappingLoadCount.set(server.getFullLoadCount() - earlierLoadCount);
          return commit.get();
        });

    staging.claimVnodes();
    claim.get();

    assertThat(overlappingLoadCount).hasValue(0);
  }

  @Test
  void namesTheClockIfTheLastCommitLiesInTheFuture() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    Path file =
        Path.of(((HasTableOperations) loadTable()).operations().current().metadataFileLocation());
    String metadata = Files.readString(file);
    Files.writeString(
        file, metadata.replaceFirst("(\"last-updated-ms\" *: *)\\d+", "$1" + 4_102_444_800_000L));
    Set<String> metadataFiles = listCommitFiles(file.getParent());

    SinkDriver driver = openDriver(1);
    List<byte[]> staged = List.of(stageRows(driver.addRow(0, 2, "b")));
    TableProgress expected = getTableConnection(driver).readProgress();
    TableProgress next = new TableProgress(new Epoch(2), 2);
    assertThatThrownBy(() -> getTableConnection(driver).commitStagedRows(expected, next, staged))
        .hasMessageContaining("dated 2100-01-01T00:00:00Z, and this worker's clock");
    assertThat(listCommitFiles(file.getParent())).hasSameElementsAs(metadataFiles);
    Schema extended = createSchema("id int64", "name string", "score float64");
    assertThatThrownBy(() -> openDriver(createSink(extended), extended, 1))
        .hasMessageContaining("the clocks of this worker, the catalog and the last writer differ");

    ExpectedFailure.assertFailsWith(
        "this worker's clock shows", () -> openDriver(1).addRow(0, 2, "b").commitRows());

    Files.writeString(file, metadata);
    getTableConnection(openDriver(1)).commitStagedRows(expected, next, staged);
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stagesRejectedFilesAgainOnceThePartitioningHasChanged(boolean isIllegalArgument)
      throws Exception {
    SinkDriver driver = openDriver(1);
    List<byte[]> staged = List.of(stageRows(driver.addRow(0, 1, "a")));
    TableProgress next = new TableProgress(new Epoch(1), 1);
    for (SinkException.Kind expected :
        List.of(SinkException.Kind.REJECTED, SinkException.Kind.FENCED)) {
      server.interceptNextCommit(
          _ -> {
            throw isIllegalArgument
                ? new IllegalArgumentException("refused")
                : new ValidationException("refused");
          });
      assertFailure(
          expected,
          () -> getTableConnection(driver).commitStagedRows(TableProgress.NONE, next, staged));
      loadTable()
          .updateSpec()
          .addField(expected == SinkException.Kind.REJECTED ? "id" : "name")
          .commit();
    }

    openDriver(1).addRow(0, 1, "a").commitRows();
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void deletesMetadataFilesBeyondTheRetention() throws Exception {
    SinkDriver driver = openDriver(1);
    loadTable()
        .updateProperties()
        .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "2")
        .commit();
    String location =
        ((HasTableOperations) loadTable()).operations().current().metadataFileLocation();
    getTableConnection(driver).setRetention(Duration.ZERO);

    for (int id = 0; id < 6; id++) {
      driver.addRow(0, id, "a").commitRows();
    }

    assertThat(Path.of(location)).doesNotExist();
    assertThat(readIds()).hasSize(6);
  }

  @Test
  void followsARenamedColumnAfterALateRequestWithEarlierFieldIds() throws Exception {
    CompletableFuture<Supplier<Object>> delayed = new CompletableFuture<>();
    server.interceptNextCommit(
        commit -> {
          delayed.complete(commit);
          throw new IOException("timeout");
        });
    assertFailure(SinkException.Kind.RETRYABLE, () -> openDriver(1));
    Schema extended = createSchema("id int64", "name string", "score float64");
    SinkDriver driver = openDriver(createSink(extended), extended, 2);
    loadTable().updateSchema().renameColumn("score", "rating").commit();

    var _ = delayed.get().get();
    driver.addRow(0, 1, "a", 0.5).commitRows();

    assertThat(readRows(createSchema("rating float64"))).containsExactly(List.of(0.5));
  }

  @Test
  void abortsCommitThatTheCatalogNeverAnswers() throws Exception {
    SinkDriver driver = openDriver(1).addRow(0, 1, "a");
    server.interceptNextCommit(
        _ -> {
          driver.getConnection().abort();
          return new CompletableFuture<>().get();
        });

    assertFailure(SinkException.Kind.RETRYABLE, driver::commitRows);
  }

  @Test
  void sendsTokenFromTheEnvironmentAndKeepsItOutOfErrors() throws Exception {
    Function<String, Sink> createSink =
        variable ->
            new IcebergSinkFactory()
                .createSink(createOptions().withOption("secrets_env.token", variable), SCHEMA);
    SinkDriver driver = openDriver(createSink.apply("TEST_CATALOG_TOKEN"), SCHEMA, 1);
    assertThat(server.getLastAuthorization()).isEqualTo("Bearer test-token");
    server.interceptNextCommit(
        _ -> {
          throw new IOException("bad header " + server.getLastAuthorization());
        });

    assertFailure(SinkException.Kind.RETRYABLE, () -> driver.addRow(0, 1, "a").commitRows())
        .contains("Bearer $TEST_CATALOG_TOKEN")
        .doesNotContain("test-token");
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> openDriver(createSink.apply("TEST_UNSET"), SCHEMA, 1))
        .contains("secrets_env.token", "is not set")
        .doesNotContain("TEST_UNSET");
  }

  /** Leaves out the manifests that sink tasks stage, which a commit only reads. */
  private static Set<String> listCommitFiles(Path metadataDirectory) {
    return Set.of(
        metadataDirectory.toFile().list((_, name) -> !name.endsWith(FileStager.MANIFEST_SUFFIX)));
  }
}
