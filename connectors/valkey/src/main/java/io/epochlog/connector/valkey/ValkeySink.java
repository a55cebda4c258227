package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.client.ownership.RecordingSink.RecordedWriters;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.JobRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import redis.clients.jedis.Jedis;

/** A sink that keeps one hash for each key in Valkey or Redis. */
public final class ValkeySink implements RecordingSink, KeyOrderCheckingSink {
  private static final MemoryDemand MEMORY_DEMAND = new MemoryDemand(1 << 20, 16 << 20);

  private final ValkeyOptions options;

  ValkeySink(ValkeyOptions options) {
    this.options = options;
  }

  /**
   * Returns the progress of {@code vnodes} in the shard of {@code client}. That of an unclaimed
   * vnode is missing.
   */
  public static List<VnodeProgress> readProgress(
      Jedis client, SinkId sinkId, String keyPrefix, VnodeRange vnodes) {
    return ValkeyConnection.readProgress(
        client, new KeySpace(keyPrefix, 1).formatProgressKey(sinkId.toString()), vnodes);
  }

  @Override
  public int getShardCount() {
    return options.shards().size();
  }

  @Override
  public int getMaxConnections() {
    return options.maxConnections();
  }

  @Override
  public MemoryDemand getMemoryDemand() {
    return MEMORY_DEMAND;
  }

  /**
   * A commit can end between two vnodes, so each change must hold the rows of one vnode only. The
   * rule therefore never has {@code spansVnodes}, under which the reader merges across vnodes.
   */
  @Override
  public Optional<CombiningRule> getCombiningRule() {
    KeyOrderOptions order = options.keyOrder();
    return Optional.of(
        options.aggregation().isPresent()
            ? new Aggregation(
                options
                    .expiryRule()
                    .map(ExpiryRule::aggregation)
                    .orElse(options.aggregation().get())
                    .columns(),
                /* spansVnodes= */ false)
            : new CombiningRule.Upsert(
                order.hasVersion() ? OptionalInt.of(order.versionIndex()) : OptionalInt.empty()));
  }

  @Override
  public boolean supportsDependentColumns() {
    return true;
  }

  @Override
  public boolean supportsWindows() {
    return true;
  }

  @Override
  public StoredGroup readGroup(int shardIndex, RowBatch key, Optional<Instant> time)
      throws SinkException {
    return ValkeySession.runOnce(
        options, shardIndex, client -> new HashGroupReader(options, client).readGroup(key, time));
  }

  @Override
  public boolean acceptsKeysInAnyOrder() {
    return true;
  }

  @Override
  public boolean requiresKeyOrder() {
    return getInputRequirements().contains(InputRequirement.KEY_ORDER);
  }

  @Override
  public Set<InputRequirement> getInputRequirements() {
    if (options.aggregation().isPresent()) {
      return options.aggregation().get().getInputRequirements(getShardCount());
    }
    return options.keyOrder().hasVersion() && getShardCount() == 1
        ? Set.of(InputRequirement.LATEST_RECORD_PER_KEY)
        : EnumSet.of(InputRequirement.LATEST_RECORD_PER_KEY, InputRequirement.KEY_ORDER);
  }

  @Override
  public SinkConnection createConnection(SinkClaim claim) {
    return new ValkeyConnection(
        options,
        claim,
        options.keyOrder().hasVersion()
            ? new VersionFilter(
                options, claim.logId(), VersionNames.listNames(options, claim), null)
            : null);
  }

  @Override
  public SinkConnection createCheckingConnection(SinkClaim claim, Supplier<KeyOrderRule> rules) {
    return new ValkeyConnection(
        options,
        claim,
        options.keyOrder().hasVersion()
            ? new VersionFilter(
                options, claim.logId(), VersionNames.listNames(options, claim), rules)
            : new PositionFilter(options, claim.logId(), rules));
  }

  @Override
  public void readMovedKeys(LogId logId, Consumer<String> consumer) throws SinkException {
    byte[] movedKey = PositionFilter.formatMovedKey(options.keySpace(), logId).getBytes(UTF_8);
    for (byte[] key : ValkeySession.runOnce(options, 0, client -> client.hkeys(movedKey))) {
      consumer.accept(ValueText.formatJsonKey(options.schema(), options.keySpace().decodeKey(key)));
    }
  }

  @Override
  public void checkAccess(int shardIndex) throws SinkException {
    ValkeySession.runOnce(options, shardIndex, Jedis::ping);
  }

  @Override
  public void checkTarget(int shardIndex) throws SinkException {
    ValkeySession.runOnce(
        options,
        shardIndex,
        client -> ServerChecks.identifyPrimary(client, options.shards().get(shardIndex)));
  }

  @Override
  public Optional<String> getTableName() {
    return Optional.of(options.keySpace().prefix() + "*");
  }

  @Override
  public boolean isTargetEmpty() {
    try {
      for (int shardIndex = 0; shardIndex < getShardCount(); shardIndex++) {
        if (ValkeySession.runOnce(
            options, shardIndex, client -> ServerChecks.hasKeys(client, options.keySpace()))) {
          return false;
        }
      }
      return true;
    } catch (SinkException e) {
      return false;
    }
  }

  @Override
  public RecordedWriters readWriters(List<JobRecord> catalog) throws SinkException {
    Set<SinkId> sinkIds = new HashSet<>();
    List<JobRecord> foreignJobs = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < getShardCount(); shardIndex++) {
      ValkeySession.runOnce(
          options,
          shardIndex,
          client -> {
            for (RecordedWriter writer : RecordedWriter.readWriters(client, options.keySpace())) {
              if ((writer.isPresentIn(catalog)
                      || ServerChecks.hasKeys(client, writer.getKeySpace()))
                  && sinkIds.add(SinkId.parse(writer.record().getSinkId()))
                  && !writer.isListedIn(catalog)) {
                writer.readInput(client).ifPresent(foreignJobs::add);
              }
            }
            return true;
          });
    }
    return new RecordedWriters(sinkIds, sinkIds, foreignJobs, Optional.empty(), Set.of());
  }

  @Override
  public boolean canFenceReaders() {
    return true;
  }

  @Override
  public void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
    String progressKey = options.keySpace().formatProgressKey(ended.sinkId().toString());
    ValkeySession.runOnce(
        options,
        shardIndex,
        client -> client.hset(progressKey, KeySpaceOwnership.FENCED_FIELD, ""));
  }
}
