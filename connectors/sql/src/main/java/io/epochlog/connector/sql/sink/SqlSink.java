package io.epochlog.connector.sql.sink;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.client.ownership.RecordingSink.RecordedWriters;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.ownership.TargetInspector;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.TableGroupReader;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.JobRecord;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A sink whose properties follow from its {@link SqlSinkOptions}. */
public interface SqlSink extends RecordingSink, KeyOrderCheckingSink {
  /** Returns the options that every SQL sink takes. */
  SqlSinkOptions getSqlOptions();

  /** Returns the reader of this sink's shards. */
  ShardReader getShardReader();

  @Override
  default RecordedWriters readWriters(List<JobRecord> catalog) throws SinkException {
    return new TargetInspector(getSqlOptions(), getShardReader()).readWriters(catalog);
  }

  @Override
  default Optional<String> findMisplacedRow(int vnodeCount) throws SinkException {
    return new TargetInspector(getSqlOptions(), getShardReader()).findMisplacedRow(vnodeCount);
  }

  @Override
  default boolean mayHaveRowsThrough(long lastEpoch) throws SinkException {
    return new TargetInspector(getSqlOptions(), getShardReader()).mayHaveRowsThrough(lastEpoch);
  }

  @Override
  default boolean canFenceReaders() {
    return true;
  }

  @Override
  default int getShardCount() {
    return getSqlOptions().shardCount();
  }

  /** Sums and versions give the same result in any order, but only within one shard. */
  @Override
  default boolean requiresKeyOrder() {
    SqlSinkOptions options = getSqlOptions();
    return (options.keepsLastRow() && !options.keyOrder().hasVersion())
        || (options.mode() != WriteMode.APPEND
            && options.shardCount() > 1
            && !options.shardsByGroupKey());
  }

  @Override
  default Set<InputRequirement> getInputRequirements() {
    Set<InputRequirement> requirements =
        switch (getSqlOptions().mode()) {
          case APPEND -> EnumSet.of(InputRequirement.EVERY_RECORD);
          case UPSERT -> EnumSet.of(InputRequirement.LATEST_RECORD_PER_KEY);
          case INCREMENT ->
              EnumSet.of(InputRequirement.EVERY_RECORD, InputRequirement.COMPLETE_HISTORY);
        };
    if (requiresKeyOrder()) {
      requirements.add(InputRequirement.KEY_ORDER);
    }
    return requirements;
  }

  @Override
  default Optional<CombiningRule> getCombiningRule() {
    SqlSinkOptions options = getSqlOptions();
    if (options.mode() == WriteMode.APPEND || !options.combinesRows()) {
      return Optional.empty();
    }
    KeyOrderOptions order = options.keyOrder();
    return Optional.of(
        options.mode() == WriteMode.UPSERT
            ? new CombiningRule.Upsert(
                order.hasVersion() ? OptionalInt.of(order.versionIndex()) : OptionalInt.empty())
            : options
                .expiryRule()
                .map(ExpiryRule::aggregation)
                .orElse(requireNonNull(options.aggregation())));
  }

  @Override
  default boolean supportsDependentColumns() {
    return true;
  }

  @Override
  default boolean supportsWindows() {
    return true;
  }

  @Override
  default StoredGroup readGroup(int shardIndex, RowBatch key, Optional<Instant> time)
      throws SinkException {
    return new TableGroupReader(getSqlOptions(), getShardReader()).readGroup(shardIndex, key, time);
  }

  /** An upsert's table may take two spellings for one key. Merges commute even then. */
  @Override
  default boolean acceptsKeysInAnyOrder() {
    return getSqlOptions().mode() != WriteMode.UPSERT;
  }

  @Override
  default boolean commitsVnodesTogether() {
    return true;
  }

  @Override
  default Optional<String> getTableName() {
    return Optional.of(getSqlOptions().table().toLowerCase().name());
  }

  @Override
  default boolean canInheritProgress() {
    return true;
  }

  @Override
  default MemoryDemand getMemoryDemand() {
    return SqlSinkConnection.computeMemoryDemand(getSqlOptions());
  }

  @Override
  SqlSinkConnection createConnection(SinkClaim claim);

  @Override
  default SqlSinkConnection createCheckingConnection(
      SinkClaim claim, Supplier<KeyOrderRule> rules) {
    SqlSinkConnection connection = createConnection(claim);
    connection.setKeyOrderRules(rules);
    return connection;
  }

  @Override
  default void readMovedKeys(LogId logId, Consumer<String> consumer) throws SinkException {
    // It creates no missing database file.
    checkAccess(0);
    SinkClaim claim =
        new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, new VnodeRange(0, 1));
    createConnection(claim).readMovedKeys(logId, consumer);
  }

  @Override
  default void checkTarget(int shardIndex) throws SinkException {
    try {
      // It has short timeouts, and creates no missing database file.
      checkAccess(shardIndex);
    } catch (SinkException failure) {
      // The workers may have a password that this process lacks.
      throw new SinkException(
          SinkException.Kind.RETRYABLE, String.valueOf(failure.getMessage()), failure);
    }
    SinkClaim claim =
        new SinkClaim(
            new SinkId(UUID.randomUUID()), new Generation(1), shardIndex, new VnodeRange(0, 1));
    try (SqlSinkConnection connection = createConnection(claim)) {
      connection.checkTables();
    }
  }

  @Override
  default void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
    // It has short timeouts, and creates no missing database file.
    checkAccess(shardIndex);
    SinkClaim claim =
        new SinkClaim(
            new SinkId(UUID.randomUUID()),
            new Generation(1),
            shardIndex,
            new VnodeRange(0, 1),
            List.of(ended));
    try (SqlSinkConnection connection = createConnection(claim)) {
      connection.fenceSink(ended.sinkId());
    }
  }
}
