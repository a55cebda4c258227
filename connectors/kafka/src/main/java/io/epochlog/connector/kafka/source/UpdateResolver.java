package io.epochlog.connector.kafka.source;

import com.google.common.collect.Streams;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.gap.GapRangeSplitter;
import io.epochlog.connector.kafka.source.gap.TopicBaseline;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** Resolves one {@code job update} for one topic. It asks the brokers only if it must. */
final class UpdateResolver {
  private static final List<String> RESOLVED_KEYS =
      List.of(
          KafkaOptions.TOPIC_ID,
          KafkaOptions.START_OFFSETS,
          KafkaOptions.START_EPOCHS,
          KafkaOptions.Stage.COLUMN_COUNT,
          KafkaOptions.Stage.LARGE_COLUMNS,
          KafkaOptions.Stage.WATCH_OFFSETS,
          KafkaOptions.Stage.WATCH_END_MILLIS,
          SkippedRecords.KEY,
          SourceFactory.ORDER_BARRIER_KEY,
          TopicBaseline.ACCEPT_LOSS);

  private final SourceState current;
  private final KafkaOptions stored;
  private final ConnectorOptions requested;
  private final KafkaOptions parsed;
  private ConnectorOptions updated;

  UpdateResolver(SourceState current, ConnectorOptions requested) {
    this.current = current;
    this.requested = requested;
    stored = KafkaOptions.parse(current.options());
    parsed = KafkaOptions.parse(requested);
    updated =
        requested
            .withDefaults(current.options(), RESOLVED_KEYS)
            .withDefaults(current.options(), TopicBaseline.RESOLVED_KEYS);
  }

  SourceUpdate resolveUpdate() throws IOException {
    parsed.client().rejectEmbeddedSecrets();
    checkFixedOptions();
    acceptLoss();
    if (!parsed.client().servers().equals(stored.client().servers())) {
      var _ = fetchPartitionCount();
    }
    resolveEnd();
    updated = GapRangeSplitter.splitRanges(updated, current.splits());
    if (parsed.declaredPartitionCount() > 0 && stored.stage().hasOtherColumns(current.schema())) {
      saveColumnCount();
    }
    KafkaOptions options = KafkaOptions.parse(updated);
    boolean addsHistory = !options.topicId().equals(stored.topicId()) || options.endsAfter(stored);
    int declaredCount = options.declaredPartitionCount();
    boolean isStoppedByWatch = declaredCount > 0 && isStoppedByWatch(options);
    boolean hasOvertakenRecords = checkOvertakenRecords(options, isStoppedByWatch);
    SourceUpdate update;
    if (declaredCount > 0
        && (declaredCount != stored.declaredPartitionCount()
            || stored.stage().isOpen()
            || discardsPlan()
            || (addsHistory && options.hasHistory())
            || isStoppedByWatch)) {
      update = advanceStage(options);
    } else {
      if (addsHistory || stored.stage().isOpen()) {
        requestHistoryBarrier(options);
      }
      update = new SourceUpdate(updated, TopicSource.listSplitIds(options.endOffsets().size()));
    }
    return new SourceUpdate(
        update.options(),
        update.addedSplitIds(),
        update.pendingWork(),
        update.orderBarrier(),
        /* dependsOnOffsets= */ discardsPlan()
            || hasOvertakenRecords
            || (options.isBounded() && (!stored.isBounded() || stored.endsAfter(options))));
  }

  /** Returns whether the job has read a new partition, as it does if no sink needs key order. */
  private boolean hasPassedGrowth() {
    return current.splits().stream()
        .anyMatch(
            split ->
                Integer.parseInt(split.id()) >= stored.getPartitionCount()
                    && parsed.declaredPartitionCount() != stored.declaredPartitionCount()
                    && stored.getPosition(split).offset() > 0);
  }

  private boolean isStoppedByWatch(KafkaOptions options) throws IOException {
    if (current.splits().stream()
        .anyMatch(split -> new PartitionHistory(split.offset()).hasMovedKey(stored))) {
      if (options.baseline().getLossCount() == stored.baseline().getLossCount()) {
        TriggeredWatch.checkSavedRecords(stored, current.schema(), current.splits());
      }
      return true;
    }
    boolean isWatched =
        current.splits().stream()
            .anyMatch(
                split ->
                    new PartitionHistory(split.offset()).getWatchEndMillis()
                            < options.stage().watchEndMillis()
                        && options.getPosition(split).offset()
                            < options.getEndOffset(Integer.parseInt(split.id())));
    // After a further growth, keys have moved in any case.
    return isWatched
        && options.declaredPartitionCount() == stored.declaredPartitionCount()
        && !current.schema().key().isEmpty()
        && KeyMoveWatch.hasMovedKey(options, current.schema());
  }

