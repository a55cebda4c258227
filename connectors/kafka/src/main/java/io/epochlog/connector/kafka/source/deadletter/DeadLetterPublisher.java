package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Copies the records that a completed checkpoint lists as {@link PendingDeadLetters} to the
 * dead-letter topic. One Kafka transaction writes them and moves a consumer group past them, and a
 * new producer fences the previous one before it reads that group. So each is written once. A
 * record that Kafka has removed is taken from its {@linkplain DeadLetterBackups backup}.
 * Thread-safe.
 */
public final class DeadLetterPublisher {
  /** Later letters are left to the next transaction. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  /** A paused job keeps its pending letters, and Kafka expires the offsets of an idle group. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(10);

  private static final int MAX_FAILURE_COUNT = 3;

  /** The options that apply to every topic of the cluster. */
  private static final Pattern CLIENT_OPTION_PATTERN =
      Pattern.compile("bootstrap_servers|timeout|buffer_size|properties.*");

  private final KafkaOptions options;
  private final KafkaOptions letterTopic;
  private final Schema schema;

  /** The letters for which a search of the whole dead-letter topic has found no backup. */
  private final Set<DeadLetterBackups.Origin> lostLetters = ConcurrentHashMap.newKeySet();

  private volatile long refreshNanos = System.nanoTime();
  private volatile DeadLetterListener listener = (_, _) -> {};

  public DeadLetterPublisher(ConnectorOptions selected, Schema schema) {
    options = KafkaOptions.parse(selected);
    ConnectorOptions clientOptions =
        new ConnectorOptions(
            selected.toSpec().toBuilder()
                .clearOptions()
                .addAllOptions(
                    selected.toSpec().getOptionsList().stream()
                        .filter(option -> CLIENT_OPTION_PATTERN.matcher(option.getKey()).matches())
                        .toList())
                .build());
    letterTopic =
        options.deadLetters().isEnabled()
            ? KafkaOptions.parse(clientOptions.withOption("topic", options.deadLetters().topic()))
            : options;
    this.schema = schema;
  }

  public void setListener(DeadLetterListener letterListener) {
    listener = letterListener;
  }

  /** Publishes the letters of {@code splits}, which are all partitions of the topic. */
  public void publishLetters(List<Split> splits) throws IOException {
    List<RangeSet<Long>> pending = decodeOffsets(splits);
    if (!options.deadLetters().isEnabled() || pending.stream().allMatch(RangeSet::isEmpty)) {
      return;
    }
    try (TopicAdmin admin = new TopicAdmin(options)) {
      removePublished(pending, admin.fetchPublishedOffsets());
      if (System.nanoTime() - refreshNanos >= 0 || !pending.stream().allMatch(RangeSet::isEmpty)) {
        if (runTransaction(admin, pending)) {
          // This one checks the markers of the first, and lets the readers forget its letters.
          var _ =
              runTransaction(
                  admin, pending.stream().<RangeSet<Long>>map(_ -> TreeRangeSet.create()).toList());
        }
        refreshNanos = System.nanoTime() + REFRESH_INTERVAL.toNanos();
        checkNoLetterIsLost(pending);
      }
    } catch (KafkaException | CompletionException e) {
      throw new IOException(options.describeCause(e));
    }
  }

  /** Like {@link #publishLetters}, and returns only when none is left. */
  public void publishAllLetters(List<Split> splits) throws IOException {
    int failureCount = 0;
    while (hasUnpublishedLetters(splits)) {
      if (!options.deadLetters().isEnabled()) {
        throw new IOException(
            "dead letters of topic %s are pending; set dead_letter_topic again and run job update"
                .formatted(options.topic()));
      }
      try {
        publishLetters(splits);
      } catch (IOException e) {
        // The producer of a worker may have fenced this one.
        if (++failureCount == MAX_FAILURE_COUNT) {
          throw new IOException(
              "dead letters wait for topic %s: %s"
                  .formatted(options.deadLetters().topic(), e.getMessage()),
              e);
        }
      }
    }
  }

  /** Returns a warning if consumers cannot read letters that have been published. */
  public Optional<String> findVisibilityWarning() {
    if (!options.deadLetters().isEnabled()) {
      return Optional.empty();
    }
    try {
      return TopicAdmin.runQuery(
          letterTopic,
          admin -> {
            if (OpenTransactionCheck.findWarning(letterTopic, admin).isEmpty()) {
              return Optional.empty();
            }
            new LetterMarkerRepair(options, letterTopic).abortBackups();
            return OpenTransactionCheck.findWarning(letterTopic, admin);
          });
    } catch (IOException _) {
      // The next backup or letter reports that the topic is unavailable.
      return Optional.empty();
    }
  }

