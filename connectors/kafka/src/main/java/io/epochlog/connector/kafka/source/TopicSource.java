package io.epochlog.connector.kafka.source;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.connector.kafka.source.deadletter.DeadLetterBackupWriter;
import io.epochlog.connector.kafka.source.deadletter.DeadLetterFactory;
import io.epochlog.connector.kafka.source.deadletter.DeadLetterPublisher;
import io.epochlog.connector.kafka.source.deadletter.PartitionBackups;
import io.epochlog.connector.kafka.source.deadletter.PendingDeadLetters;
import io.epochlog.connector.kafka.source.deadletter.PublishedOffsets;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.gap.RecordKeyCheck;
import io.epochlog.connector.kafka.source.keyorder.CheckpointedClaims;
import io.epochlog.connector.kafka.source.keyorder.PlacementCheck;
import io.epochlog.connector.kafka.source.keyorder.PlacementMatcher;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One topic on one worker, whose splits are named by partition. All readers share a few fetchers,
 * so connections and memory do not grow with the partitions or the actors. Thread-safe.
 */
final class TopicSource {
  private final KafkaOptions options;
  private final TopicGuard guard;
  private final boolean isBelowSinkCheckLevel;
  private final Schema schema;
  private final List<Fetcher> fetchers;
  private final PublishedOffsets publishedOffsets;
  private final DeadLetterPublisher deadLetters;
  private final LagMeter lagMeter;
  private final CheckpointedClaims claims;
  private final LaterEventSearch laterEvents;
  private final DeadLetterBackupWriter backupWriter;

  TopicSource(ConnectorOptions selected, Schema schema, Set<InputRequirement> requirements) {
    this.schema = schema;
    options = KafkaOptions.parse(selected);
    options.format().checkJob(schema, requirements);
    guard = new TopicGuard(options, requirements, schema);
    isBelowSinkCheckLevel = !selected.getFeatureLevel().isAtLeast(FeatureLevel.V0_4);
    fetchers = Stream.generate(() -> new Fetcher(guard)).limit(options.consumerCount()).toList();
    publishedOffsets = new PublishedOffsets(options);
    deadLetters = new DeadLetterPublisher(limitFetches(selected, 1 << 20), schema);
    claims = new CheckpointedClaims(options);
    laterEvents =
        new LaterEventSearch(KafkaOptions.parse(limitFetches(selected, 512 << 10)), schema);
    backupWriter = new DeadLetterBackupWriter(options);
    lagMeter = new LagMeter(KafkaOptions.parse(limitFetches(selected, 16 << 10)));
  }

  static List<String> listSplitIds(int partitionCount) {
    return IntStream.range(0, partitionCount).mapToObj(Integer::toString).toList();
  }

  String getName() {
    return options.topic();
  }

  KafkaOptions getOptions() {
    return options;
  }

  DeadLetterPublisher getDeadLetterPublisher() {
    return deadLetters;
  }

