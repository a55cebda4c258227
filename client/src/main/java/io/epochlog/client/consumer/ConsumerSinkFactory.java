package io.epochlog.client.consumer;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.schema.Schema;
import java.util.Set;

/** The sink type whose rows an application pulls with a {@link LogReader}. No worker runs it. */
public final class ConsumerSinkFactory implements SinkFactory {
  /** The value of {@code type} in a job file. */
  public static final String TYPE = "consumer";

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    return new Sink() {
      @Override
      public int getMaxConnections() {
        return 1;
      }

      @Override
      public SinkConnection createConnection(SinkClaim claim) {
        throw new UnsupportedOperationException("a consumer has no connections; use a LogReader");
      }
    };
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return Set.of();
  }
}
