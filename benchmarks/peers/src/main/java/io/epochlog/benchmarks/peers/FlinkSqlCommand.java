package io.epochlog.benchmarks.peers;

import io.epochlog.cli.bench.BenchReport;
import io.epochlog.cli.bench.BenchSink;
import io.epochlog.cli.bench.CommitTracker;
import io.epochlog.cli.bench.EventTopic;
import io.epochlog.cli.bench.InputType;
import io.epochlog.cli.bench.KafkaInput;
import io.epochlog.cli.bench.LoadOptions;
import io.epochlog.cli.bench.MeterReading;
import io.epochlog.cli.bench.PostgresMeter;
import io.epochlog.cli.bench.ProcessMeter;
import io.epochlog.cli.bench.SinkOptions;
import io.epochlog.cli.bench.StoreFigures;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Runs the load of {@code epochlog bench --input kafka_json} through {@link FlinkSqlJob}. */
@Command(
    name = "flink-sql",
    description = "Kafka JSON to the features in PostgreSQL, by Flink SQL.")
final class FlinkSqlCommand implements Callable<Integer> {
  private static final Duration START_DELAY = Duration.ofSeconds(12);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  @Mixin private final LoadOptions load = new LoadOptions();

  @Option(
      names = "--setting",
      paramLabel = "KEY=VALUE",
      description = "A Flink setting. Repeatable.")
  private Map<String, String> extraSettings = new LinkedHashMap<>();

  FlinkSqlCommand() {
    load.rate = LoadOptions.KAFKA_RATE;
    load.actorCount = LoadOptions.KAFKA_ACTOR_COUNT;
  }

  @Override
  public Integer call() throws IOException, SQLException {
    load.validateOptions();
    if (load.hasOutage() || !load.isPaced() || load.isKeyed() || load.shape != null) {
      throw new CommandException(
          "flink-sql supports none of --outage, --rate max, --mode and --shape");
    }
    load.shape = RowShape.CARD_EVENT;
    load.mode = WriteMode.INCREMENT;
    SinkOptions sinkOptions = new SinkOptions();
    sinkOptions.sinks = List.of("postgres");
    try (TemporaryCluster temporary =
            new TemporaryCluster(
                load.parentDirectory, "epochlog-flink-sql-", PeerCommand::printNotice);
        BenchSink sink = sinkOptions.createSink(load, temporary.getDirectory());
        KafkaInput kafka =
            new KafkaInput(
                temporary.getDirectory(),
                InputType.KAFKA_JSON,
                load.createSource(0, load.actorCount),
                false)) {
      sink.createKeyedTable(kafka.getTopic().rows(), load.actorCount);
      Path logFile = temporary.getDirectory().resolve("flink.log");
      Process flink = startFlink(logFile, kafka.getTopic(), sink);
      try {
        return measureJob(flink, kafka, sink) ? 0 : 1;
      } catch (CommandException e) {
        System.err.print(Files.readString(logFile));
        throw e;
      } finally {
        flink.destroyForcibly().onExit().join();
      }
    }
  }

  private Process startFlink(Path logFile, EventTopic topic, BenchSink sink) throws IOException {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("parallelism.default", "4");
    settings.put("pipeline.object-reuse", "true");
    settings.put("table.exec.mini-batch.enabled", "true");
    settings.put("table.exec.mini-batch.allow-latency", "1s");
    settings.put("table.exec.mini-batch.size", "1000000");
    settings.put("state.backend.type", "hashmap");
    settings.put("taskmanager.memory.managed.size", "2g");
    settings.put("execution.checkpointing.interval", "60s");
    settings.put("execution.checkpointing.incremental", "true");
    settings.put("execution.checkpointing.dir", logFile.resolveSibling("state").toUri().toString());
    settings.put("restart-strategy.type", "none");
    settings.put("jobmanager.bind-host", LocalPorts.HOST);
    settings.put("rest.bind-address", LocalPorts.HOST);
    settings.putAll(extraSettings);
    List<String> arguments =
        new ArrayList<>(
            List.of("-Xms8g", "-Xmx8g", "-XX:+UseParallelGC", FlinkSqlJob.class.getName()));
    arguments.addAll(
        List.of(topic.bootstrapServers(), sink.table(), sink.database().urls().getFirst()));
    settings.forEach((key, value) -> arguments.add(key + "=" + value));
    Path kafkaClient =
        PeerCommand.getBuildDirectory().resolve("../../target/flink-kafka-clients.jar");
    return PeerCommand.startJvm(
        logFile,
        kafkaClient + File.pathSeparator + System.getProperty("java.class.path"),
        arguments);
  }

