package io.epochlog.connector.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Chooses the {@code transaction.timeout.ms} of a sink task's connections. One vnode's epoch cannot
 * be divided, so a transaction that has expired is repeated with twice the timeout, up to the
 * brokers' limit. Thread-safe.
 */
final class TransactionTimeout {
  /** Kafka's default for a producer. */
  static final int DEFAULT_MILLIS = 60_000;

  /** Kafka's default for the brokers' limit. */
  private static final int RATE_LIMITED_MILLIS = 900_000;

  private static final int MIN_INCREASE_MILLIS = 1000;

  /** The timeout with which the last transaction has expired, or 0. */
  private volatile int expiredMillis;

  /** A producer with an initialized transactional id. */
  record TimedProducer(KafkaProducer<byte[], byte[]> producer, Duration timeout) {}

  /**
   * Initializes {@code transactionalId}. If {@code isRateLimited}, transactions are slow by design,
   * so the first one gets a long timeout unless the user has set one.
   */
  TimedProducer startProducer(
      SinkClients clients, String transactionalId, int partitionCount, boolean isRateLimited)
      throws IOException {
    Optional<Integer> configured = clients.findConfiguredTransactionTimeoutMillis();
    int configuredMillis = configured.orElse(DEFAULT_MILLIS);
    int acceptedMillis = Math.max(configuredMillis, expiredMillis);
    int increaseMillis = Math.min(expiredMillis, Integer.MAX_VALUE - acceptedMillis);
    if (isRateLimited && configured.isEmpty()) {
      increaseMillis = Math.max(increaseMillis, RATE_LIMITED_MILLIS - acceptedMillis);
    }
    while (true) {
      clients.reportStep(
          "initializing its transactional id, for which the brokers need the topic __transaction_state"
              + " with transaction.state.log.replication.factor replicas");
      int timeoutMillis = acceptedMillis + increaseMillis;
      KafkaProducer<byte[], byte[]> producer =
          clients.createProducer(transactionalId, timeoutMillis, partitionCount);
      try {
        producer.initTransactions();
        return new TimedProducer(producer, Duration.ofMillis(timeoutMillis));
      } catch (KafkaException e) {
        // The client has no exception type for a timeout above transaction.max.timeout.ms.
        if (timeoutMillis == configuredMillis
            || !String.valueOf(e.getMessage())
                .contains(Errors.INVALID_TRANSACTION_TIMEOUT.message())) {
          throw e;
        }
        producer.close(Duration.ZERO);
        acceptedMillis = increaseMillis == 0 ? configuredMillis : acceptedMillis;
        increaseMillis = increaseMillis < 2 * MIN_INCREASE_MILLIS ? 0 : increaseMillis / 2;
      }
    }
  }

  void recordExpiry(Duration timeout) {
    expiredMillis = (int) timeout.toMillis();
  }

  /** After a crash, consumers wait for the timeout, so the next connection has the shorter one. */
  void recordCommit() {
    expiredMillis = 0;
  }
}
