package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.schema.Schema;
import java.util.Set;

/** Creates sinks of type {@code kafka}. */
public final class KafkaSinkFactory implements SinkFactory {
  @Override
  public String getType() {
    return "kafka";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    return new KafkaSink(KafkaSinkOptions.parseOptions(options, schema), new TransactionTimeout());
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    KafkaSinkOptions parsed = KafkaSinkOptions.parseOptions(options, schema);
    return parsed.client().identifyTopic(parsed.topic());
  }
}
