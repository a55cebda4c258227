package io.epochlog.connector.kafka.source;

import com.google.common.base.Stopwatch;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.EventFields;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Reads the last change events of every partition, for an event that lacks a field. Such an event
 * becomes a row only with evidence, so a search that finds none can only stop a partition.
 * Thread-safe.
 */
public final class LaterEventSearch implements EventFields.LaterEvents {
  /** The offsets before a partition's end that are read, until one of them has a streamed row. */
  private static final List<Integer> SEARCH_DISTANCES = List.of(16, 1024, 65_536);

  /** A search without evidence is repeated no sooner. */
  private static final Duration RESULT_LIFETIME = Duration.ofSeconds(10);

  /** Of the events that agree in these, the last one shows the most. */
  private record EventKind(int partition, boolean isSnapshot, BitSet columns) {}

  private final KafkaOptions options;
  private final Schema schema;
  private final Map<EventKind, EventFields> lastEvents = new ConcurrentHashMap<>();

  /** Runs from the first use of the result of {@link #search}. */
  private final Stopwatch resultAge = Stopwatch.createUnstarted();

  /** Completes with the end offsets that it has searched from. */
  private CompletableFuture<List<Long>> search = CompletableFuture.completedFuture(List.of());

  /** Creates a search, without I/O. */
  public LaterEventSearch(KafkaOptions options, Schema schema) {
    this.options = options;
    this.schema = schema;
  }

  @Override
  public synchronized boolean isAddedAfter(EventFields event, int column) {
    boolean isDone = search.isDone();
    if (lastEvents.values().stream().anyMatch(later -> later.showsAddition(event, column))) {
      return true;
    }
    if (isDone && search.isCompletedExceptionally()) {
      String cause = search.exceptionNow().getMessage();
      search = CompletableFuture.completedFuture(List.of());
      throw new DecoderUnavailableException(
          "the event lacks a field, and the search for a later event with it has failed: " + cause,
          search);
    }
    if (isDone) {
      if (hasCurrentResult(event)) {
        return false;
      }
      resultAge.reset();
      search =
          CompletableFuture.supplyAsync(
              this::searchTopic,
              task ->
                  Thread.ofPlatform().daemon().name("kafka-events-" + options.topic()).start(task));
    }
    throw new DecoderUnavailableException(null, search);
  }

  private boolean hasCurrentResult(EventFields event) {
    if (!resultAge.isRunning()) {
      resultAge.start();
    }
    List<Long> ends = search.join();
    return event.partition() < ends.size()
        && event.offset() < ends.get(event.partition())
        && resultAge.elapsed().compareTo(RESULT_LIFETIME) < 0;
  }

  private List<Long> searchTopic() {
    try {
      return TopicAdmin.runQuery(options, this::searchPartitions);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private List<Long> searchPartitions(TopicAdmin admin) throws IOException {
    List<Long> ends = admin.fetchHighWatermarks(admin.fetchPartitionCount());
    RecordConverter converter = new RecordConverter(schema, options);
    BitSet finishedPartitions = new BitSet();
    for (int distance : SEARCH_DISTANCES) {
      List<Long> starts =
          IntStream.range(0, ends.size())
              .mapToObj(
                  partition ->
                      ends.get(partition) - (finishedPartitions.get(partition) ? 0 : distance))
              .toList();
      // The event of an open or aborted Kafka transaction also has the table's columns.
      TopicScan.scanRecords(
          options,
          IsolationLevel.READ_UNCOMMITTED,
          TopicScan.createPositions(admin.skipDeletedOffsets(starts)),
          ends,
          (partition, chunk, index) -> {
            EventFields event = readEvent(converter, partition, chunk, index);
            if (event != null) {
              lastEvents.put(new EventKind(partition, event.isSnapshot(), event.columns()), event);
              if (!event.isSnapshot()) {
                finishedPartitions.set(partition);
              }
            }
            return true;
          });
    }
    return ends;
  }

  private static @Nullable EventFields readEvent(
      RecordConverter converter, int partition, RecordChunk chunk, int index) {
    while (!chunk.getEntry(index).isOmitted()) {
      try {
        return converter.findEventFields(partition, chunk, index);
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      } catch (InputException _) {
        // A rejected record is no evidence.
        break;
      }
    }
    return null;
  }
}
