package io.epochlog.connector.generator;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Shared steps of the generator tests. */
final class GeneratorFixtures {
  private GeneratorFixtures() {}

  /** Creates options from {@code key=value} entries. */
  static ConnectorOptions createOptions(String... entries) {
    ConnectorOptions options = ConnectorOptions.create("generator", Path.of("."));
    for (String entry : entries) {
      String[] keyAndValue = entry.split("=", 2);
      options = options.withOption(keyAndValue[0], keyAndValue[1]);
    }
    return options;
  }

  static GeneratorSource createSource(InstantSource clock, int vnodeCount, String... entries) {
    GeneratorSourceFactory factory = new GeneratorSourceFactory(clock);
    ConnectorOptions options = factory.resolveOptions(createOptions(entries));
    return factory.createSource(
        options, factory.getDefaultSchema(options).orElseThrow(), vnodeCount);
  }

  static List<Object> listValues(RowBatch rows, int row) {
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      Object value = column.getObject(row);
      values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
    }
    return values;
  }
}
