package io.epochlog.benchmarks.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.GeneratorSourceFactory;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What every client process needs to know. A partition owns a range of vnodes; a producer or a
 * consumer owns a range of partitions; a process owns a range of producers and one of consumers.
 *
 * @param startMillis when the first row is due; barrier n is due n seconds later
 * @param tables null for the digest sink
 */
record Workload(
    long startMillis,
    Map<String, String> generatorOptions,
    int vnodeCount,
    int partitionCount,
    int producerCount,
    int consumerCount,
    Map<String, Object> producerSettings,
    Map<String, Object> consumerSettings,
    RecordFormat.Type recordType,
    @Nullable KeyedTables tables)
    implements Serializable {
  static final String TOPIC = "bench";
  static final Duration BARRIER_INTERVAL = Duration.ofSeconds(1);

  static GeneratorSource createSource(Map<String, String> generatorOptions, int vnodeCount) {
    ConnectorOptions options = ConnectorOptions.create("generator", Path.of("."));
    for (Map.Entry<String, String> option : generatorOptions.entrySet()) {
      options = options.withOption(option.getKey(), option.getValue());
    }
    GeneratorSourceFactory factory = new GeneratorSourceFactory();
    return factory.createSource(
        options, factory.getDefaultSchema(options).orElseThrow(), vnodeCount);
  }

  /** Returns the items that owner {@code index} of {@code ownerCount} has. */
  static int[] listOwnedItems(int index, int ownerCount, int itemCount) {
    return IntStream.range(itemCount * index / ownerCount, itemCount * (index + 1) / ownerCount)
        .toArray();
  }

  /** Returns the vnodes of adjacent partitions. */
  VnodeRange getVnodes(int... partitions) {
    VnodeRange all = new VnodeRange(0, vnodeCount);
    return new VnodeRange(
        all.getPart(partitions[0], partitionCount).start(),
        all.getPart(partitions[partitions.length - 1], partitionCount).end());
  }

  RecordFormat createRecordFormat(Schema schema, VnodeRange vnodes) {
    return recordType == RecordFormat.Type.BLOCKS
        ? new BlockRecords(schema, vnodes)
        : new RowRecords(schema);
  }

  long getDueMillis(long barrier) {
    return startMillis + barrier * BARRIER_INTERVAL.toMillis();
  }

  long getLastDueBarrier(long timeMillis) {
    return Math.floorDiv(timeMillis - startMillis, BARRIER_INTERVAL.toMillis());
  }
}
