package io.epochlog.connector.kafka.sink;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.kafka.common.KafkaErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** Owns the Kafka clients of one connection, and classifies their failures. Thread-safe. */
final class SinkClients implements AutoCloseable {
  static final int BUFFER_BYTES = 4 << 20;
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final long QUOTA_CHECK_INTERVAL_NANOS = 1_000_000;

  private final KafkaSinkOptions options;
  private final List<Runnable> abortActions = new CopyOnWriteArrayList<>();
  private final List<Runnable> closeActions = new CopyOnWriteArrayList<>();
  private volatile boolean isAborted;
  private volatile @Nullable Metric throttleMetric;
  private volatile long lastQuotaCheckNanos = System.nanoTime();
  private volatile Consumer<String> waitListener = _ -> {};
  private volatile Consumer<String> stepListener = _ -> {};

  /** Uses the clients, and returns a result. */
  interface ClientQuery<T> {
    T computeResult() throws IOException, ExecutionException, InterruptedException, SinkException;
  }

  /** Uses the clients. */
  interface ClientCall {
    void runCall() throws IOException, ExecutionException, InterruptedException, SinkException;
  }

  SinkClients(KafkaSinkOptions options) {
    this.options = options;
  }

  Duration getTimeout() {
    return options.timeout();
  }

  void setWaitListener(Consumer<String> listener) {
    waitListener = listener;
  }

  void setStepListener(Consumer<String> listener) {
    stepListener = listener;
  }

  /** See {@link SinkConnection#setClaimListener}. */
  void reportStep(String step) {
    stepListener.accept("%s (Kafka at %s)".formatted(step, options.client().servers()));
  }

  Optional<Integer> findConfiguredTransactionTimeoutMillis() throws IOException {
    String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    return Optional.ofNullable(loadProperties().get(name))
        .map(value -> (Integer) ConfigDef.parseType(name, value, ConfigDef.Type.INT));
  }

  Admin createAdmin() throws IOException {
    Admin admin = Admin.create(loadProperties());
    registerClient(() -> admin.close(Duration.ZERO), () -> admin.close(Duration.ZERO));
    return admin;
  }

  KafkaProducer<byte[], byte[]> createProducer(
      String transactionalId, int transactionTimeoutMillis, int partitionCount) throws IOException {
    Map<String, Object> properties = loadProperties();
    properties.put("transactional.id", transactionalId);
    properties.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, transactionTimeoutMillis);
    properties.put("acks", "all");
    properties.put("enable.idempotence", true);
    properties.putIfAbsent("max.block.ms", options.timeout().toMillis());
    properties.putIfAbsent("buffer.memory", BUFFER_BYTES);
    properties.putIfAbsent("max.request.size", BUFFER_BYTES);
    // Each partition's open batch takes its whole size, and a full buffer sends every batch at
    // once.
    long bufferBytes =
        (Long)
            ConfigDef.parseType(
                "buffer.memory",
                String.valueOf(properties.get("buffer.memory")),
                ConfigDef.Type.LONG);
    properties.putIfAbsent(
        "batch.size", (int) Math.min(MAX_BATCH_BYTES, bufferBytes / (2L * partitionCount)));
    // A commit flushes the batches, and no consumer sees their records before it.
    properties.putIfAbsent("linger.ms", 100);
    properties.putIfAbsent("compression.type", "lz4");
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    // Within its timeout, close aborts an open transaction, for which consumers would wait.
    throttleMetric =
        producer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
            .findFirst()
            .orElse(null);
    registerClient(
        () -> producer.close(Duration.ZERO), () -> producer.close(Duration.ofSeconds(1)));
    return producer;
  }

  KafkaConsumer<String, byte[]> createConsumer(IsolationLevel isolation) throws IOException {
    Map<String, Object> properties = loadProperties();
    properties.put("isolation.level", isolation.toString());
    properties.put("fetch.max.wait.ms", 10);
    properties.put("max.partition.fetch.bytes", 256 << 10);
    KafkaConsumer<String, byte[]> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new ByteArrayDeserializer());
    registerClient(consumer::wakeup, () -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
    return consumer;
  }

  void runCall(ClientCall call) throws SinkException {
    var _ =
        computeResult(
            () -> {
              call.runCall();
              return true;
            });
  }

  <T> T computeResult(ClientQuery<T> query) throws SinkException {
    // The response that imposes a delay may have ended the previous call.
    findQuotaDelay().ifPresent(waitListener);
    try {
      return query.computeResult();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw convertFailure(e);
    } catch (IOException | ExecutionException | KafkaException | IllegalStateException e) {
      throw convertFailure(e);
    }
  }

  /**
   * Passes a quota's delay to the wait listener. Called on the producer's thread for each record.
   */
  void reportQuotaDelay() {
    if (System.nanoTime() - lastQuotaCheckNanos > QUOTA_CHECK_INTERVAL_NANOS) {
      lastQuotaCheckNanos = System.nanoTime();
      findQuotaDelay().ifPresent(waitListener);
    }
  }

  /** Describes the delay that a quota has imposed on the producer within about the last minute. */
  private Optional<String> findQuotaDelay() {
    return Optional.ofNullable(throttleMetric)
        .map(metric -> (Double) metric.metricValue())
        .filter(delayMillis -> delayMillis > 0)
        .map(
            "a Kafka quota delays its requests by up to %.0f ms; raise the producer_byte_rate or request_percentage of its user or client.id, or set the sink's rows_per_second below that quota"
                ::formatted);
  }

  /** Makes a blocked call fail. */
  void abortCalls() {
    isAborted = true;
    abortActions.forEach(Runnable::run);
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }

  private void registerClient(Runnable abortAction, Runnable closeAction) {
    abortActions.add(abortAction);
    closeActions.add(closeAction);
    if (isAborted) {
      abortAction.run();
    }
  }

  private Map<String, Object> loadProperties() throws IOException {
    Map<String, Object> properties = options.client().loadProperties();
    int timeoutMillis = (int) options.timeout().toMillis();
    if (properties.putIfAbsent("request.timeout.ms", timeoutMillis) == null) {
      properties.put("default.api.timeout.ms", timeoutMillis);
    }
    return properties;
  }

  /** The cause is omitted, because its message may quote a secret. */
  private SinkException convertFailure(Exception failure) {
    SinkException.Kind kind =
        switch (Throwables.getRootCause(failure)) {
          case ProducerFencedException _ -> SinkException.Kind.FENCED;
          case RecordTooLargeException _,
              InvalidRecordException _,
              InvalidTopicException _,
              PolicyViolationException _,
              AuthorizationException _,
              AuthenticationException _,
              ConfigException _ ->
              SinkException.Kind.REJECTED;
          default -> SinkException.Kind.RETRYABLE;
        };
    String cause = KafkaErrors.describeCause(options.timeout(), failure);
    if (Throwables.getRootCause(failure) instanceof TimeoutException) {
      cause = findQuotaDelay().orElse(cause);
    }
    return new SinkException(
        kind,
        "cannot write topic %s at %s: %s"
            .formatted(options.topic(), options.client().servers(), cause),
        null);
  }
}
