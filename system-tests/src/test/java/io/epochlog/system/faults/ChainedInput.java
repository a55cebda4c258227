package io.epochlog.system.faults;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The chained source outside a worker, with the offsets that its caller has made durable. */
final class ChainedInput {
  private static final int MAX_POLL_ROW_COUNT = 10_000;

  private final Source source;
  private final Map<String, ByteString> storedOffsets = new HashMap<>();

  ChainedInput(int chainCount, long rowsPerSecond) {
    source =
        new ChainedSourceFactory()
            .createSource(
                ConnectorOptions.create(ChainedSourceFactory.TYPE, Path.of(""))
                    .withOption("rows_per_second", Long.toString(rowsPerSecond)),
                ChainedSourceFactory.SCHEMA,
                chainCount);
  }

  /** Starts a new attempt at the stored offsets of {@code chains}. */
  SourceReader openReader(VnodeRange chains) {
    return source.createReader(
        IntStream.range(chains.start(), chains.end())
            .mapToObj(
                chain ->
                    new Split(
                        Integer.toString(chain),
                        new VnodeRange(chain, chain + 1),
                        storedOffsets.getOrDefault(Integer.toString(chain), ByteString.EMPTY)))
            .toList());
  }

  void storeOffsets(SourceReader reader) {
    storedOffsets.putAll(reader.getOffsets());
  }

  long countStoredRows() {
    return storedOffsets.values().stream()
        .mapToLong(offset -> offset.asReadOnlyByteBuffer().getLong())
        .sum();
  }

  /** Returns the rows that are due. A row's vnode is its chain. */
  static RowBatch pollRows(SourceReader reader) {
    RowBatch rows = new RowBatch(ChainedSourceFactory.SCHEMA);
    reader.pollRows(rows, MAX_POLL_ROW_COUNT, Integer.MAX_VALUE);
    return rows;
  }

  static String formatJson(RowBatch rows, int row) {
    return """
        {"split": %s, "split_index": %s, "attempt": %s, "digest": %s, "payload": "%s"}"""
        .formatted(
            IntStream.range(0, rows.getSchema().getColumnCount())
                .mapToObj(column -> rows.getColumn(column).getObject(row))
                .toArray());
  }
}
