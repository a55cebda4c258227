package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads a file job through {@link LogReader} and {@code epochlog consume}. */
@Timeout(240)
class ConsumerIT {
  private static final String CONSUMER = "scoring";
  private static final String QUERY = "query: SELECT number FROM log WHERE amount >= 30";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(new LocalClusterOptions().setNodeCount(Role.WORKER, 2));

  private final Random random = new Random(Long.getLong("seed", 1));

  /** The store of an application, which commits rows together with their position. */
  private static final class Store {
    private final ListMultimap<Integer, Long> numbersByVnode = ArrayListMultimap.create();
    private final List<String> positions = new ArrayList<>();
  }

  /** One process of that application. It may fail before it stores an epoch, or commits it. */
  private final class Instance implements LogReader.Handler {
    private final Store store;
    private final LogReader reader;
    private final ListMultimap<Integer, Long> pending = ArrayListMultimap.create();
    private long barrierEpoch;

    Instance(Store store, int index, int count) throws InterruptedException {
      this.store = store;
      reader = LogReader.open(createConfig().withPart(index, count).withPositions(store.positions));
      barrierEpoch = reader.getStart().getEpoch();
      if (random.nextBoolean()) {
        reader.commitBarrier(reader.getStart());
      }
    }

    @Override
    public void handleRows(RowBatch rows) {
      assertThat(rows.getEpoch().value()).isGreaterThan(barrierEpoch);
      for (int row = 0; row < rows.getRowCount(); row++) {
        pending.put(rows.getVnode(row), rows.getColumn(0).getLong(row));
      }
    }

    @Override
    public void handleBarrier(Barrier barrier) {
      assertThat(barrier.getEpoch()).isGreaterThan(barrierEpoch);
      barrierEpoch = barrier.getEpoch();
      if (reader.hasEnded() || random.nextInt(3) > 0) {
        store.numbersByVnode.putAll(pending);
        store.positions.add(barrier.getPosition());
        pending.clear();
        if (reader.hasEnded() || random.nextInt(3) == 0) {
          reader.commitBarrier(barrier);
        }
      }
    }
  }

  @Test
  void deliversEachRowOnceThroughCrashesAndRescales() throws Exception {
    // The input lasts 200 s at this rate, so that every fault occurs while rows are written.
    List<Long> expected = submitJob(400_000, "rows_per_second: 2000");
    Store store = new Store();
    int round = 0;
    for (; !cluster.getJob().getState().equals("finished"); round++) {
      List<Instance> instances = new ArrayList<>();
      for (int count = 1 + random.nextInt(5); instances.size() < count; ) {
        instances.add(new Instance(store, instances.size(), count));
      }
      injectFault(round);
      for (int pollCount = random.nextInt(40); pollCount > 0; pollCount--) {
        Instance instance = instances.get(random.nextInt(instances.size()));
        instance.reader.pollRows(Duration.ofMillis(100), instance);
      }
      instances.forEach(instance -> instance.reader.close());
    }

    assertThat(round).as("rounds of faults").isGreaterThan(8);
    assertThat(store.numbersByVnode.values().stream().sorted().toList()).isEqualTo(expected);
    assertThat(Multimaps.asMap(store.numbersByVnode).values())
        .allSatisfy(numbers -> assertThat(numbers).isSorted());
    // No reader is running while the retention ends.
    cluster.waitForEmptyBlobDisks();
    cluster.runCommand("job", "drop", JOB_NAME);
  }

