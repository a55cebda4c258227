package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Builds a Kafka source as a job's submission and then a worker do. */
public final class SourceSetup {
  private ConnectorOptions options;

  public SourceSetup(Path directory, String servers, String topic) {
    options =
        ConnectorOptions.create("kafka", directory)
            .withOption("bootstrap_servers", servers)
            .withOption("topic", topic);
  }

  SourceSetup(KafkaTopic topic) {
    this(Path.of("."), topic.getServers(), topic.getName());
  }

  public SourceSetup setOption(String key, String... values) {
    options = options.withOption(key, values);
    return this;
  }

  public ConnectorOptions getOptions() {
    return options;
  }

  ConnectorOptions resolveOptions() throws IOException {
    return getFactory().resolveOptions(options);
  }

  /** Resolves the options as {@code job submit} does, which also chooses the check of key order. */
  ConnectorOptions resolveOptions(Schema schema) throws IOException {
    return getFactory().resolveOptions(options, schema);
  }

  /** Takes the column {@code id} from the record key, although the value has it too. */
  SourceSetup takeKeyFromRecordKey() {
    return setOption("fields.id", "$key").setOption("ignore_fields", "id");
  }

  Source createSource(Schema schema) throws IOException {
    ConnectorOptions stored = new ConnectorOptions(resolveOptions().toSpec());
    Source source = getFactory().createSource(stored, schema, 16);
    stored.rejectUnknownKeys(List.of());
    return source;
  }

  static SourceDriver openReader(Source source, Schema schema) throws IOException {
    return new SourceDriver(source, schema, source.discoverSplits(), Map.of());
  }

  private static SourceFactory getFactory() {
    return ConnectorRegistry.load().getSourceFactory("kafka");
  }
}
