package io.epochlog.connector.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * One topic, whose splits are named by partition number. All readers share a few fetchers, so
 * connections and memory do not grow with the partitions or the actors.
 */
final class KafkaSource implements Source {
  private final KafkaOptions options;
  private final TopicGuard guard;
  private final Schema schema;
  private final List<Fetcher> fetchers;

  KafkaSource(KafkaOptions options, Schema schema, Set<InputRequirement> requirements) {
    options.times().checkColumns(schema);
    guard = new TopicGuard(options, requirements);
    this.options = options;
    this.schema = schema;
    fetchers = Stream.generate(() -> new Fetcher(guard)).limit(options.consumerCount()).toList();
  }

  @Override
  public List<String> discoverSplits() throws IOException {
    int partitionCount =
        options.isBounded()
            ? options.endOffsets().size()
            : TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount);
    return listSplitIds(partitionCount);
  }

  static List<String> listSplitIds(int partitionCount) {
    return IntStream.range(0, partitionCount).mapToObj(Integer::toString).toList();
  }

  @Override
  public void checkInput() throws IOException {
    checkRequirements(/* readsRecords= */ true);
  }

  /** A later end may include records that the submission did not check. */
  @Override
  public void checkUpdatedInput(ConnectorOptions previous) throws IOException {
    checkRequirements(!KafkaOptions.parse(previous).endOffsets().equals(options.endOffsets()));
  }

  private void checkRequirements(boolean readsRecords) throws IOException {
    try {
      if (guard.requirements().contains(InputRequirement.COMPLETE_HISTORY)) {
        checkHistory();
      }
      if (guard.requirements().contains(InputRequirement.KEY_ORDER)) {
        guard.checkPartitionCount(TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount));
        if (readsRecords) {
          checkKeyOrder();
        }
      }
    } catch (TopicChangeException e) {
      throw new InvalidOptionException("topic", String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void setMemoryAccount(MemoryAccount account) {
    fetchers.forEach(fetcher -> fetcher.setMemoryAccount(account));
  }

  @Override
  public boolean canAddSplits() {
    return !options.isBounded() && !guard.endsAtBarrier();
  }

  @Override
  public SourceReader createReader(List<Split> splits) {
    RecordConverter converter = new RecordConverter(schema, options);
    List<PartitionReader> partitions = new ArrayList<>();
    for (Split split : splits) {
      int partition = Integer.parseInt(split.id());
      partitions.add(
          new PartitionReader(
              guard, split, partition, fetchers.get(partition % fetchers.size()), converter));
    }
    return new KafkaSourceReader(partitions);
  }

  private void checkHistory() throws IOException {
    guard.checkCleanupConfig(TopicAdmin.runQuery(options, TopicAdmin::fetchCleanupConfig));
    TopicBaseline baseline = options.baseline();
    if (baseline.getLossCount() == 0
        && baseline.missingCounts().stream().anyMatch(count -> count != 0)) {
      throw new TopicChangeException(
          "compaction has removed records that mode increment must add up; start after them, or use mode upsert");
    }
  }

  /** Only its records show that a topic grew before the submission. */
  private void checkKeyOrder() throws IOException {
    List<Long> submittedEnds = options.baseline().endOffsets();
    if (options.declaredPartitionCount() > 0 || submittedEnds.size() < 2) {
      return;
    }
    List<Long> starts = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    for (long firstOffset :
        TopicAdmin.runQuery(
            options, admin -> admin.fetchOffsets(submittedEnds.size(), OffsetSpec.earliest()))) {
      int partition = starts.size();
      starts.add(Math.max(firstOffset, options.getStartPosition(partition).offset()));
      ends.add(Math.min(submittedEnds.get(partition), options.getEndOffset(partition)));
    }
    HistoryCheck history =
        new HistoryCheck(options, schema, starts, ends, HistoryCheck.MIN_RECORD_COUNT);
    Optional<String> location = history.findMovedKey();
    if (location.isPresent()) {
      throw new TopicChangeException(
          ("%s, and a sink needs key order;"
                  + " if the topic has gained partitions, set partitions: %d in the source, after which job update delivers the keys in order%s")
              .formatted(
                  location.orElseThrow(),
                  submittedEnds.size(),
                  options.describeVersionAlternative()));
    }
    OptionalInt formerCount = history.findFormerPartitionCount();
    if (formerCount.isPresent()
        && options.checksHistory()
        && guard.requirements().contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
      throw new TopicChangeException(
          ("records are partitioned by key for %d partitions, and the topic has %d, so keys move, which a sharded or coordinated sink cannot follow;"
                  + " use a sink of one shard, or start after the growth, or set check_history: false if the producers never use the other partitions")
              .formatted(formerCount.orElseThrow(), submittedEnds.size()));
    }
  }
}
