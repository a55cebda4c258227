package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * The format of the backups of dead letters, and the search for them.
 *
 * <p>A backup is a record of an aborted transaction in the dead-letter topic. It is as durable as a
 * letter, and no {@code read_committed} consumer sees it, so it may be written any number of times
 * before a checkpoint decides that its record is a letter. Its content is in two last headers, so
 * that other consumers cannot take it for a letter either.
 */
final class DeadLetterBackups {
  private static final String KEY_HEADER = "epochlog.backup.key";
  private static final int ADDED_HEADER_COUNT = 3;
  private static final long FIRST_SEARCH_DISTANCE = 4096;
  private static final long MAX_RESULT_BYTES = 4 << 20;

  /** The position of a letter's record in the source topic. */
  record Origin(int partition, long offset) {}

  private final KafkaOptions letterTopic;
  private final byte[] backupKey;
  private final List<RangeSet<Long>> pending;
  private final List<RangeSet<Long>> unfound;
  private final NavigableMap<Origin, ProducerRecord<byte[], byte[]>> letters =
      new TreeMap<>(Comparator.comparingInt(Origin::partition).thenComparingLong(Origin::offset));
  private long letterBytes;

  /**
   * Prepares a search for the backups of {@code pending}, which ends once it has seen those of
   * {@code required}. Both are by partition of {@code source}.
   */
  DeadLetterBackups(
      KafkaOptions source,
      KafkaOptions letterTopic,
      List<RangeSet<Long>> pending,
      List<RangeSet<Long>> required) {
    this.letterTopic = letterTopic;
    this.pending = pending;
    backupKey = createKey(source);
    unfound = required.stream().<RangeSet<Long>>map(TreeRangeSet::create).toList();
  }

  static ProducerRecord<byte[], byte[]> createBackup(
      KafkaOptions source, ProducerRecord<byte[], byte[]> letter) {
    List<Header> headers = Lists.newArrayList(letter.headers());
    headers.add(
        DeadLetterFactory.createHeader(
            DeadLetterFactory.OMITTED_HEADER,
            "this is no dead letter; set isolation.level=read_committed"));
    headers.add(new RecordHeader(KEY_HEADER, letter.key()));
    headers.add(new RecordHeader("epochlog.backup.value", letter.value()));
    return new ProducerRecord<>(letter.topic(), null, createKey(source), null, headers);
  }

  /** Returns whether {@code record} is a backup of any topic of the job of {@code source}. */
  static boolean isBackupOf(KafkaOptions source, ProducerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(KEY_HEADER) != null
        && record.key() != null
        && new String(record.key(), StandardCharsets.UTF_8)
            .startsWith(source.deadLetters().id() + "/");
  }

  static Origin parseOrigin(ProducerRecord<byte[], byte[]> letter) {
    return new Origin(
        (int) parseHeader(letter, DeadLetterFactory.PARTITION_HEADER),
        parseHeader(letter, DeadLetterFactory.OFFSET_HEADER));
  }

  /** Reads the dead-letter topic in growing ranges from its end, where recent backups are. */
  void searchTopic(TopicAdmin admin) throws IOException {
    List<Long> ends = admin.fetchHighWatermarks(admin.fetchPartitionCount());
    for (long distance = FIRST_SEARCH_DISTANCE;
        !unfound.stream().allMatch(RangeSet::isEmpty);
        distance *= 2) {
      long offsetCount = distance;
      List<Long> starts =
          admin.skipDeletedOffsets(ends.stream().map(end -> end - offsetCount).toList());
      if (starts.equals(ends)) {
        return;
      }
      TopicScan.scanRecords(
          letterTopic,
          IsolationLevel.READ_UNCOMMITTED,
          TopicScan.createPositions(starts),
          ends,
          (_, chunk, index) -> {
            if (!chunk.getEntry(index).isOmitted()
                && Arrays.equals(chunk.copyKey(index), backupKey)) {
              addLetter(restoreLetter(chunk.getHeaders(index)));
            }
            return true;
          });
      ends = starts;
    }
  }

  /** Returns null if the letter has no backup, or the result had no space for it. */
  @Nullable ProducerRecord<byte[], byte[]> findLetter(Origin origin) {
    return letters.get(origin);
  }

  /** Returns whether the letter was required, and the whole topic has no backup of it. */
  boolean isLost(Origin origin) {
    return unfound.get(origin.partition()).contains(origin.offset());
  }

  private ProducerRecord<byte[], byte[]> restoreLetter(List<Header> headers) {
    return new ProducerRecord<>(
        letterTopic.topic(),
        null,
        headers.get(headers.size() - 2).value(),
        headers.getLast().value(),
        headers.subList(0, headers.size() - ADDED_HEADER_COUNT));
  }

  private void addLetter(ProducerRecord<byte[], byte[]> letter) {
    Origin origin = parseOrigin(letter);
    int partition = origin.partition();
    long offset = origin.offset();
    if (partition >= pending.size() || !pending.get(partition).contains(offset)) {
      return;
    }
    unfound.get(partition).remove(Range.closedOpen(offset, offset + 1));
    if (letters.putIfAbsent(origin, letter) == null) {
      letterBytes += DeadLetterProducers.estimateBytes(letter);
    }
    while (letterBytes > MAX_RESULT_BYTES && letters.size() > 1) {
      letterBytes -= DeadLetterProducers.estimateBytes(letters.pollLastEntry().getValue());
    }
  }

  private static long parseHeader(ProducerRecord<byte[], byte[]> letter, String name) {
    return Long.parseLong(
        new String(letter.headers().lastHeader(name).value(), StandardCharsets.UTF_8));
  }

  /** A topic that is created again reuses its offsets, and so gets another key. */
  private static byte[] createKey(KafkaOptions source) {
    return (source.deadLetters().id()
            + "/"
            + source.topic()
            + "/"
            + source.state().baseline().recreationLossCount())
        .getBytes(StandardCharsets.UTF_8);
  }
}
