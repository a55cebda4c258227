package io.epochlog.connector.sql.keys;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.SinkFailure;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.TargetRecord;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Relates a sink's version column to those of its job's earlier sinks. A stored history names that
 * column by its index in the writer's output, which differs between queries.
 */
public final class VersionColumns implements KeyHistory.VersionIndexFilter {
  private record VersionColumn(int index, String name, QueryExpression value) {
    /** A query may rename a column, or fill it from another column of the log. */
    boolean continues(VersionColumn other) {
      return name.equalsIgnoreCase(other.name) || value.equals(other.value);
    }
  }

  private final SinkClaim claim;
  private final SqlSinkOptions options;
  private @Nullable Set<Integer> earlierIndexes;

  public VersionColumns(SinkClaim claim, SqlSinkOptions options) {
    this.claim = claim;
    this.options = options;
  }

  /** Calls the coordinator once, at the first index that is not the sink's own. */
  @Override
  public boolean isVersionIndex(int storedIndex) throws SQLException {
    if (storedIndex == options.keyOrder().versionIndex()) {
      return true;
    }
    if (storedIndex < 0 || !OwnershipChecks.isRecording(claim)) {
      return false;
    }
    if (earlierIndexes == null) {
      try {
        earlierIndexes = listEarlierIndexes(OwnershipChecks.fetchJob(claim));
      } catch (SinkException e) {
        throw new SinkFailure(e);
      }
    }
    return earlierIndexes.contains(storedIndex);
  }

  /**
   * Returns whether the sink {@code earlierId} of {@code job} ended with another version column.
   */
  public boolean hasChangedSince(JobRecord job, SinkId earlierId) {
    Optional<VersionColumn> own = findOwnColumn(job);
    return job.getTargetsList().reversed().stream()
        .filter(target -> target.getSinkId().equals(earlierId.toString()))
        .findFirst()
        .flatMap(target -> findColumn(job, target.getSpec().getConnector()))
        .filter(earlier -> own.isPresent() && !own.get().continues(earlier))
        .isPresent();
  }

  /** For each index, the latest sink of this table that has used it decides, or else any sink. */
  private Set<Integer> listEarlierIndexes(JobRecord job) {
    Optional<VersionColumn> own = findOwnColumn(job);
    Map<Integer, Boolean> isSameByIndex = new HashMap<>();
    for (TargetRecord target : job.getTargetsList()) {
      ConnectorSpec sink = target.getSpec().getConnector();
      Optional<VersionColumn> earlier = findColumn(job, sink);
      if (own.isEmpty() || earlier.isEmpty()) {
        continue;
      }
      boolean isSame = own.get().continues(earlier.get());
      if (KnownSinks.parseName(new ConnectorOptions(sink), "table")
          .filter(options.table()::mayEqual)
          .isPresent()) {
        isSameByIndex.put(earlier.get().index(), isSame);
      } else if (isSame) {
        // The table may have been renamed.
        isSameByIndex.putIfAbsent(earlier.get().index(), true);
      }
    }
    return Set.copyOf(Maps.filterValues(isSameByIndex, isSame -> isSame).keySet());
  }

  private Optional<VersionColumn> findOwnColumn(JobRecord job) {
    return findColumn(job, claim.ownershipContext().orElseThrow().sink().getConnector());
  }

  private static Optional<VersionColumn> findColumn(JobRecord job, ConnectorSpec sink) {
    Schema logSchema = Schemas.fromMessage(job.getSpec().getSchema());
    Schema output = QueryPlans.getOutputSchema(logSchema, sink);
    return KeyVersions.findVersionColumn(sink)
        .flatMap(
            name ->
                QueryPlans.findValue(logSchema, sink, name)
                    .map(value -> new VersionColumn(output.findColumnIndex(name), name, value)));
  }
}
