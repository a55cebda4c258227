package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SplitError;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The tests that every source of stored input passes. To run them, extend this class. */
public abstract class SourceContract {
  /** The schema of every test. */
  protected static final Schema SCHEMA = SinkContract.createSchema("id int64", "name string");

  private static final int IDS_PER_SPLIT = 1000;

  // Each test stores its own input before it reads these.
  @SuppressWarnings("NullAway.Init")
  private Source source;

  private List<String> splitIds = List.of();

  /**
   * Stores new input and returns a source that ends after it. Each list is one split, in the order
   * of {@link Source#discoverSplits}, and each of its elements is a row as a JSON object.
   */
  protected abstract Source createSource(List<List<String>> rowsBySplit) throws Exception;

  @Test
  protected void readsEveryRowOnceAndEachSplitInOrder() throws Exception {
    List<Long> ids = storeRows(300, 0, 1, 200);

    try (SourceDriver driver = openReader(splitIds, Map.of()).pollToEnd()) {
      assertExactRows(driver.getLongs(0), ids);
      assertThat(driver.getReader().getErrors()).isEmpty();
      RowBatch rows = driver.getRows();
      for (int row = 0; row < rows.getRowCount(); row++) {
        assertThat(rows.getColumn(1).getString(row))
            .isEqualTo("é" + rows.getColumn(0).getLong(row));
        assertThat(SourceDriver.VNODES.contains(rows.getVnode(row))).isTrue();
      }
    }
    assertThat(source.discoverSplits()).isEqualTo(splitIds);
  }

  @Test
  protected void replaysExactlyTheRowsAfterTheCheckpointedOffsets() throws Exception {
    List<Long> ids = storeRows(40, 25);
    List<Long> savedIds = new ArrayList<>();
    Map<String, ByteString> offsets = Map.of();

    while (savedIds.size() < ids.size()) {
      try (SourceDriver driver = openReader(splitIds, offsets).pollRows(17)) {
        assertThat(driver.getRows().isEmpty()).as("the source ended early").isFalse();
        savedIds.addAll(driver.getLongs(0));
        offsets = Map.copyOf(driver.getReader().getOffsets());
        // A crash discards these rows.
        driver.pollRows(22);
      }
    }

    assertExactRows(savedIds, ids);
  }

  @Test
  protected void splitsResumeInOtherReadersAfterRescale() throws Exception {
    List<Long> ids = storeRows(50, 50, 50);
    List<Long> savedIds = new ArrayList<>();
    Map<String, ByteString> offsets;
    try (SourceDriver driver = openReader(splitIds, Map.of()).pollRows(70)) {
      savedIds.addAll(driver.getLongs(0));
      offsets = Map.copyOf(driver.getReader().getOffsets());
    }

    try (SourceDriver first = openReader(splitIds.subList(0, 1), offsets);
        SourceDriver second = openReader(splitIds.subList(1, 3), offsets)) {
      savedIds.addAll(second.pollToEnd().getLongs(0));
      savedIds.addAll(first.pollToEnd().getLongs(0));
    }

    assertExactRows(savedIds, ids);
  }

  @Test
  protected void readerOfTheNextGenerationMayOpenBeforeTheStaleOneCloses() throws Exception {
    List<Long> ids = storeRows(100);
    SourceDriver stale = openReader(splitIds, Map.of()).pollRows(10);

    try (SourceDriver successor = openReader(splitIds, Map.of())) {
      successor.getReader().pollRows(successor.getRows(), 5, 1 << 20);
      stale.pollRows(20).close();

      assertThat(successor.pollToEnd().getLongs(0)).isEqualTo(ids);
    }
  }

  @Test
  protected void finishedSplitsStayFinished() throws Exception {
    storeRows(10, 0);
    Map<String, ByteString> offsets;
    try (SourceDriver driver = openReader(splitIds, Map.of()).pollToEnd()) {
      offsets = Map.copyOf(driver.getReader().getOffsets());
    }

    try (SourceDriver driver = openReader(splitIds, offsets).pollToEnd()) {
      assertThat(driver.getLongs(0)).isEmpty();
    }
  }

  @Test
  protected void pollStopsAtItsByteLimitAfterOneRow() throws Exception {
    storeRows(100);

    try (SourceDriver driver = openReader(splitIds, Map.of()).pollRows(1)) {
      await()
          .pollInSameThread()
          .until(
              () -> {
                driver.getReader().pollRows(driver.getRows(), 100, 1);
                return driver.getRows().getRowCount() > 1;
              });
      assertThat(driver.getLongs(0)).containsExactly(0L, 1L);
    }
  }

  @Test
  protected void rowThatDoesNotFitStopsOnlyItsSplitAndIsNeverPassed() throws Exception {
    source =
        createSource(
            List.of(
                List.of(formatRow(0), "{\"id\": \"one\"}", formatRow(2)), List.of(formatRow(7))));
    splitIds = source.discoverSplits();
    Map<String, ByteString> offsets;
    try (SourceDriver driver = openReader(splitIds, Map.of())) {
      SplitError error = driver.pollUntilError();
      assertThat(error.inputRejected()).isTrue();
      assertThat(error.message()).contains("field \"id\"");
      driver.pollUntil(
          "the other split's end", 10, () -> driver.getReader().getUnfinishedSplitCount() == 1);
      assertThat(driver.getLongs(0)).containsExactlyInAnyOrder(0L, 7L);
      offsets = Map.copyOf(driver.getReader().getOffsets());
    }

    try (SourceDriver driver = openReader(splitIds, offsets)) {
      assertThat(driver.pollUntilError().inputRejected()).isTrue();
      assertThat(driver.getLongs(0)).isEmpty();
    }
  }

  /** Returns the JSON object of the row with {@code id}. */
  protected static String formatRow(long id) {
    return "{\"id\": " + id + ", \"name\": \"é" + id + "\"}";
  }

  private List<Long> storeRows(int... rowCounts) throws Exception {
    List<Long> ids = new ArrayList<>();
    List<List<String>> rowsBySplit = new ArrayList<>();
    for (int rowCount : rowCounts) {
      long firstId = (long) rowsBySplit.size() * IDS_PER_SPLIT;
      List<Long> splitRows = LongStream.range(firstId, firstId + rowCount).boxed().toList();
      ids.addAll(splitRows);
      rowsBySplit.add(splitRows.stream().map(SourceContract::formatRow).toList());
    }
    source = createSource(rowsBySplit);
    splitIds = source.discoverSplits();
    assertThat(splitIds).hasSize(rowCounts.length).doesNotHaveDuplicates();
    return ids;
  }

  private SourceDriver openReader(List<String> ids, Map<String, ByteString> offsets) {
    return new SourceDriver(source, SCHEMA, ids, offsets);
  }

  /** The sort is stable, so it keeps the order in which each split's rows were read. */
  private static void assertExactRows(List<Long> actualIds, List<Long> expectedIds) {
    assertThat(actualIds.stream().sorted(Comparator.comparingLong(id -> id / IDS_PER_SPLIT)))
        .isEqualTo(expectedIds);
  }
}
