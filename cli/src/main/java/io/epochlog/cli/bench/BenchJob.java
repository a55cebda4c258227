package io.epochlog.cli.bench;

import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.GeneratorSource;
import org.jspecify.annotations.Nullable;

/**
 * A benchmark's submitted job.
 *
 * @param source generates the rows of each split
 * @param kafka null if the job's source is the generator
 * @param valkey null without an online store
 */
record BenchJob(
    GeneratorSource source,
    @Nullable KafkaInput kafka,
    BenchSink sink,
    @Nullable LocalValkey valkey) {
  static final String NAME = "bench";

  BenchJob withSource(GeneratorSource other) {
    return new BenchJob(other, kafka, sink, valkey);
  }

  int getSplitCount() {
    return source.discoverSplits().size();
  }

  InputRows getRows() {
    return kafka == null ? InputRows.ofGenerator(source.getGenerator()) : kafka.getTopic().rows();
  }
}
