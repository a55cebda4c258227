package io.epochlog.connector.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Kafka's network client, which handles TLS, SASL, protocol versions, reconnection and metadata,
 * with at most one request of this source in flight to each broker. Confined to the fetch thread,
 * but for {@link #interruptPoll}.
 */
public final class BrokerClient implements AutoCloseable {
  /** The second is the client's own request for metadata. */
  private static final int MAX_REQUESTS_PER_CONNECTION = 2;

  /** Receives the outcome of a request, which may be a disconnection or an unsupported version. */
  interface ResponseHandler {
    void handleResponse(ClientResponse response) throws IOException;
  }

  private final ResponsePool pool;
  private final Time clock;
  private final Metrics metrics = new Metrics();
  private final ApiVersions apiVersions = new ApiVersions();
  private final Metadata metadata;
  private final Selector selector;
  private final NetworkClient client;
  private final Map<String, ResponseHandler> handlersByNode = new HashMap<>();

  public BrokerClient(ConsumerConfig config, String topic, ResponsePool pool, Time clock) {
    this.clock = clock;
    this.pool = pool;
    LogContext logContext = new LogContext("[topic " + topic + "] ");
    List<String> servers = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    metadata =
        new Metadata(
            config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
            config.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            config.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
            logContext,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return createMetadataRequest(topic);
          }
        };
    ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
    selector =
        new Selector(
            NetworkReceive.UNLIMITED,
            config.getLong(ConsumerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
            metrics,
            clock,
            "consumer",
            Map.of(),
            /* metricsPerConnection= */ false,
            /* recordTimePerConnection= */ false,
            ClientUtils.createChannelBuilder(config, clock, logContext),
            pool,
            logContext);
    client =
        new NetworkClient(
            /* metadataUpdater= */ null,
            metadata,
            selector,
            config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            MAX_REQUESTS_PER_CONNECTION,
            config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MS_CONFIG),
            config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
            config.getInt(ConsumerConfig.SEND_BUFFER_CONFIG),
            config.getInt(ConsumerConfig.RECEIVE_BUFFER_CONFIG),
            config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG),
            config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
            config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
            clock,
            /* discoverBrokerVersions= */ true,
            apiVersions,
            /* throttleTimeSensor= */ null,
            logContext,
            new DefaultHostResolver(),
            /* clientTelemetrySender= */ null,
            config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
            MetadataRecoveryStrategy.forName(
                config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
            ClientUtils.bootstrapConfiguration(config, servers),
            config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
  }

  static MetadataRequest.Builder createMetadataRequest(String topic) {
    return MetadataRequest.Builder.forTopicNames(
        List.of(topic), /* allowAutoTopicCreation= */ false);
  }

  public Metadata getMetadata() {
    return metadata;
  }

  /** Returns whether {@code node} can take a request now, and otherwise starts to connect. */
  boolean prepareNode(Node node) {
    NetworkClientUtils.maybeThrowAuthFailure(client, node);
    return !handlersByNode.containsKey(node.idString()) && client.ready(node, clock.milliseconds());
  }

  /** Ends the requests to {@code node} on both connections. Their handlers see a disconnection. */
  void disconnectNode(Node node) {
    for (Node connection : List.of(node, MetadataCheck.getSecondConnection(node))) {
      if (handlersByNode.containsKey(connection.idString())) {
        client.disconnect(connection.idString());
      }
    }
  }

  boolean mayOmitMarkers(Node node) {
    return MarkerCheck.mayOmitMarkers(apiVersions.get(node.idString()));
  }

  boolean isDisconnected(Node node) {
    return client.connectionFailed(node);
  }

  /** Returns whether {@code node} has asked for a delay that has not ended, because of a quota. */
  boolean isThrottled(Node node) {
    return client.throttleDelayMs(node, clock.milliseconds()) > 0;
  }

  /** Sends a request to a node for which {@link #prepareNode} has just returned true. */
  void sendRequest(Node node, AbstractRequest.Builder<?> request, ResponseHandler handler) {
    long nowMillis = clock.milliseconds();
    handlersByNode.put(node.idString(), handler);
    client.send(
        client.newClientRequest(node.idString(), request, nowMillis, /* expectResponse= */ true),
        nowMillis);
  }

  /** Does network I/O for at most {@code timeoutMillis}, and calls the handlers of responses. */
  public void pollResponses(long timeoutMillis) throws IOException {
    pool.preparePoll();
    for (ClientResponse response : client.poll(timeoutMillis, clock.milliseconds())) {
      requireNonNull(handlersByNode.remove(response.destination())).handleResponse(response);
    }
    selector.completedReceives().forEach(receive -> pool.release(receive.payload()));
    selector.clearCompletedReceives();
    metadata.maybeThrowAnyException();
  }

  /** Lets the handler of {@code response} retain it. */
  FetchMemory takeMemory(ClientResponse response) {
    return selector.completedReceives().stream()
        .filter(receive -> receive.source().equals(response.destination()))
        .findFirst()
        .map(receive -> pool.takeMemory(receive.payload()))
        .orElseThrow();
  }

  void interruptPoll() {
    client.wakeup();
  }

  @Override
  public void close() {
    try (metrics;
        metadata) {
      client.close();
    } finally {
      pool.releaseAll();
    }
  }
}
