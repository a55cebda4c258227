package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks every live broker about the topic after records have arrived. A producer moves keys only
 * once some broker has told it of a partition increase, so the records precede the increase if none
 * reports it now. A silent broker is awaited until the others list it no longer: they have then
 * read Kafka's metadata log beyond all that it knew. Confined to the fetch thread.
 */
public final class MetadataCheck {
  static final long LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Above this, a request for the last partition is cheaper than the metadata of all. */
  private static final int MAX_LISTED_PARTITION_COUNT = 32;

  private final TopicGuard guard;
  private final BrokerClient client;

  /** By broker id, the live brokers in its last answer. */
  private final Map<Integer, List<Node>> listedBrokers = new HashMap<>();

  /** By broker id, when the request for its entry in {@link #listedBrokers} was sent. */
  private final Map<Integer, Long> listedNanos = new HashMap<>();

  /** The ids of the brokers whose next request must be for the live brokers. */
  private final Set<Integer> outdatedLists = new HashSet<>();

  /** The ids of the brokers that have not described the last partition as expected. */
  private final Set<Integer> brokersWithFullMetadata = new HashSet<>();

  /** By broker id, when the last answered request about the topic was sent. */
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

    boolean confirmed = checkBrokerList(origin, receivedNanos);
    confirmed &= checkBroker(origin, receivedNanos);
    for (Node broker : brokers) {
      confirmed &= checkBroker(broker, receivedNanos);
    }
    if (!confirmed) {
      // The origin is asked again, because it may have removed a silent broker from its list.
      var _ = checkBrokerList(origin, System.nanoTime() - LIST_INTERVAL_NANOS);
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
    return listedBrokers.getOrDefault(origin.id(), client.getMetadata().fetch().nodes());
  }

  private boolean checkBrokerList(Node origin, long receivedNanos) {
    if (listedNanos.getOrDefault(origin.id(), receivedNanos) - receivedNanos > 0) {
      return true;
    }
    outdatedLists.add(origin.id());
    sendRequest(origin);
    return false;
  }

  /** Returns whether {@code broker} has confirmed the topic since then, or sends a request. */
  boolean checkBroker(Node broker, long receivedNanos) {
    if (confirmedNanos.getOrDefault(broker.id(), receivedNanos) - receivedNanos > 0) {
      return true;
    }
    pendingNanos.putIfAbsent(broker.id(), System.nanoTime());
    sendRequest(broker);
    return false;
  }

  private void sendRequest(Node broker) {
    Node connection = getSecondConnection(broker);
    if (!client.prepareNode(connection)) {
      return;
    }
    if (guard.options().getPartitionCount() <= MAX_LISTED_PARTITION_COUNT
        || brokersWithFullMetadata.contains(broker.id())) {
      requestFullMetadata(broker.id(), connection);
    } else if (outdatedLists.contains(broker.id()) && !isTopicRequestDue(broker.id())) {
      requestBrokerList(broker.id(), connection);
    } else {
      requestLastPartition(broker.id(), connection);
    }
  }

  /** The two requests alternate while both are needed, so that a slow link starves neither. */
  private boolean isTopicRequestDue(int brokerId) {
    Long listed = listedNanos.get(brokerId);
    return listed != null
        && pendingNanos.containsKey(brokerId)
        && listed - confirmedNanos.getOrDefault(brokerId, listed) >= 0;
  }

  private void requestFullMetadata(int brokerId, Node connection) {
    long nowNanos = System.nanoTime();
    String topic = guard.options().topic();
    client.sendRequest(
        connection,
        BrokerClient.createMetadataRequest(topic),
        response -> {
          // A broker that lags may not know a new topic yet.
          if (response.responseBody() instanceof MetadataResponse body
              && !body.errors().containsKey(topic)) {
            guard.checkMetadata(body.buildCluster());
            recordBrokerList(brokerId, body, nowNanos);
            recordConfirmation(brokerId, nowNanos);
          } else {
            client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
          }
        });
  }

  private void requestBrokerList(int brokerId, Node connection) {
    long nowNanos = System.nanoTime();
    client.sendRequest(
        connection,
        MetadataRequest.Builder.forTopicNames(List.of(), /* allowAutoTopicCreation= */ false),
        response -> {
          if (response.responseBody() instanceof MetadataResponse body) {
            recordBrokerList(brokerId, body, nowNanos);
          }
        });
  }

  /** Requests the last known partition and its successor, which Kafka 3.8 and later support. */
  private void requestLastPartition(int brokerId, Node connection) {
    long nowNanos = System.nanoTime();
    String topic = guard.options().topic();
    DescribeTopicPartitionsRequestData request =
        new DescribeTopicPartitionsRequestData()
            .setTopics(
                List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(topic)))
            .setResponsePartitionLimit(2)
            .setCursor(
                new DescribeTopicPartitionsRequestData.Cursor()
                    .setTopicName(topic)
                    .setPartitionIndex(guard.options().getPartitionCount() - 1));
    client.sendRequest(
        connection,
        new DescribeTopicPartitionsRequest.Builder(request),
        response -> {
          if (response.responseBody() instanceof DescribeTopicPartitionsResponse body
              && isUnchanged(body.data())) {
            recordConfirmation(brokerId, nowNanos);
          } else if (response.wasDisconnected()) {
            client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
          } else {
            brokersWithFullMetadata.add(brokerId);
          }
        });
  }

  private boolean isUnchanged(DescribeTopicPartitionsResponseData answer) {
    KafkaOptions options = guard.options();
    var topic = answer.topics().find(options.topic());
    return topic != null
        && topic.errorCode() == Errors.NONE.code()
        && topic.topicId().toString().equals(options.state().topicId())
        && answer.nextCursor() == null
        && topic.partitions().size() == 1
        && topic.partitions().getFirst().partitionIndex() == options.getPartitionCount() - 1;
  }

  private void recordBrokerList(int brokerId, MetadataResponse answer, long requestNanos) {
    List<Node> previous = listedBrokers.put(brokerId, List.copyOf(answer.brokers()));
    if (previous != null && !answer.brokers().containsAll(previous)) {
      // Only a later answer includes all that the removed broker knew.
      confirmedNanos.remove(brokerId);
    }
    listedNanos.put(brokerId, requestNanos);
    outdatedLists.remove(brokerId);
  }

  private void recordConfirmation(int brokerId, long requestNanos) {
    confirmedNanos.put(brokerId, requestNanos);
    pendingNanos.remove(brokerId);
  }
}
