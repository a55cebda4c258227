package io.epochlog.connector.kafka.source;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.keyorder.MisplacedKeys;
import io.epochlog.connector.kafka.source.keyorder.PlacementSample;
import io.epochlog.connector.kafka.source.keyorder.UnconfirmedKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.feature.FeatureLevel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves an update that raises {@code partitions}.
 *
 * <p>Every confirmed record precedes every record that the increase has moved. So an order barrier
 * at the saved offsets is right unless an unconfirmed saved record has the key of an unread one in
 * another partition. Nothing orders the unread records of two partitions: a check of key order
 * stops at a key that is in both.
 */
final class PartitionIncrease {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

  private final SourceState current;
  private final KafkaOptions stored;
  private final KafkaOptions options;
  private final KafkaOptions.KeyOrderCheck requestedCheck;
  private ConnectorOptions updated;

  PartitionIncrease(
      SourceState current, ConnectorOptions updated, KafkaOptions.KeyOrderCheck requestedCheck) {
    this.current = current;
    this.updated = updated;
    this.requestedCheck = requestedCheck;
    stored = KafkaOptions.parse(current.options());
    options = KafkaOptions.parse(updated);
  }

  SourceUpdate resolveUpdate() throws IOException {
    int partitionCount = options.getPartitionCount();
    PlacementSample unread =
        new PlacementSample(
            options, current.schema(), PlacementClaim.intersectRules(stored, current.splits()));
    unread.addUnreadRecords(
        Lists.transform(
            options.state().getPositions(current.splits(), partitionCount),
            PartitionPosition::offset));
    storeLargeColumns(unread.getLargeColumns());
    storeMinVersions();
    FixedVnodeIncrease fixed = new FixedVnodeIncrease(current, stored, options);
    if (fixed.isApplicable() && !hasReadNewPartition()) {
      List<Long> formerEnds = fixed.resolveFormerEnds(listConfirmedOffsets(partitionCount));
      return new SourceUpdate(
          updated.withOption(TopicState.FORMER_END_OFFSETS, TopicState.formatNumbers(formerEnds)),
          TopicSource.listSplitIds(partitionCount),
          /* orderBarrier= */ false,
          /* dependsOnOffsets= */ true);
    }
    updated = updated.withOption(TopicState.FORMER_END_OFFSETS);
    boolean hasStopped = !hasReadNewPartition();
    // The source's check refuses the update, so only the next one prints the keys.
    boolean printsKeys = options.keyOrderCheck() != KafkaOptions.KeyOrderCheck.SOURCE;
    boolean mayHideMove = findUnconfirmedConflict(printsKeys).isPresent() || mayHideMove();
    boolean keepsSourceCheck =
        options.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE
            && resolveSourceCheck(unread, mayHideMove);
    // Under the source's check, an unread record that precedes the increase stops its partition.
    // Otherwise a saved record may have overtaken it, which a barrier would hide from the sinks.
    boolean isOrdered =
        hasStopped && (keepsSourceCheck || !(wasBehind() || mayHideMove || hasUnmeasuredLag()));
    if (hasStopped && !isOrdered) {
      NOTICES.info(
          "The job had not read topic {} to its end when it gained partitions, so the order of moved keys is unknown. A sink that needs key order stops at the first.",
          options.topic());
    }
    // A worker of release 0.3.0 keeps no claims.
    boolean restartsClaims =
        !current.requirements().contains(InputRequirement.KEY_ORDER)
            && options.canMoveKeys(current.schema())
            && current.options().getFeatureLevel().isAtLeast(FeatureLevel.V0_4);
    if (restartsClaims) {
      updated =
          updated
              .withOption(
                  TopicState.PLACEMENT_GENERATION,
                  Integer.toString(stored.state().placementGeneration() + 1))
              .withOption(TopicState.CLAIMED_PARTITIONS, Integer.toString(partitionCount));
    }
    return new SourceUpdate(
        updated,
        TopicSource.listSplitIds(
            options.state().isBounded() ? options.state().endOffsets().size() : partitionCount),
        /* orderBarrier= */ isOrdered,
        /* dependsOnOffsets= */ true,
        /* hasMovedKeys= */ restartsClaims);
  }

