package io.epochlog.benchmarks.peers;

import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates how far a table without a progress record has applied each partition, from the last
 * event time of that partition's most frequent card. Event times increase within a partition.
 */
final class HotKeyProbe {
  private static final long MAX_OFFSET = 1L << 32;

  private final Connection connection;
  private final InputRows input;
  private final String query;
  private final long[] eventMicros;
  private final long[] offsets;
  private final RowBatch buffer;

  HotKeyProbe(Connection connection, String table, InputRows input) {
    this.connection = connection;
    this.input = input;
    eventMicros = new long[input.partitionCount()];
    offsets = new long[input.partitionCount()];
    buffer = new RowBatch(input.generator().getSchema());
    String tokens =
        IntStream.range(0, offsets.length)
            .mapToObj(
                partition ->
                    String.valueOf(input.generateKeys(partition).getColumn(0).getObject(0)))
            .collect(Collectors.joining(","));
    query =
        """
        SELECT (extract(epoch FROM event_time) * 1000000)::bigint
        FROM unnest('{%s}'::uuid[]) WITH ORDINALITY AS probe (card_token, position)
        JOIN %s USING (card_token) ORDER BY position
        """
            .formatted(tokens, table);
  }

  long[] readOffsets() throws SQLException {
    List<Long> times = Statements.queryRows(connection, query, row -> row.getLong(1));
    for (int partition = 0; partition < offsets.length; partition++) {
      if (times.get(partition) != eventMicros[partition]) {
        eventMicros[partition] = times.get(partition);
        offsets[partition] = countRowsUntil(partition, eventMicros[partition]);
      }
    }
    return offsets.clone();
  }

  private long countRowsUntil(int partition, long micros) {
    int timeColumn = buffer.getSchema().findColumnIndex("event_time");
    long low = 0;
    long high = MAX_OFFSET;
    while (low < high) {
      long middle = (low + high) / 2;
      buffer.clear();
      input.generator().appendRows(buffer, partition, middle, 1);
      if (buffer.getColumn(timeColumn).getLongVector(0)[0] <= micros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
