package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * File jobs of two clusters share one table, through random submissions, updates, replacements,
 * drops, crashes, rescales, outages and restores. The model is the set of accepted files: the table
 * must have each of their rows once, and only a job that repeats one of them may be refused or
 * stop.
 */
class SharedTableModelIT extends WarehouseFixture {
  private static final int FILE_ROW_COUNT = 500;

  private enum Step {
    SUBMIT,
    SUBMIT_IN_OUTAGE,
    ADD_FILE,
    REPEAT,
    REPEAT_IN_OUTAGE,
    ADD_REPEATED_FILE_IN_OUTAGE,
    REPLACE,
    DROP,
    CRASH,
    RESCALE,
    RESTORE
  }

  private final TestCluster secondCluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @RegisterExtension final BeforeAllCallback secondClusterStart = secondCluster::beforeEach;
  @RegisterExtension final AfterAllCallback secondClusterStop = secondCluster::afterEach;

  private final List<ModelJob> jobs = new ArrayList<>();
  private final Map<Path, TestCluster> clustersByFile = new LinkedHashMap<>();
  private final Random random = new Random();
  private int jobCount;

  private final class ModelJob {
    final TestCluster owner;
    final String name = "job" + jobCount++;
    String progressTable = "epochlog_progress";

    ModelJob(TestCluster owner) {
      this.owner = owner;
    }

    Path createInputPath() throws IOException {
      return Files.createDirectories(directory.resolve("input").resolve(name))
          .resolve(random.nextLong(Long.MAX_VALUE) + ".csv");
    }

    String formatOwnSink() {
      return formatSink("warehouse", url, "table: events, progress_table: " + progressTable);
    }

    String writeJobFile() throws IOException {
      return writeFile(
          name + ".yaml",
          formatJob("path: input/%s/*.csv, rows_per_second: 500".formatted(name), formatOwnSink())
                  .replace("name: events", "name: " + name)
              + "retention: 1h\n");
    }

    void waitForDelivery() {
      owner.runCommand("job", "wait", name, "--timeout", "2m");
    }

    void runSinkCommand(String command) {
      owner.runCommand("sink", command, name, "warehouse");
    }
  }

