package io.epochlog.connector.kafka;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import java.io.IOException;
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
    KafkaOptions options = KafkaOptions.parse(updated);
    int declaredCount = options.declaredPartitionCount();
    if (declaredCount > 0
        && (declaredCount != stored.declaredPartitionCount() || stored.stage().isOpen())) {
      return advanceStage(options);
    }
    return new SourceUpdate(updated, TopicSource.listSplitIds(options.endOffsets().size()));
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
    }
  }

  private ConnectorOptions acceptPresentTopic(TopicAdmin admin, int lossCount) {
    TopicDescription topic = admin.describeTopic();
    int partitionCount = topic.partitions().size();
    // A truncated or new log has other records at the offsets that job skip named.
    ConnectorOptions accepted =
        TopicBaseline.acceptLoss(updated, admin, partitionCount).withOption(SkippedRecords.KEY);
    if (!stored.barrierOffsets().isEmpty()) {
      // The former offsets may lie beyond the end of a log that has lost records.
      accepted =
          accepted.withOption(
              SourceFactory.ORDER_BARRIER_KEY,
              KafkaOptions.formatNumbers(TopicBaseline.parse(accepted).acceptedOffsets()));
    }
    if (topic.topicId().toString().equals(stored.topicId())) {
      return accepted;
    }
    if (partitionCount < current.splits().size()) {
      throw new InvalidOptionException(
          TopicBaseline.ACCEPT_LOSS,
          "the new topic has %d partitions, and the job has %d; add partitions to the topic, or submit a second job for it"
              .formatted(partitionCount, current.splits().size()));
    }
    return accepted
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
      // A job that was to end with the records of its submission has had no barrier after them.
      if (stored.end() == KafkaOptions.End.LATEST
          && stored.endOffsets().size() > 1
          && stored.endOffsets().equals(stored.baseline().endOffsets())
          && resolved.baseline().getLossCount() == 0) {
        updated =
            updated.withOption(
                SourceFactory.ORDER_BARRIER_KEY, KafkaOptions.formatNumbers(stored.endOffsets()));
      }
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

  /** Holds the readers until the sinks have committed all rows, and then plans the next stage. */
  private SourceUpdate advanceStage(KafkaOptions options) throws IOException {
    int partitionCount =
        options.isBounded() ? options.endOffsets().size() : options.declaredPartitionCount();
    if (options.declaredPartitionCount() != stored.declaredPartitionCount()) {
      KafkaSourceFactory.checkDeclaredPartitions(options, fetchPartitionCount());
    }
    KafkaOptions.Stage stage = stored.stage();
    List<PartitionPosition> positions = options.getPositions(current.splits(), partitionCount);
    boolean isReading =
        options.topicId().equals(stored.topicId())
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
            .withOption(
                KafkaOptions.Stage.PREVIOUS_PARTITION_COUNT,
                Integer.toString(
                    stage.isOpen() ? stage.previousPartitionCount() : stored.getPartitionCount()));
    List<Long> stageEnds =
        isReading ? stage.endOffsets() : Lists.transform(positions, PartitionPosition::offset);
    List<String> splitIds = TopicSource.listSplitIds(partitionCount);
    if (!isReading && current.drained()) {
      List<Long> ends = fetchEnds(options, partitionCount);
      stageEnds =
          new StagePlanner(KafkaOptions.parse(staged), current.schema()).planStage(positions, ends);
      if (stageEnds.isEmpty()) {
        // A key of the last stage may get its next record in another partition.
        return new SourceUpdate(
            updated.withOption(SourceFactory.ORDER_BARRIER_KEY, KafkaOptions.formatNumbers(ends)),
            splitIds,
            "",
            /* orderBarrier= */ true);
      }
    }
    return new SourceUpdate(
        staged.withOption(KafkaOptions.Stage.END_OFFSETS, KafkaOptions.formatNumbers(stageEnds)),
        splitIds,
        "the sinks must commit each key's rows from its old partition first; the job and its sinks must be running",
        /* orderBarrier= */ true);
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
