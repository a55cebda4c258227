package io.epochlog.examples;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;

/**
 * The sink type {@code sum}: keeps the sum of the first column in the file at the option {@code
 * path}.
 */
public final class SumSinkFactory implements SinkFactory {
  @Override
  public String getType() {
    return "sum";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    Path file = options.getPath("path");
    return new Sink() {
      @Override
      public int getMaxConnections() {
        return 1;
      }

      @Override
      public SinkConnection createConnection(SinkClaim claim) {
        return new SumConnection(file, claim);
      }
    };
  }
}
