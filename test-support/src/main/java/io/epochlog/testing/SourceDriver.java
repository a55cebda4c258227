package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Polls one reader of a source as an actor does, and collects its rows. */
public final class SourceDriver implements AutoCloseable {
  /** The vnodes of every split. */
  public static final VnodeRange VNODES = new VnodeRange(4, 8);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SourceReader reader;
  private final RowBatch rows;
  private Runnable pollListener = () -> {};

  /** Creates a reader of {@code splitIds}, which start at {@code offsets} if they have one. */
  public SourceDriver(
      Source source, Schema schema, List<String> splitIds, Map<String, ByteString> offsets) {
    rows = new RowBatch(schema);
    reader =
        source.createReader(
            splitIds.stream()
                .map(id -> new Split(id, VNODES, offsets.getOrDefault(id, ByteString.EMPTY)))
                .toList());
  }

  /** Sets what runs after each poll, on the polling thread. */
  public void setPollListener(Runnable listener) {
    pollListener = listener;
  }

  public SourceReader getReader() {
    return reader;
  }

  /** Returns all rows so far. */
  public RowBatch getRows() {
    return rows;
  }

  /** Returns the values of an integer column in all rows so far. */
  public List<Long> getLongs(int column) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(rows.getColumn(column)::getLong)
        .toList();
  }

  /** Polls until there are {@code rowCount} rows in all, or every split has ended. */
  public SourceDriver pollRows(int rowCount) {
    return pollUntil(
        rowCount + " rows",
        rowCount,
        () -> rows.getRowCount() == rowCount || reader.getUnfinishedSplitCount() == 0);
  }

  /** Polls until every split has ended. */
  public SourceDriver pollToEnd() {
    return pollRows(Integer.MAX_VALUE);
  }

  /** Polls until a split reports an error, and returns the first. */
  public SplitError pollUntilError() {
    List<SplitError> errors = new ArrayList<>();
    pollUntil("an error", Integer.MAX_VALUE, () -> errors.addAll(reader.getErrors()));
    return errors.getFirst();
  }

  /** Polls until {@code condition} holds, for at most {@code maxRowCount} rows in all. */
  public SourceDriver pollUntil(String description, int maxRowCount, BooleanSupplier condition) {
    await(description)
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .pollInSameThread()
        .untilAsserted(
            () -> {
              if (rows.getRowCount() < maxRowCount) {
                reader.pollRows(rows, maxRowCount - rows.getRowCount(), 1 << 20);
                pollListener.run();
              }
              assertThat(condition.getAsBoolean())
                  .as("%d rows, errors %s", rows.getRowCount(), reader.getErrors())
                  .isTrue();
            });
    return this;
  }

  @Override
  public void close() {
    reader.close();
  }
}
