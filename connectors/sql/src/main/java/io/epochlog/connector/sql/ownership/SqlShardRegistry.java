package io.epochlog.connector.sql.ownership;

import com.google.common.base.Strings;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.ShardListCheck.ShardWriters;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the registrations of a {@link ShardListCheck} in the progress tables.
 *
 * @param createsTables is false unless the sink is new, because a missing progress table may be
 *     about to be restored
 */
record SqlShardRegistry(
    SqlSession session,
    TargetLocation ownLocation,
    SqlSinkOptions options,
    SinkClaim claim,
    KnownSinks knownSinks,
    boolean createsTables)
    implements ShardListCheck.Registry, ShardListCheck.SinkProgress {
  private interface ShardAction<T> {
    T applyToLocation(TargetLocation location) throws SQLException;
  }

  @Override
  public boolean hasCompleteRegistration() throws SinkException {
    TableName progressTable = ownLocation.progressTable();
    try {
      return new WriterRows(ownLocation.connection(), progressTable)
          .readRegistrations().stream()
              .anyMatch(
                  row ->
                      row.index() == WriterRows.COMPLETE_REGISTRATION_INDEX
                          && row.record().getSinkId().equals(claim.sinkId().toString())
                          && WriterRows.getTable(row.record(), progressTable)
                              .equals(ownLocation.table()));
    } catch (SQLException e) {
      throw createShardError(claim.shardIndex(), e);
    }
  }

  @Override
  public boolean hasProgress(int shardIndex) throws SinkException {
    return applyToShard(shardIndex, /* createsDatabase= */ false, shard -> shard.hasProgress(claim))
        .orElse(false);
  }

  @Override
  public void writeRegistration(WriterRecord record, boolean isComplete) throws SinkException {
    int shardIndex = record.getShardIndex();
    ShardAction<Boolean> write =
        location -> {
          if (createsTables && !location.hasTable(location.progressTable())) {
            createProgressTable(location);
          }
          new WriterRows(location.connection(), location.progressTable())
              .writeRegistration(
                  record.toBuilder()
                      .setSchemaName(Strings.nullToEmpty(location.table().schema()))
                      .setTableName(location.table().name())
                      .build(),
                  isComplete);
          return true;
        };
    if (applyToShard(shardIndex, createsTables, write).isEmpty()) {
      throw createShardError(shardIndex, new SQLException("its database is missing"));
    }
  }

  @Override
  public ShardWriters readWriters(int shardIndex) throws SinkException {
    return applyToShard(
            shardIndex, /* createsDatabase= */ false, shard -> readLocation(shard, knownSinks))
        .orElse(new ShardWriters(Set.of(), List.of()));
  }

  /**
   * Returns nothing if the shard's database is missing. The claim's shard gets no second
   * connection, because a pooler may have no session for it.
   */
  private <T> Optional<T> applyToShard(
      int shardIndex, boolean createsDatabase, ShardAction<T> action) throws SinkException {
    ShardReader reader = session.getShardReader();
    try {
      if (shardIndex == claim.shardIndex()) {
        return Optional.of(action.applyToLocation(ownLocation));
      }
      try (Connection connection =
          createsDatabase
              ? reader.openOrCreateDatabase(shardIndex)
              : reader.openConnection(shardIndex).orElse(null)) {
        return connection == null
            ? Optional.empty()
            : Optional.of(
                action.applyToLocation(
                    TargetLocation.resolveLocation(reader, connection, options)));
      }
    } catch (SQLException e) {
      throw createShardError(shardIndex, e);
    }
  }

  static ShardWriters readLocation(TargetLocation location, KnownSinks knownSinks)
      throws SQLException {
    Set<String> logIds = new HashSet<>();
    Map<String, WriterRecord> completeById = new HashMap<>();
    for (ShardReader.FoundTable table :
        location.reader().listProgressTables(location.connection(), location.progressTable())) {
      if (!table.isReadable()) {
        continue;
      }
      for (WriterRows.Row row :
          new WriterRows(location.connection(), table.name()).readRegistrations()) {
        WriterRecord record = row.record();
        if (WriterRows.getTable(record, table.name()).equals(location.table())) {
          logIds.add(record.getLogId());
          if (row.index() == WriterRows.COMPLETE_REGISTRATION_INDEX
              && knownSinks.getState(record) != TableWriter.State.ENDED) {
            completeById.put(record.getSinkId(), record);
          }
        }
      }
    }
    List<WriterRecord> compared = new ArrayList<>();
    TableWriters writers = new TableWriters(location, knownSinks);
    // The newest writer with rows was compared with the earlier ones, or admitted by the operator.
    boolean isSuperseded = false;
    for (TableWriter writer : writers.getWriters()) {
      WriterRecord record = writer.record();
      logIds.add(record.getLogId());
      boolean isComplete =
          completeById.remove(record.getSinkId()) != null || record.getShardCount() == 1;
      if (writer.isRecorded()) {
        if (isComplete && !isSuperseded && !writer.hasEnded() && !writer.hasMoved()) {
          compared.add(record);
        }
        isSuperseded |= writer.mayHaveCommitted();
      }
    }
    writers.listOtherWriters().forEach(other -> completeById.remove(other.record().getSinkId()));
    // These sinks have not claimed this shard yet.
    compared.addAll(completeById.values());
    return new ShardWriters(logIds, compared);
  }

  private void createProgressTable(TargetLocation location) throws SQLException {
    try {
      Statements.executeSql(
          location.connection(),
          session.createProgressStore(location.progressTable(), claim).getCreateTableSql());
    } catch (SQLException e) {
      // IF NOT EXISTS does not cover a concurrent creation.
      if (!location.hasTable(location.progressTable())) {
        throw e;
      }
    }
  }

  private static SinkException createShardError(int shardIndex, SQLException cause) {
    return new SinkException(
        SinkException.Kind.RETRYABLE,
        "registering the sink in shard %d: %s".formatted(shardIndex, cause.getMessage()),
        cause);
  }
}
