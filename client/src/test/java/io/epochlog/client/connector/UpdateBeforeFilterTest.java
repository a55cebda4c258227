package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.epochlog.core.row.Operation;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateBeforeFilterTest {
  private record Row(int key, Operation operation, int index) {}

  private static final class Codec implements UpdateBeforeFilter.RowCodec<Row> {
    @Override
    public ByteString getKey(Row row) {
      return ByteString.copyFromUtf8(Integer.toString(row.key));
    }

    @Override
    public Operation getOperation(Row row) {
      return row.operation;
    }

    @Override
    public long estimateHeapBytes(Row row) {
      return 4;
    }

    @Override
    public void writeRow(Row row, DataOutput output) throws IOException {
      output.writeInt(row.key);
      output.writeByte(row.operation.getCode());
      output.writeInt(row.index);
    }

    @Override
    public Row readRow(DataInputStream input) throws IOException {
      return new Row(input.readInt(), Operation.fromCode(input.readByte()), input.readInt());
    }
  }

  /** The smaller limits need one and several levels of files. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 4000, 400})
  void dropsExactlyTheRetractionsThatAnUpdateFollows(long limitBytes) throws IOException {
    Random random = new Random(limitBytes);
    ListMultimap<Integer, Row> actual = ArrayListMultimap.create();
    try (UpdateBeforeFilter<Row> updateFilter =
        new UpdateBeforeFilter<>(new Codec(), limitBytes, row -> actual.put(row.key, row))) {
      for (int transaction = 0; transaction < 3; transaction++) {
        List<Row> rows =
            IntStream.range(0, 5000)
                .mapToObj(
                    index ->
                        new Row(random.nextInt(600), Operation.values()[random.nextInt(4)], index))
                .toList();
        actual.clear();
        for (Row row : rows) {
          updateFilter.addRow(row);
        }
        updateFilter.flushRows();

        assertThat(actual).isEqualTo(listRemainingRows(rows));
      }
    }
  }

  private static ListMultimap<Integer, Row> listRemainingRows(List<Row> rows) {
    ListMultimap<Integer, Row> rowsByKey =
        ArrayListMultimap.create(Multimaps.index(rows, Row::key));
    for (List<Row> history : Multimaps.asMap(rowsByKey).values()) {
      for (int index = 0; index + 1 < history.size(); index++) {
        if (history.get(index).operation == Operation.UPDATE_BEFORE
            && history.get(index + 1).operation == Operation.UPDATE_AFTER) {
          history.remove(index);
        }
      }
    }
    return rowsByKey;
  }
}
