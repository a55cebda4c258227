package io.epochlog.testing;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.rpc.config.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real Kafka brokers in KRaft mode, each a process on free loopback ports and also a controller.
 * They run on this JVM's class path, which in a test must have {@code org.apache.kafka:kafka_2.13}.
 * Closing the cluster, or ending the JVM, kills them and deletes their data.
 */
public final class KafkaCluster implements AutoCloseable {
  /** The listener without TLS or authentication, which every cluster has. */
  public static final String PLAINTEXT = "PLAINTEXT";

  private static final String CONTROLLER = "CONTROLLER";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String LOGGING_CONFIG =
      """
      <configuration>
        <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
          <target>System.err</target>
          <encoder><pattern>%d %level %logger{0} %msg%n</pattern></encoder>
        </appender>
        <logger name="kafka.server.KafkaRaftServer" level="INFO"/>
        <root level="WARN"><appender-ref ref="out"/></root>
      </configuration>
      """;

  private final String clusterId =
      UUID.randomUUID().toString().replace("-", "").substring(0, 21) + "A";
  private final Options options;
  private final Path directory;
  private final Map<String, int[]> portsByListener = new LinkedHashMap<>();
  private final Map<String, Process> processes = new LinkedHashMap<>();
  private final Thread shutdownHook = new Thread(this::deleteCluster);
  private boolean deleted;

