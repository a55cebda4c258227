package io.epochlog.connector.sql.ownership;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.FormerTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a sink's rows back while the store lacks rows of a sink that has left the table. That sink
 * delivers them to this table again, where they would overwrite later ones.
 *
 * <p>It runs before a connection's first transaction and not in its claim. A sink learns of its own
 * replay from an accepted claim, so two sinks that have exchanged tables would otherwise deadlock.
 */
public record ReplayOrderCheck(TargetLocation location, SqlSinkOptions options, SinkClaim claim) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayOrderCheck.class);

  /** What one database shows of the progress of a sink that has left a table. */
  private enum Progress {
    COMPLETE,
    BEHIND,
    /** It is lost, or in another database. */
    MISSING,
    /** It is missing, or in a progress table that the role may not read. */
    UNREADABLE
  }

  /** Throws a retryable failure while a former writer has yet to replay. No transaction is open. */
  public void checkFormerWriters() throws SQLException, SinkException {
    if (claim.ownershipContext().isEmpty()) {
      return;
    }
    for (FormerTable former : claim.ownershipContext().get().catalog().listFormerTables(claim)) {
      ConnectorOptions formerOptions = new ConnectorOptions(former.getSpec().getConnector());
      if (dependsOnOrder(formerOptions) && lacksRows(former, formerOptions)) {
        throw new SinkException(
            SinkException.Kind.RETRYABLE,
            "table %1$s lacks rows that sink %2$s of job %3$s committed before it left that table, and they must precede the rows of this sink. It continues once that sink has delivered them again. After a restore, resume that sink and run: epochlog sink rewind %3$s %2$s; add --current-options if those rows are not to return to this table"
                .formatted(location.table(), former.getSpec().getName(), former.getJobName()),
            null);
      }
    }
  }

  private boolean dependsOnOrder(ConnectorOptions formerOptions) {
    return options.mode() != WriteMode.APPEND
        || formerOptions.toSpec().getQuery().hasGrouping()
        || !formerOptions.getList("mode").stream().allMatch("append"::equalsIgnoreCase);
  }

  private boolean lacksRows(FormerTable former, ConnectorOptions formerOptions)
      throws SQLException, SinkException {
    boolean hasSameId =
        !Collections.disjoint(former.getTableIdsList(), location.listTableIds(location.table()));
    boolean hasSameName =
        KnownSinks.parseName(formerOptions, "table").filter(location.table()::mayEqual).isPresent();
    if (!hasSameId && !hasSameName) {
      return false;
    }
    Progress progress = readProgress(former, location);
    boolean hasSameAddress = listAddresses(formerOptions).contains(getOwnAddress());
    boolean isSuspected =
        switch (progress) {
          case COMPLETE -> false;
          case BEHIND -> hasSameAddress || former.getLossSuspected() || former.getPaused();
          case MISSING -> hasSameAddress || (former.getLossSuspected() && hasSameId);
          case UNREADABLE -> former.getLossSuspected() && (hasSameAddress || hasSameId);
        };
    if (!isSuspected && (progress == Progress.COMPLETE || progress == Progress.MISSING)) {
      return false;
    }
    boolean lacksRows =
        inspectFormerTarget(former, formerOptions, hasSameId, isSuspected).orElse(isSuspected);
    // The replay may have ended since the first reading.
    if (!lacksRows && readProgress(former, location) == Progress.BEHIND) {
      recordOvertaking(former);
    }
    return lacksRows;
  }

  /**
   * Logs in as the other sink, because its options do not show which table they name: this one, or
   * one of the same name in another schema or in a copy of the database.
   *
   * @return whether its replay must precede this sink's rows, or nothing if that is unknown
   */
  private Optional<Boolean> inspectFormerTarget(
      FormerTable former, ConnectorOptions formerOptions, boolean hasSameId, boolean isSuspected)
      throws SQLException, SinkException {
    if (!formerOptions.getType().equals(getOwnOptions().getType())) {
      return Optional.empty();
    }
    String database = location.reader().identifyDatabase(location.connection());
    ShardReader reader = location.reader().createReader(formerOptions);
    boolean hasUnreachableShard = false;
    for (int shardIndex = 0; shardIndex < former.getSpec().getShardCount(); shardIndex++) {
      try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
        if (connection == null) {
          hasUnreachableShard = true;
        } else if (reader.identifyDatabase(connection).equals(database)) {
          TargetLocation target =
              TargetLocation.resolveLocation(
                  reader,
                  connection,
                  SqlSinkOptions.parseTable(formerOptions),
                  SqlSinkOptions.parseProgressTable(formerOptions));
          if (hasSameId || target.table().equals(location.table())) {
            return Optional.of(isReplayDue(former, readProgress(former, target)));
          }
        }
      } catch (SQLException | SinkException failure) {
        LOG.debug("shard {} of job {} is unreachable", shardIndex, former.getJobName(), failure);
        hasUnreachableShard = true;
      }
    }
    return hasUnreachableShard
        ? Optional.empty()
        : Optional.of(isSuspected && hasMovedFrom(formerOptions));
  }

  /** A sink's role may read its own progress, but possibly not that of its predecessors. */
  private static boolean isReplayDue(FormerTable former, Progress progress) {
    return progress == Progress.UNREADABLE
        ? former.getLossSuspected() || former.getProgressOwnersCount() == 1
        : progress != Progress.COMPLETE;
  }

  /** After a restore into another database, the other sink may get the new address later. */
  private boolean hasMovedFrom(ConnectorOptions formerOptions) throws SinkException {
    List<String> formerAddresses = listAddresses(formerOptions);
    return !formerAddresses.contains(getOwnAddress())
        && OwnershipChecks.fetchJob(claim).getTargetsList().stream()
            .filter(target -> target.getSinkId().equals(claim.sinkId().toString()))
            .map(target -> listAddresses(new ConnectorOptions(target.getSpec().getConnector())))
            .anyMatch(addresses -> !Collections.disjoint(addresses, formerAddresses));
  }

  /** Makes {@link LaterWriterCheck} stop the other sink, should it replay into this table. */
  private void recordOvertaking(FormerTable former) throws SQLException {
    WriterRows rows = new WriterRows(location.connection(), location.progressTable());
    String sinkId = former.getProgressOwners(0).getSinkId();
    location.beginRecordTransaction();
    WriterRows.Row own = Iterables.getFirst(rows.readRows(claim.sinkId()), null);
    if (own != null && !own.record().getOvertakenSinkIdsList().contains(sinkId)) {
      rows.writeRecord(own.index(), own.record().toBuilder().addOvertakenSinkIds(sinkId).build());
    }
    location.connection().setAutoCommit(true);
  }

  private ConnectorOptions getOwnOptions() {
    return new ConnectorOptions(claim.ownershipContext().orElseThrow().sink().getConnector());
  }

  private String getOwnAddress() {
    return listAddresses(getOwnOptions()).get(claim.shardIndex());
  }

  /** Returns the URL of each shard without its parameters, or the absolute path of its file. */
  private static List<String> listAddresses(ConnectorOptions sinkOptions) {
    return Stream.concat(sinkOptions.getList("url").stream(), sinkOptions.getList("path").stream())
        .map(address -> address.replaceAll("^jdbc:sqlite:|\\?.*", ""))
        .map(
            address ->
                address.startsWith("jdbc:")
                    ? address
                    : sinkOptions.getBaseDirectory().resolve(address).normalize().toString())
        .toList();
  }

  private static Progress readProgress(FormerTable former, TargetLocation target)
      throws SQLException {
    List<ShardReader.FoundTable> progressTables = target.listProgressTables();
    Map<Integer, Long> sequences = readSequences(former, target.connection(), progressTables);
    if (sequences.entrySet().stream()
        .anyMatch(entry -> entry.getValue() < former.getEndSequences(entry.getKey()))) {
      return Progress.BEHIND;
    }
    if (sequences.size() >= former.getEndSequencesCount() / former.getSpec().getShardCount()
        || former.getEndSequencesList().stream().allMatch(end -> end == 0)) {
      return Progress.COMPLETE;
    }
    if (!sequences.isEmpty() && former.getLossSuspected()) {
      return Progress.BEHIND;
    }
    return progressTables.stream().allMatch(ShardReader.FoundTable::isReadable)
        ? Progress.MISSING
        : Progress.UNREADABLE;
  }

  /** Returns the next sequence of each vnode for which this store has the sink's progress. */
  private static Map<Integer, Long> readSequences(
      FormerTable former, Connection connection, List<ShardReader.FoundTable> progressTables)
      throws SQLException {
    Map<Integer, Long> sequences = new HashMap<>();
    for (FormerSinkMessage owner : former.getProgressOwnersList()) {
      TableName name =
          KnownSinks.parseName(new ConnectorOptions(owner.getConnector()), "progress_table")
              .orElse(new TableName(null, ProgressStore.DEFAULT_TABLE_NAME));
      for (ShardReader.FoundTable table : progressTables) {
        if (table.isReadable() && table.name().mayEqual(name)) {
          for (VnodeProgress progress :
              ProgressStore.readSinkProgress(
                  connection, table.name(), SinkId.parse(owner.getSinkId()))) {
            sequences.merge(progress.vnode(), progress.nextSequence(), Math::max);
          }
        }
      }
    }
    return sequences;
  }
}
