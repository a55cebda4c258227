package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.SinkId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Writes each row as one record, exactly once for {@code read_committed} consumers. */
record KafkaSink(KafkaSinkOptions options, TransactionTimeout transactionTimeout) implements Sink {
  @Override
  public int getMaxConnections() {
    return options.maxConnections();
  }

  @Override
  public MemoryDemand getMemoryDemand() {
    long byteCount = 2L * SinkClients.BUFFER_BYTES + RecordWriter.PAIRING_BYTES;
    return new MemoryDemand(byteCount, byteCount);
  }

  @Override
  public boolean requiresKeyOrder() {
    return options.mode() == KafkaSinkOptions.Mode.UPSERT;
  }

  @Override
  public Set<InputRequirement> getInputRequirements() {
    return requiresKeyOrder()
        ? Set.of(InputRequirement.LATEST_RECORD_PER_KEY, InputRequirement.KEY_ORDER)
        : Set.of(InputRequirement.EVERY_RECORD);
  }

  @Override
  public SinkConnection createConnection(SinkClaim claim) {
    return new KafkaSinkConnection(options, claim, transactionTimeout);
  }

  @Override
  public void checkTarget(int shardIndex) throws SinkException {
    try (SinkClients clients = new SinkClients(options)) {
      clients.runCall(() -> new SinkTopics(options, clients.createAdmin()).checkTopics());
    }
  }

  @Override
  public void checkAccess(int shardIndex) throws SinkException {
    var _ = resolveTargets();
  }

  @Override
  public Optional<String> getTableName() {
    return Optional.of(options.topic());
  }

  /** Without another sink of the same topic name, the history would decide nothing. */
  @Override
  public TargetHistory inspectTarget(List<ConnectorOptions> otherSinks) throws SinkException {
    if (otherSinks.isEmpty()) {
      return new TargetHistory(Set.of(), false);
    }
    Set<String> progressTopics = new HashSet<>(Set.of(options.progressTopic()));
    otherSinks.forEach(
        other -> progressTopics.add(KafkaSinkOptions.getProgressTopic(other, options.topic())));
    try (SinkClients clients = new SinkClients(options)) {
      return new TargetHistory(
          clients.computeResult(() -> readCommittedSinkIds(clients, progressTopics)), false);
    }
  }

  /** It includes open transactions, which may commit, and behind which a reader would wait. */
  private Set<SinkId> readCommittedSinkIds(SinkClients clients, Set<String> progressTopics)
      throws IOException, ExecutionException, InterruptedException {
    SinkTopics topics = new SinkTopics(options, clients.createAdmin());
    Optional<TopicDescription> target = topics.findTopic(options.topic());
    Set<SinkId> sinkIds = new HashSet<>();
    for (String name : progressTopics) {
      if (target.isPresent() && topics.findTopic(name).isPresent()) {
        sinkIds.addAll(
            ProgressRecords.readAllRecords(clients, new TopicPartition(name, 0))
                .listCommittedSinkIds(target.get().topicId()));
      }
    }
    return sinkIds;
  }

  /** No later claim would write a marker that Kafka has omitted of the last transactions. */
  @Override
  public void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
    try (SinkClients clients = new SinkClients(options)) {
      clients.runCall(() -> endTransactions(clients, ended.sinkId()));
    }
  }

  private void endTransactions(SinkClients clients, SinkId sinkId)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    SinkTopics topics = new SinkTopics(options, clients.createAdmin());
    Optional<Uuid> targetId = topics.findTopic(options.topic()).map(TopicDescription::topicId);
    if (targetId.isEmpty() || topics.findTopic(options.progressTopic()).isEmpty()) {
      return;
    }
    ProgressRecords records =
        ProgressRecords.readAllRecords(clients, topics.getProgressPartition());
    List<ClaimRecord> claims =
        records.listClaims().stream().filter(claim -> claim.sinkId().equals(sinkId)).toList();
    var open = new ProducerFencing(topics, clients).fenceProducers(claims, records, targetId.get());
    MarkerRepair.endTransactions(topics, clients, targetId.get(), claims, open);
  }

  @Override
  public Set<String> resolveTargets() throws SinkException {
    try (SinkClients clients = new SinkClients(options)) {
      return clients.computeResult(
          () ->
              Set.of(
                  "the topic with id "
                      + new SinkTopics(options, clients.createAdmin()).describeTarget().topicId()));
    }
  }

  @Override
  public boolean isTargetEmpty() {
    try (SinkClients clients = new SinkClients(options)) {
      return clients.computeResult(
          () -> new SinkTopics(options, clients.createAdmin()).isTargetUnwritten());
    } catch (SinkException _) {
      return false;
    }
  }
}
