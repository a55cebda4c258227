package io.epochlog.examples;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Map;

/** The source type {@code counter}: one split with the numbers below the option {@code limit}. */
public final class CounterSourceFactory implements SourceFactory {
  @Override
  public String getType() {
    return "counter";
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    long limit = options.getLong("limit", 1000, 0, Long.MAX_VALUE);
    return new Source() {
      @Override
      public List<String> discoverSplits() {
        return List.of("numbers");
      }

      @Override
      public SourceReader createReader(List<Split> splits) {
        return new CounterReader(splits.get(0), limit);
      }
    };
  }

  /** The offset is the next number, so a reader that resumes there repeats and skips nothing. */
  private static final class CounterReader implements SourceReader {
    private final Split split;
    private final long limit;
    private long nextNumber;

    CounterReader(Split split, long limit) {
      this.split = split;
      this.limit = limit;
      nextNumber = split.offset().isEmpty() ? 0 : Long.parseLong(split.offset().toStringUtf8());
    }

    @Override
    public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
      long end = Math.min(limit, nextNumber + Math.min(maxRowCount, 1 + maxBytes / Long.BYTES));
      for (; nextNumber < end; nextNumber++) {
        output.beginRow().setLong(0, nextNumber).endRow(Operation.INSERT, split.vnodes());
      }
    }

    @Override
    public Map<String, ByteString> getOffsets() {
      return Map.of(split.id(), ByteString.copyFromUtf8(Long.toString(nextNumber)));
    }

    @Override
    public int getUnfinishedSplitCount() {
      return nextNumber < limit ? 1 : 0;
    }

    @Override
    public void close() {}
  }
}
