package io.epochlog.benchmarks.codec;

import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Time per row to encode and to decode one actor's batch. The setup prints the stored size. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH injects the parameters and then calls the setup method.
public class CodecBenchmark {
  @Param({"CARD_EVENT", "TINY", "FEATURES_1K", "JSON_EVENT", "INCOMPRESSIBLE"})
  public RowShape shape;

  @Param({"100", "2000"})
  public int rowCount;

  /** Also {@code only:ENCODING} or {@code without:ENCODING}. */
  @Param("all")
  public String encodings;

  @Param("false")
  public boolean sorted;

  private ProductCodec codec;
  private List<RowBatch> batches;
  private List<List<ByteBuffer>> encodedBatches;
  private RowBatch decoded;
  private int batchIndex;

  /** Encodes every batch once, checks a round trip, and prints the stored bytes per row. */
  @Setup
  public void createBatches() {
    codec = new ProductCodec(encodings);
    batches = ActorBatches.createBatches(shape, rowCount, sorted);
    encodedBatches = batches.stream().map(codec::encodeRows).toList();
    decoded = new RowBatch(batches.getFirst().getSchema());
    checkRoundTrip(ActorBatches.createBatches(shape, rowCount, true).getFirst());
    long storedBytes =
        encodedBatches.stream().flatMap(List::stream).mapToLong(ByteBuffer::remaining).sum();
    int totalRowCount = batches.stream().mapToInt(RowBatch::getRowCount).sum();
    System.out.printf("stored bytes per row: %.1f%n", (double) storedBytes / totalRowCount);
  }

  private void checkRoundTrip(RowBatch expected) {
    codec.encodeRows(expected).forEach(block -> codec.decodeRows(block, decoded));
    for (int column = 0; column < expected.getSchema().getColumnCount(); column++) {
      for (int row = 0; row < expected.getRowCount(); row++) {
        if (!Objects.deepEquals(
            expected.getColumn(column).getObject(row), decoded.getColumn(column).getObject(row))) {
          throw new IllegalStateException(
              "decoded value differs in row " + row + ", column " + column);
        }
      }
    }
  }

  /** Sorts, encodes and checksums one batch. */
  @Benchmark
  public List<ByteBuffer> encodeBatch(RowCounter counter) {
    RowBatch batch = batches.get(advanceBatchIndex());
    counter.rows += batch.getRowCount();
    return codec.encodeRows(batch);
  }

  /** Verifies and decodes one batch. */
  @Benchmark
  public RowBatch decodeBatch(RowCounter counter) {
    decoded.clear();
    for (ByteBuffer block : encodedBatches.get(advanceBatchIndex())) {
      codec.decodeRows(block, decoded);
    }
    counter.rows += decoded.getRowCount();
    return decoded;
  }

  private int advanceBatchIndex() {
    batchIndex = (batchIndex + 1) % batches.size();
    return batchIndex;
  }
}
