package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.connection.ShardHosts;
import io.epochlog.connector.postgres.table.EmptyTableCheck;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.sink.SqlSink;
import io.epochlog.connector.sql.sink.SqlSinkConnection;
import io.epochlog.core.schema.Schema;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Creates sinks of type {@code postgres}. */
public final class PostgresSinkFactory implements SinkFactory {
  @Override
  public boolean canShardByGroupKey() {
    return true;
  }

  @Override
  public String getType() {
    return "postgres";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    PostgresOptions parsed = PostgresOptions.parse(options, schema);
    return new PostgresSink(
        parsed,
        new ObservedHazards(),
        parsed.urls().stream().map(url -> ShardHosts.getHosts(url, parsed)).toList());
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return PostgresTargets.identifyTargets(options);
  }

  @Override
  public List<Set<String>> identifyShardTargets(ConnectorOptions options, Schema schema) {
    return options.getList("url").stream()
        .map(url -> identifyTargets(options.withOption("url", url), schema))
        .toList();
  }

  /**
   * A sink with one shard per URL.
   *
   * @param hosts one per shard
   */
  private record PostgresSink(
      PostgresOptions options, ObservedHazards hazards, List<ShardHosts> hosts) implements SqlSink {
    @Override
    public SqlSinkOptions getSqlOptions() {
      return options.sql();
    }

    @Override
    public int getMaxConnections() {
      return options.maxConnections();
    }

    @Override
    public void checkAddedColumn() {
      AddedColumnCheck.checkShards(options);
    }

    @Override
    public ShardReader getShardReader() {
      return new PostgresShardReader(options);
    }

    @Override
    public Set<String> resolveTargets() throws SinkException {
      return PostgresTargets.resolveTargets(options);
    }

    @Override
    public boolean isTargetEmpty() {
      return EmptyTableCheck.areShardsEmpty(options);
    }

    @Override
    public void checkAccess(int shardIndex) throws SinkException {
      try {
        PostgresConnections.openCheckConnection(options.urls().get(shardIndex), options).close();
      } catch (SQLException e) {
        throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
      }
    }

    @Override
    public SqlSinkConnection createConnection(SinkClaim claim) {
      return new SqlSinkConnection(
          new PostgresSession(options, claim, hazards, hosts.get(claim.shardIndex())),
          options.sql(),
          claim);
    }
  }
}
