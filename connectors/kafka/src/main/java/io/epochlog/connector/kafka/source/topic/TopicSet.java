package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Translates between the options and splits of a job and those of each of its topics, which the
 * other classes treat as the job's only one.
 *
 * <p>The first topic has plain keys and the split ids {@code 0, 1, ...}. Any other has the keys
 * {@code KEY.TOPIC} and the ids {@code TOPIC:0, TOPIC:1, ...}.
 */
public record TopicSet(List<String> names) {
  private static final String TOPIC = "topic";
  private static final String TOPICS = "topics";
  private static final String BARRIER = SourceFactory.ORDER_BARRIER_KEY;

  /** Each topic has its own threads and connections on every worker. */
  private static final int MAX_TOPIC_COUNT = 100;

  private static final List<String> TOPIC_KEYS =
      Stream.concat(
              TopicState.RETAINED_KEYS.stream(),
              Stream.of(
                  TopicState.END_OFFSETS, TopicState.STAGE_END_OFFSETS, KafkaOptions.PARTITIONS))
          .toList();

  /** Computes the new options of one topic. */
  public interface TopicResolver {
    ConnectorOptions resolveTopic(String topic, ConnectorOptions options) throws IOException;
  }

  public static TopicSet parse(ConnectorOptions options) {
    String key = options.getList(TOPICS).isEmpty() ? TOPIC : TOPICS;
    List<String> names = options.getList(key);
    if (!options.getList(TOPIC).isEmpty() && key.equals(TOPICS)) {
      throw new InvalidOptionException(TOPICS, "set either topic or topics");
    }
    if (names.isEmpty()) {
      throw options.createMissingKeyError(TOPIC);
    }
    if (names.size() > MAX_TOPIC_COUNT || Set.copyOf(names).size() < names.size()) {
      throw new InvalidOptionException(
          key, "expected at most %d topics, each of them once".formatted(MAX_TOPIC_COUNT));
    }
    return new TopicSet(names);
  }

  /** Throws unless a job with these topics can continue with {@code next}. */
  public void checkUpdate(TopicSet next) {
    // The order of the topics tells a second job which vnodes their splits have.
    if (Collections.indexOfSubList(next.names, names) != 0) {
      throw new InvalidOptionException(
          next.names.size() > 1 ? TOPICS : TOPIC,
          "cannot change, because the job's offsets are in %s; keep that order, list any further topics after those, and use end_offsets to stop reading one"
              .formatted(String.join(", ", names)));
    }
  }

  public ConnectorOptions selectOptions(ConnectorOptions job, String topic) {
    ConnectorOptions selected =
        job.withOption(TOPIC, topic)
            .withOption(KafkaOptions.TOPIC_COUNT, Integer.toString(names.size()));
    for (String key : TOPIC_KEYS) {
      List<String> values = job.getList(key + "." + topic);
      if (!values.isEmpty() || !isFirst(topic)) {
        selected = setValues(selected, key, values);
      }
    }
    return job.getList(BARRIER).isEmpty() ? setValues(selected, BARRIER, List.of()) : selected;
  }

  /** Returns {@code job} with the keys that {@code resolver} gives each topic. */
  public ConnectorOptions resolveOptions(ConnectorOptions job, TopicResolver resolver)
      throws IOException {
    ConnectorOptions merged = job;
    boolean hasBarrier = false;
    for (String topic : names) {
      ConnectorOptions resolved = resolveTopic(job, topic, resolver);
      hasBarrier |= !resolved.getList(BARRIER).isEmpty();
      for (String key : TOPIC_KEYS) {
        merged = setValues(merged, key + "." + topic, List.of());
        merged = setValues(merged, formatKey(key, topic), resolved.getList(key));
      }
    }
    // A barrier follows the end of all splits, so a topic that needs none ends where it is.
    for (String topic : names) {
      if (hasBarrier && merged.getList(formatKey(BARRIER, topic)).isEmpty()) {
        merged = merged.withOption(formatKey(BARRIER, topic), "0");
      }
    }
    return merged;
  }

  public SourceState selectState(SourceState job, String topic) {
    return new SourceState(
        selectOptions(job.options(), topic),
        selectSplits(job.splits(), topic),
        job.active(),
        job.schema(),
        job.drained(),
        selectSplits(job.startSplits(), topic),
        job.requirements(),
        job.vnodePeriod());
  }

  /** Returns the splits of {@code topic}, named by partition. */
  public List<Split> selectSplits(List<Split> splits, String topic) {
    return splits.stream()
        .flatMap(
            split ->
                selectIds(List.of(split.id()), topic).stream()
                    .map(id -> new Split(id, split.vnodes(), split.offset(), split.vnodeOffset())))
        .toList();
  }

  /** Returns the partitions of {@code topic} among a job's split ids. */
  public List<String> selectIds(List<String> splitIds, String topic) {
    return splitIds.stream()
        .filter(id -> id.contains(":") ? id.startsWith(topic + ":") : isFirst(topic))
        .map(id -> id.substring(id.indexOf(':') + 1))
        .toList();
  }

  public String formatSplitId(String topic, String partition) {
    return isFirst(topic) ? partition : topic + ":" + partition;
  }

  private ConnectorOptions resolveTopic(ConnectorOptions job, String topic, TopicResolver resolver)
      throws IOException {
    try {
      return resolver.resolveTopic(topic, selectOptions(job, topic));
    } catch (InvalidOptionException e) {
      throw names.size() == 1
          ? e
          : new InvalidOptionException(e.getKey(), e.getMessage() + " (topic " + topic + ")");
    }
  }

  public String formatKey(String key, String topic) {
    return isFirst(topic) ? key : key + "." + topic;
  }

  private boolean isFirst(String topic) {
    return topic.equals(names.getFirst());
  }

  private static ConnectorOptions setValues(
      ConnectorOptions options, String key, List<String> values) {
    return options.getList(key).equals(values)
        ? options
        : options.withOption(key, values.toArray(String[]::new));
  }
}
