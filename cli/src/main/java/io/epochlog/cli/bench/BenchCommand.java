package io.epochlog.cli.bench;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.PartitionTokens;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** {@code epochlog bench}. docs/bench.md defines its figures. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Measure the main job on a temporary local cluster, and verify every row.")
public final class BenchCommand extends BaseCommand implements Callable<Integer> {

  private static final int REPLICA_COUNT = 3;

  /** Lets the job start before its first row is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  /** A Kafka source's submission reads the topic, and a launcher starts a JVM for it. */
  private static final Duration SLOW_START_DELAY = Duration.ofSeconds(5);

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec command;

  @Option(
      names = "--input",
      paramLabel = "NAME",
      description =
          "generator (default), or kafka_json or kafka_avro from a temporary broker. Kafka input"
              + " implies --features, except with --mode or --sink digest.")
  InputType input = InputType.GENERATOR;

  @Option(
      names = "--features",
      description = "Compute each card's count, sum and last time from whole events with a query.")
  boolean computesFeatures;

  @Option(
      names = "--valkey-shards",
      paramLabel = "N",
      description =
          "Add a sink of counts and sums in N temporary Valkey servers. It implies --features.")
  int valkeyShardCount;

  @Mixin private final LoadOptions load = new LoadOptions();

  @Mixin private final SinkOptions sinkOptions = new SinkOptions();

  @Option(
      names = "--sink-option",
      paramLabel = "KEY=VALUE",
      description = "An option of the sink, such as combine=false. Repeatable.")
  Map<String, String> extraSinkFields = new LinkedHashMap<>();

