package io.epochlog.benchmarks.cluster;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.epochlog.cli.bench.EventProducer;
import io.epochlog.cli.bench.EventTopic;
import io.epochlog.cli.bench.OnlineStore;
import io.epochlog.cli.bench.SinkObserver;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The steps of {@code benchmarks/cluster/control} that need the generator. They print JSON or CSV.
 */
@Command(name = "control")
public final class DeploymentCommand {
  private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration FRESHNESS_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int WARM_UP_POLL_COUNT = 300;

  @Option(names = "--deployment", required = true)
  private Path directory = Path.of("");

  private DeploymentCommand() {}

  /** Runs a subcommand, and exits with its status. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeploymentCommand())
            .registerConverter(Duration.class, Quantities::parseDuration)
            .execute(arguments));
  }

  @Command(name = "serve-registry")
  void serveRegistry() throws IOException, InterruptedException {
    Deployment deployment = new Deployment(directory);
    InetSocketAddress address =
        new InetSocketAddress(
            deployment.getSetting("LISTEN_HOST"),
            deployment.listAddresses("driver").getFirst().getPort());
    try (SchemaRegistryServer registry = new SchemaRegistryServer(address, null)) {
      deployment.createTopic().registerSchema(registry);
      Thread.currentThread().join();
    }
  }

  @Command(name = "create-topic")
  void createTopic(@Parameters Path jobFile) throws IOException {
    Deployment deployment = new Deployment(directory);
    EventTopic topic = deployment.createTopic();
    try (Admin admin = topic.createAdmin()) {
      topic.createTopic(
          admin,
          deployment.createSource(0).getSchedule(),
          Map.of(
              "retention.ms",
              deployment.getSetting("KAFKA_RETENTION_SECONDS") + "000",
              "segment.bytes",
              Integer.toString(32 << 20),
              "file.delete.delay.ms",
              "1000"));
    }
    Files.writeString(jobFile, new YAMLMapper().writeValueAsString(deployment.createJobFields()));
  }

  @Command(name = "produce")
  void produceEvents(@Parameters String processId, @Parameters long startSeconds)
      throws IOException {
    Deployment deployment = new Deployment(directory);
    EventTopic topic = deployment.createTopic();
    OfferSchedule schedule = deployment.createSource(startSeconds).getSchedule();
    try (Admin admin = topic.createAdmin();
        EventProducer producer = new EventProducer(topic, schedule, topic.fetchEndOffsets(admin))) {
      producer.startThreads(deployment.getPartitions(processId), 1);
      VnodeRange partitions = deployment.getPartitions(processId);
      while (true) {
        long lagMillis = 0;
        for (int poll = 0; poll < 10; poll++) {
          Polling.sleepFor(Duration.ofMillis(100));
          lagMillis = Math.max(lagMillis, producer.getAcknowledgementLagMillis(partitions));
        }
        producer.checkSending();
        printJson(
            ImmutableMap.of(
                "time_ms", System.currentTimeMillis(),
                "lag_ms", producer.getLagMillis(partitions),
                "acknowledgement_lag_ms", lagMillis));
      }
    }
  }

  @Command(name = "load-keys")
  void loadKeys(@Parameters String processId) throws IOException, SQLException {
    Deployment deployment = new Deployment(directory);
    FeatureTable table = deployment.createShardTable(processId);
    table.createTable();
    long keyCount = table.loadKeys(deployment.getPartitions(processId));
    table.database().executeSql("VACUUM ANALYZE " + table.name());
    printJson(ImmutableMap.of("shard", processId, "keys", keyCount));
  }

  @Command(name = "check")
  int checkShard(@Parameters String processId) throws IOException, SQLException {
    Deployment deployment = new Deployment(directory);
    InputRows input = deployment.createTopic().rows();
    long[] offsets = input.sumBySplit(Longs.toArray(fetchStatus().getNextSequencesList()));
    VnodeRange partitions = deployment.getPartitions(processId);
    CheckResult result =
        Deployment.getRole(processId).equals("postgres")
            ? deployment.createShardTable(processId).checkKeys(partitions, offsets)
            : deployment
                .createOnlineStore()
                .checkShard(Deployment.getIndex(processId), input, offsets);
    printJson(
        ImmutableMap.of(
            "shard", processId, "verified_rows", result.rowCount(), "problems", result.problems()));
    return result.isCorrect() ? 0 : 1;
  }

  @Command(name = "freshness")
  void recordFreshness(
      @Parameters String processId, @Parameters long startSeconds, @Parameters Duration duration)
      throws IOException, SQLException {
    Deployment deployment = new Deployment(directory);
    JobStatus job = fetchStatus();
    InputRows input = deployment.createTopic().rows();
    long[] rowCounts = new long[job.getSpec().getVnodeCount()];
    PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.US_ASCII);
    try (SinkObserver.ProgressReader progress =
        deployment.createOnlineStore().openProgress(job, List.of(Deployment.getIndex(processId)))) {
      // The first polls are slow until they are compiled.
      for (int poll = 0; poll < WARM_UP_POLL_COUNT; poll++) {
        progress.updateRowCounts(rowCounts);
        Polling.sleepFor(FRESHNESS_POLL_INTERVAL);
      }
      FreshnessRecorder recorder =
          new FreshnessRecorder(
              deployment.createSource(startSeconds).getSchedule(),
              deployment.getPartitions(processId),
              input.sumBySplit(rowCounts),
              output);
      long endMillis = System.currentTimeMillis() + duration.toMillis();
      while (System.currentTimeMillis() < endMillis) {
        progress.updateRowCounts(rowCounts);
        recorder.recordRows(System.currentTimeMillis(), input.sumBySplit(rowCounts));
        Polling.sleepFor(FRESHNESS_POLL_INTERVAL);
      }
      recorder.recordMissingRows(System.currentTimeMillis());
    } finally {
      output.flush();
    }
  }

  @Command(name = "source-backlog")
  void recordSourceBacklog(@Parameters long startSeconds, @Parameters Duration pause)
      throws IOException {
    Deployment deployment = new Deployment(directory);
    InputRows input = deployment.createTopic().rows();
    try (AdminClient admin = createAdminClient()) {
      Supplier<long[]> savedRowCounts =
          () ->
              input.sumBySplit(
                  Longs.toArray(
                      admin.getDetailedJobStatus(Deployment.JOB_NAME).getNextSequencesList()));
      UpdateJobRequest.Builder update =
          UpdateJobRequest.newBuilder().setJobName(Deployment.JOB_NAME);
      admin.updateJob(update.setPaused(true).build());
      Polling.sleepFor(pause);
      long[] startRowCounts = savedRowCounts.get();
      long resumeMillis = System.currentTimeMillis();
      DrainRecorder recorder =
          new DrainRecorder(
              deployment.createSource(startSeconds).getSchedule(), resumeMillis, startRowCounts);
      admin.updateJob(update.setPaused(false).build());
      boolean isDrained = false;
      while (!isDrained && System.currentTimeMillis() - resumeMillis < ADMIN_TIMEOUT.toMillis()) {
        Polling.sleepFor(DRAIN_POLL_INTERVAL);
        long[] rowCounts = savedRowCounts.get();
        isDrained = recorder.recordRows(System.currentTimeMillis(), rowCounts);
      }
      printJson(recorder.describeDrain());
    }
  }

  @Command(name = "record-placement")
  void recordPlacement() throws IOException, ExecutionException, InterruptedException {
    List<TopicPartitionInfo> partitions;
    try (Admin admin = new Deployment(directory).createTopic().createAdmin()) {
      partitions =
          Objects.requireNonNull(
                  admin
                      .describeTopics(List.of(EventTopic.NAME))
                      .allTopicNames()
                      .get()
                      .get(EventTopic.NAME))
              .partitions();
    }
    try (AdminClient admin = createAdminClient()) {
      List<SortedSet<String>> recorded = List.of();
      while (true) {
        List<SortedSet<String>> current =
            Placement.listProcessesByPartition(
                admin.getDetailedJobStatus(Deployment.JOB_NAME), OnlineStore.SINK_NAME, partitions);
        if (!current.equals(recorded)) {
          printJson(
              ImmutableMap.of(
                  "time_ms", System.currentTimeMillis(), "processes_by_partition", current));
          recorded = current;
        }
        Polling.sleepFor(Duration.ofSeconds(1));
      }
    }
  }

  @Command(name = "reference")
  void measureReference(@Parameters String processId, @Parameters Duration outage)
      throws IOException, SQLException {
    Deployment deployment = new Deployment(directory);
    BareClient client =
        new BareClient(
            deployment.createShardTable(processId),
            deployment.getPartitions(processId),
            deployment.createSource(0).getSchedule());
    printJson(ImmutableMap.of("shard", processId, "reference", client.measureCatchUp(outage)));
  }

  private JobStatus fetchStatus() {
    try (AdminClient admin = createAdminClient()) {
      return admin.getDetailedJobStatus(Deployment.JOB_NAME);
    }
  }

  private AdminClient createAdminClient() {
    return AdminClient.create(
        ClusterConfig.readFile(directory.resolve("client.yaml")), ADMIN_TIMEOUT);
  }

  private static void printJson(Map<String, ?> fields) {
    System.out.println(JsonMapper.shared().writeValueAsString(fields));
  }
}
