package io.epochlog.connector.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** Creates sources of type {@code kafka}. */
public final class KafkaSourceFactory implements SourceFactory {
  @Override
  public String getType() {
    return "kafka";
  }

  /** Fixes the topic's id and the start and end offsets, so that no restart can change them. */
  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options) throws IOException {
    KafkaOptions parsed = KafkaOptions.parse(options);
    return TopicAdmin.runQuery(
        parsed,
        admin -> {
          TopicDescription topic = admin.describeTopic();
          int partitionCount = topic.partitions().size();
          checkOffsets(options, "start", parsed.startOffsets(), partitionCount);
          checkOffsets(options, "end", parsed.endOffsets(), partitionCount);
          List<Long> startOffsets =
              parsed.startOffsets().isEmpty()
                  ? admin.fetchOffsets(partitionCount, parsed.start())
                  : parsed.startOffsets();
          ConnectorOptions resolved =
              options
                  .withOption(KafkaOptions.TOPIC_ID, topic.topicId().toString())
                  .withOption(KafkaOptions.START_OFFSETS, formatNumbers(startOffsets))
                  .withOption(
                      KafkaOptions.START_EPOCHS,
                      formatNumbers(admin.fetchLeaderEpochs(startOffsets)));
          if (parsed.end() == KafkaOptions.End.LATEST) {
            List<Long> offsets = admin.fetchOffsets(partitionCount, OffsetSpec.latest());
            resolved = resolved.withOption(KafkaOptions.END_OFFSETS, formatNumbers(offsets));
          }
          return resolveCorrectionsDirectory(resolved);
        });
  }

  /**
   * By default each submission has its own directory. In a shared one, a file that was written for
   * another job, or for an earlier topic of this name, would skip or replace this job's record.
   */
  private static ConnectorOptions resolveCorrectionsDirectory(ConnectorOptions options) {
    return options.findString(KafkaOptions.CORRECTIONS_DIRECTORY).isPresent()
        ? options
        : options.withOption(
            KafkaOptions.CORRECTIONS_DIRECTORY,
            KafkaOptions.DEFAULT_CORRECTIONS_ROOT + "/" + UUID.randomUUID());
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return new KafkaSource(KafkaOptions.parse(options), schema);
  }

  private static void checkOffsets(
      ConnectorOptions options, String positionKey, List<Long> offsets, int partitionCount) {
    String key = positionKey + "_offsets";
    if (!offsets.isEmpty() && options.findString(positionKey).isPresent()) {
      throw new InvalidOptionException(key, "set either " + positionKey + " or " + key);
    }
    if (!offsets.isEmpty() && offsets.size() != partitionCount) {
      throw new InvalidOptionException(
          key,
          "expected %d offsets, one for each partition, but got %d"
              .formatted(partitionCount, offsets.size()));
    }
  }

  private static String[] formatNumbers(List<? extends Number> numbers) {
    return numbers.stream().map(String::valueOf).toArray(String[]::new);
  }
}