  /** Prints the report, and returns whether every key is correct. */
  private boolean measureJob(Process flink, KafkaInput kafka, BenchSink sink)
      throws IOException, SQLException {
    InputRows input = kafka.getTopic().rows();
    long startMillis = System.currentTimeMillis() + START_DELAY.toMillis();
    OfferSchedule schedule = load.createSource(startMillis, load.actorCount).getSchedule();
    kafka.startProducer(schedule, load.parseRate());
    CommitTracker commits = new CommitTracker(schedule, load.actorCount);
    ProcessMeter meter =
        new ProcessMeter(
            List.of(new ProcessMeter.MeteredProcess("flink", "flink", flink.toHandle())));
    ObjectNode report = JsonMapper.shared().createObjectNode().put("verified", false);
    try (Connection connection =
        sink.database().openConnection(sink.database().urls().getFirst())) {
      PostgresMeter database = new PostgresMeter();
      database.addServer(connection);
      HotKeyProbe probe = new HotKeyProbe(connection, sink.table(), input);
      List<MeterReading> readings = new ArrayList<>();
      List<StoreFigures> stores = new ArrayList<>();
      for (Duration edge : List.of(load.warmUp, load.warmUp.plus(load.duration))) {
        while (System.currentTimeMillis() < startMillis + edge.toMillis()) {
          meter.checkAlive();
          long[] offsets = probe.readOffsets();
          commits.recordCommits(System.currentTimeMillis(), offsets);
          kafka.recordSavedOffsets(offsets);
          Polling.sleepFor(POLL_INTERVAL);
        }
        readings.add(MeterReading.readAfterLastRow(commits, meter));
        stores.add(
            new StoreFigures(
                Map.of(StoreFigures.POSTGRES, database.readCpuSeconds().orElseThrow()),
                PostgresMeter.countChangedKeys(sink.database(), sink.table()),
                Map.of(),
                OptionalLong.empty()));
        commits.setMeasuringFreshness(true);
      }
      BenchReport.Window window = readings.getFirst().measureWindowUntil(readings.getLast());
      report.put("rows_per_second", window.computeRowsPerSecond());
      report.putPOJO("freshness_ms", commits.getFreshness().computeSummary());
      stores.getLast().subtractCounters(stores.getFirst()).addJsonFields(report, window);
      report.putPOJO("peak_memory_bytes", meter.readPeakMemoryBytes());
      kafka.stopProducer();
      long[] endOffsets = kafka.fetchEndOffsets();
      waitForRows(connection, sink.table(), Arrays.stream(endOffsets).sum());
      CheckResult check =
          new FeatureTable(sink.database(), sink.table(), load.mode, input)
              .checkKeys(new VnodeRange(0, load.actorCount), endOffsets);
      report.put("verified", check.isCorrect()).put("verified_rows", check.rowCount());
      System.out.println(report.putPOJO("failures", check.problems()).put("seed", load.seed));
      return check.isCorrect();
    }
  }

  /** Returns at the timeout too, because the check then reports the missing rows. */
  private static void waitForRows(Connection connection, String table, long rowCount)
      throws SQLException {
    long deadlineMillis = System.currentTimeMillis() + DRAIN_TIMEOUT.toMillis();
    String sql = "SELECT sum(event_count) FROM " + table;
    while (Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst() < rowCount
        && System.currentTimeMillis() < deadlineMillis) {
      Polling.sleepFor(Duration.ofSeconds(1));
    }
  }
}