  private boolean hasUnpublishedLetters(List<Split> splits) throws IOException {
    List<RangeSet<Long>> pending = decodeOffsets(splits);
    if (!pending.stream().allMatch(RangeSet::isEmpty)) {
      removePublished(pending, TopicAdmin.runQuery(options, TopicAdmin::fetchPublishedOffsets));
    }
    return !pending.stream().allMatch(RangeSet::isEmpty);
  }

  private List<RangeSet<Long>> decodeOffsets(List<Split> splits) {
    return splits.stream()
        .sorted(Comparator.comparing(split -> Integer.valueOf(split.id())))
        .map(split -> PendingDeadLetters.decodeOffsets(options, split))
        .toList();
  }

  /**
   * Returns whether it has written a letter. Each offset's metadata is the offset before this
   * transaction, below which all letters have their marker.
   */
  private boolean runTransaction(TopicAdmin admin, List<RangeSet<Long>> pending)
      throws IOException {
    KafkaProducer<byte[], byte[]> producer =
        DeadLetterProducers.createProducer(
            options,
            options.topic(),
            DeadLetterProducers.fetchBatchBytes(options, admin),
            Map.of());
    try {
      producer.initTransactions();
      endPreviousTransaction(pending.size());
      Map<Integer, Long> ends = admin.fetchStablePublishedOffsets(pending.size());
      Map<Integer, Long> visibleEnds = Map.copyOf(ends);
      removePublished(pending, ends);
      producer.beginTransaction();
      Batch batch = new Batch(producer, pending, ends);
      batch.sendLetters(admin);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      ends.forEach(
          (partition, end) ->
              offsets.put(
                  new TopicPartition(options.topic(), partition),
                  new OffsetAndMetadata(end, visibleEnds.getOrDefault(partition, 0L).toString())));
      producer.sendOffsetsToTransaction(offsets, createGroupMetadata());
      producer.commitTransaction();
      if (batch.lastLetter != null) {
        listener.recordLetters(batch.letterCount, DeadLetterFactory.getReason(batch.lastLetter));
      }
      return !ends.equals(visibleEnds);
    } finally {
      // The next producer, or the transaction's timeout, aborts an open transaction.
      producer.close(Duration.ZERO);
    }
  }

  private void endPreviousTransaction(int partitionCount) throws IOException {
    String transactionalId = DeadLetterProducers.getTransactionalId(options, options.topic());
    String groupId = options.deadLetters().id();
    if (OpenTransactionCheck.findProducerError(letterTopic, transactionalId, groupId).isPresent()) {
      new LetterMarkerRepair(options, letterTopic).endLetters(transactionalId, partitionCount);
      Optional<String> error =
          OpenTransactionCheck.findProducerError(letterTopic, transactionalId, groupId);
      if (error.isPresent()) {
        throw new IOException(error.get());
      }
    }
    Set<TopicPartition> hidden = new LetterMarkerRepair(options, letterTopic).abortEndedBackups();
    if (!hidden.isEmpty()) {
      throw new IOException(
          "partitions %s lack the marker of a transaction of backups, which hides later letters; grant the job's user Alter on the cluster, or abort that transaction with kafka-transactions.sh"
              .formatted(hidden));
    }
  }

  private static void removePublished(List<RangeSet<Long>> pending, Map<Integer, Long> ends) {
    for (int partition = 0; partition < pending.size(); partition++) {
      pending.get(partition).remove(Range.lessThan(ends.getOrDefault(partition, 0L)));
    }
  }

  private void checkNoLetterIsLost(List<RangeSet<Long>> pending) throws IOException {
    for (DeadLetterBackups.Origin lost : lostLetters) {
      if (pending.get(lost.partition()).contains(lost.offset())) {
        throw new IOException(
            "%s: neither the rejected record nor its backup is available; %s"
                .formatted(
                    options.describePosition(lost.partition(), lost.offset()),
                    options.describeAcceptance(
                        "find the letters without content by their header "
                            + DeadLetterFactory.OMITTED_HEADER)));
      }
    }
  }

  /** The group has no members, so there is no consumer to take its metadata from. */
  @SuppressWarnings("removal")
  private ConsumerGroupMetadata createGroupMetadata() {
    return new ConsumerGroupMetadata(options.deadLetters().id());
  }

  /**
   * The letters of one transaction. Each is removed from {@code pending} and raises {@code ends}.
   */
  private final class Batch {
    private final KafkaProducer<byte[], byte[]> producer;
    private final List<RangeSet<Long>> pending;
    private final Map<Integer, Long> ends;
    private final DeadLetterFactory factory = new DeadLetterFactory(options, schema);

    /**
     * By partition, the end of the first range of pending offsets whose records are unavailable.
     */
    private final Map<Integer, Long> gapEnds = new HashMap<>();

