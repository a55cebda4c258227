package io.epochlog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkContract;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests that every sink passes on the example sink. */
class SumSinkTest extends SinkContract {
  private final Path file;

  SumSinkTest(@TempDir Path directory) {
    file = directory.resolve("sum.properties");
  }

  @Override
  protected Sink createSink(Schema schema) {
    return new SumSinkFactory()
        .createSink(
            ConnectorOptions.create("sum", Path.of(".")).withOption("path", file.toString()),
            schema);
  }

  @Override
  protected List<List<@Nullable Object>> readRows(Schema schema) {
    return Assumptions.abort("the sink stores no rows");
  }

  @Override
  protected void assertIds(List<Long> ids) throws IOException {
    Properties stored = new Properties();
    stored.load(new ByteArrayInputStream(Files.readAllBytes(file)));
    assertThat(Long.parseLong(stored.getProperty("sum", "0")))
        .isEqualTo(ids.stream().mapToLong(Long::longValue).sum());
  }

  @Override
  protected AutoCloseable createBackup() throws IOException {
    byte[] backup = Files.readAllBytes(file);
    return () -> Files.write(file, backup);
  }
}
