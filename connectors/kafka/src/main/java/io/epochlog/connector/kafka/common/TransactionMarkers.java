package io.epochlog.connector.kafka.common;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the markers that end a transaction in a partition. Kafka's consumer hides them,
 * and its admin client can only write an abort. Not thread-safe.
 */
public final class TransactionMarkers implements AutoCloseable {
  private static final int FETCH_BYTES = 256 << 10;

  private final Admin admin;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final int timeoutMillis;
  private final Map<String, TopicDescription> topicsByName = new HashMap<>();

  /** Creates a client that finds the partitions' leaders through {@code admin}. */
  public TransactionMarkers(ClientSettings settings, Admin admin, Duration timeout)
      throws IOException {
    this.admin = admin;
    timeoutMillis = (int) timeout.toMillis();
    ConsumerConfig config = settings.loadConsumerConfig();
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "markers",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            /* maxInFlightRequestsPerConnection= */ 1,
            timeoutMillis,
            /* metadata= */ null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
  }

  /** Returns by partition the producers that have an open transaction there. */
  public static ListMultimap<TopicPartition, ProducerState> listOpenTransactions(
      Admin admin, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    ListMultimap<TopicPartition, ProducerState> producers = ArrayListMultimap.create();
    admin
        .describeProducers(partitions)
        .all()
        .get()
        .forEach((partition, state) -> producers.putAll(partition, state.activeProducers()));
    producers.values().removeIf(producer -> producer.currentTransactionStartOffset().isEmpty());
    return producers;
  }

  /**
   * Returns the first marker of {@code producerId} from {@code startOffset} on, if the partition
   * still has that offset. {@code onFetch} runs before each request.
   */
  public Optional<TransactionResult> findMarker(
      TopicPartition partition, long producerId, long startOffset, Runnable onFetch)
      throws IOException, ExecutionException, InterruptedException {
    AtomicReference<@Nullable TransactionResult> result = new AtomicReference<>();
    scanBatches(
        partition,
        startOffset,
        onFetch,
        batch -> {
          if (!batch.isControlBatch() || batch.producerId() != producerId) {
            return true;
          }
          parseMarker(batch).ifPresent(result::set);
          return false;
        });
    return Optional.ofNullable(result.get());
  }

  /** Returns the result of the transaction that has {@code offset}, if the partition shows it. */
  public Optional<TransactionResult> findResult(
      TopicPartition partition, long offset, Runnable onFetch)
      throws IOException, ExecutionException, InterruptedException {
    OptionalLong producerId = findProducerId(partition, offset, onFetch);
    return producerId.isEmpty()
        ? Optional.empty()
        : findMarker(partition, producerId.getAsLong(), offset, onFetch);
  }

  /** Returns the producer of the transaction that has {@code offset}, if the partition shows it. */
  public OptionalLong findProducerId(TopicPartition partition, long offset, Runnable onFetch)
      throws IOException, ExecutionException, InterruptedException {
    AtomicLong producerId = new AtomicLong(RecordBatch.NO_PRODUCER_ID);
    scanBatches(
        partition,
        offset,
        onFetch,
        batch -> {
          if (batch.baseOffset() <= offset && batch.isTransactional()) {
            producerId.set(batch.producerId());
          }
          return false;
        });
    return producerId.get() == RecordBatch.NO_PRODUCER_ID
        ? OptionalLong.empty()
        : OptionalLong.of(producerId.get());
  }

  /**
   * Passes the batches from {@code startOffset} to the high watermark to {@code visitor}, until it
   * returns false. There are none if the partition no longer has that offset.
   */
  public void scanBatches(
      TopicPartition partition, long startOffset, Runnable onFetch, Predicate<RecordBatch> visitor)
      throws IOException, ExecutionException, InterruptedException {
    TopicDescription topic = describeTopic(partition);
    for (long offset = startOffset; ; ) {
      onFetch.run();
      FetchResponseData.PartitionData fetched = fetchBatches(topic, partition, offset);
      Errors error = Errors.forCode(fetched.errorCode());
      if (error == Errors.OFFSET_OUT_OF_RANGE) {
        return;
      }
      error.maybeThrow();
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        if (!visitor.test(batch)) {
          return;
        }
        offset = batch.nextOffset();
      }
      if (offset >= fetched.highWatermark()) {
        return;
      }
    }
  }

  /** Returns the result of a control batch, which compaction can leave without its record. */
  public static Optional<TransactionResult> parseMarker(RecordBatch batch) {
    return Optional.of(batch.iterator())
        .filter(records -> records.hasNext())
        .map(records -> ControlRecordType.parse(records.next().key()))
        .map(type -> TransactionResult.forId(type == ControlRecordType.COMMIT));
  }

  /**
   * Ends the open transaction of {@code producer}. The broker refuses that once the producer has
   * written with a later epoch.
   *
   * @return false if the user lacks the permission {@code Alter} on the cluster
   */
  public boolean tryWriteMarker(
      TopicPartition partition, ProducerState producer, TransactionResult result)
      throws IOException, ExecutionException, InterruptedException {
    WriteTxnMarkersRequestData.WritableTxnMarker marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(producer.producerId())
            .setProducerEpoch((short) producer.producerEpoch())
            .setCoordinatorEpoch(producer.coordinatorEpoch().orElse(0))
            .setTransactionResult(result.id)
            .setTopics(
                List.of(
                    new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
    AbstractResponse response =
        sendRequest(
            describeTopic(partition),
            partition,
            new WriteTxnMarkersRequest.Builder(
                new WriteTxnMarkersRequestData().setMarkers(List.of(marker))));
    try {
      response.errorCounts().keySet().forEach(Errors::maybeThrow);
      return true;
    } catch (ClusterAuthorizationException _) {
      return false;
    }
  }

  @Override
  public void close() {
    try (metrics) {
      client.close();
    }
  }

  private FetchResponseData.PartitionData fetchBatches(
      TopicDescription topic, TopicPartition partition, long offset) throws IOException {
    FetchRequest.PartitionData request =
        new FetchRequest.PartitionData(
            topic.topicId(),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    FetchResponse response =
        (FetchResponse)
            sendRequest(
                topic,
                partition,
                FetchRequest.Builder.forConsumer(
                    ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(partition, request)));
    response.error().maybeThrow();
    // A throttled response has no partition, and delays the next request.
    return response.data().responses().stream()
        .flatMap(fetched -> fetched.partitions().stream())
        .findFirst()
        .orElseGet(() -> new FetchResponseData.PartitionData().setHighWatermark(Long.MAX_VALUE));
  }

  private TopicDescription describeTopic(TopicPartition partition)
      throws ExecutionException, InterruptedException {
    if (!topicsByName.containsKey(partition.topic())) {
      topicsByName.putAll(admin.describeTopics(List.of(partition.topic())).allTopicNames().get());
    }
    return requireNonNull(topicsByName.get(partition.topic()));
  }

  private AbstractResponse sendRequest(
      TopicDescription topic, TopicPartition partition, AbstractRequest.Builder<?> request)
      throws IOException {
    Node leader = topic.partitions().get(partition.partition()).leader();
    if (leader == null
        || leader.isEmpty()
        || !NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeoutMillis)) {
      throw new IOException("the leader of partition %s is unavailable".formatted(partition));
    }
    return NetworkClientUtils.sendAndReceive(
            client,
            client.newClientRequest(
                leader.idString(), request, Time.SYSTEM.milliseconds(), /* expectResponse= */ true),
            Time.SYSTEM)
        .responseBody();
  }
}
