package io.epochlog.connector.kafka;

import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One topic, whose splits are named by partition number. All readers share a few fetchers, so
 * connections and memory do not grow with the partitions or the actors.
 */
final class KafkaSource implements Source {
  private final KafkaOptions options;
  private final Schema schema;
  private final List<Fetcher> fetchers;

  KafkaSource(KafkaOptions options, Schema schema) {
    this.options = options;
    this.schema = schema;
    fetchers = Stream.generate(() -> new Fetcher(options)).limit(options.consumerCount()).toList();
  }

  @Override
  public List<String> discoverSplits() throws IOException {
    int partitionCount =
        options.isBounded()
            ? options.endOffsets().size()
            : TopicAdmin.runQuery(options, admin -> admin.describeTopic().partitions().size());
    return IntStream.range(0, partitionCount).mapToObj(Integer::toString).toList();
  }

  @Override
  public boolean canAddSplits() {
    return !options.isBounded();
  }

  @Override
  public SourceReader createReader(List<Split> splits) {
    RecordConverter converter = new RecordConverter(schema, options);
    List<PartitionReader> partitions = new ArrayList<>();
    for (Split split : splits) {
      int partition = Integer.parseInt(split.id());
      partitions.add(
          new PartitionReader(
              options, split, partition, fetchers.get(partition % fetchers.size()), converter));
    }
    return new KafkaSourceReader(partitions);
  }
}