  @Option(
      names = "--backlog-cap",
      paramLabel = "SIZE",
      description = "The job's backlog cap (default: 1TiB, or 16GiB with --rate max).")
  @Nullable String backlogCap;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "The job's checkpoint_interval.")
  @Nullable String checkpointInterval;

  @Option(
      names = "--max-barrier-wait",
      paramLabel = "DURATION",
      description = "The job's max_barrier_wait.")
  @Nullable String maxBarrierWait;

  @Option(names = "--retention", paramLabel = "DURATION", description = "The job's retention.")
  @Nullable String retention;

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.")
  int coordinatorCount = 3;

  @Option(names = "--blob-nodes", paramLabel = "N", description = "Default: 4.")
  int blobNodeCount = 4;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 3.")
  int workerCount = 3;

  @Option(names = "--plaintext", description = "Run without TLS.")
  boolean plaintext;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The lowest port (default: a free range).")
  @Nullable Integer basePort;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/epochlog of another release, which then runs the nodes and the job.")
  @Nullable Path launcher;

  @Override
  public Integer call() throws IOException, SQLException {
    resolveOptions();
    if (blobNodeCount < REPLICA_COUNT || workerCount < 1) {
      throw new CommandException("expected at least 3 --blob-nodes and 1 of --workers");
    }
    try (TemporaryCluster temporary =
        new TemporaryCluster(load.parentDirectory, "epochlog-bench-", this::printNotice)) {
      BenchReport report = runBenchmark(temporary);
      report.findGateDiagnosis().ifPresent(this::printNotice);
      List<String> failures = report.listFailures();
      if (failures.isEmpty()) {
        temporary.markSucceeded();
      }
      // The report is the last line, even where both output streams are merged.
      temporary.close();
      printText(load.json ? report.formatJson() + "\n" : report.formatText());
      return failures.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** Applies the defaults that depend on other flags, and refuses wrong combinations. */
  private void resolveOptions() {
    Predicate<String> isSet = command.commandLine().getParseResult()::hasMatchedOption;
    computesFeatures |= valkeyShardCount > 0;
    if (hasKafkaInput()) {
      load.rate = isSet.test("--rate") ? load.rate : LoadOptions.KAFKA_RATE;
      load.actorCount =
          isSet.test("--actors")
              ? load.actorCount
              : Math.min(LoadOptions.KAFKA_ACTOR_COUNT, load.vnodeCount);
      computesFeatures |= !isSet.test("--mode") && !sinkOptions.sinks.contains("digest");
    }
    load.validateOptions();
    if (launcher != null && load.restartReaders) {
      throw new CommandException("--launcher cannot be combined with --restart-readers");
    }
    if (!computesFeatures && !hasKafkaInput()) {
      return;
    }
    if (load.shape != null && load.shape != RowShape.CARD_EVENT) {
      throw new CommandException("--features and Kafka input need --shape card_event");
    }
    if (computesFeatures && isSet.test("--mode")) {
      throw new CommandException("--features cannot be combined with --mode");
    }
    load.shape = RowShape.CARD_EVENT;
    load.mode = computesFeatures ? WriteMode.INCREMENT : load.mode;
    if (sinkOptions.sinks.isEmpty()) {
      sinkOptions.sinks = List.of(load.isKeyed() ? "postgres" : "digest");
    }
    if (hasKafkaInput() && !load.isKeyed() && !sinkOptions.sinks.contains("digest")) {
      throw new CommandException("Kafka input with --mode append needs --sink digest");
    }
    if (hasKafkaInput()
        && IntStream.of(sinkOptions.sinks.size(), valkeyShardCount)
            .anyMatch(shardCount -> shardCount > 0 && getSplitCount() % shardCount != 0)) {
      throw new CommandException("Kafka input needs --actors to be a multiple of the shard count");
    }
  }

  private BenchReport runBenchmark(TemporaryCluster temporary) throws IOException, SQLException {
    Path directory = temporary.getDirectory();
    if (Files.getFileStore(directory).type().equals("tmpfs")) {
      printNotice("Warning: " + directory + " is in memory, so fsync costs nothing; pass --dir");
    }
    Path jobFile = directory.resolve("job.yaml");
    try (BenchSink sink = sinkOptions.createSink(load, directory);
        LocalValkey valkey =
            valkeyShardCount > 0 ? new LocalValkey(directory, valkeyShardCount) : null) {
      GeneratorSource unscheduled = load.createSource(0, getSplitCount());
      try (KafkaInput kafka =
          hasKafkaInput()
              ? new KafkaInput(directory, input, unscheduled, load.isKeyed() && !computesFeatures)
              : null) {
        BenchJob draft = new BenchJob(unscheduled, kafka, sink, valkey);
        // A wrong flag is reported before any node starts.
        parseJobFile(writeJobFile(jobFile, draft, 0));
        if (load.isKeyed()) {
          printNotice("Inserting the keys into " + sink.table());
          sink.createKeyedTable(draft.getRows(), getSplitCount());
        }
        printNotice("Starting the cluster in " + directory);
        return runJob(startCluster(temporary), draft, jobFile);
      }
    }
  }

  private BenchReport runJob(LocalCluster cluster, BenchJob draft, Path jobFile)
      throws IOException, SQLException {
    try (AdminClient admin = cluster.createAdminClient()) {
      Duration delay = hasKafkaInput() || launcher != null ? SLOW_START_DELAY : START_DELAY;
      long startMillis = System.currentTimeMillis() + delay.toMillis();
      BenchJob job = draft.withSource(load.createSource(startMillis, getSplitCount()));
      writeJobFile(jobFile, job, startMillis);
      if (launcher == null) {
        admin.submitUncheckedJob(parseJobFile(jobFile));
      } else {
        runLauncher(List.of("job", "submit", jobFile, "--config", cluster.getClientConfigFile()));
      }
      if (job.kafka() != null) {
        job.kafka()
            .startProducer(
                job.source().getSchedule(), load.isPaced() ? load.parseRate() : Long.MAX_VALUE);
      }
      return new BenchRun(load, cluster, admin, job, this::printNotice).runBenchmark(startMillis);
    } finally {
      // A running sink would hold or recreate the tables that are about to be dropped.
      cluster.killNodes();
    }
  }

  private boolean hasKafkaInput() {
    return input != InputType.GENERATOR;
  }

  private int getSplitCount() {
    return hasKafkaInput()
        ? Math.min(load.actorCount, PartitionTokens.MAX_PARTITION_COUNT)
        : load.vnodeCount;
  }

  private static SubmitJobRequest parseJobFile(Path jobFile) throws IOException {
    return new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile);
  }

  private Path writeJobFile(Path jobFile, BenchJob job, long startMillis) throws IOException {
    // Without a rate, the cap stops writers that outrun the sink. A lower one would limit the rate.
    String defaultCap = load.isPaced() ? "1TiB" : "16GiB";
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", BenchJob.NAME);
    fields.put("parallelism", load.actorCount);
    fields.put("vnodes", load.vnodeCount);
    fields.put("backlog_cap", backlogCap == null ? defaultCap : backlogCap);
    if (checkpointInterval != null) {
      fields.put("checkpoint_interval", checkpointInterval);
    }
    if (maxBarrierWait != null) {
      fields.put("max_barrier_wait", maxBarrierWait);
    }
    if (retention != null) {
      fields.put("retention", retention);
    }
    fields.putAll(
        job.kafka() == null
            ? Map.of("source", load.createGeneratorOptions(startMillis))
            : job.kafka().getTopic().createJobFields());
    Map<String, Object> warehouse = job.sink().createJobFields(extraSinkFields);
    if (computesFeatures) {
      warehouse.remove("mode");
      warehouse.put("query", FeatureTable.QUERY);
    }
    fields.put(
        "sinks",
        job.valkey() == null
            ? List.of(warehouse)
            : List.of(warehouse, job.valkey().getStore().createJobFields()));
    return Files.writeString(jobFile, new YAMLMapper().writeValueAsString(fields));
  }

  private LocalCluster startCluster(TemporaryCluster temporary) throws IOException {
    if (launcher != null) {
      List<Object> arguments = new ArrayList<>(List.of("cluster", "up"));
      arguments.add("--dir=" + temporary.getClusterDirectory());
      arguments.add("--coordinators=" + coordinatorCount);
      arguments.add("--blob-nodes=" + blobNodeCount);
      arguments.add("--workers=" + workerCount);
      int portCount = 2 * (coordinatorCount + blobNodeCount + workerCount);
      arguments.add(
          "--base-port=" + (basePort == null ? LocalPorts.findFreeRange(portCount) : basePort));
      if (plaintext) {
        arguments.add("--plaintext");
      }
      runLauncher(arguments);
      return temporary.openCluster();
    }
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setNodeCount(Role.COORDINATOR, coordinatorCount)
            .setNodeCount(Role.BLOB, blobNodeCount)
            .setNodeCount(Role.WORKER, workerCount)
            .setPlaintext(plaintext);
    return temporary.startCluster(basePort == null ? options : options.setBasePort(basePort));
  }

  private void runLauncher(List<Object> arguments) throws IOException {
    List<String> words =
        Stream.concat(Stream.of(String.valueOf(launcher)), arguments.stream().map(Object::toString))
            .toList();
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new CommandException(String.join(" ", words) + " failed: " + output);
    }
  }
}
