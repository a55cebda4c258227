package io.epochlog.benchmarks.codec;

import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.row.RowBatch;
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

/** Time per row to generate rows, which every end-to-end CPU figure includes. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH injects the parameters and then calls the setup method.
public class GeneratorBenchmark {
  @Param("CARD_EVENT")
  public RowShape shape;

  @Param({"25", "500"})
  public int rowCount;

  private RowGenerator generator;
  private RowBatch rows;
  private long nextSequence;

  /** Builds the generator's tables. */
  @Setup
  public void createGenerator() {
    generator =
        new RowGenerator(GeneratorOptions.createUnlimited(1, shape), ActorBatches.ALL_VNODES.end());
    rows = new RowBatch(generator.getSchema());
  }

  /** Generates the rows of one poll. */
  @Benchmark
  public RowBatch generateRows(RowCounter counter) {
    rows.clear();
    generator.appendRows(rows, 0, nextSequence, rowCount);
    nextSequence += rowCount;
    counter.rows += rowCount;
    return rows;
  }
}
