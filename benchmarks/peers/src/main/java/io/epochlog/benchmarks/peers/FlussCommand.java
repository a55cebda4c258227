package io.epochlog.benchmarks.peers;

import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.LocalPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.fluss.client.Connection;
import org.apache.fluss.client.ConnectionFactory;
import org.apache.fluss.client.admin.Admin;
import org.apache.fluss.client.table.Table;
import org.apache.fluss.client.table.scanner.ScanRecord;
import org.apache.fluss.client.table.scanner.log.LogScanner;
import org.apache.fluss.client.table.scanner.log.ScanRecords;
import org.apache.fluss.client.table.writer.AppendWriter;
import org.apache.fluss.config.Configuration;
import org.apache.fluss.metadata.Schema;
import org.apache.fluss.metadata.TableDescriptor;
import org.apache.fluss.metadata.TablePath;
import org.apache.fluss.types.DataType;
import org.apache.fluss.types.DataTypes;
import picocli.CommandLine.Command;

/** Writes and then reads a Fluss log table with three replicas, with a tuned client. */
@Command(name = "fluss", description = "One AppendWriter call for each row, and a scan of the log.")
@SuppressWarnings("NullAway.Init") // Set by startServers.
final class FlussCommand extends RowApiCommand {
  private static final int TABLET_SERVER_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Map<String, String> CLIENT_SETTINGS =
      Map.of(
          "client.writer.dynamic-batch-size.enabled", "false",
          "client.writer.batch-timeout", "1s",
          "client.writer.buffer.memory-size", "256mb",
          "client.scanner.log.fetch.max-bytes-for-bucket", "8mb");

  /** One for each thread, as in Flink, so that writers do not share an accumulator's locks. */
  private final List<Connection> connections = new ArrayList<>();

  private Admin admin;
  private long readChecksum;

  @Override
  List<ProcessHandle> startServers(TemporaryCluster temporary) throws IOException {
    System.setProperty("arrow.enable_unsafe_memory_access", "true");
    System.setProperty("arrow.enable_null_check_for_get", "false");
    Path root = temporary.getDirectory();
    int zooKeeperPort = LocalPorts.findFreeRange(TABLET_SERVER_COUNT + 2);
    Path zooKeeperFile =
        Files.write(
            root.resolve("zoo.cfg"),
            List.of(
                "dataDir=" + root.resolve("zookeeper"),
                "clientPortAddress=" + LocalPorts.HOST,
                "clientPort=" + zooKeeperPort,
                "admin.enableServer=false"));
    List<ProcessHandle> servers = new ArrayList<>();
    servers.add(
        startServer(
            root,
            zooKeeperPort,
            "shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain",
            zooKeeperFile.toString()));
    for (int index = 0; index <= TABLET_SERVER_COUNT; index++) {
      Path directory = Files.createDirectory(root.resolve("server-" + index));
      int port = zooKeeperPort + 1 + index;
      Files.write(
          directory.resolve("server.yaml"),
          List.of(
              "zookeeper.address: %s:%d".formatted(LocalPorts.HOST, zooKeeperPort),
              "bind.listeners: FLUSS://%s:%d".formatted(LocalPorts.HOST, port),
              "tablet-server.id: " + index,
              "data.dir: " + directory.resolve("data"),
              "remote.data.dir: " + root.resolve("remote"),
              "remote.log.task-interval-duration: 0s",
              "log.replica.min-in-sync-replicas-number: 2"));
      String mainClass =
          index == 0 ? "server.coordinator.CoordinatorServer" : "server.tablet.TabletServer";
      servers.add(startServer(directory, port, mainClass, "--configDir=" + directory));
    }
    Configuration configuration = Configuration.fromMap(CLIENT_SETTINGS);
    configuration.setString("bootstrap.servers", LocalPorts.HOST + ":" + (zooKeeperPort + 1));
    for (int index = 0; index < threadCount; index++) {
      connections.add(ConnectionFactory.createConnection(configuration));
    }
    admin = connections.getFirst().getAdmin();
    return servers;
  }

