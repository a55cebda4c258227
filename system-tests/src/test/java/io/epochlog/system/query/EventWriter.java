package io.epochlog.system.query;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.QueryOracle.LogRow;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Writes epochs to an external job of {@link EventColumn#SCHEMA}. */
final class EventWriter implements AutoCloseable {
  private final LogClient log;
  private final LogWriter writer;
  private Checkpoint checkpoint;

  EventWriter(TestCluster cluster) {
    log =
        LogClient.connect(
            cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml"),
            TestCluster.JOB_NAME);
    checkpoint = log.getInitialCheckpoint();
    log.restoreCheckpoint(checkpoint);
    writer = log.openWriter();
  }

  /** Writes the job's file with the flow mappings {@code sinks}, and returns its path. */
  static String writeJobFile(TestCluster cluster, List<String> sinks, List<String> addedColumnNames)
      throws IOException {
    List<String> columns = new ArrayList<>();
    EventColumn.ALL.forEach(
        column -> columns.add("{name: %s, type: '%s'}".formatted(column.name(), column.type())));
    addedColumnNames.forEach(name -> columns.add("{name: " + name + ", type: string}"));
    String text =
        """
        name: %s
        parallelism: 3
        vnodes: 32
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [card], columns: %s}
        source: {type: external}
        sinks: %s
        """
            .formatted(TestCluster.JOB_NAME, columns, sinks);
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }

  /**
   * Kills and starts a node, and waits for no checkpoint, since an external job takes none by
   * itself.
   */
  static void crashNode(TestCluster cluster, String nodeId) throws IOException {
    cluster.getCluster().getNode(nodeId).killProcess();
    cluster.getCluster().getNode(nodeId).startProcess();
  }

  void writeEpoch(List<LogRow> rows) {
    try {
      for (LogRow row : rows) {
        writer.writeRow(
            row.operation(),
            builder -> EventColumn.setValues(builder, EventColumn.SCHEMA, row.values()));
      }
      checkpoint = log.createCheckpoint(checkpoint, List.of(writer.stageCut()));
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    log.commitCheckpoint(checkpoint);
  }

  @Override
  public void close() {
    writer.close();
    log.close();
  }
}