  /**
   * Checks the unread records that other partitions may have overtaken: tombstones that did not
   * delete, records beyond an end that the user chose, records that the plan or the watch omitted,
   * and a history that was read as if no key had moved. Returns whether there are any.
   */
  private boolean checkOvertakenRecords(KafkaOptions options, boolean isStoppedByWatch)
      throws IOException {
    boolean isDeclared = options.declaredPartitionCount() > 0;
    boolean raisesEnd = options.endsAfter(stored) && stored.end() != KafkaOptions.End.LATEST;
    boolean checksAllRows =
        isDeclared && (raisesEnd || isStoppedByWatch || discardsPlan() || hasPassedGrowth());
    boolean checksDeletes = isDeclared && options.hasDeletes() && !stored.hasDeletes();
    boolean checksHistory =
        options.checksHistory()
            && (isDeclared
                ? stored.declaredPartitionCount() == 0
                : raisesEnd && (options.isPartitionedByKey() || options.hasDeletes()));
    int partitionCount = current.splits().size();
    if (!(checksAllRows || checksDeletes || checksHistory)
        || partitionCount < 2
        || current.schema().key().isEmpty()
        || options.baseline().getLossCount() != stored.baseline().getLossCount()) {
      return false;
    }
    List<Long> ends = fetchEnds(options, partitionCount);
    List<Long> rowEnds =
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition ->
                    checksAllRows
                        ? ends.get(partition)
                        : Math.min(
                            ends.get(partition),
                            checksHistory ? options.baseline().getEndOffset(partition) : 0))
            .toList();
    return new SupersededRecordCheck(
            options,
            current.schema(),
            options.getPositions(current.splits(), partitionCount),
            PresentPartitioner.sampleTopic(options, ends))
        .checkRecords(rowEnds, checksDeletes ? ends : rowEnds);
  }

  /**
   * Returns whether the unread records need a new plan. One for deleted keys only does not order
   * all keys.
   */
  private boolean discardsPlan() {
    return changesPlannedRows()
        || (!stored.getPlannedOffsets().isEmpty()
            && !stored.ordersAllKeys()
            && parsed.ordersAllKeys());
  }

  /** Returns whether planned records that are unread may yield other rows than in the plan. */
  private boolean changesPlannedRows() {
    List<Long> ends = stored.getPlannedOffsets();
    List<PartitionPosition> positions = stored.getPositions(current.splits(), ends.size());
    return IntStream.range(0, ends.size())
            .anyMatch(partition -> positions.get(partition).offset() < ends.get(partition))
        && (stored.stage().hasOtherColumns(current.schema())
            || requested.findChangedKeys(current.options()).stream()
                .anyMatch(key -> InputCheck.mayChangeDecoding(key) && !TopicSet.isTopicKey(key)));
  }

  /**
   * Requests the barrier after the history, unless the job has passed it under its former end. A
   * job that ended within the history has had none, or has had it too early.
   */
  private void requestHistoryBarrier(KafkaOptions options) throws IOException {
    List<Long> ends = options.baseline().endOffsets();
    boolean isOwed =
        !stored.isBounded()
            || !options.topicId().equals(stored.topicId())
            || stored.stage().isOpen()
            || IntStream.range(0, ends.size())
                .anyMatch(partition -> stored.getEndOffset(partition) <= ends.get(partition));
    if (ends.isEmpty() && stored.endOffsets().size() > 1) {
      setBarrier(options, stored.endOffsets());
    } else if (isOwed && options.hasHistory()) {
      setBarrier(options, ends);
    }
  }

  private void setBarrier(KafkaOptions options, List<Long> offsets) throws IOException {
    updated =
        updated.withOption(
            SourceFactory.ORDER_BARRIER_KEY,
            TopicAdmin.<String[]>runQuery(options, admin -> limitOffsets(admin, offsets)));
  }

  /** An offset may lie beyond the end of a log that has lost records. */
  private static String[] limitOffsets(TopicAdmin admin, List<Long> offsets) {
    List<Long> watermarks = admin.fetchHighWatermarks(offsets.size());
    return KafkaOptions.formatNumbers(
        Streams.zip(offsets.stream(), watermarks.stream(), Math::min).toList());
  }

  private void checkFixedOptions() {
    if (!KafkaOptions.parse(updated).topicId().equals(stored.topicId())) {
      throw new InvalidOptionException(
          KafkaOptions.TOPIC_ID, "cannot change, because the job's offsets belong to that topic");
    }
    boolean hasOffsets = !parsed.startOffsets().isEmpty();
    if (hasOffsets
        ? !parsed.startOffsets().equals(stored.startOffsets())
        : parsed.startMillis() != stored.startMillis()) {
      throw new InvalidOptionException(
          hasOffsets ? KafkaOptions.START_OFFSETS : "start",
          "cannot change, because the job continues from its saved offsets; restore the submitted value");
    }
  }

  private void acceptLoss() throws IOException {
    int storedCount = TopicBaseline.parseLossCount(current.options());
    int lossCount = TopicBaseline.parseLossCount(updated);
    if (lossCount < storedCount) {
      throw new InvalidOptionException(
          TopicBaseline.ACCEPT_LOSS,
          "expected at least %d, the job's value, but got %d".formatted(storedCount, lossCount));
    }
    if (lossCount > storedCount) {
      updated = TopicAdmin.runQuery(parsed, admin -> acceptPresentTopic(admin, lossCount));
      KafkaOptions accepted = KafkaOptions.parse(updated);
      if (!accepted.barrierOffsets().isEmpty()) {
        setBarrier(accepted, accepted.barrierOffsets());
      }
    }
  }

  private ConnectorOptions acceptPresentTopic(TopicAdmin admin, int lossCount) {
    TopicDescription topic = admin.describeTopic();
    int partitionCount = topic.partitions().size();
    // A truncated or new log has other records at the offsets that job skip named.
    ConnectorOptions accepted =
        TopicBaseline.acceptLoss(updated, admin, partitionCount).withOption(SkippedRecords.KEY);
    if (topic.topicId().toString().equals(stored.topicId())) {
      return accepted
          .withOption(
              KafkaOptions.Stage.WATCH_OFFSETS, limitOffsets(admin, stored.stage().watchOffsets()))
          .withOption(
              TopicBaseline.KEY_ORDER_OFFSETS,
              limitOffsets(admin, stored.baseline().keyOrderOffsets()));
    }
    if (partitionCount < current.splits().size()) {
      throw new InvalidOptionException(
          TopicBaseline.ACCEPT_LOSS,
          "the new topic has %d partitions, and the job has %d; add partitions to the topic, or submit a second job for it"
              .formatted(partitionCount, current.splits().size()));
    }
    return TopicBaseline.measureEnds(accepted, admin, partitionCount)
        .withOption(SourceFactory.ORDER_BARRIER_KEY)
        .withOption(KafkaOptions.Stage.WATCH_OFFSETS)
        .withOption(KafkaOptions.Stage.WATCH_END_MILLIS)
        .withOption(KafkaOptions.TOPIC_ID, topic.topicId().toString())
        .withOption(TopicBaseline.RECREATION_LOSS_COUNT, Integer.toString(lossCount));
  }

  private void resolveEnd() throws IOException {
    KafkaOptions options = KafkaOptions.parse(updated);
    if (parsed.isBounded()) {
      boolean changed = !parsed.endOffsets().equals(stored.endOffsets());
      KafkaSourceFactory.checkOffsets(
          requested,
          "end",
          parsed.endOffsets(),
          changed ? fetchPartitionCount() : parsed.endOffsets().size());
    } else if (parsed.end() == KafkaOptions.End.LATEST) {
      List<Long> ends =
          stored.end() == KafkaOptions.End.LATEST && options.topicId().equals(stored.topicId())
              ? stored.endOffsets()
              : TopicAdmin.runQuery(
                  options,
                  admin -> admin.fetchOffsets(admin.fetchPartitionCount(), OffsetSpec.latest()));
      updated = updated.withOption(KafkaOptions.END_OFFSETS, KafkaOptions.formatNumbers(ends));
    }
    KafkaOptions resolved = KafkaOptions.parse(updated);
    if (!resolved.endOffsets().equals(stored.endOffsets())) {
      current.splits().forEach(split -> checkEnd(resolved, split));
    }
  }

  private void checkEnd(KafkaOptions options, Split split) {
    int partition = Integer.parseInt(split.id());
    long offset = options.getPosition(split).offset();
    String key = parsed.isBounded() ? KafkaOptions.END_OFFSETS : "end";
    // Before jobs had a baseline, a finished partition saved the end of its last fetch.
    if (offset > stored.getEndOffset(partition) && stored.baseline().endOffsets().isEmpty()) {
      throw new InvalidOptionException(
          key,
          "cannot change, because the saved offset of partition %d is beyond its end; submit a second job with start_offsets: %s"
              .formatted(partition, stored.endOffsets()));
    }
    if (offset > options.getEndOffset(partition)) {
      throw new InvalidOptionException(
          key,
          "expected an end of at least %d for partition %d, which the job has reached"
              .formatted(offset, partition));
    }
  }

  /** Releases the next stage behind an order barrier, once the job has saved the present one. */
  private SourceUpdate advanceStage(KafkaOptions options) throws IOException {
    int partitionCount =
        options.isBounded() ? options.endOffsets().size() : options.declaredPartitionCount();
    if (options.declaredPartitionCount() != stored.declaredPartitionCount()) {
      KafkaSourceFactory.checkDeclaredPartitions(options, fetchPartitionCount());
    }
    saveColumnCount();
    updated = addLargeColumns(updated, new BitSet());
    KafkaOptions.Stage stage = stored.stage();
    List<PartitionPosition> positions = options.getPositions(current.splits(), partitionCount);
    boolean isReading =
        !discardsPlan()
            && options.topicId().equals(stored.topicId())
            && IntStream.range(0, partitionCount)
                .anyMatch(
                    partition ->
                        positions.get(partition).offset()
                            < Math.min(
                                KafkaOptions.getOrZero(stage.endOffsets(), partition),
                                options.getEndOffset(partition)));
    ConnectorOptions staged =
        updated
            .withOption(SourceFactory.ORDER_BARRIER_KEY)
            .withOption(KafkaOptions.Stage.WATCH_OFFSETS)
            .withOption(KafkaOptions.Stage.WATCH_END_MILLIS)
            .withOption(
                KafkaOptions.Stage.PREVIOUS_PARTITION_COUNT,
                Integer.toString(
                    stage.isOpen() ? stage.previousPartitionCount() : stored.getPartitionCount()));
    List<Long> stageEnds = stage.endOffsets();
    List<String> splitIds = TopicSource.listSplitIds(partitionCount);
    if (!isReading) {
      List<Long> ends = fetchEnds(options, partitionCount);
      KafkaOptions stagedOptions = KafkaOptions.parse(staged);
      PresentPartitioner partitioner = PresentPartitioner.sampleTopic(options, ends);
      StagePlanner planner = new StagePlanner(stagedOptions, current.schema(), partitioner);
      stageEnds = planner.planStage(positions, ends);
      updated = addLargeColumns(updated, planner.getLargeColumns());
      staged = addLargeColumns(staged, planner.getLargeColumns());
      if (!stage.isOpen() || discardsPlan() || stage.endOffsets().equals(stored.startOffsets())) {
        checkLaterStages(stagedOptions, partitioner, stageEnds, ends);
      }
      if (stageEnds.isEmpty()) {
        // A key of the last stage may get its next record in another partition.
        return new SourceUpdate(
            updated
                .withOption(SourceFactory.ORDER_BARRIER_KEY, KafkaOptions.formatNumbers(ends))
                .withOption(KafkaOptions.Stage.WATCH_OFFSETS, KafkaOptions.formatNumbers(ends))
                .withOption(
                    KafkaOptions.Stage.WATCH_END_MILLIS,
                    Long.toString(System.currentTimeMillis() + KeyMoveWatch.DURATION.toMillis())),
            splitIds,
            "",
            /* orderBarrier= */ true);
      }
    }
    return new SourceUpdate(
        staged.withOption(KafkaOptions.Stage.END_OFFSETS, KafkaOptions.formatNumbers(stageEnds)),
        splitIds,
        "the job must save each key's records from its old partition first, so it must be running and below its backlog cap",
        /* orderBarrier= */ true);
  }

  private ConnectorOptions addLargeColumns(ConnectorOptions options, BitSet unreadColumns) {
    BitSet columns = (BitSet) unreadColumns.clone();
    stored.stage().largeColumns().forEach(index -> columns.set(index.intValue()));
    for (Split split : current.splits()) {
      columns.or(new PartitionHistory(split.offset()).getFields().getLargeColumns());
    }
    return options.withOption(
        KafkaOptions.Stage.LARGE_COLUMNS,
        KafkaOptions.formatNumbers(columns.stream().boxed().toList()));
  }

  private void saveColumnCount() {
    updated =
        updated.withOption(
            KafkaOptions.Stage.COLUMN_COUNT, Integer.toString(current.schema().getColumnCount()));
  }

  /** Plans all stages before the first is released, so that a refusal changes nothing. */
  private void checkLaterStages(
      KafkaOptions options,
      PresentPartitioner partitioner,
      List<Long> firstStageEnds,
      List<Long> ends)
      throws IOException {
    for (List<Long> starts = firstStageEnds; !starts.isEmpty(); ) {
      starts =
          new StagePlanner(options, current.schema(), partitioner)
              .planStage(TopicScan.createPositions(starts), ends);
    }
  }

  private static List<Long> fetchEnds(KafkaOptions options, int partitionCount) throws IOException {
    List<Long> watermarks =
        TopicAdmin.runQuery(options, admin -> admin.fetchHighWatermarks(partitionCount));
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> Math.min(watermarks.get(partition), options.getEndOffset(partition)))
        .toList();
  }

  /** Also checks that the servers have the job's topic. */
  private int fetchPartitionCount() throws IOException {
    return TopicAdmin.runQuery(KafkaOptions.parse(updated), TopicAdmin::fetchPartitionCount);
  }
}
