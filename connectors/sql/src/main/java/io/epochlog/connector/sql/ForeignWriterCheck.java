package io.epochlog.connector.sql;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.ShardCheck;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Compares a sink's input with that of other clusters without recording it: in another shard, or in
 * its own if it has claimed that below feature level 0.4.
 *
 * <p>A sink reads the other shards after it has stored its record, and before its first row. So of
 * two sinks that start in different shards, at least one sees the other, and stops or fences it.
 */
final class ForeignWriterCheck {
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

  void checkOtherShards(TargetLocation own, ShardCheck scope) throws SinkException {
    ShardReader reader = own.reader();
    for (int shardIndex : ShardListCheck.listShardIndexes(claim, options.shardCount())) {
      if (shardIndex == claim.shardIndex()) {
        continue;
      }
      boolean isRequired = scope == ShardCheck.SHARD_CHECK_ALL;
      try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
        isRequired = true;
        if (connection != null) {
          TargetLocation other = TargetLocation.resolveLocation(reader, connection, options);
          checkShard(other, shardIndex);
          if (options.mode() != WriteMode.APPEND && !own.hasProgress(claim)) {
            requireCommonWriter(own, other);
            requireCommonWriter(other, own);
          }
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
  }

  /** Stops if a job with rows in {@code written} has sent the keys of {@code shard} elsewhere. */
  private void requireCommonWriter(TargetLocation written, TargetLocation shard)
      throws SQLException, SinkException {
    TableWriter previous =
        written.hasTable(written.table())
            ? new TableWriters(written, knownSinks).findPreviousWriter(claim).orElse(null)
            : null;
    if (previous != null
        && !SqlShardRegistry.readLocation(shard, knownSinks)
            .logIds()
            .contains(previous.record().getLogId())) {
      throw OwnershipChecks.createStop(
          claim,
          "%s has written table %s in only some of this sink's shards, so its other keys may be in a shard that this sink lacks. List that sink's shards, unless the jobs have no key in common"
              .formatted(previous.describeSink(), written.table()),
          SharingRules.REPLAY_OPTION);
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
