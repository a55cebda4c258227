package io.epochlog.connector.kafka.common;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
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
    TopicDescription topic = describeTopic(partition);
    for (long offset = startOffset; ; ) {
      onFetch.run();
      FetchResponseData.PartitionData fetched = fetchBatches(topic, partition, offset);
      Errors error = Errors.forCode(fetched.errorCode());
      if (error == Errors.OFFSET_OUT_OF_RANGE) {
        return Optional.empty();
      }
      error.maybeThrow();
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        if (batch.isControlBatch() && batch.producerId() == producerId) {
          // Compaction can leave a marker's batch without its record.
          return Optional.of(batch.iterator())
              .filter(records -> records.hasNext())
              .map(records -> ControlRecordType.parse(records.next().key()))
              .map(type -> TransactionResult.forId(type == ControlRecordType.COMMIT));
        }
        offset = batch.nextOffset();
      }
      if (offset >= fetched.highWatermark()) {
        return Optional.empty();
      }
    }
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
    return admin
        .describeTopics(List.of(partition.topic()))
        .allTopicNames()
        .get()
        .values()
        .iterator()
        .next();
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
