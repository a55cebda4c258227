package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.sql.Statements;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Seeded sequences of commands add files or topics, and upsert sinks. An added input may have older
 * rows of earlier keys. Each command is refused, or each sink stops or is exact. While all keys are
 * disjoint and no file is deleted, nothing may be refused or stop.
 */
class KeyOrderCommandsModelIT {
  private static final int SEED_COUNT = Integer.getInteger("commands.seeds", 8);
  private static final int COMMAND_COUNT = 4;
  private static final int KEYS_PER_INPUT = 8;

  /** A file or a topic, whose rows are older than those of the inputs before it. */
  private record Input(String name, int firstKey, int version) {
    Stream<String> formatRows() {
      return IntStream.range(firstKey, firstKey + KEYS_PER_INPUT)
          .mapToObj(key -> "{\"id\": %d, \"v\": %d}".formatted(key, version));
    }
  }

  private record UpsertSink(String name, int shardCount, int firstInputIndex) {}

  @AutoClose private static KafkaCluster kafka;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  private final List<KafkaTopic> topics = new ArrayList<>();
  private int refusalCount;
  private int stopCount;

  @BeforeAll
  static void startKafka() throws IOException {
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @AfterEach
  void closeTopics() {
    topics.forEach(KafkaTopic::close);
  }

  @Test
  void refusesStopsOrIsExact() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Sequence(seed).runCommands();
    }

