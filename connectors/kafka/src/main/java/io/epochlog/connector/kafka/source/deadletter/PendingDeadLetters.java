package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.text.InputException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of a partition's dead letters that are not known to be published. They are part of
 * the split's offset, so the checkpoint that saves the other records also decides which ones are
 * dead letters. Confined to the partition's reader.
 */
public final class PendingDeadLetters {
  private static final int MAX_RANGE_BYTES = 20;

  /** These bound what a topic adds to a checkpoint, at two or three bytes for each range. */
  private static final int MAX_RANGES_PER_TOPIC = 200_000;

  private static final int MAX_RANGES_PER_PARTITION = 10_000;

  private static final Duration ERROR_DELAY = Duration.ofSeconds(30);

  private final KafkaOptions options;
  private final int partition;
  private final PublishedOffsets published;
  private final PartitionBackups backups;
  private final RangeSet<Long> offsets;
  private final int maxRangeCount;
  private long changeNanos = System.nanoTime();

  public PendingDeadLetters(
      KafkaOptions options, Split split, PublishedOffsets published, PartitionBackups backups) {
    this.backups = backups;
    this.options = options;
    this.published = published;
    partition = Integer.parseInt(split.id());
    offsets = decodeOffsets(options, split);
    maxRangeCount =
        Math.clamp(
            MAX_RANGES_PER_TOPIC / Math.max(1, options.getPartitionCount()),
            1,
            MAX_RANGES_PER_PARTITION);
  }

  /** Returns half-open ranges. Offsets in a topic that was deleted do not count. */
  static RangeSet<Long> decodeOffsets(KafkaOptions options, Split split) {
    RangeSet<Long> decoded = TreeRangeSet.create();
    ByteString encoded = PartitionHistory.removePrefix(split.offset());
    if (encoded.isEmpty()
        || encoded.byteAt(0) != PartitionHistory.DEAD_LETTERS_VERSION
        || PartitionPosition.decode(PartitionHistory.getPositionBytes(encoded)).lossCount()
            < options.state().baseline().recreationLossCount()) {
      return decoded;
    }
    ByteBuffer ranges =
        encoded
            .substring(PartitionHistory.DEAD_LETTERS_HEADER_BYTES + encoded.byteAt(1))
            .asReadOnlyByteBuffer();
    long end = 0;
    while (ranges.hasRemaining()) {
      long start = end + ByteUtils.readVarlong(ranges);
      end = start + ByteUtils.readVarlong(ranges);
      decoded.add(Range.closedOpen(start, end));
    }
    return decoded;
  }

  /** Returns the split's offset. Without a pending letter that is the position alone. */
  public ByteString encodeOffset(PartitionPosition position) {
    ByteString positionBytes = position.encode();
    if (offsets.isEmpty()) {
      return positionBytes;
    }
    ByteBuffer encoded =
        ByteBuffer.allocate(
            PartitionHistory.DEAD_LETTERS_HEADER_BYTES
                + positionBytes.size()
                + MAX_RANGE_BYTES * offsets.asRanges().size());
    positionBytes.copyTo(
        encoded.put(PartitionHistory.DEAD_LETTERS_VERSION).put((byte) positionBytes.size()));
    long end = 0;
    for (Range<Long> range : offsets.asRanges()) {
      ByteUtils.writeVarlong(range.lowerEndpoint() - end, encoded);
      end = range.upperEndpoint();
      ByteUtils.writeVarlong(end - range.lowerEndpoint(), encoded);
    }
    return ByteString.copyFrom(encoded.flip());
  }

  public boolean isEmpty() {
    return offsets.isEmpty();
  }

  public boolean isFull() {
    return !offsets.isEmpty() && offsets.asRanges().size() >= maxRangeCount;
  }

  /**
   * Returns why record {@code index} cannot become a dead letter, or null once its content is
   * durable.
   *
   * @throws DecoderUnavailableException while the reader must wait
   */
  public @Nullable String prepareLetter(RecordChunk chunk, int index, InputException rejection) {
    return isReused(chunk.getEntry(index).offset())
        ? "an offset that a truncated log has reused cannot have a dead letter"
        : backups.pollBackup(chunk, index, String.valueOf(rejection.getMessage()));
  }

  /**
   * Returns whether a truncated log has reused {@code offset}, so that it would count as published.
   */
  private boolean isReused(long offset) {
    return options.state().baseline().getLossCount() > 0
        && (offset < published.pollEndOffset(partition)
            || (!offsets.isEmpty() && offset < offsets.span().upperEndpoint()));
  }

  /** Returns false if the reader must wait. */
  public boolean tryAddOffset(long offset) {
    if (isFull()
        || (options.state().baseline().getLossCount() > 0 && published.pollEndOffset(partition) < 0)
        || isReused(offset)) {
      return false;
    }
    offsets.add(Range.closedOpen(offset, offset + 1));
    changeNanos = System.nanoTime();
    return true;
  }

  /** Returns whether any were removed. It does not block. */
  public boolean removePublishedOffsets() {
    if (offsets.isEmpty()) {
      return false;
    }
    long publishedEnd = published.pollEndOffset(partition);
    if (publishedEnd <= offsets.span().lowerEndpoint()) {
      return false;
    }
    offsets.remove(Range.lessThan(publishedEnd));
    changeNanos = System.nanoTime();
    return true;
  }

  /** Returns why the partition waits. {@code atEnd} says that it has no other record to read. */
  public @Nullable SplitError getError(boolean atEnd) {
    if (offsets.isEmpty()) {
      return null;
    }
    boolean enabled = options.deadLetters().isEnabled();
    if (System.nanoTime() - changeNanos < ERROR_DELAY.toNanos()
        || (enabled && !atEnd && !isFull())) {
      return null;
    }
    return new SplitError(
        options.describePosition(partition, offsets.span().lowerEndpoint())
            + ": the dead letter is not written yet; "
            + (enabled
                ? "see the job's warnings"
                : "set dead_letter_topic again and run job update"),
        /* inputRejected= */ !enabled);
  }
}