  @Override
  void createLog(String name, InputRows input) throws ExecutionException, InterruptedException {
    Schema.Builder schema = Schema.newBuilder();
    for (Column column : input.generator().getSchema().columns()) {
      schema.column(column.name(), convertKind(column.type().kind()).copy(false));
    }
    TableDescriptor table =
        TableDescriptor.builder()
            .schema(schema.build())
            .distributedBy(threadCount, input.generator().getSchema().key())
            .property("table.replication.factor", Integer.toString(TABLET_SERVER_COUNT))
            .property("table.log.arrow.compression.zstd.level", "1")
            .build();
    admin.createTable(getTablePath(name), table, false).get();
    // Excludes the leader election of the new buckets from the measurement.
    Thread.sleep(Duration.ofSeconds(2));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed append shows in the rows that are read.
  void writeRows(String name, InputRows input) throws ExecutionException, InterruptedException {
    sumOverThreads(
        index -> {
          try (Table table = connections.get(index).getTable(getTablePath(name))) {
            AppendWriter writer = table.newAppend().createWriter();
            FlussRow row = new FlussRow(input);
            row.visitRows(input, index, rowsPerThread, () -> writer.append(row));
            writer.flush();
          }
          return 0;
        });
  }

  @Override
  void readRows(String name, InputRows input) throws ExecutionException, InterruptedException {
    AtomicLong unreadRowCount = new AtomicLong(rowsPerThread * threadCount);
    readChecksum =
        sumOverThreads(bucket -> readBucket(name, bucket, listReadKinds(input), unreadRowCount));
  }

  @Override
  void verifyAndDropLog(String name, InputRows input)
      throws ExecutionException, InterruptedException {
    verifyChecksum(name, input, readChecksum);
    admin.dropTable(getTablePath(name), false).get();
  }

  private long readBucket(String name, int bucket, Kind[] kinds, AtomicLong unreadRowCount)
      throws Exception {
    long checksum = 0;
    try (Table table = connections.get(bucket).getTable(getTablePath(name));
        LogScanner scanner = createScanner(table, kinds.length)) {
      scanner.subscribeFromBeginning(bucket);
      while (unreadRowCount.get() > 0 && !Thread.currentThread().isInterrupted()) {
        ScanRecords records = scanner.poll(Duration.ofMillis(50));
        for (ScanRecord record : records) {
          checksum += RowHashes.hashRow(kinds, record.getRow());
        }
        unreadRowCount.addAndGet(-records.count());
      }
    }
    return checksum;
  }

  private static LogScanner createScanner(Table table, int columnCount) {
    return columnCount == table.getTableInfo().getRowType().getFieldCount()
        ? table.newScan().createLogScanner()
        : table.newScan().project(IntStream.range(0, columnCount).toArray()).createLogScanner();
  }

  private static TablePath getTablePath(String name) {
    return TablePath.of("fluss", name);
  }

  private static ProcessHandle startServer(
      Path directory, int port, String mainClass, String argument) throws IOException {
    Path logFile = directory.resolve("server.log");
    Process process =
        PeerCommand.startJvm(
            logFile,
            PeerCommand.getBuildDirectory() + "/fluss-server/*",
            List.of("-Xms1g", "-Xmx2g", "org.apache.fluss." + mainClass, argument));
    Polling.waitUntil(
        START_TIMEOUT, Duration.ofMillis(200), () -> !process.isAlive() || isListening(port));
    if (!process.isAlive() || !isListening(port)) {
      throw new IOException(
          "%s does not listen on port %d: %s"
              .formatted(mainClass, port, Files.readString(logFile)));
    }
    return process.toHandle();
  }

  private static boolean isListening(int reservedPort) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), reservedPort)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static DataType convertKind(Kind kind) {
    return switch (kind) {
      case INT8 -> DataTypes.TINYINT();
      case INT16 -> DataTypes.SMALLINT();
      case INT32 -> DataTypes.INT();
      // BIGINT avoids one timestamp object per row, which favours Fluss.
      case INT64, TIMESTAMP -> DataTypes.BIGINT();
      case FLOAT32 -> DataTypes.FLOAT();
      case STRING -> DataTypes.BINARY(8);
      case UUID -> DataTypes.BINARY(16);
      default -> throw new IllegalArgumentException("kind: unsupported value " + kind);
    };
  }
}