  @Test
  void refusesTheCommitOfASupersededReader() throws Exception {
    submitJob(1000, "");
    cluster.waitForJob("all rows are saved", job -> job.getSavedRows() == 1000);
    try (LogReader first = LogReader.open(createConfig().withPart(0, 2));
        LogReader second = LogReader.open(createConfig().withPart(1, 2))) {
      Barrier superseded = readToEnd(first);
      LogReader.open(createConfig().withPart(0, 4)).close();

      assertThatThrownBy(() -> first.commitBarrier(superseded))
          .hasMessageContaining("a later reader");
      assertThatThrownBy(() -> second.commitBarrier(superseded))
          .hasMessageContaining("only vnodes");
      assertThat(cluster.getJob().getBacklogRows()).isEqualTo(1000);
      second.commitBarrier(readToEnd(second));
      assertThat(cluster.getJob().getBacklogRows()).isBetween(1L, 999L);
      ReaderConfig outdated =
          createConfig().withPositions(List.of(second.getStart().getPosition()));
      assertThatThrownBy(() -> LogReader.open(outdated))
          .hasMessageContaining("has committed epoch");
    }
    try (AdminClient admin = AdminClient.create(createConfig().cluster())) {
      assertThatThrownBy(admin::getStatus).hasMessageContaining("may not send");
    }
  }

  @Test
  void printsRowsUntilTheyAreCommitted() throws Exception {
    List<Long> expected = submitJob(1000, "");
    cluster.waitForJob("all rows are saved", job -> job.getSavedRows() == 1000);
    Path sinkFile =
        Files.writeString(
            cluster.getDirectory().resolve("all.yaml"), "{name: all, type: consumer}");
    cluster.runCommand("sink", "add", JOB_NAME, sinkFile.toString());
    cluster.runCommand("sink", "pause", JOB_NAME, CONSUMER);
    cluster.runCommand("sink", "resume", JOB_NAME, CONSUMER);
    assertThat(cluster.tryCommand("sink", "rewind", JOB_NAME, CONSUMER).errors())
        .contains("is a consumer");

    String rows =
        cluster.runCommand("consume", JOB_NAME, CONSUMER, "--no-commit", "--format", "jsonl");
    TestCluster.CommandResult repeated =
        cluster.tryCommand("consume", JOB_NAME, CONSUMER, "--no-commit");
    assertThat(rows)
        .hasLineCount(expected.size())
        .doesNotContain("amount")
        .isEqualTo(repeated.output());
    assertThat(cluster.tryCommand("sink", "commit", JOB_NAME, "all", repeated.errors()).errors())
        .contains("another consumer");
    String jvmNotice = "Picked up JAVA_TOOL_OPTIONS: -Djava.io.tmpdir=/var/tmp\n";
    cluster.runCommand("sink", "commit", JOB_NAME, CONSUMER, jvmNotice + repeated.errors());
    assertThat(cluster.runCommand("consume", JOB_NAME, CONSUMER, "--follow", "--commit-on-write"))
        .isEmpty();

    assertThat(cluster.runCommand("consume", JOB_NAME, "all", "--commit-on-write"))
        .hasLineCount(1000)
        .contains("amount");
    assertThat(cluster.runCommand("consume", JOB_NAME, "all", "--follow", "--commit-on-write"))
        .isEmpty();
    cluster.runCommand("job", "wait", JOB_NAME);
  }

  @Test
  void endsAReaderThatCannotContinueExactly() throws Exception {
    submitJob(1000, "");
    cluster.waitForJob("all rows are saved", job -> job.getSavedRows() == 1000);
    try (LogReader reader = LogReader.open(createConfig())) {
      assertThatThrownBy(
              () ->
                  readToEnd(
                      reader,
                      _ -> {
                        throw new UnsupportedOperationException("the store has failed");
                      }))
          .hasMessage("the store has failed");
      assertThatThrownBy(() -> reader.pollRows(Duration.ZERO, createHandler(_ -> {})))
          .hasMessage("the reader has failed; open a new one");
    }

    Barrier last;
    try (LogReader predecessor = LogReader.open(createConfig())) {
      last = readToEnd(predecessor);
    }
    try (LogReader reader = LogReader.open(createConfig())) {
      reader.commitBarrier(last);
      assertThat(cluster.getJob().getBacklogRows()).isZero();
      assertFenced(() -> reader.pollRows(Duration.ZERO, createHandler(_ -> {})), "not reached");
    }
  }

