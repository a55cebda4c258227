package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.FakeCatalog.FakeJob;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each {@link FakeCatalog} is one cluster. */
class WriterCheckTest {
  private final FakeCatalog cluster = new FakeCatalog();

  @TempDir Path directory;
  @AutoClose private TableFixture fixture;
  private ConnectorOptions options;

  @BeforeEach
  void createCatalog() {
    fixture = new TableFixture(directory);
    options = fixture.getOptions();
  }

  @Test
  void stopsAtTheInputOfAnotherClusterAndSharesTheTableOtherwise() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1);
    commitRow(submitJob(cluster, "b"), 2);
    FakeJob replaying = submitJob(cluster, "c", "a");

    assertStops(() -> claimTable(replaying), "would replay split a", "sink adopt job1 warehouse");
    replaying.allowReplay();
    commitRow(replaying, 1);

    assertIds(1L, 1L, 2L);
  }

  @Test
  void checksOnlyAddedInputAfterAnAllowedReplayAndAReplacement() throws Exception {
    FakeJob first = submitJob(new FakeCatalog(), "a");
    commitRow(first, 1);
    FakeJob second = submitJob(cluster, "a");
    second.allowReplay();
    commitRow(second, 2);
    second.replaceSink(options, ReplacementKind.INHERITED);
    second.addSplit("b");
    commitRow(second, 3);
    first.addSplit("c");
    commitRow(first, 4);

    second.addSplit("c");

    assertStops(() -> claimTable(second), "would replay split c");
    second.allowReplay();
    commitRow(second, 5);
    assertIds(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void checksInputThatIsAddedBeforeAPermitIsApplied() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a", "c"), 1);
    FakeJob second = submitJob(cluster, "a");
    second.allowReplay();
    second.addSplit("c");

    assertStops(() -> claimTable(second), "would replay split c");
    second.allowReplay();
    commitRow(second, 2);
    assertIds(1L, 2L);
  }

  @Test
  void acceptsOnlyABackfillOfTheInputBeforeAnotherSinksStart() throws Exception {
    FakeJob live = submitJob(cluster, "a");
    live.recordStartSplits();
    live.addSplit("b");
    commitRow(live, 2);
    live.replaceSink(options, ReplacementKind.INHERITED);
    commitRow(live, 3);

    assertStops(() -> claimTable(submitJob(cluster, "a", "b")), "would replay split b");
    commitRow(submitJob(cluster, "a"), 1);

    assertIds(1L, 2L, 3L);
  }

  @Test
  void acceptsASinkWhoseFirstCommitFollowsThatOfItsBackfill() throws Exception {
    FakeJob live = submitJob(cluster, "a");
    live.recordStartSplits();
    live.addSplit("b");
    claimTable(live);
    FakeJob backfill = submitJob(cluster, "a");
    commitRow(backfill, 1);
    backfill.dropJob();

    commitRow(live, 2);

    assertIds(1L, 2L);
  }

  @Test
  void checksOnlyTheInputThatAReplacementWithItsOwnProgressAdds() throws Exception {
    FakeJob live = submitJob(cluster, "a");
    live.recordStartSplits();
    commitRow(live, 2);
    commitRow(submitJob(cluster, "a", "c"), 1);

    live.replaceSink(options, ReplacementKind.REPLACED);
    commitRow(live, 3);

    live.addSplit("c");
    live.replaceSink(options, ReplacementKind.REPLACED);
    assertStops(() -> claimTable(live), "would replay split c");
    assertIds(1L, 2L, 3L);
  }

  @Test
  void stopsASinkWithStartSplitsAtInputAfterThem() throws Exception {
    FakeJob live = submitJob(cluster, "a");
    live.recordStartSplits();
    live.addSplit("b");
    commitRow(submitJob(cluster, "a", "b"), 1);

    assertStops(() -> claimTable(live), "would replay split");
  }

  @Test
  void admitsTheFirstCommitOfTwoClaimsWithTheSameInput() throws Exception {
    try (SinkDriver late = submitJob(cluster, "a").createDriver(0)) {
      late.claimVnodes();
      commitRow(submitJob(new FakeCatalog(), "a"), 1);

      assertStops(late.addRow(0, 1, "late")::commitRows, "would replay split a");
    }
    assertIds(1L);
  }

  @Test
  void refusesARequestThatIsAlreadyInARestCatalog() throws Exception {
    try (RestCatalogServer server =
        new RestCatalogServer(fixture.getCatalog(), IcebergContract.TABLE)) {
      options = options.withOption("uri", server.getUri());
      try (SinkDriver late = submitJob(cluster, "a").createDriver(0)) {
        late.claimVnodes();
        server.interceptNextCommit(
            commit -> {
              commitRow(submitJob(new FakeCatalog(), "a"), 1);
              return commit.get();
            });

        assertStops(late.addRow(0, 1, "late")::commitRows, "would replay split a");
      }
    }
    assertIds(1L);
  }

  @Test
  void acceptsTheInputOfADroppedJobOnlyIfItHasNoCommit() throws Exception {
    FakeJob empty = submitJob(cluster, "a");
    claimTable(empty);
    empty.dropJob();
    FakeJob loaded = submitJob(cluster, "a");
    commitRow(loaded, 1);
    loaded.dropJob();

    assertStops(() -> claimTable(submitJob(cluster, "a")), "would replay split a");
  }

  @Test
  void recordsTheSinksOfAnEarlierReleaseWithoutAStop() throws Exception {
    commitRow(submitJob(cluster, "a"), 1);
    FakeJob upgraded = submitJob(cluster, "b");
    commitRow(upgraded, 2);
    listRecordKeys().forEach(key -> fixture.loadTable().updateProperties().remove(key).commit());

    claimTable(upgraded);

    assertThat(listRecordKeys()).hasSize(1);
    commitRow(submitJob(cluster, "c"), 3);
    assertStops(() -> claimTable(submitJob(cluster, "a")), "would replay split a");
  }

  @Test
  void stopsAtAClusterBelowTheFeatureLevelWhichRecordsNothing() throws Exception {
    commitRow(submitJob(cluster, "a"), 1);
    fixture.openDriver(SCHEMA).addRow(0, 2, "unrecorded").commitRows();

    assertThat(listRecordKeys()).hasSize(1);
    assertStops(() -> claimTable(submitJob(cluster, "b")), "record of its input is missing");
  }

  @Test
  void stopsAtASinkOfItsOwnJobOnlyUnderAnotherCatalogAddress() throws Exception {
    FakeJob job = submitJob(cluster, "a");
    commitRow(job, 1);
    job.removeSink();
    claimTable(job.addSink(options));
    job.removeSink();

    try (RestCatalogServer server =
        new RestCatalogServer(fixture.getCatalog(), IcebergContract.TABLE)) {
      job.addSink(options.withOption("uri", server.getUri()));
      assertStops(() -> claimTable(job), "another name or catalog address");
    }
  }

  private FakeJob submitJob(FakeCatalog catalog, String... splitIds) {
    return catalog.submitJob(SCHEMA, splitIds).addSink(options);
  }

  private List<String> listRecordKeys() {
    return fixture.loadTable().properties().keySet().stream()
        .filter(key -> key.startsWith(RecordedWriter.KEY_PREFIX))
        .toList();
  }

  private void assertIds(Object... expectedIds) throws IOException {
    assertThat(fixture.readColumn("id")).containsExactlyInAnyOrder(expectedIds);
  }

  private static void assertStops(ThrowingCallable call, String... expectedTexts) {
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(call)
        .withMessageContainingAll(expectedTexts)
        .matches(failure -> failure.getKind() == SinkException.Kind.REJECTED);
  }

  private static void claimTable(FakeJob job) throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
    }
  }

  private static void commitRow(FakeJob job, int id) throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      driver.addRow(0, id, "row").commitRows();
    }
  }
}
