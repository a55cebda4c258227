package io.epochlog.benchmarks.cluster;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.epochlog.cli.bench.CommitTracker;
import io.epochlog.cli.bench.EventProducer;
import io.epochlog.cli.bench.EventTopic;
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
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The steps of {@code benchmarks/cluster/control} that need the generator. Each prints JSON. */
@Command(name = "control")
public final class DeploymentCommand {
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
      while (true) {
        producer.checkSending();
        printJson(
            ImmutableMap.of(
                "time_ms",
                System.currentTimeMillis(),
                "lag_ms",
                producer.getLagMillis(deployment.getPartitions(processId))));
        Polling.sleepFor(Duration.ofSeconds(1));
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
  void measureFreshness(@Parameters long startSeconds, @Parameters Duration duration)
      throws IOException, SQLException {
    Deployment deployment = new Deployment(directory);
    CommitTracker commits =
        new CommitTracker(
            deployment.createSource(startSeconds).getSchedule(), deployment.getPartitionCount());
    JobStatus job = fetchStatus();
    int vnodeCount = job.getSpec().getVnodeCount();
    try (SinkObserver observer =
        new SinkObserver(
            deployment.createOnlineStore().openProgress(job),
            deployment.createTopic().rows(),
            commits,
            vnodeCount)) {
      // The first poll finds all earlier rows, and the next ones are slow until they are compiled.
      Polling.waitUntil(
          Duration.ofMinutes(1), Duration.ofMillis(100), () -> commits.getRowCount() > 0);
      Polling.sleepFor(Duration.ofSeconds(3));
      commits.setMeasuringFreshness(true);
      Polling.sleepFor(duration);
      observer.checkPolling();
    }
    Preconditions.checkState(
        !commits.getFreshness().isEmpty(), "the online store committed no row");
    printJson(
        ImmutableMap.of(
            "end_time_ms",
            System.currentTimeMillis(),
            "seconds",
            duration.toSeconds(),
            "freshness_ms",
            commits.getFreshness().computeSummary()));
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
    try (AdminClient admin =
        AdminClient.create(ClusterConfig.readFile(directory.resolve("client.yaml")))) {
      return admin.getDetailedJobStatus(Deployment.JOB_NAME);
    }
  }

  private static void printJson(Map<String, ?> fields) {
    System.out.println(JsonMapper.shared().writeValueAsString(fields));
  }
}
