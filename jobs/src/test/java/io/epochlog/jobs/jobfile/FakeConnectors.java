package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Set;

/** The source type {@code list}, whose splits are an option, and the sink type {@code table}. */
public final class FakeConnectors {
  public static final ConnectorRegistry REGISTRY =
      new ConnectorRegistry(
          List.of(new ListSourceFactory("list"), new ListSourceFactory("table")),
          List.of(new TableSinkFactory()));

  private FakeConnectors() {}

  private enum Mode {
    APPEND,
    UPSERT
  }

  /** As the type {@code table}, it reads the tables that its splits name. */
  private record ListSourceFactory(String getType) implements SourceFactory {
    @Override
    public Set<String> identifyUnboundedInputs(ConnectorOptions options) {
      return Set.copyOf(options.getList("splits"));
    }

    @Override
    public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
      options.getMap("properties");
      return new ListSource(
          options.getList("splits"),
          options.getBoolean("self_paced", false),
          options.getBoolean("unique_keys", false));
    }
  }

  private record ListSource(
      List<String> discoverSplits, boolean isSelfPaced, boolean isPartitionedByKey)
      implements Source {
    @Override
    public SourceReader createReader(List<Split> splits) {
      throw new AssertionError("the parser must not read from a source");
    }
  }

  private static final class TableSinkFactory implements SinkFactory {
    @Override
    public String getType() {
      return "table";
    }

    @Override
    public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
      return Set.of(options.getString("table"));
    }

    @Override
    public Sink createSink(ConnectorOptions options, Schema schema) {
      if (options.getString("table").equals("groups")) {
        options.findAggregation();
      }
      return new TableSink(
          options.getList("url").size(),
          options.getEnum("mode", Mode.APPEND) == Mode.UPSERT,
          options.getString("table").equals("empty"));
    }
  }

  private record TableSink(int getShardCount, boolean requiresKeyOrder, boolean isTargetEmpty)
      implements Sink {
    @Override
    public int getMaxConnections() {
      return 16;
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      throw new AssertionError("the parser must not connect to a sink");
    }
  }
}