  List<String> discoverPartitions() throws IOException {
    return listSplitIds(
        options.state().isBounded()
            ? options.state().endOffsets().size()
            : TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount));
  }

  /** Returns whether the placement check would fail for records that were saved without it. */
  boolean needsNewClaims(List<Split> splits) {
    return guard.enforcesPlacement() && PlacementClaim.intersectRules(options, splits).isEmpty();
  }

  /**
   * Under the placement check each partition increase has an order barrier. Otherwise the claims
   * must have restarted at the last one, whose epoch the job has recorded.
   */
  boolean mayHaveMovedKeys(List<Split> splits) {
    boolean hasGrown =
        (!options.hasSubmittedPartitions()
                && options.state().claimedPartitionCount() != options.getPartitionCount())
            || splits.size() > options.getPartitionCount();
    return !options.format().hasKeyColumnFrom(schema, "$partition")
        && ((hasGrown && !guard.enforcesPlacement())
            || PlacementClaim.intersectRules(options, splits).isEmpty());
  }

  void setCheckpointReader(CheckpointReader checkpoints) {
    claims.setCheckpointReader(checkpoints);
  }

  boolean canAddPartitions() {
    return !options.state().isBounded() && !guard.endsAtBarrier();
  }

  List<Fetcher> getFetchers() {
    return fetchers;
  }

  void setMemoryAccount(MemoryAccount account) {
    fetchers.forEach(fetcher -> fetcher.setMemoryAccount(account));
  }

  List<PartitionReader> createReaders(List<Split> splits, UnaryOperator<String> jobSplitIds) {
    RecordHandler handler = new RecordHandler(schema, options);
    Supplier<DeadLetterFactory> letterFactory =
        Suppliers.memoize(() -> new DeadLetterFactory(options, schema));
    boolean checksRecordKeys =
        guard.requirements().contains(InputRequirement.LATEST_RECORD_PER_KEY)
            && options.tombstones() == KafkaOptions.Tombstones.DELETE
            && !options.format().hasChangeEvents()
            && !options.format().takesKeyFromRecordKey(schema);
    RecordKeyCheck recordKeys = checksRecordKeys ? new RecordKeyCheck(schema, options) : null;
    // With rotated vnodes, the order in which a reader appends a key's rows reaches no sink.
    List<Long> formerEnds =
        splits.stream().allMatch(split -> split.vnodeOffset() == 0)
            ? options.state().formerEndOffsets()
            : List.of();
    PlacementMatcher matcher = new PlacementMatcher(schema, options, formerEnds);
    List<PartitionReader> readers =
        splits.stream()
            .map(
                split ->
                    new PartitionReader(
                        guard,
                        split,
                        jobSplitIds.apply(split.id()),
                        fetchers.get(Integer.parseInt(split.id()) % fetchers.size()),
                        handler,
                        new PendingDeadLetters(
                            options,
                            split,
                            publishedOffsets,
                            new PartitionBackups(
                                options,
                                Integer.parseInt(split.id()),
                                backupWriter,
                                letterFactory)),
                        laterEvents,
                        options.canMoveKeys(schema) ? createPlacementCheck(split, matcher) : null,
                        recordKeys))
            .toList();
    Map<Integer, PartitionReader> readersByPartition =
        Maps.uniqueIndex(readers, PartitionReader::getPartition);
    for (PartitionReader reader : readers) {
      if (!formerEnds.isEmpty() && reader.getPartition() >= formerEnds.size()) {
        int former = reader.getPartition() % formerEnds.size();
        PartitionReader predecessor = Objects.requireNonNull(readersByPartition.get(former));
        reader.setStartCondition(() -> predecessor.hasReached(formerEnds.get(former)));
      }
    }
    return readers;
  }

  private PlacementCheck createPlacementCheck(Split split, PlacementMatcher matcher) {
    PlacementClaim claim = PlacementClaim.getClaim(options, split);
    // Below level 0.4 the cluster can go back to release 0.3.0, whose sinks check nothing. So the
    // source keeps that release's check of the partitioner, unless it has found none.
    boolean continuesFormerCheck =
        isBelowSinkCheckLevel
            && guard.requirements().contains(InputRequirement.KEY_ORDER)
            && (claim.rules().equals(PlacementRules.ALL)
                ? !claim.isPartial()
                : claim.rules().partitionerMask() != 0);
    return new PlacementCheck(
        claim, matcher, claims, guard.enforcesPlacement() || continuesFormerCheck);
  }

  /**
   * Measures and publishes the checkpointed {@code splits}. No step depends on another's success.
   */
  List<SplitProgress> handleCheckpoint(
      List<Split> splits, UnaryOperator<String> jobSplitIds, Consumer<String> warnings) {
    List<Long> offsets =
        options.state().getPositions(splits, splits.size()).stream()
            .map(PartitionPosition::offset)
            .toList();
    // A topic that is read to its end may be deleted.
    boolean isFinished =
        IntStream.range(0, offsets.size())
            .allMatch(
                partition -> offsets.get(partition) >= options.state().getEndOffset(partition));

    List<SplitProgress.Lag> lags = new ArrayList<>();
    try {
      lags.addAll(
          isFinished
              ? Collections.nCopies(offsets.size(), LagMeter.NO_LAG)
              : lagMeter.measureLags(offsets, warnings));
    } catch (IOException e) {
      warnings.accept("the lag is unknown: " + e.getMessage());
    }
    try {
      deadLetters.publishLetters(splits);
    } catch (IOException e) {
      warnings.accept(
          "dead letters wait for topic %s: %s"
              .formatted(options.deadLetters().topic(), e.getMessage()));
    }
    try {
      if (!options.consumerGroup().isEmpty()) {
        TopicAdmin.commitOffsets(options, offsets);
      }
    } catch (IOException e) {
      warnings.accept(
          "consumer_group %s, which must have no members, is not updated: %s"
              .formatted(options.consumerGroup(), e.getMessage()));
    }
    return IntStream.range(0, offsets.size())
        .mapToObj(
            partition ->
                new SplitProgress(
                    jobSplitIds.apply(Integer.toString(partition)),
                    getName() + ":" + partition,
                    offsets.get(partition),
                    lags.isEmpty() ? null : lags.get(partition)))
        .toList();
  }

  /** The monitors of all jobs share the small pool of {@code TopicScan}. */
  private static ConnectorOptions limitFetches(ConnectorOptions options, int bytesPerPartition) {
    return options
        .withOption("buffer_size", "1MiB")
        .withOption("properties.fetch.max.bytes", "524288")
        .withOption("properties.max.partition.fetch.bytes", Integer.toString(bytesPerPartition));
  }
}
