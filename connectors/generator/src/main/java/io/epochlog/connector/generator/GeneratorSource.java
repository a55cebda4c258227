package io.epochlog.connector.generator;

import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;

/** Generated rows, with one split per vnode. A checker gets the expected rows and times from it. */
public final class GeneratorSource implements Source {
  private final RowGenerator generator;
  private final OfferSchedule schedule;
  private final InstantSource clock;

  /** Creates a source whose readers follow the schedule by {@code clock}. */
  public GeneratorSource(
      GeneratorOptions options, Schema schema, int vnodeCount, InstantSource clock) {
    this.clock = clock;
    generator = new RowGenerator(options, schema, vnodeCount);
    schedule = new OfferSchedule(options, generator.getKeySpace());
  }

  public RowGenerator getGenerator() {
    return generator;
  }

  public OfferSchedule getSchedule() {
    return schedule;
  }

  @Override
  public List<String> discoverSplits() {
    return IntStream.range(0, generator.getKeySpace().getVnodeCount())
        .mapToObj(Integer::toString)
        .toList();
  }

  @Override
  public boolean isPartitionedByKey() {
    return generator.isPartitionedByKey();
  }

  @Override
  public boolean checksKeyPlacement() {
    return isPartitionedByKey();
  }

  @Override
  public boolean isSelfPaced() {
    return true;
  }

  @Override
  public SourceReader createReader(List<Split> splits) {
    return new GeneratorReader(generator, schedule, clock, splits);
  }
}
