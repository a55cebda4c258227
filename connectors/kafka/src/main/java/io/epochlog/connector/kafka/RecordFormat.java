package io.epochlog.connector.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.TimeOptions;
import io.epochlog.core.schema.Schema;

/** The options that say how a record becomes a row. */
record RecordFormat(TimeOptions times) {
  static RecordFormat parse(ConnectorOptions options) {
    return new RecordFormat(TimeOptions.parse(options));
  }

  /** Throws {@link InvalidOptionException} unless the options suit {@code schema}. */
  void checkColumns(Schema schema) {
    times.checkColumns(schema);
  }
}