  /**
   * Leaves the check to the sinks unless the unread records follow the new count. Returns whether
   * the source keeps it.
   */
  private boolean resolveSourceCheck(PlacementSample unread, boolean mayHideMove) {
    boolean isRequested = requestedCheck == KafkaOptions.KeyOrderCheck.SOURCE;
    Optional<String> mismatch = unread.findMismatch();
    if (mismatch.isPresent() && (isRequested || wasBehind())) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "%s is unread, and is not in the partition that its key has among %d; set key_order_check: sink in the source, and if a producer has moved keys before the partition increase, reload those keys"
              .formatted(mismatch.orElseThrow(), options.getPartitionCount()));
    }
    if (mayHideMove) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "the job had not read topic %s to its end when it gained partitions, and an unread record may be older than its key's saved row from another partition; set key_order_check: sink in the source, and reload the keys that job update then prints"
              .formatted(options.topic()));
    }

    // A single partition has shown nothing about the producers' partitioner.
    boolean isKnown = isRequested || stored.getPartitionCount() > 1 || unread.isConclusive();
    if (mismatch.isEmpty() && isKnown) {
      return true;
    }
    updated = KafkaOptions.KeyOrderCheck.SINK.storeChoice(updated);
    return false;
  }

  private Optional<String> findUnconfirmedConflict(boolean printsKeys) throws IOException {
    int partitionCount = options.getPartitionCount();
    Optional<String> conflict =
        new UnconfirmedKeys(
                options,
                current.schema(),
                listConfirmedOffsets(partitionCount),
                Lists.transform(
                    options.state().getPositions(current.splits(), partitionCount),
                    PartitionPosition::offset))
            .findConflict(printsKeys ? UpdateResolver::printMovedKey : _ -> {});
    conflict.ifPresent(
        cause ->
            NOTICES.info(
                "A record of topic {} was saved during the partition increase, and may be newer than an unread record of its key: {}.",
                options.topic(),
                cause));
    return conflict;
  }

  /** Returns by partition the end of the saved records that are known to precede the increase. */
  private List<Long> listConfirmedOffsets(int partitionCount) {
    List<Long> offsets =
        new ArrayList<>(
            Lists.transform(
                options.state().getPositions(current.splits(), partitionCount),
                PartitionPosition::offset));
    for (Split split : current.splits()) {
      int partition = Integer.parseInt(split.id());
      if (partition < partitionCount) {
        long unconfirmedOffset = new PartitionHistory(split.offset()).getUnconfirmedOffset();
        offsets.set(partition, Math.min(offsets.get(partition), unconfirmedOffset));
      }
    }
    return offsets;
  }

  /** Returns whether the job has passed the increase, as it does if no sink needs key order. */
  private boolean hasReadNewPartition() {
    return current.splits().stream()
        .anyMatch(
            split ->
                Integer.parseInt(split.id()) >= stored.getPartitionCount()
                    && stored.state().getPosition(split).offset() > 0);
  }

  /**
   * Returns whether an unread record may be older than its key's confirmed row from another
   * partition. The high watermarks of the last confirmation are at or above every confirmed offset,
   * so equal sums show that all older records are saved.
   */
  private boolean mayHideMove() throws IOException {
    if (getMeasuredEndSum() <= sumConfirmedOffsets()) {
      return false;
    }
    if (stored.keyOrderCheck() != KafkaOptions.KeyOrderCheck.SOURCE
        || PlacementClaim.intersectRules(stored, current.splits()).isEmpty()) {
      return true;
    }

    AtomicBoolean hasMisplacedKey = new AtomicBoolean();
    MisplacedKeys.scanKeys(current, options, _ -> hasMisplacedKey.set(true));
    return hasMisplacedKey.get();
  }

  /**
   * Returns whether records are unread that may precede a saved one, after which the job has not
   * read the high watermarks. It does that only while it has no end, and a sink checks key order.
   */
  private boolean hasUnmeasuredLag() throws IOException {
    long startSum =
        stored.state().getPositions(List.of(), stored.getPartitionCount()).stream()
            .mapToLong(PartitionPosition::offset)
            .sum();
    if (!new TopicGuard(stored, current.requirements(), current.schema()).needsKeyOrder()
        || !stored.canMoveKeys(current.schema())
        || sumConfirmedOffsets() <= Math.max(startSum, getMeasuredEndSum())) {
      return false;
    }
    List<Long> ends =
        TopicAdmin.runQuery(
            options, admin -> admin.fetchHighWatermarks(stored.getPartitionCount()));
    return TopicScan.countOffsets(stored.state().getPositions(current.splits(), ends.size()), ends)
        > 0;
  }

  private long getMeasuredEndSum() {
    return current.splits().stream()
        .mapToLong(split -> new PartitionHistory(split.offset()).getEndOffsetSum())
        .reduce(0, Math::max);
  }

  /** Sums the former partitions. */
  private long sumConfirmedOffsets() {
    return listConfirmedOffsets(stored.getPartitionCount()).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private boolean wasBehind() {
    return current.splits().stream()
        .anyMatch(split -> new PartitionHistory(split.offset()).isBehind());
  }

  private void storeMinVersions() {
    Map<Integer, Long> versionsByColumn = new TreeMap<>(stored.state().minVersions());
    for (Split split : current.splits()) {
      new PartitionHistory(split.offset())
          .getFields()
          .getSnapshotVersions()
          .getVersions()
          .forEach((column, version) -> versionsByColumn.merge(column, version, Math::max));
    }
    List<Number> numbers = new ArrayList<>();
    versionsByColumn.forEach(
        (column, version) ->
            Collections.addAll(numbers, column, LongMath.saturatedAdd(version, 1)));
    updated = updated.withOption(TopicState.MIN_VERSIONS, TopicState.formatNumbers(numbers));
  }

  private void storeLargeColumns(BitSet columns) {
    stored.state().largeColumns().forEach(index -> columns.set(index.intValue()));
    for (Split split : current.splits()) {
      columns.or(new PartitionHistory(split.offset()).getFields().getLargeColumns());
    }
    updated =
        updated.withOption(
            TopicState.LARGE_COLUMNS, TopicState.formatNumbers(columns.stream().boxed().toList()));
  }
}