  @Test
  void fencesAReaderWhoseJobGainsAKey() throws Exception {
    List<Long> expected = submitJob(1000, "rows_per_second: 5");
    try (LogReader reader = LogReader.open(createConfig())) {
      Files.writeString(
          cluster.getDirectory().resolve("job.key"),
          Base64.getEncoder().encodeToString(new byte[32]));
      Path jobFile = Path.of(writeJob(""));
      Files.writeString(jobFile, "encryption_key_file: job.key", StandardOpenOption.APPEND);
      cluster.runCommand("job", "update", jobFile.toString());

      assertFenced(() -> readToEnd(reader), "has gained an encryption key");
    }
    cluster.waitForJob("all rows are saved", job -> job.getSavedRows() == 1000);
    assertThat(cluster.runCommand("consume", JOB_NAME, CONSUMER, "--no-commit"))
        .hasLineCount(expected.size());
  }

  private static void assertFenced(ThrowingCallable call, String expectedReason) {
    assertThatExceptionOfType(RpcException.class)
        .isThrownBy(call)
        .withMessageContaining(expectedReason)
        .matches(error -> error.getCode() == ErrorCode.FENCED);
  }

  private void injectFault(int round) throws IOException {
    switch (round) {
      case 2 -> cluster.killAndRestartNode(cluster.getAdmin().getStatus().getLeader());
      case 4 -> cluster.killAndRestartNode("worker-" + random.nextInt(2));
      case 6 -> cluster.killAndRestartNode("blob-" + random.nextInt(4));
      case 7 -> cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", "7");
      case 8 -> cluster.runCommand("job", "update", writeJob("rows_per_second: 60000"));
      default -> {}
    }
  }

  /** Returns the numbers of the rows that match {@link #QUERY}. */
  private List<Long> submitJob(int rowCount, String sourceOption) throws IOException {
    List<String> lines = new ArrayList<>();
    List<Long> expected = new ArrayList<>();
    for (long number = 0; number < rowCount; number++) {
      int amount = random.nextInt(100);
      lines.add(
          "{\"card\": \"c%d\", \"amount\": %d, \"number\": %d}"
              .formatted(random.nextInt(1 + random.nextInt(500)), amount, number));
      if (amount >= 30) {
        expected.add(number);
      }
    }
    Files.write(cluster.getDirectory().resolve("input.jsonl"), lines);
    cluster.runCommand("job", "submit", writeJob(sourceOption));
    return expected;
  }

  private String writeJob(String sourceOption) throws IOException {
    String text =
        """
        name: %s
        parallelism: 2
        vnodes: 64
        checkpoint_interval: 200ms
        backlog_cap: 64MiB
        retention: 1s
        schema:
          key: [card]
          columns: [{name: card, type: string}, {name: amount, type: int64}, {name: number, type: int64}]
        source: {type: file, path: input.jsonl, format: jsonl, %s}
        sinks: [{name: %s, type: consumer, %s}]
        """
            .formatted(JOB_NAME, sourceOption, CONSUMER, QUERY);
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }

  private ReaderConfig createConfig() {
    Path file = cluster.getCluster().getClientConfigFile().resolveSibling("consumer.yaml");
    return ReaderConfig.create(file, JOB_NAME, CONSUMER);
  }

  private static Barrier readToEnd(LogReader reader) throws InterruptedException {
    List<Barrier> barriers = new ArrayList<>();
    readToEnd(reader, barriers::add);
    return barriers.getLast();
  }

  private static void readToEnd(LogReader reader, Consumer<Barrier> barrierHandler)
      throws InterruptedException {
    while (!reader.hasEnded()) {
      reader.pollRows(Duration.ofMillis(100), createHandler(barrierHandler));
    }
  }

  private static LogReader.Handler createHandler(Consumer<Barrier> barrierHandler) {
    return new LogReader.Handler() {
      @Override
      public void handleRows(RowBatch rows) {}

      @Override
      public void handleBarrier(Barrier barrier) {
        barrierHandler.accept(barrier);
      }
    };
  }
}
