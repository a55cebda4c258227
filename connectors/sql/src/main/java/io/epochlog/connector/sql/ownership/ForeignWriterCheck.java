package io.epochlog.connector.sql.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.ProgressFence;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.ShardCheck;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Compares a sink's input with that of other clusters without recording it: in another shard, or in
 * its own if it has claimed that below feature level 0.4.
 *
 * <p>A sink reads the other shards after it has stored its record, and before its first row. So of
 * two sinks that start in different shards, at least one sees the other, and stops or fences it.
 */
final class ForeignWriterCheck {
  private interface Visitor {
    void visitLocation(TargetLocation location) throws SQLException, SinkException;
  }

  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private final KnownSinks knownSinks;
  private final JobRecord job;

  ForeignWriterCheck(SqlSinkOptions options, SinkClaim claim, KnownSinks knownSinks)
      throws SinkException {
    this.options = options;
    this.claim = claim;
    this.knownSinks = knownSinks;
    job = OwnershipChecks.fetchJob(claim);
  }

  /**
   * Returns whether a new sink has committed rows in its first shard, after this check with the
   * input of {@code ownRecord}. A claim without rows would not suffice, because another cluster
   * fences it and goes on.
   */
  private boolean hasPassedInFirstShard(TargetLocation own, WriterRecord ownRecord)
      throws SQLException, SinkException {
    if (claim.shardIndex() == 0 || own.hasProgress(claim)) {
      return false;
    }
    AtomicBoolean hasPassed = new AtomicBoolean();
    visitShard(
        own.reader(),
        0,
        ownRecord.getPendingShardCheck(),
        first -> hasPassed.set(hasCheckedRows(first, ownRecord.getInputDigest())));
    return hasPassed.get();
  }

  private boolean hasCheckedRows(TargetLocation location, long inputDigest) throws SQLException {
    if (!location.hasProgress(claim) || !location.hasCommittedRows(claim)) {
      return false;
    }
    return new WriterRows(location.connection(), location.progressTable())
        .readRows(claim.sinkId()).stream()
            .limit(1)
            .anyMatch(
                row ->
                    !row.isFenced()
                        && row.record().getInputDigest() == inputDigest
                        && row.record().getPendingShardCheck() == ShardCheck.SHARD_CHECK_NONE);
  }

  /** Runs the check that is pending in {@code ownRecord}. */
  void checkOtherShards(TargetLocation own, WriterRecord ownRecord, boolean wasAccepted)
      throws SQLException, SinkException {
    if (ShardListCheck.isComparisonRequired(claim, wasAccepted)
        && hasPassedInFirstShard(own, ownRecord)) {
      return;
    }
    ShardCheck scope = ownRecord.getPendingShardCheck();
    boolean comparesWriters = options.mode() != WriteMode.APPEND && !own.hasProgress(claim);
    Map<String, TableWriter> previousByLogId = new LinkedHashMap<>();
    int[] otherIndexes =
        Arrays.stream(ShardListCheck.listShardIndexes(claim, options.shardCount()))
            .filter(shardIndex -> shardIndex != claim.shardIndex())
            .toArray();
    for (int shardIndex : otherIndexes) {
      visitShard(
          own.reader(),
          shardIndex,
          scope,
          other -> {
            checkShard(other, shardIndex);
            if (comparesWriters) {
              addPreviousWriter(other, previousByLogId);
            }
          });
    }
    if (comparesWriters) {
      addPreviousWriter(own, previousByLogId);
    }
    if (!previousByLogId.isEmpty()) {
      requireWriters(own, previousByLogId);
      for (int shardIndex : otherIndexes) {
        visitShard(
            own.reader(), shardIndex, scope, other -> requireWriters(other, previousByLogId));
      }
    }
  }

