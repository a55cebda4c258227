package io.epochlog.connector.sql;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.FormerTable;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Holds a sink's rows back while the store lacks rows of a sink that has left the table. That sink
 * delivers them to this table again, where they would overwrite later ones.
 *
 * <p>It runs before a connection's first transaction and not in its claim. A sink learns of its own
 * replay from an accepted claim, so two sinks that have exchanged tables would otherwise deadlock.
 */
record ReplayOrderCheck(TargetLocation location, SqlSinkOptions options, SinkClaim claim) {
  /** Throws a retryable failure while a former writer has yet to replay. No transaction is open. */
  void checkFormerWriters() throws SQLException, SinkException {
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
      throws SQLException {
    boolean hasSameId =
        !Collections.disjoint(former.getTableIdsList(), location.listTableIds(location.table()));
    boolean hasSameName =
        KnownSinks.parseName(formerOptions, "table").filter(location.table()::mayEqual).isPresent();
    if (!hasSameId && !hasSameName) {
      return false;
    }
    List<ShardReader.FoundTable> progressTables =
        location.reader().listProgressTables(location.connection(), location.progressTable());
    Map<Integer, Long> sequences = readSequences(former, progressTables);
    boolean hasSameAddress = hasSameAddress(formerOptions);
    if (sequences.entrySet().stream()
        .anyMatch(entry -> entry.getValue() < former.getEndSequences(entry.getKey()))) {
      // Otherwise this is a copy of the database, or one that the sink has moved away from.
      return hasSameAddress || former.getLossSuspected() || former.getPaused();
    }
    if (sequences.size() >= former.getEndSequencesCount() / former.getSpec().getShardCount()
        || former.getEndSequencesList().stream().allMatch(end -> end == 0)) {
      return false;
    }
    // The sink's progress is lost, unreadable, or in another database.
    return former.getLossSuspected()
        ? hasSameAddress || hasSameId || !sequences.isEmpty()
        : hasSameAddress && progressTables.stream().allMatch(ShardReader.FoundTable::isReadable);
  }

  private boolean hasSameAddress(ConnectorOptions formerOptions) {
    OwnershipContext context = claim.ownershipContext().orElseThrow();
    return listAddresses(formerOptions)
        .contains(
            listAddresses(new ConnectorOptions(context.sink().getConnector()))
                .get(claim.shardIndex()));
  }

  /** Returns the URL of each shard, or the absolute path of its file. */
  private static List<String> listAddresses(ConnectorOptions sinkOptions) {
    return Stream.concat(sinkOptions.getList("url").stream(), sinkOptions.getList("path").stream())
        .map(address -> address.replaceFirst("^jdbc:sqlite:", ""))
        .map(
            address ->
                address.startsWith("jdbc:")
                    ? address
                    : sinkOptions.getBaseDirectory().resolve(address).normalize().toString())
        .toList();
  }

  /** Returns the next sequence of each vnode for which this store has the sink's progress. */
  private Map<Integer, Long> readSequences(
      FormerTable former, List<ShardReader.FoundTable> progressTables) throws SQLException {
    Map<Integer, Long> sequences = new HashMap<>();
    for (FormerSinkMessage owner : former.getProgressOwnersList()) {
      TableName name =
          KnownSinks.parseName(new ConnectorOptions(owner.getConnector()), "progress_table")
              .orElse(new TableName(null, ProgressStore.DEFAULT_TABLE_NAME));
      for (ShardReader.FoundTable table : progressTables) {
        if (table.isReadable() && table.name().mayEqual(name)) {
          for (VnodeProgress progress :
              ProgressStore.readSinkProgress(
                  location.connection(), table.name(), SinkId.parse(owner.getSinkId()))) {
            sequences.merge(progress.vnode(), progress.nextSequence(), Math::max);
          }
        }
      }
    }
    return sequences;
  }
}
