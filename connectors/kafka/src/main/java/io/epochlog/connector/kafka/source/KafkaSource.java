package io.epochlog.connector.kafka.source;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.CheckpointReadingSource;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.PrefetchingSource;
import io.epochlog.client.connector.SourceMonitor;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.keyorder.TopicKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicSet;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The topics of a job. Each partition is one split. */
final class KafkaSource implements CheckpointReadingSource, PrefetchingSource, SourceMonitor {
  private static final int MAX_MONITOR_THREAD_COUNT = 4;

  private final TopicSet topicSet;
  private final List<TopicSource> topics;
  private final InputCheck inputCheck;
  private final TopicKeys topicKeys;
  private volatile CheckpointReader checkpointReader = CompletableFuture::new;
  private volatile Duration prefixInterval = OrderedPrefixTracker.DEFAULT_INTERVAL;

  KafkaSource(ConnectorOptions options, Schema schema, Set<InputRequirement> requirements) {
    TopicSet parsed = TopicSet.parse(options);

    topicSet = parsed;
    topics =
        parsed.names().stream()
            .map(name -> new TopicSource(parsed.selectOptions(options, name), schema, requirements))
            .toList();
    inputCheck =
        new InputCheck(topics.stream().map(TopicSource::getOptions).toList(), schema, requirements);
    topicKeys = new TopicKeys(inputCheck.topics(), schema);
  }

  @Override
  public List<String> discoverSplits() throws IOException {
    List<String> splitIds = new ArrayList<>();
    for (TopicSource topic : topics) {
      topic
          .discoverPartitions()
          .forEach(id -> splitIds.add(topicSet.formatSplitId(topic.getName(), id)));
    }
    return splitIds;
  }

  @Override
  public void checkInput() throws IOException {
    inputCheck.checkTopics();
  }

  @Override
  public void checkUpdatedInput(ConnectorOptions previous) throws IOException {
    TopicSet previousTopics = TopicSet.parse(previous);
    inputCheck.checkUpdate(
        Maps.toMap(
            previousTopics.names(),
            name -> KafkaOptions.parse(previousTopics.selectOptions(previous, name))));
  }

  @Override
  public boolean checksKeyPlacement() {
    return topics.getFirst().getOptions().keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE;
  }

  @Override
  public void setCheckpointReader(CheckpointReader checkpoints) {
    checkpointReader = checkpoints;
    for (TopicSource topic : topics) {
      topic.setCheckpointReader(
          () ->
              checkpoints
                  .fetchSplits()
                  .thenApply(splits -> topicSet.selectSplits(splits, topic.getName())));
    }
  }

  @Override
  public Set<InputRequirement> findUnprovenRequirements(
      Set<InputRequirement> gained, List<Split> splits) throws IOException {
    Set<InputRequirement> unproven = EnumSet.noneOf(InputRequirement.class);
    for (TopicSource topic : topics) {
      SavedRowsCheck check =
          new SavedRowsCheck(
              topic.getOptions(),
              inputCheck.schema(),
              topicSet.selectSplits(splits, topic.getName()));
      unproven.addAll(check.findUnprovenRequirements(gained));
    }
    return unproven;
  }

  @Override
  public Map<String, List<String>> createRequirementOptions(
      Set<InputRequirement> previous, List<Split> splits) {
    Map<String, List<String>> valuesByKey = new LinkedHashMap<>();
    for (TopicSource topic : topics) {
      if (topic.needsNewClaims(topicSet.selectSplits(splits, topic.getName()))) {
        valuesByKey.put(
            topicSet.formatKey(TopicState.PLACEMENT_GENERATION, topic.getName()),
            List.of(Integer.toString(topic.getOptions().state().placementGeneration() + 1)));
      }
    }
    return valuesByKey;
  }

  /** {@link SavedRowsCheck} covers the partitions of each topic. */
  @Override
  public Optional<String> findSharedKey(List<String> splitIds) throws IOException {
    return topicKeys.findSharedKey();
  }