  /** Skips a shard without a database, and one that is unreachable unless {@code scope} has all. */
  private void visitShard(ShardReader reader, int shardIndex, ShardCheck scope, Visitor visitor)
      throws SinkException {
    boolean isRequired = scope == ShardCheck.SHARD_CHECK_ALL;
    try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
      isRequired = true;
      if (connection != null) {
        visitor.visitLocation(TargetLocation.resolveLocation(reader, connection, options));
      }
    } catch (SQLException | SinkException e) {
      if (isRequired) {
        throw new SinkException(
            e instanceof SinkException failure ? failure.getKind() : SinkException.Kind.RETRYABLE,
            "comparing the sink's input with the writers of shard %d: %s"
                .formatted(shardIndex, e.getMessage()),
            e);
      }
    }
  }

  private void addPreviousWriter(TargetLocation shard, Map<String, TableWriter> writersByLogId)
      throws SQLException {
    if (shard.hasTable(shard.table())) {
      new TableWriters(shard, knownSinks)
          .findPreviousWriter(claim)
          .ifPresent(writer -> writersByLogId.putIfAbsent(writer.record().getLogId(), writer));
    }
  }

  /** Stops if a job with rows in some shard has sent the keys of {@code shard} elsewhere. */
  private void requireWriters(TargetLocation shard, Map<String, TableWriter> writersByLogId)
      throws SQLException, SinkException {
    Set<String> logIds = SqlShardRegistry.readLocation(shard, knownSinks).logIds();
    for (TableWriter previous : writersByLogId.values()) {
      if (!logIds.contains(previous.record().getLogId())) {
        throw OwnershipChecks.createStop(
            claim,
            "%s has written table %s in only some of this sink's shards, so its other keys may be in a shard that this sink lacks. List that sink's shards, unless the jobs have no key in common"
                .formatted(previous.describeSink(), shard.table()),
            SharingRules.REPLAY_OPTION);
      }
    }
  }

  /** Stops at a conflicting sink that may have rows in the shard, and fences any other. */
  void checkShard(TargetLocation location, int shardIndex) throws SQLException, SinkException {
    if (!location.hasTable(location.table())) {
      return;
    }
    List<TableWriter> displaced = listDisplacedWriters(location, shardIndex);
    if (displaced.isEmpty()) {
      return;
    }
    location.beginRecordTransaction();
    for (TableWriter writer : displaced) {
      ProgressFence.fenceRows(
          location.connection(), writer.getSinkId(), writer.progressTable().name());
    }
    // The fence has waited for commits in flight. After one, closing the connection undoes it.
    if (!location.isEmpty()
        && new TableWriters(location, knownSinks)
            .listOverlappingWriters().stream()
                .filter(TableWriter::mayHaveCommitted)
                .map(TableWriter::getSinkId)
                .anyMatch(displaced.stream().map(TableWriter::getSinkId).toList()::contains)) {
      throw location.createChangedWritersError();
    }
    location.connection().setAutoCommit(true);
  }

  private List<TableWriter> listDisplacedWriters(TargetLocation location, int shardIndex)
      throws SQLException, SinkException {
    TableWriters writers = new TableWriters(location, knownSinks);
    InputCheck check = new InputCheck(location, claim, shardIndex, job, location.isEmpty());
    List<TableWriter> others = new ArrayList<>(writers.listOverlappingWriters());
    Optional<TableWriter> continued =
        writers.getWriters().stream()
            .filter(writer -> writer.isContinuedBy(claim) && !writer.hasMoved())
            .findFirst()
            .filter(writer -> !(writer.getSinkId().equals(claim.sinkId()) && writer.hasEnded()));
    if (continued.isEmpty() && shardIndex == claim.shardIndex()) {
      others.addAll(writers.listPossibleWriters());
    }
    others.removeIf(writer -> knownSinks.getState(writer.record()) != TableWriter.State.UNKNOWN);
    if (continued.isPresent() && shardIndex != claim.shardIndex()) {
      return check.checkAddedInput(writers, others, continued.get());
    }
    if (continued.isEmpty()) {
      check.requireReadableWriters(writers, /* isNewWriter= */ true);
    }
    return check.checkNewWriter(others, List.of());
  }
}
