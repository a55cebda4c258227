package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.rpc.proto.JobStatus;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

/** Runs the shaded jar in separate Flink processes, and kills them while the sink is down. */
class FlinkFailureIT {
  private static final long ROW_COUNT = 500_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String JOB_ID_PATTERN = "JobID ([0-9a-f]+)";

  private LogFixture fixture;
  private String jobName;

  @BeforeEach
  void submitJob() throws IOException {
    fixture = new LogFixture();
    jobName = fixture.submitJob();
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void outputStaysExactThroughKillsAndARescaleDuringAnOutage() throws Exception {
    String jar = createJobJar().toString();
    try (FlinkProcesses flink = new FlinkProcesses(fixture.getDirectory().resolve("flink"));
        SinkDatabase.Outage outage = fixture.getDatabase(jobName).startOutage("")) {
      Process jobManager = flink.startJobManager();
      Process taskManager = flink.startTaskManager();
      String jobId =
          flink.runCommand(
              JOB_ID_PATTERN,
              "run",
              "-d",
              "-p",
              "2",
              "-c",
              CountingJob.class.getName(),
              jar,
              fixture.getConfigFile(),
              jobName,
              "" + ROW_COUNT,
              "2000");
      waitForCommitsAfterAttempt(0);

      long attempt = fixture.getJob(jobName).getGeneration();
      flink.startTaskManager();
      flink.startTaskManager();
      taskManager.destroyForcibly().waitFor();
      waitForCommitsAfterAttempt(attempt);

      attempt = fixture.getJob(jobName).getGeneration();
      jobManager.destroyForcibly().waitFor();
      flink.startJobManager();
      waitForCommitsAfterAttempt(attempt);

      String savepoint = flink.runCommand("Path: (\\S+)", "stop", jobId);
      assertThat(fixture.getJob(jobName).getSavedRows()).isLessThan(ROW_COUNT);
      flink.runCommand(
          JOB_ID_PATTERN,
          "run",
          "-d",
          "-p",
          "3",
          "-s",
          savepoint,
          "-c",
          CountingJob.class.getName(),
          jar,
          fixture.getConfigFile(),
          jobName,
          "" + ROW_COUNT,
          "200000");
      await().atMost(TIMEOUT).until(() -> fixture.getJob(jobName).getSavedRows() >= ROW_COUNT);

      assertThat(fixture.getJob(jobName).getSinks(0).getCommittedRows()).isZero();
    }
    fixture.assertExactOutput(jobName, ROW_COUNT);
  }

  @Test
  void shadedJarHoldsOnlyRelocatedClasses() throws IOException {
    try (JarFile jar = new JarFile(System.getProperty("shaded.jar"))) {
      List<String> names = jar.stream().map(JarEntry::getName).toList();
      assertThat(names)
          .filteredOn(name -> name.endsWith(".class"))
          .allMatch(
              name -> name.startsWith("io/epochlog/") || name.startsWith("com/github/luben/zstd/"));
      assertThat(names)
          .contains("META-INF/native/libio_epochlog_shaded_netty_tcnative_linux_x86_64.so");
    }
  }

  @Test
  void closedClientLeavesTheJobsClassLoaderCollectable() throws Exception {
    // On a thread that ends, as that of a Flink task does.
    FutureTask<WeakReference<ClassLoader>> job = new FutureTask<>(this::connectInNewClassLoader);
    new Thread(job).start();
    WeakReference<ClassLoader> loader = job.get();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              System.gc();
              return loader.refersTo(null);
            });
  }

  private WeakReference<ClassLoader> connectInNewClassLoader() throws Exception {
    URL[] jars = {
      Path.of(System.getProperty("shaded.jar")).toUri().toURL(),
      Logger.class.getProtectionDomain().getCodeSource().getLocation()
    };
    try (URLClassLoader loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
      Class<?> address = loader.loadClass(LogAddress.class.getName());
      Constructor<?> constructor = address.getDeclaredConstructor(String.class, String.class);
      Method connect = address.getDeclaredMethod("connect");
      AccessibleObject.setAccessible(new AccessibleObject[] {constructor, connect}, true);
      ((AutoCloseable) connect.invoke(constructor.newInstance(fixture.getConfigFile(), jobName)))
          .close();
      return new WeakReference<>(loader);
    }
  }

  /** Waits until writers that opened after {@code attempt} have saved rows in several epochs. */
  private void waitForCommitsAfterAttempt(long attempt) {
    JobStatus first =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> fixture.getJob(jobName),
                job -> job.getLastCheckpoint().getGeneration() > attempt);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> fixture.getJob(jobName),
            job ->
                job.getCommittedEpoch() > first.getCommittedEpoch() + 2
                    && job.getSavedRows() > first.getSavedRows());
  }

  /** Adds the job's classes to a copy of the shaded jar, as a user's build would. */
  private Path createJobJar() throws IOException {
    Path jar =
        Files.copy(
            Path.of(System.getProperty("shaded.jar")), fixture.getDirectory().resolve("job.jar"));
    try (FileSystem contents = FileSystems.newFileSystem(jar)) {
      for (Class<?> member : CountingJob.class.getNestMembers()) {
        String name = member.getName().replace('.', '/') + ".class";
        Files.copy(Path.of("target", "test-classes", name), contents.getPath(name));
      }
    }
    return jar;
  }
}
