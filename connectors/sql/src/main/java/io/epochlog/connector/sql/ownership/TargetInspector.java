package io.epochlog.connector.sql.ownership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads a sink's tables for the command line. It fails at the first shard that it cannot read. */
public record TargetInspector(SqlSinkOptions options, ShardReader reader) {
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  private interface ShardVisitor {
    void visitShard(int shardIndex, TargetLocation location) throws SQLException;
  }

  /** Implements {@link RecordingSink#readWriters}. */
  public RecordingSink.RecordedWriters readWriters(List<JobRecord> catalog) throws SinkException {
    KnownSinks knownSinks = KnownSinks.fromCatalog(catalog, options);
    Set<SinkId> sinkIds = new HashSet<>();
    Set<SinkId> otherSinkIds = new HashSet<>();
    Map<SinkId, JobRecord> foreignJobs = new LinkedHashMap<>();
    List<String> unrecordedRows = new ArrayList<>();
    Set<String> tableIds = new HashSet<>();
    visitShards(
        (_, location) -> {
          TableWriters writers = new TableWriters(location, knownSinks);
          writers.listOtherWriters().forEach(writer -> otherSinkIds.add(writer.getSinkId()));
          boolean isEmpty = location.isEmpty();
          // The guard must let `sink update` move a sink to its own restored table.
          List<TableWriter> possible =
              writers.awaitsPresentSink() ? List.of() : writers.listPossibleWriters();
          for (TableWriter writer : Iterables.concat(writers.listOverlappingWriters(), possible)) {
            // The claim decides about the writers of a table that still exists.
            if (possible.contains(writer) && !writers.isTableGone(writer)) {
              continue;
            }
            sinkIds.add(writer.getSinkId());
            if (!isEmpty
                && writer.mayHaveCommitted()
                && !knownSinks.containsSink(writer.record().getSinkId())) {
              InputCheck.readRecordedJob(location.connection(), writer)
                  .ifPresent(
                      job -> foreignJobs.put(writer.getSinkId(), addTarget(job, writer.record())));
            }
          }
          writers.findUnrecordedRows(options).ifPresent(unrecordedRows::add);
          tableIds.addAll(location.listTableIds(location.table()));
        });
    return new RecordingSink.RecordedWriters(
        sinkIds,
        Sets.union(sinkIds, otherSinkIds),
        List.copyOf(foreignJobs.values()),
        unrecordedRows.stream().findFirst(),
        tableIds);
  }

  /** Implements {@link Sink#findMisplacedRow} for a table with the column {@code _vnode}. */
  public Optional<String> findMisplacedRow(int vnodeCount) throws SinkException {
    List<String> problems = new ArrayList<>();
    visitShards(
        (shardIndex, location) -> {
          VnodeRange range =
              new VnodeRange(0, vnodeCount).getPart(shardIndex, options.shardCount());
          String condition =
              "%1$s < %2$d OR %1$s >= %3$d"
                  .formatted(TargetLocation.VNODE_COLUMN_NAME, range.start(), range.end());
          location.connection().setNetworkTimeout(Runnable::run, (int) SCAN_TIMEOUT.toMillis());
          if (problems.isEmpty()
              && location.hasVnodeColumn()
              && Statements.hasRow(
                  location.connection(),
                  "SELECT 1 FROM %s WHERE %s".formatted(location.table(), condition))) {
            problems.add(
                "shard %d has rows of other shards in table %s: those with %s"
                    .formatted(shardIndex, location.table(), condition));
          }
        });
    return problems.stream().findFirst();
  }

  /** Implements {@link Sink#mayHaveRowsThrough} with the column {@code _epoch}, if there is one. */
  public boolean mayHaveRowsThrough(long lastEpoch) throws SinkException {
    AtomicBoolean hasRows = new AtomicBoolean();
    visitShards(
        (_, location) -> {
          if (hasRows.get() || location.isEmpty()) {
            return;
          }
          Connection connection = location.connection();
          connection.setNetworkTimeout(Runnable::run, (int) SCAN_TIMEOUT.toMillis());
          hasRows.set(
              reader.describeTable(connection, location.table()).stream()
                      .noneMatch(column -> column.name().equals("_epoch"))
                  || reader.hidesRows(connection, location.table())
                  || Statements.hasRow(
                      connection,
                      "SELECT 1 FROM %s WHERE _epoch IS NULL OR _epoch <= %d"
                          .formatted(location.table(), lastEpoch)));
        });
    return hasRows.get();
  }

  private void visitShards(ShardVisitor visitor) throws SinkException {
    for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
      try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
        if (connection != null) {
          visitor.visitShard(
              shardIndex, TargetLocation.resolveLocation(reader, connection, options));
        }
      } catch (SQLException e) {
        throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
      }
    }
  }

  /** The target counts as ended, because a sink can take over its key table by fencing it. */
  private static JobRecord addTarget(JobRecord job, WriterRecord writer) {
    return job.toBuilder()
        .addTargets(
            TargetRecord.newBuilder()
                .setSinkId(writer.getSinkId())
                .setLastEpoch(Long.MAX_VALUE)
                .setSpec(
                    SinkSpec.newBuilder()
                        .setName(writer.getSinkName())
                        .setShardCount(writer.getShardCount())))
        .build();
  }
}
