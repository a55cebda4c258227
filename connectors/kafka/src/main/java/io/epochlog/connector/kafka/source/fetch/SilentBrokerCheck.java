package io.epochlog.connector.kafka.source.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Ends the fetch from a broker that Kafka has fenced. A frozen broker keeps its connections open,
 * so its partitions would otherwise reach their new leaders only at {@code request.timeout.ms}. The
 * client's own metadata cannot tell, because that request may be waiting for the same broker.
 * Confined to the fetch thread.
 */
final class SilentBrokerCheck {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BrokerClient client;
  private final long timeoutNanos;

  /** When each fetch in flight was sent. */
  private final Map<Node, Long> requestNanosByBroker = new HashMap<>();

  private long checkNanos = System.nanoTime();

  SilentBrokerCheck(BrokerClient client, int maxWaitMillis) {
    this.client = client;
    timeoutNanos = INTERVAL_NANOS + TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
  }

  void recordRequest(Node broker) {
    requestNanosByBroker.put(broker, System.nanoTime());
  }

  void recordResponse(Node broker) {
    requestNanosByBroker.remove(broker);
  }

  /** While a fetch is overdue, asks the other brokers for the live ones. */
  void checkBrokers() {
    if (System.nanoTime() - checkNanos < INTERVAL_NANOS) {
      return;
    }
    checkNanos = System.nanoTime();
    List<Node> silent = listSilentBrokers();
    if (silent.isEmpty()) {
      return;
    }
    for (Node broker : client.getMetadata().fetch().nodes()) {
      Node connection = MetadataCheck.getSecondConnection(broker);
      if (!silent.contains(broker) && client.prepareNode(connection)) {
        client.sendRequest(
            connection,
            MetadataRequest.Builder.forTopicNames(List.of(), /* allowAutoTopicCreation= */ false),
            response -> {
              if (response.responseBody() instanceof MetadataResponse body) {
                listSilentBrokers().stream()
                    .filter(node -> !body.brokersById().containsKey(node.id()))
                    .forEach(client::disconnectNode);
              }
            });
      }
    }
  }

  private List<Node> listSilentBrokers() {
    long nowNanos = System.nanoTime();
    return requestNanosByBroker.entrySet().stream()
        .filter(request -> nowNanos - request.getValue() > timeoutNanos)
        .map(Map.Entry::getKey)
        .toList();
  }
}
