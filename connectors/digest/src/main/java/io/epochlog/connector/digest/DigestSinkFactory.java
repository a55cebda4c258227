package io.epochlog.connector.digest;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.schema.Schema;
import java.util.Set;

/**
 * Creates sinks of type {@code digest}. The store is a {@code sqlite} or {@code postgres} sink in
 * increment mode, chosen by {@code url}, whose options, transactions and fencing apply unchanged.
 */
public final class DigestSinkFactory implements SinkFactory {
  /**
   * Sink tasks take turns at SQLite's write lock, each with its own fsync, so their number times
   * the fsync latency must stay below the checkpoint interval. Twelve sink tasks hash faster than a
   * disk reads.
   */
  private static final int MAX_SQLITE_CONNECTIONS = 12;

  @Override
  public String getType() {
    return "digest";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    if (options.findString("mode").isPresent()) {
      throw new InvalidOptionException("mode", "mode: a digest sink has no modes; remove the key");
    }
    Sink store =
        getStoreFactory(options).createSink(buildStoreOptions(options), DigestTable.SCHEMA);
    return new DigestSink(
        store, usesPostgres(options) ? store.getMaxConnections() : MAX_SQLITE_CONNECTIONS);
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return getStoreFactory(options).identifyTargets(buildStoreOptions(options), DigestTable.SCHEMA);
  }

  private static boolean usesPostgres(ConnectorOptions options) {
    return options.getList("url").stream().anyMatch(url -> url.matches("(jdbc:)?postgres(ql)?:.*"));
  }

  private static SinkFactory getStoreFactory(ConnectorOptions options) {
    return ConnectorRegistry.load().getSinkFactory(usesPostgres(options) ? "postgres" : "sqlite");
  }

  private static ConnectorOptions buildStoreOptions(ConnectorOptions options) {
    // Markers would make every sink task reload the schema after each other sink task's commit.
    return (usesPostgres(options) ? options : options.withOption("table_markers", "false"))
        .withOption("table", options.getString("table", DigestTable.DEFAULT_NAME))
        .withOption("mode", "increment")
        .withQuery(null);
  }

  private record DigestSink(Sink store, int maxConnections) implements Sink {
    @Override
    public int getShardCount() {
      return store.getShardCount();
    }

    @Override
    public int getMaxConnections() {
      return maxConnections;
    }

    @Override
    public void checkAccess(int shardIndex) throws SinkException {
      store.checkAccess(shardIndex);
    }

    @Override
    public void checkTarget(int shardIndex) throws SinkException {
      store.checkTarget(shardIndex);
    }

    @Override
    public boolean canFenceReaders() {
      return true;
    }

    @Override
    public void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
      store.fenceReaders(ended, shardIndex);
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      return new DigestConnection(store.createConnection(claim), claim.vnodes());
    }
  }
}
