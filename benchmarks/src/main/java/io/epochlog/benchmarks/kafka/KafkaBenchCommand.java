package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.Main;
import io.epochlog.cli.bench.BenchReport;
import io.epochlog.cli.bench.BenchSink;
import io.epochlog.cli.bench.LoadOptions;
import io.epochlog.cli.bench.SinkOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run-kafka}. docs/bench.md defines its figures. */
@Command(
    name = "run-kafka",
    sortOptions = false,
    description = "Measure the load of 'epochlog bench' on three Kafka brokers with transactions.")
public final class KafkaBenchCommand extends BaseCommand implements Callable<Integer> {
  private static final Duration START_DELAY = Duration.ofSeconds(2);
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(3);

  @Mixin private final LoadOptions load = new LoadOptions();
  @Mixin private final KafkaOptions kafka = new KafkaOptions(load);
  @Mixin private final SinkOptions sinkOptions = new SinkOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private @Nullable KeyedTables tables;

  /** Runs the benchmark and exits. */
  public static void main(String[] arguments) {
    Main.executeAndExit(new CommandLine(new KafkaBenchCommand()), arguments);
  }

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    load.validateOptions();
    kafka.validateOptions(load.vnodeCount);
    RowGenerator generator =
        Workload.createSource(load.createGeneratorOptions(0), load.vnodeCount).getGenerator();
    BenchReport report;
    try (TemporaryCluster temporary =
            new TemporaryCluster(load.parentDirectory, "kafka-bench-", this::printNotice);
        BenchSink sink = sinkOptions.createSink(load, temporary.getDirectory())) {
      kafka.validateSink(sink);
      if (load.isKeyed()) {
        printNotice("Inserting the keys into " + sink.table());
        tables = KeyedTables.createTables(sink, generator, load.vnodeCount);
      }
      report = runBenchmark(sink);
    }
    report.findGateDiagnosis().ifPresent(this::printNotice);
    printText(load.json ? report.formatJson() + "\n" : report.formatText());
    return report.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private BenchReport runBenchmark(BenchSink sink)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    Path parent =
        Files.createDirectories(
            Objects.requireNonNullElse(
                load.parentDirectory, Path.of(System.getProperty("java.io.tmpdir"))));
    KafkaCluster.Options options =
        new KafkaCluster.Options(
            KafkaOptions.BROKER_COUNT,
            List.of(),
            kafka.createBrokerSettings(Files.getFileStore(parent).getUsableSpace()),
            kafka.getBrokerJvmOptions());
    printNotice("Starting the brokers in " + parent);
    try (KafkaCluster cluster = KafkaCluster.startNew(parent, options)) {
      String servers = cluster.getBootstrapServers(KafkaCluster.PLAINTEXT);
      Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
      try {
        createTopic(admin);
        ClientGroup clients =
            new ClientGroup(cluster, kafka.processCount, kafka.getClientJvmOptions());
        clients.sendToAll(createWorkload(servers, 0));
        waitUntilConnected(clients);
        Workload workload =
            createWorkload(servers, System.currentTimeMillis() + START_DELAY.toMillis());
        return new KafkaRun(load, workload, cluster, admin, clients, this::printNotice)
            .runBenchmark(sink);
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }

  private void createTopic(Admin admin) throws ExecutionException, InterruptedException {
    // An explicit assignment spreads leaders evenly, and adjacent partitions over all brokers.
    Map<Integer, List<Integer>> replicas = new TreeMap<>();
    int brokerCount = KafkaOptions.BROKER_COUNT;
    for (int partition = 0; partition < kafka.getPartitionCount(); partition++) {
      replicas.put(
          partition,
          IntStream.range(partition, partition + brokerCount)
              .mapToObj(replica -> replica % brokerCount)
              .toList());
    }
    admin.createTopics(List.of(new NewTopic(Workload.TOPIC, replicas))).all().get();
    Optional<Double> quota = kafka.findBrokerReadQuota();
    if (quota.isPresent()) {
      ClientQuotaAlteration alteration =
          new ClientQuotaAlteration(
              new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, KafkaOptions.CONSUMER_ID)),
              List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", quota.get())));
      admin.alterClientQuotas(List.of(alteration)).all().get();
    }
  }

  private static void waitUntilConnected(ClientGroup clients) throws IOException {
    Polling.waitUntil(
        CONNECT_TIMEOUT,
        Duration.ofMillis(100),
        () ->
            clients.isReady()
                || !clients.getProcesses().stream().allMatch(client -> client.handle().isAlive()));
    clients.checkAlive(clients.getProcesses());
    if (!clients.isReady()) {
      throw new CommandException(
          "the producers did not connect within " + Formats.formatDuration(CONNECT_TIMEOUT));
    }
  }

  private Workload createWorkload(String servers, long startMillis) {
    return new Workload(
        startMillis,
        load.createGeneratorOptions(startMillis),
        load.vnodeCount,
        kafka.getPartitionCount(),
        kafka.getProducerCount(),
        kafka.getConsumerCount(),
        kafka.createProducerSettings(servers),
        kafka.createConsumerSettings(servers),
        kafka.recordType,
        tables);
  }
}
