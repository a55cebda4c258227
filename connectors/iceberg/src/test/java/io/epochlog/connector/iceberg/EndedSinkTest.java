package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndedSinkTest {
  @Test
  void commitsNothingAfterItIsFenced(@TempDir Path directory) throws Exception {
    try (TableFixture fixture = new TableFixture(directory)) {
      SinkDriver ended = fixture.openDriver(TableFixture.SCHEMA).addRow(0, 1, "late");
      ConnectorOptions options = ConnectorOptions.create("iceberg", directory);
      fixture
          .createSink(TableFixture.SCHEMA)
          .fenceReaders(
              new FormerSink(fixture.getSinkId(), options, FormerSink.Succession.REMOVED), 0);

      ended.commitRows();

      List<Object> names = fixture.readColumn("name");
      ExpectedFailure.assertFailsWith("late", () -> assertThat(names).isEmpty());
    }
  }
}
