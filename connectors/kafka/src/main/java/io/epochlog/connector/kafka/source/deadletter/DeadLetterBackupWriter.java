package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Writes the {@linkplain DeadLetterBackups backups} of one topic's dead letters on one worker. Its
 * thread and its producer exist only while records are being rejected. Thread-safe.
 */
public final class DeadLetterBackupWriter {
  private static final Duration PRODUCER_IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** An open transaction delays the consumers of the topic. These three limit that delay. */
  private static final Duration TRANSACTION_IDLE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration TRANSACTION_DURATION = Duration.ofSeconds(1);
  private static final int TRANSACTION_TIMEOUT_MILLIS = 15_000;

  private static final Duration PROPERTIES_CHECK_INTERVAL = Duration.ofSeconds(1);

  private record Request(
      ProducerRecord<byte[], byte[]> backup, CompletableFuture<RecordMetadata> result) {}

  private final KafkaOptions options;
  private final String idSuffix = "backup-" + UUID.randomUUID();

  /** Each partition adds the rejected records of one chunk, and then waits. */
  private final BlockingDeque<Request> requests = new LinkedBlockingDeque<>();

  private boolean running;
  private volatile long acknowledgementNanos = System.nanoTime();

  /** Creates a writer, without I/O. */
  public DeadLetterBackupWriter(KafkaOptions options) {
    this.options = options;
  }

  /** The result completes when all in-sync replicas have the backup of {@code letter}. */
  synchronized CompletableFuture<?> writeBackup(ProducerRecord<byte[], byte[]> letter) {
    Request request =
        new Request(DeadLetterBackups.createBackup(options, letter), new CompletableFuture<>());
    requests.add(request);
    if (!running) {
      Thread.ofPlatform()
          .daemon()
          .name("letter-backups-" + options.topic())
          .start(this::runProducers);
      running = true;
    }
    return request.result();
  }

  /** Returns the time since the broker last acknowledged a backup of any partition. */
  long getNanosSinceAcknowledgement() {
    return System.nanoTime() - acknowledgementNanos;
  }

  private synchronized boolean continueRunning() {
    running = !requests.isEmpty();
    return running;
  }

  private void runProducers() {
    while (continueRunning()) {
      try {
        runProducer();
      } catch (Throwable failure) {
        // Even an Error must reach the status, or the partitions would wait without a reason.
        for (Request request = requests.poll(); request != null; request = requests.poll()) {
          request.result().completeExceptionally(failure);
        }
      }
    }
  }

  private void runProducer() throws IOException, InterruptedException {
    Map<String, Object> properties = options.client().loadProperties();
    int batchBytes;
    // TopicAdmin.runQuery would attribute a failure to the source's topic.
    try (TopicAdmin admin = new TopicAdmin(options)) {
      batchBytes = DeadLetterProducers.fetchBatchBytes(options, admin);
    }
    KafkaProducer<byte[], byte[]> producer =
        DeadLetterProducers.createProducer(
            options,
            idSuffix,
            batchBytes,
            Map.of(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, TRANSACTION_TIMEOUT_MILLIS));
    Thread watcher = Thread.startVirtualThread(() -> closeAtNewProperties(producer, properties));
    try {
      producer.initTransactions();
      while (waitForRequest(PRODUCER_IDLE_TIMEOUT)) {
        producer.beginTransaction();
        Stopwatch age = Stopwatch.createStarted();
        boolean continues = true;
        while (continues) {
          continues =
              sendRequests(producer, takeRequests(batchBytes))
                  && age.elapsed().compareTo(TRANSACTION_DURATION) < 0
                  && waitForRequest(TRANSACTION_IDLE_TIMEOUT);
        }
        producer.abortTransaction();
      }
    } finally {
      watcher.interrupt();
      producer.close(Duration.ZERO);
    }
  }

  /**
   * A producer keeps its credentials, and retries with revoked ones for minutes. Closing it fails
   * its backups, which the partitions then request from the next producer.
   */
  private void closeAtNewProperties(
      KafkaProducer<byte[], byte[]> producer, Map<String, Object> properties) {
    try {
      do {
        Thread.sleep(PROPERTIES_CHECK_INTERVAL);
      } while (!hasOtherProperties(properties));
      producer.close(Duration.ZERO);
    } catch (InterruptedException | InterruptException _) {
      // The producer has ended.
    }
  }

  private boolean hasOtherProperties(Map<String, Object> properties) {
    try {
      return !options.client().loadProperties().equals(properties);
    } catch (IOException _) {
      // The present producer may still work, and the next connection reports the file.
      return false;
    }
  }

  private boolean waitForRequest(Duration timeout) throws InterruptedException {
    Request first = requests.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    return first != null && requests.offerFirst(first);
  }

  /** A record above {@code batchBytes} is sent alone, because its refusal fails all unsent ones. */
  private List<Request> takeRequests(int batchBytes) {
    List<Request> taken = new ArrayList<>();
    long takenBytes = 0;
    while (!requests.isEmpty() && takenBytes < DeadLetterProducers.MAX_UNFLUSHED_BYTES) {
      long backupBytes = DeadLetterProducers.estimateBytes(requests.getFirst().backup());
      if (backupBytes > batchBytes) {
        break;
      }
      takenBytes += backupBytes;
      taken.add(requests.remove());
    }
    return taken.isEmpty() ? List.of(requests.remove()) : taken;
  }

  /** Completes each of {@code taken}, and returns whether all have succeeded. */
  private boolean sendRequests(KafkaProducer<byte[], byte[]> producer, List<Request> taken) {
    try {
      List<Future<RecordMetadata>> acknowledgements =
          taken.stream().map(request -> producer.send(request.backup())).toList();
      producer.flush();
      // A reader wakes at its first result, and should then find the others complete.
      for (int index = taken.size() - 1; index >= 0; index--) {
        taken
            .get(index)
            .result()
            .complete(Uninterruptibles.getUninterruptibly(acknowledgements.get(index)));
      }
      acknowledgementNanos = System.nanoTime();
      return true;
    } catch (Throwable failure) {
      taken.forEach(request -> request.result().completeExceptionally(failure));
      return false;
    }
  }
}