  @Override
  public void checkAddedSplits(List<String> previousIds, List<String> addedIds) throws IOException {
    for (TopicSource topic : topics) {
      if (topicSet.selectIds(previousIds, topic.getName()).isEmpty()
          && topic.getOptions().keyOrderCheck() != KafkaOptions.KeyOrderCheck.SINK) {
        Optional<String> conflict = topicKeys.findSharedKey();
        if (conflict.isPresent()) {
          throw new InvalidOptionException(
              "topic",
              "topic %1$s may have older records of keys that the job has saved: %2$s; set key_order_check: {%1$s: sink} in the source, and reload any keys that are in two topics once the job has caught up"
                  .formatted(topic.getName(), conflict.get()));
        }
      }
    }
  }

  @Override
  public boolean mayHaveMovedKeys(List<Split> splits) {
    return topics.stream()
        .anyMatch(topic -> topic.mayHaveMovedKeys(topicSet.selectSplits(splits, topic.getName())));
  }

  @Override
  public void prefetchInput(Runnable onFetched) {
    List<Fetcher> fetchers =
        topics.stream().flatMap(topic -> topic.getFetchers().stream()).toList();
    AtomicInteger pendingCount = new AtomicInteger(fetchers.size());
    for (Fetcher fetcher : fetchers) {
      fetcher.prefetchRecords(
          () -> {
            if (pendingCount.decrementAndGet() == 0) {
              onFetched.run();
            }
          });
    }
  }

  @Override
  public void setMemoryAccount(MemoryAccount account) {
    topics.forEach(topic -> topic.setMemoryAccount(account));
  }

  @Override
  public boolean canAddSplits() {
    return topics.stream().anyMatch(TopicSource::canAddPartitions);
  }

  @Override
  public SourceReader createReader(List<Split> splits) {
    List<PartitionReader> partitions = new ArrayList<>();
    for (TopicSource topic : topics) {
      String name = topic.getName();
      partitions.addAll(
          topic.createReaders(
              topicSet.selectSplits(splits, name), id -> topicSet.formatSplitId(name, id)));
    }
    Optional<String> prefixSplitId = findPrefixSplitId();
    for (PartitionReader partition : partitions) {
      if (prefixSplitId.equals(Optional.of(partition.getSplitId()))) {
        partition.setPrefixTracker(
            new OrderedPrefixTracker(
                topicSet, inputCheck.topics(), checkpointReader, prefixInterval));
      }
    }
    return new KafkaSourceReader(partitions);
  }

  @VisibleForTesting
  void setPrefixInterval(Duration interval) {
    prefixInterval = interval;
  }

  /** Returns the split that stores the {@code OrderedPrefix}, if an update may need that. */
  private Optional<String> findPrefixSplitId() {
    return inputCheck.comparesKeysAtBarrier()
        ? inputCheck.topics().stream()
            .filter(topic -> !topic.state().isBounded())
            .findFirst()
            .map(topic -> topicSet.formatSplitId(topic.topic(), "0"))
        : Optional.empty();
  }

  @Override
  public Optional<SourceMonitor> getMonitor() {
    return Optional.of(this);
  }

  @Override
  public void setDeadLetterListener(DeadLetterListener listener) {
    topics.forEach(topic -> topic.getDeadLetterPublisher().setListener(listener));
  }

  @Override
  public List<SplitProgress> handleCheckpoint(List<Split> splits, Consumer<String> warnings) {
    List<SplitProgress> progress = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Math.min(topics.size(), MAX_MONITOR_THREAD_COUNT))) {
      topics.stream()
          .map(
              topic ->
                  CompletableFuture.supplyAsync(
                      () ->
                          topic.handleCheckpoint(
                              topicSet.selectSplits(splits, topic.getName()),
                              id -> topicSet.formatSplitId(topic.getName(), id),
                              warnings),
                      executor))
          .toList()
          .forEach(result -> progress.addAll(result.join()));
    }
    // All topics share the dead-letter topic. Without any lag, Kafka has not answered.
    if (progress.stream().anyMatch(split -> split.lag() != null)) {
      topics.getFirst().getDeadLetterPublisher().findVisibilityWarning().ifPresent(warnings);
    }
    return progress;
  }
}
