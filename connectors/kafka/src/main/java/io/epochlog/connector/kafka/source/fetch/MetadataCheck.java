package io.epochlog.connector.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import io.epochlog.connector.kafka.source.TopicGuard;
import io.epochlog.core.row.KeyHasher;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks several brokers about the topic after records have arrived. A producer moves keys only once
 * some broker has told it of the growth, so the records precede it if none reports it now. The
 * broker that returned them does not suffice, because its metadata may lag. Confined to the fetch
 * thread.
 */
public final class MetadataCheck {
  /** Bounds the requests for each response in a large cluster. */
  private static final int MAX_BROKER_COUNT = 5;

  /** A broker that has not answered for this long delays only its own records. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TopicGuard guard;
  private final BrokerClient client;

  /** Orders the brokers, so that the fetchers of a cluster ask different ones. */
  private final long seed = System.nanoTime();

  /** By broker id, when the last answered request was sent. */
  private final Map<Integer, Long> confirmedNanos = new HashMap<>();

  /** By broker id, since when an answer has been needed. */
  private final Map<Integer, Long> pendingNanos = new HashMap<>();

  public MetadataCheck(TopicGuard guard, BrokerClient client) {
    this.guard = guard;
    this.client = client;
  }

  /** Returns whether a response of {@code origin} may be used, and otherwise sends the requests. */
  public boolean checkResponse(Node origin, long receivedNanos) {
    boolean confirmed = checkBroker(origin, receivedNanos);
    List<Node> brokers =
        client.getMetadata().fetch().nodes().stream()
            .sorted(Comparator.comparingLong(node -> KeyHasher.mixBits(seed + node.id())))
            .limit(guard.limitsPartitions() ? MAX_BROKER_COUNT : 0)
            .toList();
    for (Node broker : brokers) {
      confirmed &=
          checkBroker(broker, receivedNanos)
              || System.nanoTime() - requireNonNull(pendingNanos.get(broker.id())) > TIMEOUT_NANOS;
    }
    return confirmed;
  }

  private boolean checkBroker(Node broker, long receivedNanos) {
    if (confirmedNanos.getOrDefault(broker.id(), receivedNanos) - receivedNanos > 0) {
      return true;
    }
    long nowNanos = System.nanoTime();
    pendingNanos.putIfAbsent(broker.id(), nowNanos);
    // This type of node has a second connection, on which no request waits behind a long fetch.
    Node connection = new GroupCoordinatorNode(broker.id(), broker.host(), broker.port());
    if (client.prepareNode(connection)) {
      String topic = guard.options().topic();
      client.sendRequest(
          connection,
          BrokerClient.createMetadataRequest(topic),
          response -> {
            // A broker that lags may not know a new topic yet.
            if (response.responseBody() instanceof MetadataResponse body
                && !body.errors().containsKey(topic)) {
              guard.checkMetadata(body.buildCluster());
              confirmedNanos.put(broker.id(), nowNanos);
              pendingNanos.remove(broker.id());
            } else {
              client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
            }
          });
    }
    return false;
  }
}
