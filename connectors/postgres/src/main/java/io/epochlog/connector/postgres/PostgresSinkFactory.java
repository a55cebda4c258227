package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.connector.sql.SqlSinkConnection;
import io.epochlog.core.schema.Schema;
import java.util.List;

/** Creates sinks of type {@code postgres}. */
public final class PostgresSinkFactory implements SinkFactory {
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
        parsed.urls().stream().map(url -> ConnectionMonitor.getMonitor(url, parsed)).toList());
  }

  /**
   * A sink with one shard per URL.
   *
   * @param monitors one per shard
   */
  private record PostgresSink(
      PostgresOptions options, ObservedHazards hazards, List<ConnectionMonitor> monitors)
      implements Sink {
    @Override
    public int getShardCount() {
      return options.urls().size();
    }

    @Override
    public int getMaxConnections() {
      return options.maxConnections();
    }

    @Override
    public boolean requiresKeyOrder() {
      return options.sql().requiresKeyOrder(getShardCount());
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      return new SqlSinkConnection(
          new PostgresSession(options, claim, hazards, monitors.get(claim.shardIndex())),
          options.sql(),
          claim);
    }
  }
}
