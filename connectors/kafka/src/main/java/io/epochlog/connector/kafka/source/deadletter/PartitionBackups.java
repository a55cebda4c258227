package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.base.Throwables;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Holds a partition at a rejected record until the {@linkplain DeadLetterBackups backup} of its
 * dead letter is durable. Confined to the partition's reader.
 */
public final class PartitionBackups {
  private final KafkaOptions options;
  private final int partition;
  private final DeadLetterBackupWriter writer;
  private final Supplier<DeadLetterFactory> factory;
  private final NavigableMap<Long, CompletableFuture<?>> writesByOffset = new TreeMap<>();
  private long requestNanos;

  /** Creates the state of a partition. The partitions of one reader may share {@code factory}. */
  public PartitionBackups(
      KafkaOptions options,
      int partition,
      DeadLetterBackupWriter writer,
      Supplier<DeadLetterFactory> factory) {
    this.options = options;
    this.partition = partition;
    this.writer = writer;
    this.factory = factory;
  }

  /**
   * Returns null once record {@code index} has a backup, or why the topic refuses it.
   *
   * @throws DecoderUnavailableException while the outcome is unknown
   */
  @Nullable String pollBackup(RecordChunk chunk, int index, String error) {
    if (chunk.getEntry(index).isOmitted()) {
      return "a record of this size cannot have a dead letter";
    }
    long offset = chunk.getEntry(index).offset();
    writesByOffset.headMap(offset).clear();
    CompletableFuture<?> write = writesByOffset.get(offset);
    if (write == null) {
      write = writer.writeBackup(factory.get().createLetter(partition, chunk, index, error));
      writesByOffset.put(offset, write);
      requestLaterBackups(chunk, index + 1);
      requestNanos = System.nanoTime();
    }
    if (!write.isDone()) {
      boolean isLate =
          Math.min(System.nanoTime() - requestNanos, writer.getNanosSinceAcknowledgement())
              > options.timeout().toNanos();
      throw new DecoderUnavailableException(
          isLate ? describeFailure(new TimeoutException()) : null, write);
    }
    writesByOffset.headMap(offset, /* inclusive= */ true).clear();
    return write.isCompletedExceptionally() ? handleFailure(write) : null;
  }

  /** One round trip then serves many rejected records of the chunk. */
  private void requestLaterBackups(RecordChunk chunk, int firstIndex) {
    try {
      for (int index = firstIndex; index < chunk.getRecordCount(); index++) {
        RecordChunk.Entry entry = chunk.getEntry(index);
        String error =
            entry.isOmitted() || writesByOffset.containsKey(entry.offset())
                ? null
                : factory.get().findRejection(partition, chunk, index);
        if (error != null) {
          writesByOffset.put(
              entry.offset(),
              writer.writeBackup(factory.get().createLetter(partition, chunk, index, error)));
        }
      }
    } catch (DecoderUnavailableException _) {
      // The reader requests the remaining backups when it reaches their records.
    }
  }

  private String handleFailure(CompletableFuture<?> write) {
    writesByOffset.values().removeIf(CompletableFuture::isCompletedExceptionally);
    for (Throwable cause : Throwables.getCausalChain(write.exceptionNow())) {
      if (cause instanceof RecordTooLargeException
          || cause instanceof RecordBatchTooLargeException) {
        return "its dead letter is too large, unless you raise max.message.bytes of topic "
            + options.deadLetters().topic();
      } else if (cause instanceof AuthorizationException) {
        return describeFailure(cause);
      }
    }
    throw new DecoderUnavailableException(describeFailure(write.exceptionNow()), write);
  }

  private String describeFailure(Throwable failure) {
    return "its dead letter waits for topic %s: %s"
        .formatted(options.deadLetters().topic(), options.describeCause(failure));
  }
}