    private final Stopwatch sending = Stopwatch.createUnstarted();
    private boolean timedOut;
    private long unflushedBytes;
    private long letterCount;
    private @Nullable ProducerRecord<byte[], byte[]> lastLetter;

    Batch(
        KafkaProducer<byte[], byte[]> producer,
        List<RangeSet<Long>> pending,
        Map<Integer, Long> ends) {
      this.producer = producer;
      this.pending = pending;
      this.ends = ends;
    }

    void sendLetters(TopicAdmin admin) throws IOException {
      List<Long> starts =
          admin.skipDeletedOffsets(
              pending.stream()
                  .map(offsets -> offsets.isEmpty() ? 0 : offsets.span().lowerEndpoint())
                  .toList());
      List<Long> limits =
          pending.stream()
              .map(offsets -> offsets.isEmpty() ? 0 : offsets.span().upperEndpoint())
              .toList();
      TopicScan.scanRecords(options, TopicScan.createPositions(starts), limits, this::visitRecord);
      if (!timedOut) {
        sendRemovedLetters();
      }
    }

    private boolean visitRecord(int partition, RecordChunk chunk, int index) {
      RecordChunk.Entry entry = chunk.getEntry(index);
      long gapEnd = entry.isOmitted() ? entry.offset() + 1 : entry.offset();
      if (pending.get(partition).intersects(Range.lessThan(gapEnd))) {
        gapEnds.put(partition, gapEnd);
        return false;
      }
      if (pending.get(partition).contains(entry.offset())) {
        sendLetter(
            partition,
            entry.offset(),
            factory.createLetter(
                partition, chunk, index, describeRejection(partition, chunk, index)));
      }
      timedOut |= sending.elapsed().compareTo(SCAN_TIMEOUT) > 0;
      return !timedOut;
    }

    /** Continues each partition from backups, where the scan has found a record to be missing. */
    private void sendRemovedLetters() throws IOException {
      List<RangeSet<Long>> searched = new ArrayList<>();
      List<RangeSet<Long>> removed = new ArrayList<>();
      for (RangeSet<Long> offsets : pending) {
        int partition = searched.size();
        boolean isBlocked = !offsets.isEmpty() && lostLetters.contains(getFirstPending(partition));
        searched.add(isBlocked ? TreeRangeSet.create() : offsets);
        removed.add(
            searched
                .getLast()
                .subRangeSet(Range.lessThan(gapEnds.getOrDefault(partition, Long.MAX_VALUE))));
      }
      if (removed.stream().allMatch(RangeSet::isEmpty)) {
        return;
      }
      DeadLetterBackups backups = new DeadLetterBackups(options, letterTopic, searched, removed);
      try (TopicAdmin admin = new TopicAdmin(letterTopic)) {
        backups.searchTopic(admin);
      }
      for (int partition = 0; partition < pending.size(); partition++) {
        sendBackups(partition, backups);
      }
    }

    private void sendBackups(int partition, DeadLetterBackups backups) {
      while (!pending.get(partition).isEmpty()) {
        DeadLetterBackups.Origin origin = getFirstPending(partition);
        ProducerRecord<byte[], byte[]> letter = backups.findLetter(origin);
        if (backups.isLost(origin)) {
          if (origin.offset() < options.state().baseline().getAcceptedOffset(partition)) {
            letter = factory.createEmptyLetter(partition, origin.offset());
          } else {
            lostLetters.add(origin);
          }
        }
        if (letter == null) {
          return;
        }
        sendLetter(partition, origin.offset(), letter);
      }
    }

    private DeadLetterBackups.Origin getFirstPending(int partition) {
      return new DeadLetterBackups.Origin(partition, pending.get(partition).span().lowerEndpoint());
    }

    private void sendLetter(int partition, long offset, ProducerRecord<byte[], byte[]> letter) {
      // A failed send fails the commit.
      var _ = producer.send(letter);
      letterCount++;
      lastLetter = letter;
      unflushedBytes += DeadLetterProducers.estimateBytes(letter);
      if (unflushedBytes > DeadLetterProducers.MAX_UNFLUSHED_BYTES) {
        producer.flush();
        unflushedBytes = 0;
      }
      pending.get(partition).remove(Range.lessThan(offset + 1));
      ends.put(partition, offset + 1);
      if (!sending.isRunning()) {
        sending.start();
      }
    }

    private String describeRejection(int partition, RecordChunk chunk, int index) {
      while (true) {
        try {
          return Objects.requireNonNullElse(
              factory.findRejection(partition, chunk, index),
              "the record was rejected under the job's former options or schema");
        } catch (DecoderUnavailableException e) {
          e.waitForRetry();
        }
      }
    }
  }
}