  /**
   * Describes a cluster.
   *
   * @param listeners security protocols, such as {@code SASL_SSL}, to offer beside plaintext
   * @param settings entries of server.properties
   */
  public record Options(
      int brokerCount,
      List<String> listeners,
      Map<String, String> settings,
      List<String> jvmOptions) {
    /** Returns the options of one broker that starts quickly and uses little memory. */
    public static Options createForTests(List<String> listeners, Map<String, String> settings) {
      return new Options(
          1,
          listeners,
          settings,
          List.of("-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    }
  }

  private KafkaCluster(Path parentDirectory, Options options) throws IOException {
    this.options = options;
    directory =
        Files.createTempDirectory(
            Files.createDirectories(parentDirectory.toAbsolutePath()), "epochlog-kafka-");
  }

  /** Starts a cluster in a new directory within {@code parentDirectory}, and waits for it. */
  public static KafkaCluster startNew(Path parentDirectory, Options options) throws IOException {
    KafkaCluster cluster = new KafkaCluster(parentDirectory, options);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    try {
      Files.writeString(cluster.directory.resolve("logback.xml"), LOGGING_CONFIG);
      cluster.choosePorts();
      cluster.formatStorage();
      cluster.startBrokers();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns the addresses of a listener, which stay the same across restarts. */
  public String getBootstrapServers(String listener) {
    return IntStream.range(0, options.brokerCount())
        .mapToObj(broker -> getAddress(listener, broker))
        .collect(Collectors.joining(","));
  }

  /** Returns the directory that holds a broker's partitions. */
  public Path getDataDirectory(int broker) {
    return directory.resolve(getBrokerName(broker));
  }

  /** Returns a broker's latest process. */
  public synchronized ProcessHandle getBrokerProcess(int broker) {
    return requireNonNull(processes.get(getBrokerName(broker))).toHandle();
  }

  /** Kills every broker and keeps the data. */
  public void killBrokers() {
    for (int broker = 0; broker < options.brokerCount(); broker++) {
      killProcess(getBrokerProcess(broker));
    }
  }

  /** Restarts a single broker, and copies its data. Closing the result restores that copy. */
  public AutoCloseable createRestorePoint() throws IOException {
    killBrokers();
    Path data = getDataDirectory(0);
    Path copy = Files.createTempDirectory(directory, "backup").resolve("copy");
    try (Stream<Path> files = Files.walk(data)) {
      // The broker rebuilds its sparse index files.
      for (Path file :
          files.filter(path -> !path.toString().matches(".*\\.(time)?index")).toList()) {
        Files.copy(file, copy.resolve(data.relativize(file)));
      }
    }
    startBrokers();
    return () -> {
      killBrokers();
      Files.move(data, copy.resolveSibling("replaced"));
      Files.move(copy, data);
      startBrokers();
    };
  }

  /** Starts the stopped brokers, and returns when they accept requests. */
  public void startBrokers() throws IOException {
    for (int broker = 0; broker < options.brokerCount(); broker++) {
      startBroker(broker);
    }
    for (int broker = 0; broker < options.brokerCount(); broker++) {
      waitForBroker(broker);
    }
  }

  /** Starts one stopped broker, and does not wait for it. */
  public void startBroker(int broker) throws IOException {
    startJvm(
        getBrokerName(broker),
        options.jvmOptions(),
        List.of("kafka.Kafka", getSettingsFile(broker).toString()));
  }

  private void waitForBroker(int broker) throws IOException {
    String name = getBrokerName(broker);
    ProcessHandle process = getBrokerProcess(broker);
    long startNanos = System.nanoTime();
    while (process.isAlive() && !readLog(name).contains("Kafka Server started")) {
      if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new IOException(
            "%s did not start within %d s: %s"
                .formatted(name, START_TIMEOUT.toSeconds(), readLog(name)));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    if (!process.isAlive()) {
      throw new IOException(name + " exited at start: " + readLog(name));
    }
  }

  /**
   * Adds broker 1, which is no controller, to a cluster of one broker. It returns the proxy through
   * which that broker gets its metadata.
   */
  public BlackHoleProxy addProxiedBroker() throws IOException {
    BlackHoleProxy proxy = new BlackHoleProxy(requireNonNull(portsByListener.get(CONTROLLER))[0]);
    Properties settings = createSettings(0);
    settings.put("process.roles", "broker");
    settings.put("node.id", "1");
    settings.put("log.dirs", getDataDirectory(1).toString());
    settings.put("controller.quorum.voters", "0@127.0.0.1:" + proxy.getPort());
    settings.put(
        "listeners",
        Stream.concat(Stream.of(PLAINTEXT), options.listeners().stream())
            .map(listener -> listener + "://" + LocalPorts.findFreeAddress())
            .collect(Collectors.joining(",")));
    waitForFormat(1, startFormat(1, settings));
    startBroker(1);
    waitForBroker(1);
    return proxy;
  }

  /**
   * Starts a JVM on this class path that ends with the cluster. Its standard error is its log.
   *
   * @param mainCommand the main class and its arguments
   */
  public synchronized Process startJvm(
      String name, List<String> jvmOptions, List<String> mainCommand) throws IOException {
    if (deleted) {
      throw new IOException("cannot start " + name + ": the cluster is closed");
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+PerfDisableSharedMem",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-Djava.io.tmpdir=" + directory,
            "-Dlogback.configurationFile=" + directory.resolve("logback.xml")));
    command.addAll(List.of("-cp", getClassPath()));
    command.addAll(jvmOptions);
    command.addAll(mainCommand);
    Process process =
        new ProcessBuilder(command)
            .redirectError(directory.resolve(name + ".log").toFile())
            .start();
    processes.put(name, process);
    return process;
  }

  /** Returns the log of the latest process named {@code name}. */
  public String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }

  /** Returns the name of a broker's process. */
  public static String getBrokerName(int broker) {
    return "broker-" + broker;
  }

  @Override
  public void close() {
    deleteCluster();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook has nothing left to do.
    }
  }

  private synchronized void deleteCluster() {
    if (deleted) {
      return;
    }
    deleted = true;
    processes.values().forEach(process -> killProcess(process.toHandle()));
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An installation has the broker's JAR files in a directory beside this class's JAR file. */
  private static String getClassPath() {
    URL jar = KafkaCluster.class.getProtectionDomain().getCodeSource().getLocation();
    Path brokerJars = Path.of(URI.create(jar.toString())).resolveSibling("kafka-broker/*");
    return System.getProperty("java.class.path") + File.pathSeparator + brokerJars;
  }

  private static void killProcess(ProcessHandle process) {
    process.destroyForcibly();
    process.onExit().join();
  }

  private void choosePorts() {
    List<String> listeners = new ArrayList<>(List.of(CONTROLLER, PLAINTEXT));
    listeners.addAll(options.listeners());
    for (String listener : listeners) {
      int firstPort = LocalPorts.findFreeRange(options.brokerCount());
      portsByListener.put(
          listener, IntStream.range(firstPort, firstPort + options.brokerCount()).toArray());
    }
  }

  private void formatStorage() throws IOException {
    List<Process> tools = new ArrayList<>();
    for (int broker = 0; broker < options.brokerCount(); broker++) {
      tools.add(startFormat(broker, createSettings(broker)));
    }
    for (int broker = 0; broker < tools.size(); broker++) {
      waitForFormat(broker, tools.get(broker));
    }
  }

  private Process startFormat(int broker, Properties settings) throws IOException {
    try (Writer writer = Files.newBufferedWriter(getSettingsFile(broker))) {
      settings.store(writer, null);
    }
    String file = getSettingsFile(broker).toString();
    return startJvm(
        "format-" + broker,
        List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        List.of("kafka.tools.StorageTool", "format", "-t", clusterId, "-c", file));
  }

  private void waitForFormat(int broker, Process tool) throws IOException {
    if (tool.onExit().join().exitValue() != 0) {
      throw new IOException("cannot format a broker's storage: " + readLog("format-" + broker));
    }
  }

  private Properties createSettings(int broker) {
    String replicaCount = Integer.toString(Math.min(3, options.brokerCount()));
    Properties settings = new Properties();
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", Integer.toString(broker));
    settings.put("broker.rack", "rack-" + broker);
    settings.put("log.dirs", getDataDirectory(broker).toString());
    settings.put("controller.listener.names", CONTROLLER);
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, options.brokerCount())
            .mapToObj(voter -> voter + "@" + getAddress(CONTROLLER, voter))
            .collect(Collectors.joining(",")));
    settings.put(
        "listeners", joinListeners(listener -> listener + "://" + getAddress(listener, broker)));
    settings.put(
        "listener.security.protocol.map",
        joinListeners(name -> name + ":" + (name.equals(CONTROLLER) ? PLAINTEXT : name)));
    settings.put("auto.create.topics.enable", "false");
    settings.put("offsets.topic.replication.factor", replicaCount);
    settings.put("transaction.state.log.replication.factor", replicaCount);
    settings.put("transaction.state.log.min.isr", options.brokerCount() > 1 ? "2" : "1");
    settings.put("transaction.state.log.num.partitions", replicaCount);
    settings.putAll(options.settings());
    return settings;
  }

  private String joinListeners(UnaryOperator<String> formatter) {
    return portsByListener.keySet().stream().map(formatter).collect(Collectors.joining(","));
  }

  private String getAddress(String listener, int broker) {
    return "127.0.0.1:" + requireNonNull(portsByListener.get(listener), listener)[broker];
  }

  private Path getSettingsFile(int broker) {
    return directory.resolve(getBrokerName(broker) + ".properties");
  }
}