  /** Only that database can be dumped. */
  @BeforeEach
  void selectDefaultDatabase() throws SQLException {
    url = postgres.getUrl();
    executeSql(url, "DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  }

  @AfterEach
  void dropJobsOfSecondCluster() {
    secondCluster
        .getAdmin()
        .getStatus()
        .getJobsList()
        .forEach(job -> secondCluster.getAdmin().dropJob(job.getName(), true));
    jobs.clear();
    clustersByFile.clear();
  }

  /** The system property {@code ownership.seeds} sets the number of seeds. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void hasEachAcceptedRowOnce(int seed) throws Exception {
    random.setSeed(seed);
    submitNewInput(cluster).waitForDelivery();
    submitNewInput(secondCluster).waitForDelivery();
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    Collections.shuffle(steps, random);

    for (Step step : steps) {
      applyStep(step, jobs.get(random.nextInt(jobs.size())));
    }

    jobs.forEach(ModelJob::waitForDelivery);
    assertThat(readRows(url, "events"))
        .as("after %s", steps)
        .isEqualTo(createRows(0, (long) FILE_ROW_COUNT * clustersByFile.size()));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ownership.seeds", 1));
  }

  @Test
  void continuesAfterTheCommandInItsError() throws Exception {
    submitNewInput(cluster).waitForDelivery();
    ModelJob repeating = new ModelJob(secondCluster);
    addRepeatedFile(repeating);
    runInOutage(() -> secondCluster.runCommand("job", "submit", repeating.writeJobFile()));
    String error = secondCluster.tryCommand("job", "wait", repeating.name).errors();
    assertThat(error)
        .contains("epochlog sink adopt %s warehouse --allow-replay".formatted(repeating.name));

    secondCluster.runCommand("sink", "adopt", repeating.name, "warehouse", "--allow-replay");

    repeating.waitForDelivery();
    assertThat(readRows(url, "events")).hasSize(2 * FILE_ROW_COUNT);
  }

  private void applyStep(Step step, ModelJob job) throws Exception {
    switch (step) {
      case SUBMIT -> submitNewInput(job.owner);
      case SUBMIT_IN_OUTAGE -> runInOutage(() -> submitNewInput(job.owner));
      case ADD_FILE -> addInput(job);
      case REPEAT -> {
        ModelJob repeating = new ModelJob(job.owner);
        addRepeatedFile(repeating);
        assertThat(job.owner.tryCommand("job", "submit", repeating.writeJobFile()).errors())
            .contains("would replay file");
      }
      case REPEAT_IN_OUTAGE -> repeatInOutage(new ModelJob(job.owner), "submit");
      case ADD_REPEATED_FILE_IN_OUTAGE -> repeatInOutage(submitNewInput(job.owner), "update");
      case REPLACE -> {
        job.owner.runCommand("job", "pause", job.name);
        job.runSinkCommand("wait");
        job.progressTable = "progress_" + job.name;
        job.owner.runCommand(
            "sink",
            "add",
            job.name,
            writeFile("sink.yaml", job.formatOwnSink()),
            "--replace",
            "warehouse");
        job.owner.runCommand("job", "resume", job.name);
      }
      case DROP -> {
        job.waitForDelivery();
        job.owner.dropDeliveredJob(job.name);
        jobs.remove(job);
        submitNewInput(job.owner);
      }
      case CRASH -> {
        addInput(job);
        LocalNode node =
            job.owner.getCluster().getNode(random.nextBoolean() ? "worker-0" : "coordinator-0");
        node.killProcess();
        node.startProcess();
        job.owner.waitForNodeState("worker-0", "up");
      }
      case RESCALE -> {
        addInput(job);
        job.owner.runCommand(
            "job", "rescale", job.name, "--parallelism", Integer.toString(3 + random.nextInt(4)));
      }
      case RESTORE -> restoreDump(job);
    }
  }

  /** The dump lacks one file, and its restore gives every table a new id. */
  private void restoreDump(ModelJob updated) throws IOException {
    jobs.forEach(ModelJob::waitForDelivery);
    Path dump = postgres.dumpTables();
    addInput(updated);
    updated.waitForDelivery();
    jobs.forEach(job -> job.runSinkCommand("pause"));
    postgres.restoreTables(dump);
    jobs.forEach(job -> job.runSinkCommand("rewind"));
    jobs.forEach(job -> job.runSinkCommand("resume"));
  }

  private void repeatInOutage(ModelJob job, String command) throws Exception {
    addRepeatedFile(job);
    TestCluster.CommandResult result =
        runInOutage(() -> job.owner.tryCommand("job", command, job.writeJobFile()));
    // The catalog knows the file if an earlier job of this cluster has tried to repeat it too.
    boolean isAccepted = result.exitCode() == 0;
    assertThat(
            (isAccepted ? job.owner.tryCommand("job", "wait", job.name, "--timeout", "2m") : result)
                .errors())
        .contains("would replay file");
    if (jobs.remove(job) || isAccepted) {
      job.owner.runCommand("job", "drop", job.name, "--discard-undelivered");
    }
  }

  private <T> T runInOutage(Callable<T> action) throws Exception {
    postgres.stopImmediately();
    try {
      return action.call();
    } finally {
      postgres.start();
    }
  }

  private ModelJob submitNewInput(TestCluster owner) throws IOException {
    ModelJob job = new ModelJob(owner);
    addNewFile(job);
    owner.runCommand("job", "submit", job.writeJobFile());
    jobs.add(job);
    return job;
  }

  private void addInput(ModelJob job) throws IOException {
    addNewFile(job);
    job.owner.runCommand("job", "update", job.writeJobFile());
  }

  private void addNewFile(ModelJob job) throws IOException {
    Path file = job.createInputPath();
    long startId = (long) FILE_ROW_COUNT * clustersByFile.size();
    writeInput(file.toString(), createRows(startId, startId + FILE_ROW_COUNT));
    clustersByFile.put(file, job.owner);
  }

  /** Links a file that a job of the other cluster has delivered. */
  private void addRepeatedFile(ModelJob job) throws IOException {
    jobs.forEach(ModelJob::waitForDelivery);
    List<Path> files =
        List.copyOf(Maps.filterValues(clustersByFile, owner -> !owner.equals(job.owner)).keySet());
    Files.createSymbolicLink(job.createInputPath(), files.get(random.nextInt(files.size())));
  }
}
