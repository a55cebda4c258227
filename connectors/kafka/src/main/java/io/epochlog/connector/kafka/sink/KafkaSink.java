package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import java.util.Optional;
import java.util.Set;

/** Writes each row as one record, exactly once for {@code read_committed} consumers. */
record KafkaSink(KafkaSinkOptions options) implements Sink {
  @Override
  public int getMaxConnections() {
    return options.maxConnections();
  }

  @Override
  public MemoryDemand getMemoryDemand() {
    return new MemoryDemand(2L * SinkClients.BUFFER_BYTES, 2L * SinkClients.BUFFER_BYTES);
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
    return new KafkaSinkConnection(options, claim);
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
