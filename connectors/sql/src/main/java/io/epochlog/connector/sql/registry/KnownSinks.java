package io.epochlog.connector.sql.registry;

import com.google.common.base.Strings;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The sinks that this cluster knows. They show which recorded sinks have ended, and stand in for a
 * record that the store lacks: that of an earlier release, or one that the role may not read.
 */
public final class KnownSinks {
  /**
   * Options with which a sink writes or has written.
   *
   * @param record has a negative ordinal, and the names in the spelling of the options
   */
  record Target(WriterRecord record, TableName table) {}

  private final SqlSinkOptions options;
  private final List<Target> targets = new ArrayList<>();
  private final Set<String> knownIds = new HashSet<>();
  private final Set<String> presentIds = new HashSet<>();
  private final Set<String> logIds = new HashSet<>();

  private KnownSinks(SqlSinkOptions options) {
    this.options = options;
  }

  /** Reads the cluster's catalog, if the claim has one. */
  public static KnownSinks fetchSinks(SinkClaim claim, SqlSinkOptions options)
      throws SinkException {
    return OwnershipChecks.isRecording(claim)
        ? fromCatalog(claim.ownershipContext().get().catalog().listJobs(), options)
        : fromClaim(claim, options);
  }

  /** Returns the sinks of the cluster's catalog. */
  public static KnownSinks fromCatalog(List<JobRecord> catalog, SqlSinkOptions options) {
    KnownSinks sinks = new KnownSinks(options);
    catalog.forEach(job -> sinks.logIds.add(job.getLogId()));
    catalog.stream()
        .flatMap(
            job -> job.getTargetsList().reversed().stream().map(target -> Map.entry(job, target)))
        .sorted(
            Map.Entry.comparingByValue(
                Comparator.comparing(TargetRecord::hasLastEpoch)
                    .thenComparingLong(target -> -target.getEndVersion())))
        .forEachOrdered(entry -> sinks.addCatalogTarget(entry.getKey(), entry.getValue()));
    return sinks;
  }

  /**
   * Returns the ended sinks that {@code claim} names, for a worker that cannot read the catalog.
   */
  public static KnownSinks fromClaim(SinkClaim claim, SqlSinkOptions options) {
    KnownSinks sinks = new KnownSinks(options);
    for (PredecessorSink predecessor : claim.predecessors()) {
      WriterRecord.Builder record =
          WriterRecord.newBuilder()
              .setSinkId(predecessor.sinkId().toString())
              .setLogId(predecessor.kind().isSameJob() ? claim.logId().toString() : "")
              .setShardCount(
                  predecessor.options().getList("url").size()
                      + predecessor.options().getList("path").size())
              .addAllShardKey(GroupSharding.listShardKey(predecessor.options().toSpec()))
              .addAllTableIds(predecessor.tableIds());
      findVersionColumn(predecessor.options())
          .map(
              column ->
                  predecessor.kind() == ReplacementKind.OTHER_SCHEMA
                      ? "another schema"
                      : KeyOrderOptions.formatSignature(options.schema(), column))
          .ifPresent(record::setVersionSignature);
      sinks.addTarget(record, predecessor.options());
    }
    return sinks;
  }

  /** Returns the targets that may be SQL tables, newest first. */
  List<Target> getTargets() {
    return targets;
  }

  public boolean containsSink(String sinkId) {
    return knownIds.contains(sinkId);
  }

  /** The catalog omits a sink that has ended before its first claim was accepted. */
  public TableWriter.State getState(WriterRecord record) {
    if (presentIds.contains(record.getSinkId())) {
      return TableWriter.State.PRESENT;
    }
    return knownIds.contains(record.getSinkId()) || logIds.contains(record.getLogId())
        ? TableWriter.State.ENDED
        : TableWriter.State.UNKNOWN;
  }

  private void addCatalogTarget(JobRecord job, TargetRecord target) {
    if (!target.hasLastEpoch()) {
      presentIds.add(target.getSinkId());
    }
    ConnectorOptions sinkOptions = new ConnectorOptions(target.getSpec().getConnector());
    WriterRecord.Builder record =
        WriterRecord.newBuilder()
            .setSinkId(target.getSinkId())
            .setSinkName(target.getSpec().getName())
            .setLogId(job.getLogId())
            .setJobName(job.getSpec().getName())
            .setShardCount(target.getSpec().getShardCount())
            .addAllShardKey(GroupSharding.listShardKey(target.getSpec().getConnector()))
            .addAllTableIds(target.getTableIdsList());
    findVersionColumn(sinkOptions)
        .map(
            column ->
                KeyOrderOptions.formatSignature(
                    QueryPlans.getOutputSchema(job.getSpec(), sinkOptions.toSpec()), column))
        .ifPresent(record::setVersionSignature);
    addTarget(record, sinkOptions);
  }

  private void addTarget(WriterRecord.Builder record, ConnectorOptions sinkOptions) {
    knownIds.add(record.getSinkId());
    // Only a digest sink has a default table, which may be this one.
    TableName table = parseName(sinkOptions, "table").orElse(options.table());
    record
        .setOrdinal(-1L - targets.size())
        .setSchemaName(Strings.nullToEmpty(table.schema()))
        .setTableName(table.name())
        .setProgressTableName(
            parseName(sinkOptions, "progress_table")
                .map(TableName::name)
                .orElse(ProgressStore.DEFAULT_TABLE_NAME))
        .setClaimed(true)
        .setKeyTableCopied(record.getShardCount() > 1);
    targets.add(new Target(record.build(), table));
  }

  /** The options may be those of another type of sink, so they need not be valid here. */
  public static Optional<TableName> parseName(ConnectorOptions sinkOptions, String key) {
    Optional<String> text = sinkOptions.getList(key).stream().findFirst();
    try {
      return text.map(TableName::parse);
    } catch (IllegalArgumentException _) {
      return text.map(name -> new TableName(null, name));
    }
  }

  private static Optional<String> findVersionColumn(ConnectorOptions sinkOptions) {
    return KeyVersions.findVersionColumn(sinkOptions.toSpec());
  }
}
