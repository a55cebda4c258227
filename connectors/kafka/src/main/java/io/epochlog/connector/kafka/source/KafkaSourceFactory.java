package io.epochlog.connector.kafka.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.connector.format.RecordFormat;
import io.epochlog.connector.kafka.source.deadletter.DeadLetterPublisher;
import io.epochlog.connector.kafka.source.gap.BaselineMeter;
import io.epochlog.connector.kafka.source.keyorder.OvertakenKeys;
import io.epochlog.connector.kafka.source.topic.DeadLetterOptions;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OrderedPrefix;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.SkippedRecords;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.connector.kafka.source.topic.TopicSet;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** Creates sources of type {@code kafka}. */
public final class KafkaSourceFactory implements SourceFactory {
  @Override
  public String getType() {
    return "kafka";
  }

  @Override
  public boolean canRetractWholeRows() {
    return false;
  }

  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options) throws IOException {
    return TopicSet.parse(options)
        .resolveOptions(
            DeadLetterOptions.resolveId(
                resolveCorrectionsDirectory(RecordFormat.enableKeyPayloads(options))
                    .withOption(DeadLetterOptions.ID)),
            (_, topic) -> resolveTopic(topic));
  }

  /** Also chooses the check of key order, even if only a later sink may need it. */
  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options, Schema schema)
      throws IOException {
    return TopicSet.parse(options)
        .resolveOptions(
            resolveOptions(options), (_, topic) -> KeyOrderResolver.resolveOptions(topic, schema));
  }

  /** Fixes the topic's id and the start and end offsets, so that no restart can change them. */
  private static ConnectorOptions resolveTopic(ConnectorOptions options) throws IOException {
    KafkaOptions parsed = KafkaOptions.parse(options);
    parsed.client().rejectEmbeddedSecrets();
    return TopicAdmin.runQuery(
        parsed,
        admin -> {
          TopicDescription topic = admin.describeTopic();
          TopicGuard.checkTopicId(parsed, topic.topicId());
          int partitionCount = topic.partitions().size();
          checkDeclaredPartitions(parsed, partitionCount);
          checkOffsets(options, "start", parsed.state().startOffsets(), partitionCount);
          checkOffsets(options, "end", parsed.state().endOffsets(), partitionCount);
          List<Long> startOffsets =
              parsed.state().startOffsets().isEmpty()
                  ? admin.fetchStartOffsets(partitionCount)
                  : parsed.state().startOffsets();
          checkRange(parsed, startOffsets);
          ConnectorOptions resolved =
              options
                  .withOption(TopicState.TOPIC_ID, topic.topicId().toString())
                  .withOption(TopicState.START_OFFSETS, TopicState.formatNumbers(startOffsets))
                  .withOption(
                      TopicState.START_EPOCHS,
                      TopicState.formatNumbers(admin.fetchLeaderEpochs(startOffsets)));
          if (parsed.end() == KafkaOptions.End.LATEST) {
            List<Long> offsets = admin.fetchOffsets(partitionCount, OffsetSpec.latest());
            resolved =
                resolved.withOption(TopicState.END_OFFSETS, TopicState.formatNumbers(offsets));
          }
          return BaselineMeter.measureTopic(resolved, admin);
        });
  }

  @Override
  public SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested)
      throws IOException {
    TopicSet storedTopics = TopicSet.parse(current.options());
    TopicSet topics = TopicSet.parse(requested);
    storedTopics.checkUpdate(topics);
    Map<String, SourceUpdate> updates = new LinkedHashMap<>();
    ConnectorOptions merged =
        topics.resolveOptions(
            keepSharedOptions(current.options(), requested),
            (topic, options) -> {
              SourceUpdate update =
                  storedTopics.names().contains(topic)
                      ? new UpdateResolver(topics.selectState(current, topic), options)
                          .resolveUpdate()
                      : addTopic(options);
              updates.put(topic, update);
              return update.options();
            });
    boolean hasBarrier = updates.values().stream().anyMatch(SourceUpdate::orderBarrier);
    for (String topic : storedTopics.names()) {
      // One topic's barrier would hide the moved keys of another that was behind at its increase.
      SourceUpdate update = Objects.requireNonNull(updates.get(topic));
      hasBarrier &=
          update.orderBarrier()
              || KafkaOptions.parse(update.options()).getPartitionCount()
                  <= KafkaOptions.parse(topics.selectOptions(current.options(), topic))
                      .getPartitionCount();
    }
    if (hasBarrier) {
      merged = storeBarrierOffsets(current, merged);
    }
    List<String> splitIds = new ArrayList<>();
    updates.forEach(
        (topic, update) ->
            update.addedSplitIds().forEach(id -> splitIds.add(topics.formatSplitId(topic, id))));
    return new SourceUpdate(
        merged,
        splitIds,
        hasBarrier,
        updates.values().stream().anyMatch(SourceUpdate::dependsOnOffsets),
        updates.values().stream().anyMatch(SourceUpdate::hasMovedKeys));
  }

  /**
   * Each of {@code records} is {@code TOPIC:PARTITION:OFFSET} or {@code
   * TOPIC:PARTITION:FIRST-LAST}.
   */
  @Override
  public ConnectorOptions skipRecords(SourceState current, List<String> records)
      throws IOException {
    TopicSet topics = TopicSet.parse(current.options());
    ListMultimap<String, String> rangesByTopic = ArrayListMultimap.create();
    for (String record : records) {
      List<String> parts = Splitter.on(':').limit(2).splitToList(record);
      if (parts.size() < 2 || !topics.names().contains(parts.getFirst())) {
        throw new InvalidOptionException(
            SkippedRecords.KEY,
            "expected TOPIC:PARTITION:OFFSET with a topic among %s, but got \"%s\""
                .formatted(topics.names(), record));
      }
      rangesByTopic.put(parts.getFirst(), parts.getLast());
    }
    return topics.resolveOptions(
        current.options(),
        (topic, options) ->
            rangesByTopic.containsKey(topic)
                ? SkippedRecords.addRanges(
                    topics.selectState(current, topic), rangesByTopic.get(topic))
                : options);
  }

  @Override
  public void writePendingOutput(SourceState saved) throws IOException {
    if (DeadLetterOptions.parse(saved.options()).id().isEmpty()) {
      return;
    }
    TopicSet topics = TopicSet.parse(saved.options());
    for (String topic : topics.names()) {
      SourceState state = topics.selectState(saved, topic);
      new DeadLetterPublisher(state.options(), saved.schema()).publishAllLetters(state.splits());
    }
  }

  @Override
  public Optional<String> findReplayedInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) {
    return findOffset(other, options, splitIds, InputOverlap::findReplayedOffset);
  }

  @Override
  public Optional<String> findOlderInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) {
    return findOffset(other, options, splitIds, InputOverlap::findOlderOffset);
  }

  @Override
  public Optional<String> describeBackfillOptions(SourceState other, ConnectorOptions options) {
    List<InputOverlap> overlaps = listOverlaps(other, options);
    if (overlaps.isEmpty()) {
      return Optional.empty();
    }
    String ends =
        formatOffsets(TopicState.END_OFFSETS, overlaps, InputOverlap::getBackfillEndOffsets);
    // Each submission resolves start: latest again, to offsets after those of the other job.
    return Optional.of(
        overlaps.getFirst().next().startsAtLatest()
            ? "%s, and %s in place of start"
                .formatted(
                    ends,
                    formatOffsets(
                        TopicState.START_OFFSETS, overlaps, InputOverlap::getJobStartOffsets))
            : ends);
  }

  @Override
  public Set<String> identifyUnboundedInputs(ConnectorOptions options) {
    TopicSet topics = TopicSet.parse(options);
    return topics.names().stream()
        .map(name -> KafkaOptions.parse(topics.selectOptions(options, name)))
        .filter(topic -> !topic.state().isBounded())
        .flatMap(topic -> topic.client().identifyTopic(topic.topic()).stream())
        .collect(Collectors.toSet());
  }

  @Override
  public boolean hasStableKeyPlacement() {
    return true;
  }

  @Override
  public Optional<String> findReorderedInput(ConnectorOptions other, ConnectorOptions options) {
    List<String> otherNames = TopicSet.parse(other).names();
    List<String> names = TopicSet.parse(options).names();
    return names.stream()
        .filter(
            name -> otherNames.contains(name) && otherNames.indexOf(name) != names.indexOf(name))
        .findFirst()
        .map(name -> "topic %s (its topics: %s)".formatted(name, String.join(", ", otherNames)));
  }

  /** Records the range of saved records whose order a new barrier could hide. */
  private static ConnectorOptions storeBarrierOffsets(SourceState current, ConnectorOptions updated)
      throws IOException {
    TopicSet topics = TopicSet.parse(updated);
    List<String> storedNames = TopicSet.parse(current.options()).names();
    List<KafkaOptions> storedTopics =
        storedNames.stream()
            .map(name -> KafkaOptions.parse(topics.selectOptions(updated, name)))
            .toList();
    // A topic that has got an end keeps an earlier prefix, and a later topic has the newest.
    Optional<OrderedPrefix> prefix =
        storedNames.reversed().stream()
            .flatMap(name -> topics.selectSplits(current.splits(), name).stream())
            .map(split -> new PartitionHistory(split.offset()).getOrderedPrefix())
            .filter(stored -> stored != null && stored.isValidFor(storedTopics))
            .findFirst();
    return topics.resolveOptions(
        updated,
        (topic, options) -> {
          int index = storedNames.indexOf(topic);
          return index < 0
              ? options
              : UpdateResolver.storeUncomparedEnds(topics.selectState(current, topic), options)
                  .withOption(
                      TopicState.ORDERED_OFFSETS,
                      TopicState.formatNumbers(
                          prefix.map(found -> found.offsetsByTopic().get(index)).orElse(List.of())))
                  .withOption(
                      TopicState.DEFERRED_END_OFFSETS,
                      TopicState.formatNumbers(fetchDeferredEnds(KafkaOptions.parse(options))));
        });
  }

  /**
   * Returns the high watermarks if the job has several topics, and records follow this one's end.
   */
  private static List<Long> fetchDeferredEnds(KafkaOptions topic) throws IOException {
    if (topic.topicCount() == 1 || !topic.state().isBounded()) {
      return List.of();
    }
    List<Long> watermarks = OvertakenKeys.fetchHighWatermarks(topic);
    return topic.state().limitToEnds(watermarks).equals(watermarks) ? List.of() : watermarks;
  }

  private static SourceUpdate addTopic(ConnectorOptions options) throws IOException {
    ConnectorOptions resolved = resolveTopic(options);
    return new SourceUpdate(
        resolved, TopicSource.listSplitIds(TopicState.parse(resolved).startOffsets().size()));
  }

  /** The generated corrections directory stays where it is, even if the job file has moved. */
  private static ConnectorOptions keepSharedOptions(
      ConnectorOptions stored, ConnectorOptions requested) {
    String key = KafkaOptions.CORRECTIONS_DIRECTORY;
    ConnectorOptions kept = requested.withDefaults(stored, List.of(key, DeadLetterOptions.ID));
    Path directory = KafkaOptions.parseCorrectionsDirectory(stored);
    if (requested.findString(key).isEmpty()
        && !KafkaOptions.parseCorrectionsDirectory(kept).equals(directory)) {
      kept = kept.withOption(key, directory.toString());
    }
    return DeadLetterOptions.resolveId(RecordFormat.keepKeyPayloads(stored, kept));
  }

  /** Returns a comparison for each topic that both jobs read. */
  private static List<InputOverlap> listOverlaps(SourceState other, ConnectorOptions options) {
    TopicSet otherTopics = TopicSet.parse(other.options());
    TopicSet topics = TopicSet.parse(options);
    return topics.names().stream()
        .filter(otherTopics.names()::contains)
        .map(
            topic -> {
              SourceState state = otherTopics.selectState(other, topic);
              return new InputOverlap(
                  state,
                  KafkaOptions.parse(state.options()),
                  KafkaOptions.parse(topics.selectOptions(options, topic)));
            })
        .filter(
            overlap ->
                overlap.previous().state().topicId().equals(overlap.next().state().topicId()))
        .toList();
  }

  private static Optional<String> findOffset(
      SourceState other,
      ConnectorOptions options,
      List<String> splitIds,
      BiFunction<InputOverlap, List<Integer>, Optional<String>> offsetFinder) {
    TopicSet topics = TopicSet.parse(options);
    return listOverlaps(other, options).stream()
        .flatMap(
            overlap ->
                offsetFinder
                    .apply(
                        overlap,
                        topics.selectIds(splitIds, overlap.next().topic()).stream()
                            .map(Integer::valueOf)
                            .toList())
                    .stream())
        .findFirst();
  }

  private static String formatOffsets(
      String key, List<InputOverlap> overlaps, Function<InputOverlap, List<Long>> offsetGetter) {
    return overlaps.getFirst().next().topicCount() == 1
        ? key + ": " + offsetGetter.apply(overlaps.getFirst())
        : overlaps.stream()
            .map(overlap -> overlap.next().topic() + ": " + offsetGetter.apply(overlap))
            .collect(Collectors.joining(", ", key + ": {", "}"));
  }

  /** A job whose start has passed its end would succeed without the records that it was to load. */
  private static void checkRange(KafkaOptions options, List<Long> startOffsets) {
    List<Long> endOffsets = options.state().endOffsets();
    List<Long> lengths =
        Streams.zip(startOffsets.stream(), endOffsets.stream(), (start, end) -> end - start)
            .toList();
    boolean isEmpty = !lengths.isEmpty() && Collections.max(lengths) <= 0;
    boolean isInverted = !lengths.isEmpty() && Collections.min(lengths) < 0;
    if (options.startsAtLatest() ? isEmpty || isInverted : isEmpty && isInverted) {
      throw new InvalidOptionException(
          TopicState.END_OFFSETS,
          "expected offsets after those at which the job starts, which are %s, but got %s; set an earlier start, or start_offsets"
              .formatted(startOffsets, endOffsets));
    }
  }

  /**
   * By default each submission has its own directory. In a shared one, a file that was written for
   * another job would skip or replace this job's record.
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
    return createSource(options, schema, vnodeCount, Set.of(InputRequirement.EVERY_RECORD));
  }

  @Override
  public Source createSource(
      ConnectorOptions options, Schema schema, int vnodeCount, Set<InputRequirement> requirements) {
    return new KafkaSource(options, schema, requirements);
  }

  static void checkDeclaredPartitions(KafkaOptions options, int partitionCount) {
    if (options.declaredPartitionCount() > 0
        && options.declaredPartitionCount() != partitionCount) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "expected %d, the topic's partition count, but got %d"
              .formatted(partitionCount, options.declaredPartitionCount()));
    }
  }

  static void checkOffsets(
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
}
