package io.epochlog.system.faults;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The source type {@code chained}, whose replay differs from its first attempt.
 *
 * <p>Each reader draws a random attempt id. A row's digest covers that id and the digest of the
 * vnode's previous row, and a split's offset holds the last digest. The rows of a vnode therefore
 * form an unbroken chain only if they are exactly the rows that the checkpointed offsets follow.
 */
public final class ChainedSourceFactory implements SourceFactory {
  static final String TYPE = "chained";

  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("split", ColumnType.parse("int32")),
              new Column("split_index", ColumnType.parse("int64")),
              new Column("attempt", ColumnType.parse("int64")),
              new Column("digest", ColumnType.parse("int64")),
              new Column("payload", ColumnType.parse("string"))),
          List.of("split"));
  private static final double ZIPF_EXPONENT = 0.6;

  static long computeDigest(long previousDigest, long attempt, int vnode) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(previousDigest)
        .putLong(attempt)
        .putInt(vnode)
        .hash()
        .asLong();
  }

  static String computePayload(long digest) {
    return Long.toHexString(digest * 0x9E3779B97F4A7C15L).repeat((int) (digest & 3));
  }

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public Optional<Schema> getDefaultSchema(ConnectorOptions options) {
    return Optional.of(SCHEMA);
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    double[] weights =
        IntStream.rangeClosed(1, vnodeCount)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    double scale = options.getLong("rows_per_second", 1_000) / Arrays.stream(weights).sum();
    return new ChainedSource(Arrays.stream(weights).map(weight -> weight * scale).toArray());
  }

  private static final class ChainedSource implements Source {
    private final double[] rowsPerSecondByVnode;

    ChainedSource(double[] rowsPerSecondByVnode) {
      this.rowsPerSecondByVnode = rowsPerSecondByVnode;
    }

    @Override
    public boolean isPartitionedByKey() {
      return true;
    }

    @Override
    public List<String> discoverSplits() {
      return IntStream.range(0, rowsPerSecondByVnode.length).mapToObj(Integer::toString).toList();
    }

    @Override
    public boolean isSelfPaced() {
      return true;
    }

    @Override
    public SourceReader createReader(List<Split> splits) {
      return new ChainedReader(
          splits.stream()
              .map(split -> new Chain(split, rowsPerSecondByVnode[split.vnodes().start()]))
              .toList());
    }
  }

  private static final class Chain {
    private final Split split;
    private final double rowsPerSecond;
    private final long firstIndex;
    private long nextIndex;
    private long digest;

    Chain(Split split, double rowsPerSecond) {
      this.split = split;
      this.rowsPerSecond = rowsPerSecond;
      if (!split.offset().isEmpty()) {
        ByteBuffer offset = split.offset().asReadOnlyByteBuffer();
        nextIndex = offset.getLong();
        digest = offset.getLong();
      }
      firstIndex = nextIndex;
    }

    /** The first row is due at once, so that every attempt extends every chain. */
    boolean isRowDue(double elapsedSeconds) {
      return nextIndex - firstIndex <= elapsedSeconds * rowsPerSecond;
    }

    void appendRow(RowBatch output, long attempt) {
      int vnode = split.vnodes().start();
      digest = computeDigest(digest, attempt, vnode);
      output
          .beginRow()
          .setLong(0, vnode)
          .setLong(1, nextIndex++)
          .setLong(2, attempt)
          .setLong(3, digest)
          .setString(4, computePayload(digest))
          .endRow(Operation.INSERT, vnode);
    }

    ByteString encodeOffset() {
      return ByteString.copyFrom(
          ByteBuffer.allocate(2 * Long.BYTES).putLong(nextIndex).putLong(digest).array());
    }
  }

  /** Paces by the monotonic clock, so that a jump of the wall clock does not change the load. */
  private static final class ChainedReader implements SourceReader {
    private final long attempt = ThreadLocalRandom.current().nextLong();
    private final long startNanos = System.nanoTime();
    private final List<Chain> chains;

    ChainedReader(List<Chain> chains) {
      this.chains = chains;
    }

    @Override
    public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      long remainingCount = Math.min(maxRowCount, 1 + maxBytes / 64);
      for (Chain chain : chains) {
        for (; remainingCount > 0 && chain.isRowDue(elapsedSeconds); remainingCount--) {
          chain.appendRow(output, attempt);
        }
      }
    }

    @Override
    public Map<String, ByteString> getOffsets() {
      return chains.stream()
          .collect(Collectors.toMap(chain -> chain.split.id(), Chain::encodeOffset));
    }

    @Override
    public int getUnfinishedSplitCount() {
      return chains.size();
    }

    @Override
    public void close() {}
  }
}
