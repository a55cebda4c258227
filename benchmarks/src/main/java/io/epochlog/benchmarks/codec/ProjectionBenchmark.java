package io.epochlog.benchmarks.codec;

import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.block.PartialFrame;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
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

/** Time per row to verify and decode some columns of card events. The setup prints the sizes. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH injects the parameters and then calls the setup method.
public class ProjectionBenchmark {
  /** The card, the timestamp, the merchant and the amount. */
  private static final List<Integer> FEATURE_COLUMN_INDEXES = List.of(0, 3, 4, 6);

  private record FetchedBlock(ByteBuffer bytes, Optional<PartialFrame> partialFrame) {}

  @Param({"100", "2000"})
  public int rowCount;

  @Param({"false", "true"})
  public boolean projected;

  private final BlockDecoder decoder = new BlockDecoder();
  private ColumnSelection columns;
  private List<FetchedBlock> blocks;
  private RowBatch decoded;

  /** Encodes the blocks, and keeps the bytes that a reader would fetch. */
  @Setup
  public void createBlocks() {
    List<RowBatch> batches = ActorBatches.createBatches(RowShape.CARD_EVENT, rowCount, true);
    Schema schema = batches.getFirst().getSchema();
    List<String> names =
        FEATURE_COLUMN_INDEXES.stream().map(schema::getColumn).map(Column::name).toList();
    columns =
        projected
            ? ColumnSelection.selectColumns(schema, names)
            : ColumnSelection.selectAll(schema);
    decoded = new RowBatch(columns.getSchema());
    ProductCodec codec = new ProductCodec("all");
    List<EncodedBlock> encoded =
        batches.stream().map(codec::encodeBlocks).flatMap(List::stream).toList();
    blocks = encoded.stream().map(this::fetchBlock).toList();
    double totalRowCount = batches.stream().mapToInt(RowBatch::getRowCount).sum();
    System.out.printf(
        "bytes per row: %.2f stored, %.2f in the index's layouts, %.2f fetched%n",
        encoded.stream().mapToLong(block -> block.frame().remaining()).sum() / totalRowCount,
        encoded.stream().mapToLong(block -> block.layout().remaining()).sum() / totalRowCount,
        blocks.stream().mapToLong(block -> block.bytes().remaining()).sum() / totalRowCount);
  }

  /** Verifies and decodes every block. */
  @Benchmark
  public RowBatch decodeBlocks(RowCounter counter) {
    for (FetchedBlock block : blocks) {
      decoded.clear();
      if (block.partialFrame().isPresent()) {
        decoder.decodePartialBlock(
            block.bytes(), block.partialFrame().get(), ActorBatches.ALL_VNODES, decoded);
      } else {
        decoder.decodeBlock(block.bytes(), 0, ActorBatches.ALL_VNODES, columns, decoded);
      }
      counter.rows += decoded.getRowCount();
    }
    return decoded;
  }

  private FetchedBlock fetchBlock(EncodedBlock block) {
    ByteBuffer frame = block.frame();
    Optional<PartialFrame> partialFrame =
        PartialFrame.selectSections(block.layout(), frame.remaining(), block.checksum(), columns);
    return new FetchedBlock(
        partialFrame.map(partial -> partial.copyExtents(frame, 0)).orElse(frame), partialFrame);
  }
}
