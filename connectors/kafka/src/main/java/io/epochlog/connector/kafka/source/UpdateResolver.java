package io.epochlog.connector.kafka.source;

import com.google.common.collect.Streams;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.gap.BaselineMeter;
import io.epochlog.connector.kafka.source.gap.GapRangeSplitter;
import io.epochlog.connector.kafka.source.keyorder.MisplacedKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.SkippedRecords;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicBaseline;
import io.epochlog.connector.kafka.source.topic.TopicState;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves one {@code job update} for one topic. It asks the brokers only if it must. */
final class UpdateResolver {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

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
    updated = requested.withDefaults(current.options(), TopicState.RETAINED_KEYS);
  }

  SourceUpdate resolveUpdate() throws IOException {
    SourceUpdate update = resolveChanges();
    if (stored.keyOrderCheck() != KafkaOptions.KeyOrderCheck.SOURCE
        || KafkaOptions.parse(update.options()).keyOrderCheck()
            == KafkaOptions.KeyOrderCheck.SOURCE) {
      return update;
    }

    return new SourceUpdate(
        storeUncomparedEnds(current, update.options()),
        update.addedSplitIds(),
        update.orderBarrier(),
        /* dependsOnOffsets= */ true,
        update.hasMovedKeys());
  }

  /** Returns {@code options} with the topic's saved offsets as its uncompared end offsets. */
  static ConnectorOptions storeUncomparedEnds(SourceState topic, ConnectorOptions options) {
    KafkaOptions stored = KafkaOptions.parse(topic.options());
    int partitionCount = Math.max(stored.getPartitionCount(), topic.splits().size());
    List<Long> offsets =
        stored.state().getPositions(topic.splits(), partitionCount).stream()
            .map(PartitionPosition::offset)
            .toList();
    return options.withOption(TopicState.UNCOMPARED_END_OFFSETS, TopicState.formatNumbers(offsets));
  }

  static void printMovedKey(String key) {
    NOTICES.info("Send the current state of this moved key again: {}", key);
  }

  private SourceUpdate resolveChanges() throws IOException {
    parsed.client().rejectEmbeddedSecrets();
    checkFixedOptions();
    if (!stored.state().stageEndOffsets().isEmpty()) {
      updated =
          updated.withOption(
              SourceFactory.ORDER_BARRIER_KEY,
              TopicState.formatNumbers(stored.state().stageEndOffsets()));
    }
    if (stored.topicCount() == 1 && stored.state().hasSkippedBarrier(current.splits())) {
      updated = updated.withOption(SourceFactory.ORDER_BARRIER_KEY);
    }
    acceptLoss();
    if (!parsed.client().servers().equals(stored.client().servers())) {
      var _ = fetchPartitionCount();
    }
    resolveEnd();
    updated = GapRangeSplitter.splitRanges(updated, current.splits());
    resolveKeyOrderCheck();
    boolean raisesEnd = TopicState.parse(updated).endsAfter(stored.state());
    if (raisesEnd) {
      updated = KeyOrderResolver.requestHistoryBarrier(updated, current.splits());
    }
    KafkaOptions options = KafkaOptions.parse(updated);
    if (options.declaredPartitionCount() > 0
        && options.declaredPartitionCount() != stored.declaredPartitionCount()) {
      KafkaSourceFactory.checkDeclaredPartitions(options, fetchPartitionCount());
    }
    boolean endsSourceCheck =
        stored.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE
            && parsed.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SINK;
    if (endsSourceCheck) {
      MisplacedKeys.scanKeys(current, options, UpdateResolver::printMovedKey);
    }
    if (options.getPartitionCount() > stored.getPartitionCount()) {
      return new PartitionIncrease(current, updated, parsed.keyOrderCheck()).resolveUpdate();
    }
    TopicState state = options.state();
    boolean lowersEnd =
        state.isBounded() && (!stored.state().isBounded() || stored.state().endsAfter(state));
    return new SourceUpdate(
        updated,
        TopicSource.listSplitIds(state.endOffsets().size()),
        /* orderBarrier= */ false,
        /* dependsOnOffsets= */ endsSourceCheck
            || lowersEnd
            || (raisesEnd && !state.barrierOffsets().isEmpty()));
  }

  /** The sinks' check can replace the source's, but saved rows keep it from going back. */
  private void resolveKeyOrderCheck() {
    boolean wasSource = stored.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE;
    if (parsed.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE && !wasSource) {
      throw new InvalidOptionException(
          KafkaOptions.KEY_ORDER_CHECK,
          "cannot change to source, because the source has not checked the saved rows; remove the key");
    }
    if (parsed.keyOrderCheck() == KafkaOptions.KeyOrderCheck.AUTO && wasSource) {
      KafkaOptions.KeyOrderCheck check =
          parsed.topicCount() > 1 ? KafkaOptions.KeyOrderCheck.SINK : stored.keyOrderCheck();
      updated = check.storeChoice(updated);
    }
  }

  /** An offset may lie beyond the end of a log that has lost records. */
  private static String[] limitOffsets(TopicAdmin admin, List<Long> offsets) {
    List<Long> watermarks = admin.fetchHighWatermarks(offsets.size());
    return TopicState.formatNumbers(
        Streams.zip(offsets.stream(), watermarks.stream(), Math::min).toList());
  }

  private void checkFixedOptions() {
    if (!KafkaOptions.parse(updated).state().topicId().equals(stored.state().topicId())) {
      throw new InvalidOptionException(
          TopicState.TOPIC_ID, "cannot change, because the job's offsets belong to that topic");
    }
    boolean hasOffsets = !parsed.state().startOffsets().isEmpty();
    if (hasOffsets
        ? !parsed.state().startOffsets().equals(stored.state().startOffsets())
        : parsed.startMillis() != stored.startMillis()) {
      throw new InvalidOptionException(
          hasOffsets ? TopicState.START_OFFSETS : "start",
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
    }
  }

  private ConnectorOptions acceptPresentTopic(TopicAdmin admin, int lossCount) {
    TopicDescription topic = admin.describeTopic();
    int partitionCount = topic.partitions().size();
    // A truncated or new log has other records at the offsets that job skip named.
    ConnectorOptions accepted =
        BaselineMeter.acceptLoss(updated, admin, partitionCount)
            .withOption(SkippedRecords.KEY)
            .withOption(TopicState.HISTORY_END_OFFSETS);
    if (topic.topicId().toString().equals(stored.state().topicId())) {
      return accepted
          .withOption(
              TopicState.FORMER_END_OFFSETS, limitOffsets(admin, stored.state().formerEndOffsets()))
          .withOption(
              SourceFactory.ORDER_BARRIER_KEY,
              limitOffsets(admin, TopicState.parse(accepted).barrierOffsets()));
    }
    if (partitionCount < current.splits().size()) {
      throw new InvalidOptionException(
          TopicBaseline.ACCEPT_LOSS,
          "the new topic has %d partitions, and the job has %d; add partitions to the topic, or submit a second job for it"
              .formatted(partitionCount, current.splits().size()));
    }
    return BaselineMeter.measureEnds(accepted, admin, partitionCount)
        .withOption(SourceFactory.ORDER_BARRIER_KEY)
        .withOption(TopicState.FORMER_END_OFFSETS)
        .withOption(TopicState.TOPIC_ID, topic.topicId().toString())
        .withOption(TopicBaseline.RECREATION_LOSS_COUNT, Integer.toString(lossCount));
  }

  private void resolveEnd() throws IOException {
    KafkaOptions options = KafkaOptions.parse(updated);
    if (parsed.state().isBounded()) {
      boolean changed = !parsed.state().endOffsets().equals(stored.state().endOffsets());
      KafkaSourceFactory.checkOffsets(
          requested,
          "end",
          parsed.state().endOffsets(),
          changed ? fetchPartitionCount() : parsed.state().endOffsets().size());
    } else if (parsed.end() == KafkaOptions.End.LATEST) {
      List<Long> ends =
          stored.end() == KafkaOptions.End.LATEST
                  && options.state().topicId().equals(stored.state().topicId())
              ? stored.state().endOffsets()
              : TopicAdmin.runQuery(
                  options,
                  admin -> admin.fetchOffsets(admin.fetchPartitionCount(), OffsetSpec.latest()));
      updated = updated.withOption(TopicState.END_OFFSETS, TopicState.formatNumbers(ends));
    }
    KafkaOptions resolved = KafkaOptions.parse(updated);
    if (!resolved.state().endOffsets().equals(stored.state().endOffsets())) {
      current.splits().forEach(split -> checkEnd(resolved, split));
    }
  }

  private void checkEnd(KafkaOptions options, Split split) {
    int partition = Integer.parseInt(split.id());
    long offset = options.state().getPosition(split).offset();
    String key = parsed.state().isBounded() ? TopicState.END_OFFSETS : "end";
    // Before jobs had a baseline, a finished partition saved the end of its last fetch.
    if (offset > stored.state().getEndOffset(partition)
        && stored.state().baseline().endOffsets().isEmpty()) {
      throw new InvalidOptionException(
          key,
          "cannot change, because the saved offset of partition %d is beyond its end; submit a second job with start_offsets: %s"
              .formatted(partition, stored.state().endOffsets()));
    }
    if (offset > options.state().getEndOffset(partition)) {
      throw new InvalidOptionException(
          key,
          "expected an end of at least %d for partition %d, which the job has reached"
              .formatted(offset, partition));
    }
  }

  /** Also checks that the servers have the job's topic. */
  private int fetchPartitionCount() throws IOException {
    return TopicAdmin.runQuery(KafkaOptions.parse(updated), TopicAdmin::fetchPartitionCount);
  }
}
