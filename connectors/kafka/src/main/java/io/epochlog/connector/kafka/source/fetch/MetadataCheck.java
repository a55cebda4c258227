package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.TopicGuard;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks every live broker about the topic after records have arrived. A producer moves keys only
 * once some broker has told it of a partition increase, so the records precede the increase if none
 * reports it now. A silent broker holds the records until the others list it no longer: they have
 * then read Kafka's metadata log beyond all that it knew. Confined to the fetch thread.
 */
public final class MetadataCheck {
  static final long LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final TopicGuard guard;
  private final BrokerClient client;

  /** By broker id, the live brokers in its last answer. */
  private final Map<Integer, List<Node>> listedBrokers = new HashMap<>();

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
    List<Node> brokers = listBrokers(origin);

    boolean confirmed = checkBroker(origin, receivedNanos);
    for (Node broker : brokers) {
      confirmed &= checkBroker(broker, receivedNanos);
    }
    if (!confirmed) {
      // The origin is asked again, because it may have removed a silent broker from its list.
      var _ = checkBroker(origin, System.nanoTime() - LIST_INTERVAL_NANOS);
    }
    return confirmed;
  }

  /** Throws if a response of {@code origin} has waited for another broker for the whole timeout. */
  public void checkTimeouts(Node origin) throws IOException {
    long nowNanos = System.nanoTime();
    for (Node broker : listBrokers(origin)) {
      if (broker.id() != origin.id()
          && nowNanos - pendingNanos.getOrDefault(broker.id(), nowNanos)
              > guard.options().timeout().toNanos()) {
        throw new IOException(
            "broker %d at %s:%d does not answer, and every live broker must confirm the partition count because a sink needs key order"
                .formatted(broker.id(), broker.host(), broker.port()));
      }
    }
  }

  /** This type of node has a second connection, on which no request waits behind a long fetch. */
  static Node getSecondConnection(Node broker) {
    return new GroupCoordinatorNode(broker.id(), broker.host(), broker.port());
  }

  private List<Node> listBrokers(Node origin) {
    return guard.limitsPartitions()
        ? listedBrokers.getOrDefault(origin.id(), client.getMetadata().fetch().nodes())
        : List.of();
  }

  private boolean checkBroker(Node broker, long receivedNanos) {
    if (confirmedNanos.getOrDefault(broker.id(), receivedNanos) - receivedNanos > 0) {
      return true;
    }
    long nowNanos = System.nanoTime();
    pendingNanos.putIfAbsent(broker.id(), nowNanos);
    Node connection = getSecondConnection(broker);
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
              listedBrokers.put(broker.id(), List.copyOf(body.brokers()));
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
