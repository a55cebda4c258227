package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OrderedPrefix;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.TopicSet;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A submitted source with its saved offsets, which can be paused and updated like a job's. */
final class SourceJob implements AutoCloseable {
  static final Schema SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("v", ColumnType.INT64)),
          List.of("id"));

  private final KafkaSourceFactory factory = new KafkaSourceFactory();
  private Set<InputRequirement> requirements;
  private final Map<String, ByteString> offsets = new LinkedHashMap<>();
  private ConnectorOptions stored;
  private @Nullable SourceDriver driver;
  private @Nullable KafkaSource runningSource;
  private int requiredProposalCount;
  private int vnodePeriod;
  private Duration prefixInterval = OrderedPrefixTracker.DEFAULT_INTERVAL;
  private volatile List<Split> checkpoint = List.of();

  SourceJob(ConnectorOptions resolved, InputRequirement... requirements) throws IOException {
    this.requirements = Set.of(requirements);
    stored = resolved;
    Source source = createSource();
    source.checkInput();
    source.discoverSplits().forEach(id -> offsets.put(id, ByteString.EMPTY));
  }

  static String formatRow(long id, long version) {
    return "{\"id\": %d, \"v\": %d}".formatted(id, version);
  }

  KafkaSource createSource() {
    KafkaSource source = new KafkaSource(stored, SCHEMA, requirements);
    source.setCheckpointReader(() -> CompletableFuture.completedFuture(checkpoint));
    source.setPrefixInterval(prefixInterval);
    return source;
  }

  /** Returns the source of the last driver. */
  KafkaSource getSource() {
    return Objects.requireNonNull(runningSource);
  }

  /** Starts a new source at the saved offsets. */
  SourceDriver resumeJob() {
    close();
    return startDriver(List.copyOf(offsets.keySet()));
  }

  /** Starts a new source that reads one partition, as on another worker. */
  SourceDriver resumeSplit(int partition) {
    return resumeSplit(Integer.toString(partition));
  }

  SourceDriver resumeSplit(String splitId) {
    close();
    return startDriver(List.of(splitId));
  }

  /** The source sees the offsets after each poll as a checkpoint. */
  private SourceDriver startDriver(List<String> splitIds) {
    runningSource = createSource();
    SourceDriver started = new SourceDriver(runningSource, SCHEMA, splitIds, offsets);
    started.setPollListener(
        () -> {
          Map<String, ByteString> merged = new LinkedHashMap<>(offsets);
          merged.putAll(started.getReader().getOffsets());
          List<Split> splits = createSplits(merged);
          if (splits.stream().filter(SourceJob::hasProposal).count() >= requiredProposalCount) {
            requiredProposalCount = 0;
            checkpoint = splits;
          }
        });
    driver = started;
    return started;
  }

  /** Resumes the job until it has proven that {@code offsetsByTopic} precede all unread records. */
  void runUntilOrderedPrefix(List<List<Long>> offsetsByTopic) {
    prefixInterval = Duration.ZERO;
    // A worker's first checkpoint has every split.
    close();
    checkpoint = createSplits(offsets);
    SourceDriver resumed = resumeJob();
    resumed.pollUntil(
        "the ordered prefix " + offsetsByTopic,
        Integer.MAX_VALUE,
        () ->
            resumed.getReader().getOffsets().values().stream()
                .map(offset -> new PartitionHistory(offset).getOrderedPrefix())
                .anyMatch(
                    prefix -> prefix != null && prefix.offsetsByTopic().equals(offsetsByTopic)));
    close();
    prefixInterval = OrderedPrefixTracker.DEFAULT_INTERVAL;
  }

  /** Returns what four requests of a tracker prove at the saved offsets. */
  List<OrderedPrefix> collectOrderedPrefixes() {
    TopicSet topics = TopicSet.parse(stored);
    AtomicInteger requestCount = new AtomicInteger();
    OrderedPrefixTracker tracker =
        new OrderedPrefixTracker(
            topics,
            Lists.transform(
                topics.names(), name -> KafkaOptions.parse(topics.selectOptions(stored, name))),
            () -> {
              requestCount.incrementAndGet();
              return CompletableFuture.completedFuture(createSplits(offsets));
            },
            Duration.ZERO);
    List<OrderedPrefix> proven = new ArrayList<>();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .until(
            () -> {
              tracker.pollPrefix().ifPresent(proven::add);
              return requestCount.get() > 4;
            });
    return proven;
  }

  /**
   * Updates the job, and asserts that the input check has {@code expectedError}, or none if empty.
   */
  SourceUpdate assertCheckedUpdate(SourceSetup updated, String expectedError) throws IOException {
    ConnectorOptions previous = stored;
    SourceUpdate update = updateJob(updated);
    if (expectedError.isEmpty()) {
      createSource().checkUpdatedInput(previous);
    } else {
      assertThatThrownBy(() -> createSource().checkUpdatedInput(previous))
          .hasMessageContaining(expectedError);
    }
    return update;
  }

  /** Makes the first proposals of {@code count} partitions enter one checkpoint. */
  void delayCheckpointUntilProposals(int count) {
    requiredProposalCount = count;
  }

  private static boolean hasProposal(Split split) {
    PlacementClaim claim = new PartitionHistory(split.offset()).getClaim();
    return claim != null && claim.proposalId() != 0;
  }

  private static List<Split> createSplits(Map<String, ByteString> offsetsById) {
    return offsetsById.entrySet().stream()
        .map(entry -> new Split(entry.getKey(), SourceDriver.VNODES, entry.getValue()))
        .toList();
  }

  void setVnodePeriod(int period) {
    vnodePeriod = period;
  }

  void setFeatureLevel(FeatureLevel level) {
    stored = stored.withFeatureLevel(level);
  }

  void setOffset(int partition, ByteString offset) {
    offsets.put(Integer.toString(partition), offset);
  }

  SourceState getState(boolean active, boolean drained) {
    close();
    return new SourceState(stored, createSplits(offsets), active, SCHEMA, drained)
        .withRequirements(requirements)
        .withVnodePeriod(vnodePeriod);
  }

  SourceUpdate updateJob(SourceSetup setup) throws IOException {
    return updateJob(setup, /* drained= */ true);
  }

  SourceUpdate updateJob(SourceSetup setup, boolean drained) throws IOException {
    SourceUpdate update =
        factory.resolveUpdate(getState(/* active= */ true, drained), setup.getOptions());
    stored = update.options();
    update.addedSplitIds().forEach(id -> offsets.putIfAbsent(id, ByteString.EMPTY));
    return update;
  }

  /** Adds a sink that has {@code requirement} and starts at the saved offsets. */
  void addSinkAtLatest(InputRequirement requirement) {
    Set<InputRequirement> previous = requirements;
    addSinkAtBacklog(requirement);
    createSource()
        .createRequirementOptions(
            previous, getState(/* active= */ true, /* drained= */ true).splits())
        .forEach((key, values) -> stored = stored.withOption(key, values.toArray(String[]::new)));
  }

  /** Adds a sink that has {@code requirement} and gets saved rows, so that no option changes. */
  void addSinkAtBacklog(InputRequirement requirement) {
    requirements = Sets.union(requirements, Set.of(requirement));
  }

  void skipRecords(String... records) throws IOException {
    stored =
        factory.skipRecords(getState(/* active= */ true, /* drained= */ true), List.of(records));
  }

  /** Saves the offsets, and gives them to a new monitor, which must have no warning. */
  List<SplitProgress> runMonitor() {
    List<Split> splits = getState(/* active= */ true, /* drained= */ true).splits();
    return createSource()
        .getMonitor()
        .orElseThrow()
        .handleCheckpoint(
            splits,
            warning -> {
              throw new AssertionError(warning);
            });
  }

  /** Closes the reader and discards its offsets, as a recovery does. */
  void crashReader() {
    Objects.requireNonNull(driver).close();
    driver = null;
  }

  /** Saves the offsets and closes the reader. */
  @Override
  public void close() {
    if (driver != null) {
      offsets.putAll(driver.getReader().getOffsets());
      if (driver.getReader().getUnfinishedSplitCount() == 0) {
        stored = stored.withOption(SourceFactory.ORDER_BARRIER_KEY);
      }
      driver.close();
      driver = null;
    }
  }
}
