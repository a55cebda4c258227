package io.epochlog.benchmarks.peers;

import com.google.common.base.Preconditions;
import io.epochlog.cli.Main;
import io.epochlog.cli.bench.EventTopic;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.connector.digest.DigestTable;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Writes through {@link LogWriter} into a digest sink or a consumer, with a checkpoint each second.
 */
@Command(name = "log-writer", description = "One LogWriter call for each row, into a digest sink.")
@SuppressWarnings("NullAway.Init") // Set by startServers.
final class LogWriterCommand extends RowApiCommand {
  private static final int BATCH_ROW_COUNT = 2048;
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  @Option(names = "--plaintext", description = "Run without TLS, as Fluss does.")
  private boolean plaintext;

  private Path directory;
  private LocalCluster cluster;
  private AdminClient admin;
  private long readChecksum;

  @Override
  List<ProcessHandle> startServers(TemporaryCluster temporary) throws IOException {
    directory = temporary.getDirectory();
    cluster =
        temporary.startCluster(
            new LocalClusterOptions()
                .setPlaintext(plaintext)
                .setNodeCount(Role.BLOB, 3)
                .setNodeCount(Role.WORKER, 1));
    admin = cluster.createAdminClient();
    return cluster.getNodes().stream().map(node -> node.findProcess().orElseThrow()).toList();
  }

  @Override
  void createLog(String name, InputRows input) throws IOException {
    String query =
        listReadColumns(input).stream()
            .map(Column::name)
            .collect(Collectors.joining(", ", "SELECT ", " FROM log"));
    Map<String, String> sink =
        isReadMeasurement()
            ? Map.of("name", "check", "type", "consumer", "query", query)
            : Map.of("name", "check", "type", "digest", "path", name + ".db");
    Map<String, Object> job =
        Map.of(
            "name",
            name,
            "parallelism",
            threadCount,
            "backlog_cap",
            "16GiB",
            "schema",
            EventTopic.createSchemaFields(input.generator().getSchema()),
            "source",
            Map.of("type", "external"),
            "sinks",
            List.of(sink));
    Path file =
        Files.writeString(directory.resolve("job.yaml"), new YAMLMapper().writeValueAsString(job));
    admin.submitUncheckedJob(new JobFileParser(ConnectorRegistry.load()).parseJobFile(file));
  }

  @Override
  void writeRows(String name, InputRows input) throws Exception {
    try (LogClient log =
        LogClient.connect(cluster.getClientConfigFile().resolveSibling("writer.yaml"), name)) {
      Checkpoint last = log.getInitialCheckpoint();
      log.restoreCheckpoint(last);
      List<LogWriter> writers =
          IntStream.range(0, threadCount)
              .mapToObj(index -> log.openWriter(log.getVnodes().getPart(index, threadCount)))
              .toList();
      long[] rowCounts = new long[threadCount];
      StagedCut[] cuts = new StagedCut[threadCount];
      for (long totalRowCount = 0; totalRowCount < rowsPerThread * threadCount; ) {
        totalRowCount =
            sumOverThreads(
                index -> {
                  rowCounts[index] = writeEpoch(writers.get(index), input, index, rowCounts[index]);
                  cuts[index] = writers.get(index).stageCut();
                  return rowCounts[index];
                });
        last = log.createCheckpoint(last, List.of(cuts));
        log.commitCheckpoint(last);
      }
      writers.forEach(LogWriter::close);
    }
  }

  @Override
  void readRows(String name, InputRows input) throws Exception {
    if (isReadMeasurement()) {
      ReaderConfig config =
          ReaderConfig.create(
              cluster.getClientConfigFile().resolveSibling("consumer.yaml"), name, "check");
      readChecksum =
          sumOverThreads(
              index ->
                  new ChecksumReader(listReadKinds(input))
                      .readChecksum(config.withPart(index, threadCount)));
    }
    Polling.waitUntil(
        DRAIN_TIMEOUT,
        Duration.ofMillis(100),
        () -> admin.getJobStatus(name).getBacklogRows() == 0);
  }

  private void verifyDigests(String name, InputRows input) throws SQLException {
    long[] rowCounts = new long[threadCount];
    Arrays.fill(rowCounts, rowsPerThread);
    CheckResult check =
        DigestChecker.checkSplits(
            SinkDatabase.createSqlite(directory.resolve(name + ".db")),
            DigestTable.DEFAULT_NAME,
            input,
            rowCounts,
            admin.getJobStatus(name).getSpec().getVnodeCount());
    Preconditions.checkState(check.isCorrect(), "%s: %s", name, check.problems());
  }

  @Override
  void verifyAndDropLog(String name, InputRows input) throws Exception {
    if (isReadMeasurement()) {
      verifyChecksum(name, input, readChecksum);
    } else {
      verifyDigests(name, input);
    }
    PrintWriter output = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    Main.runCommand(
        output,
        output,
        "job",
        "drop",
        name,
        "--discard-undelivered",
        "--config=" + cluster.getClientConfigFile());
  }

  /** Returns the sequence after the last row written. */
  private long writeEpoch(LogWriter writer, InputRows input, int split, long firstSequence)
      throws InterruptedException {
    Schema schema = input.generator().getSchema();
    Kind[] kinds =
        schema.columns().stream().map(column -> column.type().kind()).toArray(Kind[]::new);
    RowBatch rows = new RowBatch(schema);
    long endMillis = System.currentTimeMillis() + CHECKPOINT_INTERVAL.toMillis();
    long sequence = firstSequence;
    while (sequence < rowsPerThread && System.currentTimeMillis() < endMillis) {
      rows.clear();
      input
          .generator()
          .appendRows(
              rows, split, sequence, (int) Math.min(BATCH_ROW_COUNT, rowsPerThread - sequence));
      for (int index = 0; index < rows.getRowCount(); index++) {
        int row = index;
        writer.writeRow(Operation.INSERT, builder -> copyValues(rows, row, kinds, builder));
      }
      sequence += rows.getRowCount();
    }
    return sequence;
  }

  private static void copyValues(RowBatch rows, int row, Kind[] kinds, RowBuilder builder) {
    for (int index = 0; index < kinds.length; index++) {
      ColumnVector column = rows.getColumn(index);
      switch (kinds[index]) {
        case UUID ->
            builder.setUuid(index, column.getLongVector(0)[row], column.getLongVector(1)[row]);
        case STRING ->
            builder.setBytes(
                index, column.getData(), column.getOffsets()[row], column.getLength(row));
        case FLOAT32 -> builder.setFloat(index, column.getFloat(row));
        default -> builder.setLong(index, column.getLongVector(0)[row]);
      }
    }
  }
}