    assertThat(refusalCount).isPositive();
    assertThat(stopCount).isPositive();
  }

  /** One job and its model. */
  private final class Sequence {
    private final String jobName;
    private final Path directory;
    private final Random random;
    private final boolean usesKafka;
    private final boolean mayShareKeys;
    private final boolean addsInputFirst;
    private final List<Input> inputs = new ArrayList<>();
    private final List<UpsertSink> sinks = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private boolean isOrdinary = true;

    Sequence(int seed) throws IOException {
      jobName = "job" + seed;
      directory = Files.createDirectory(cluster.getDirectory().resolve(jobName));
      random = new Random(new Random(seed).nextLong());
      usesKafka = seed % 3 == 0;
      mayShareKeys = seed % 5 != 0;
      addsInputFirst = seed % 2 == 0;
    }

    void runCommands() throws Exception {
      inputs.add(createInput(0));
      cluster.runCommand("job", "submit", writeJob());
      checkSinks();
      for (int index = 0; index < COMMAND_COUNT; index++) {
        // The first two commands put the first input and the first sink in either order.
        if (index < 2 ? (index == 0) == addsInputFirst : random.nextBoolean()) {
          addInput();
        } else {
          addSink();
        }
        checkSinks();
      }
      cluster.runCommand("job", "drop", jobName, "--discard-undelivered");
    }

    private void addInput() throws Exception {
      if (mayShareKeys && !usesKafka && random.nextInt(3) == 0) {
        isOrdinary = false;
        history.add("delete the files");
        for (Input input : inputs) {
          Files.deleteIfExists(directory.resolve(input.name()));
        }
      }
      boolean sharesKeys = mayShareKeys && (random.nextInt(3) > 0 || inputs.size() == 1);
      isOrdinary &= !sharesKeys;
      inputs.add(
          createInput(sharesKeys ? inputs.getLast().firstKey() : inputs.size() * KEYS_PER_INPUT));
      if (!tryCommand("job", "update", writeJob())) {
        Files.deleteIfExists(directory.resolve(inputs.removeLast().name()));
      }
    }

    private void addSink() throws IOException {
      int shardCount = !usesKafka && random.nextBoolean() ? 2 : 1;
      // A sharded sink cannot start before the vnode offsets that a sink of one shard has started.
      boolean startsAtLatest =
          random.nextInt(4) == 0
              || (shardCount > 1 && !sinks.isEmpty() && sinks.getFirst().shardCount() == 1);
      UpsertSink sink =
          new UpsertSink("sink" + sinks.size(), shardCount, startsAtLatest ? inputs.size() : 0);
      Path file = Files.writeString(directory.resolve("sink.yaml"), formatSink(sink));
      if (tryCommand(
          "sink",
          "add",
          jobName,
          file.toString(),
          "--from",
          startsAtLatest ? "latest" : "retained")) {
        sinks.add(sink);
      }
    }

    private boolean tryCommand(String... arguments) {
      TestCluster.CommandResult result = cluster.tryCommand(arguments);
      history.add(String.join(" ", arguments) + ": " + result.errors());
      if (result.exitCode() != 0) {
        refusalCount++;
        assertThat(isOrdinary).as("%s is ordinary: %s", jobName, history).isFalse();
      }
      return result.exitCode() == 0;
    }

    private void checkSinks() throws SQLException {
      JobStatus job =
          Awaitility.await()
              .atMost(Duration.ofMinutes(2))
              .pollInterval(Duration.ofMillis(20))
              .until(
                  () -> cluster.getAdmin().getJobStatus(jobName),
                  status ->
                      status.getSavedRows() == (long) inputs.size() * KEYS_PER_INPUT
                          && (usesKafka
                              || cluster
                                  .getAdmin()
                                  .findJobRecord(status.getLogId())
                                  .orElseThrow()
                                  .getInputEnded())
                          && status.getSinksList().stream()
                              .allMatch(sink -> sink.getBacklogRows() == 0 || isStopped(sink)));
      for (UpsertSink sink : sinks) {
        List<Input> delivered = inputs.subList(sink.firstInputIndex(), inputs.size());
        boolean hasSharedKeys =
            delivered.stream().map(Input::firstKey).distinct().count() < delivered.size();
        boolean isStopped =
            job.getSinksList().stream()
                .anyMatch(status -> status.getName().equals(sink.name()) && isStopped(status));
        stopCount += isStopped ? 1 : 0;
        assertThat(isStopped)
            .as("%s has stopped: %s, %s", sink, inputs, history)
            .isEqualTo(hasSharedKeys);
        if (!isStopped && !delivered.isEmpty()) {
          assertThat(queryRows(sink))
              .as("%s: %s", sink, history)
              .containsExactlyInAnyOrderElementsOf(
                  delivered.stream().flatMap(Input::formatRows).toList());
        }
      }
    }

    private Input createInput(int firstKey) throws Exception {
      int version = COMMAND_COUNT - inputs.size();
      if (!usesKafka) {
        Input file = new Input(inputs.size() + ".jsonl", firstKey, version);
        Files.write(directory.resolve(file.name()), file.formatRows().toList());
        return file;
      }
      topics.add(new KafkaTopic(kafka, 1));
      Input topic = new Input(topics.getLast().getName(), firstKey, version);
      topics.getLast().sendValues(0, topic.formatRows().toList());
      return topic;
    }

    private List<String> queryRows(UpsertSink sink) throws SQLException {
      List<String> rows = new ArrayList<>();
      for (String path : listPaths(sink)) {
        if (Files.exists(directory.resolve(path))) {
          try (Connection connection =
              DriverManager.getConnection("jdbc:sqlite:" + directory.resolve(path))) {
            rows.addAll(
                Statements.queryRows(
                    connection,
                    "SELECT id, v FROM events",
                    row -> "{\"id\": %d, \"v\": %d}".formatted(row.getInt(1), row.getInt(2))));
          }
        }
      }
      return rows;
    }

    /** Three vnodes let a sink tell only three files apart. */
    private String writeJob() throws IOException {
      String text =
          """
          name: %s
          parallelism: 1
          vnodes: %d
          checkpoint_interval: 50ms
          backlog_cap: 64MiB
          retention: 1h
          schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
          source: {%s, partitioned_by_key: true}
          sinks: [{name: history, type: sqlite, path: history.db, table: events}, %s]
          """
              .formatted(
                  jobName,
                  usesKafka ? 8 : 3,
                  usesKafka
                      ? "type: kafka, bootstrap_servers: '%s', topic: %s"
                          .formatted(
                              topics.getLast().getServers(),
                              inputs.stream().map(Input::name).toList())
                      : "type: file, path: '*.jsonl'",
                  sinks.stream()
                      .map(KeyOrderCommandsModelIT::formatSink)
                      .collect(Collectors.joining(", ")));
      return Files.writeString(directory.resolve("job.yaml"), text).toString();
    }
  }

  private static String formatSink(UpsertSink sink) {
    return "{name: %s, type: sqlite, path: %s, table: events, mode: upsert}"
        .formatted(sink.name(), listPaths(sink));
  }

  private static List<String> listPaths(UpsertSink sink) {
    return IntStream.range(0, sink.shardCount())
        .mapToObj(index -> sink.name() + "-" + index + ".db")
        .toList();
  }

  private static boolean isStopped(SinkStatus sink) {
    return sink.getState().equals("stopped");
  }
}
