package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.bench.BenchSink;
import io.epochlog.cli.bench.LoadOptions;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Kafka's layout and settings, as a picocli mixin. journal/measurements/kafka-baseline.md has the
 * tuning.
 */
final class KafkaOptions {
  static final int BROKER_COUNT = 3;
  static final String CONSUMER_ID = "bench-consumer";

  private static final int MAX_MESSAGE_BYTES = 32 << 20;
  private static final int DEFAULT_CONSUMER_COUNT = 6;
  private static final int DEFAULT_PRODUCER_COUNT = 12;

  /** The default max_connections of the PostgreSQL sink. */
  private static final int KEYED_PRODUCER_COUNT = 16;

  /** About a million feature rows. A larger poll combines more rows into each change. */
  private static final int KEYED_FETCH_BYTES = 32 << 20;

  /** The throughput collector has the cheapest barriers, and little survives a collection here. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=4",
          "-XX:+UseTransparentHugePages",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+AlwaysPreTouch");

  private static final int BROKER_HEAP_MIB = 2048;
  private static final int CLIENT_HEAP_MIB = 6144;

  enum Compression {
    NONE,
    LZ4,
    ZSTD
  }

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Transactional producers, which the actors share (default: 12; keyed: 16).")
  @Nullable Integer producerCount;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: one per producer.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "Default: 6; keyed: one per partition.")
  @Nullable Integer consumerCount;

  @Option(names = "--workers", paramLabel = "N", description = "Client processes (default: 1).")
  int processCount = 1;

  @Option(
      names = "--compression",
      paramLabel = "NAME",
      description = "lz4 (default for rows), none (default for blocks) or zstd.")
  @Nullable Compression compression;

  @Option(
      names = "--records",
      paramLabel = "NAME",
      description = "rows (default), or blocks: each record is one of epochlog's column blocks.")
  RecordFormat.Type recordType = RecordFormat.Type.ROWS;

  @Option(names = "--fsync", description = "Flush every append before it is acknowledged.")
  boolean fsync;

  @Option(names = "--linger", paramLabel = "TIME", description = "linger.ms (default: 1s).")
  Duration linger = Duration.ofSeconds(1);

  @Option(names = "--batch-size", paramLabel = "SIZE", description = "Default: 1MiB.")
  String batchSize = "1MiB";

  @Option(
      names = "--read-quota",
      paramLabel = "SIZE",
      description = "Bytes per second that all consumers may fetch (default: no limit).")
  @Nullable String readQuota;

  @Option(
      names = "--segment-size",
      paramLabel = "SIZE",
      description = "Default: 1GiB, or less so that open segments fit a quarter of the free disk.")
  @Nullable String segmentSize;

  @Option(names = "--broker-setting", paramLabel = "KEY=VALUE", description = "Repeatable.")
  Map<String, String> brokerOverrides = new LinkedHashMap<>();

  @Option(names = "--producer-setting", paramLabel = "KEY=VALUE", description = "Repeatable.")
  Map<String, String> producerOverrides = new LinkedHashMap<>();

  @Option(names = "--consumer-setting", paramLabel = "KEY=VALUE", description = "Repeatable.")
  Map<String, String> consumerOverrides = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Repeatable; replaces the default options of brokers and clients.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--plaintext", description = "Accepted as in bench: Kafka never uses TLS here.")
  boolean plaintext;

  private final LoadOptions load;

  KafkaOptions(LoadOptions load) {
    this.load = load;
  }

  int getProducerCount() {
    return Objects.requireNonNullElse(
        producerCount, load.isKeyed() ? KEYED_PRODUCER_COUNT : DEFAULT_PRODUCER_COUNT);
  }

  int getPartitionCount() {
    return partitionCount == null ? getProducerCount() : partitionCount;
  }

  int getConsumerCount() {
    return Objects.requireNonNullElse(
        consumerCount,
        load.isKeyed()
            ? getPartitionCount()
            : Math.min(DEFAULT_CONSUMER_COUNT, getPartitionCount()));
  }

  List<String> getBrokerJvmOptions() {
    return createJvmOptions(BROKER_HEAP_MIB);
  }

  List<String> getClientJvmOptions() {
    int totalMib = load.isKeyed() ? 2 * CLIENT_HEAP_MIB : CLIENT_HEAP_MIB;
    return createJvmOptions(Math.max(BROKER_HEAP_MIB, totalMib / processCount));
  }

  /** Returns the quota of each broker, in bytes per second. */
  Optional<Double> findBrokerReadQuota() {
    return Optional.ofNullable(readQuota)
        .map(quota -> (double) Math.ceilDiv(parseSize("--read-quota", quota), BROKER_COUNT));
  }

  void validateOptions(int vnodeCount) {
    checkRange("--producers", getProducerCount(), vnodeCount);
    checkRange("--partitions", getPartitionCount(), vnodeCount);
    checkRange("--producers", getProducerCount(), getPartitionCount());
    checkRange("--consumers", getConsumerCount(), getPartitionCount());
    checkRange("--workers", processCount, vnodeCount);
    parseSize("--batch-size", batchSize);
    findBrokerReadQuota();
    if (recordType == RecordFormat.Type.BLOCKS && getPartitionCount() != getProducerCount()) {
      throw new CommandException("--records blocks needs as many --partitions as --producers");
    }
  }

  /** Throws unless every consumer can commit all its partitions to one shard of {@code sink}. */
  void validateSink(BenchSink sink) {
    if (!load.isKeyed() && sink.type() != BenchSink.Type.DIGEST) {
      throw new CommandException("--sink: a database needs --mode increment or --mode upsert");
    }
    int shardCount = sink.database().urls().size();
    if (load.isKeyed()
        && (getConsumerCount() % shardCount != 0 || getPartitionCount() % shardCount != 0)) {
      throw new CommandException(
          "--consumers and --partitions: expected multiples of the shard count " + shardCount);
    }
  }

  Map<String, String> createBrokerSettings(long freeDiskBytes) {
    long segmentBytes =
        segmentSize == null
            ? Math.clamp(freeDiskBytes / 4 / BROKER_COUNT / getPartitionCount(), 1 << 20, 1 << 30)
            : parseSize("--segment-size", segmentSize);
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("min.insync.replicas", "2");
    settings.put("log.segment.bytes", Long.toString(segmentBytes));
    settings.put("log.initial.task.delay.ms", "1000");
    settings.put("log.retention.check.interval.ms", "1000");
    settings.put("log.segment.delete.delay.ms", "0");
    settings.put("message.max.bytes", Integer.toString(MAX_MESSAGE_BYTES));
    settings.put("num.replica.fetchers", "2");
    settings.put("replica.fetch.max.bytes", Integer.toString(8 << 20));
    settings.put("replica.fetch.response.max.bytes", Integer.toString(MAX_MESSAGE_BYTES));
    settings.put("replica.socket.receive.buffer.bytes", "-1");
    settings.put("socket.send.buffer.bytes", "-1");
    settings.put("socket.receive.buffer.bytes", "-1");
    settings.put("socket.listen.backlog.size", "1024");
    // A send waits for the previous commit's markers in the broker, which is cheaper than a retry.
    settings.put("add.partitions.to.txn.retry.backoff.max.ms", "10000");
    // The default of 11 samples lets a catch-up start with a burst of 10 times the quota.
    settings.put("quota.window.num", "2");
    if (fsync) {
      settings.put("log.flush.interval.messages", "1");
    }
    settings.putAll(brokerOverrides);
    return settings;
  }

  Map<String, Object> createProducerSettings(String servers) {
    long batchBytes = parseSize("--batch-size", batchSize);
    Map<String, Object> settings = createClientSettings(servers);
    settings.put("acks", "all");
    Compression defaultCompression =
        recordType == RecordFormat.Type.BLOCKS ? Compression.NONE : Compression.LZ4;
    settings.put(
        "compression.type",
        Objects.requireNonNullElse(compression, defaultCompression)
            .name()
            .toLowerCase(Locale.ROOT));
    settings.put("linger.ms", linger.toMillis());
    settings.put("batch.size", Math.toIntExact(batchBytes));
    settings.put("max.request.size", MAX_MESSAGE_BYTES);
    long openBatchBytes = batchBytes * Math.ceilDiv(getPartitionCount(), getProducerCount());
    settings.put("buffer.memory", Math.max(MAX_MESSAGE_BYTES, 4 * openBatchBytes));
    settings.putAll(producerOverrides);
    return settings;
  }

  Map<String, Object> createConsumerSettings(String servers) {
    Map<String, Object> settings = createClientSettings(servers);
    settings.put("client.id", CONSUMER_ID);
    settings.put("isolation.level", "read_committed");
    settings.put("auto.offset.reset", "none");
    settings.put("max.poll.records", load.isKeyed() ? Integer.MAX_VALUE : 2048);
    settings.put("max.partition.fetch.bytes", load.isKeyed() ? KEYED_FETCH_BYTES : 4 << 20);
    settings.put("fetch.max.bytes", load.isKeyed() ? KEYED_FETCH_BYTES : 8 << 20);
    settings.putAll(consumerOverrides);
    return settings;
  }

  private List<String> createJvmOptions(int heapMib) {
    Stream<String> heap =
        Stream.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m", "-Xmn" + heapMib / 2 + "m");
    return jvmOptions.isEmpty() ? Stream.concat(JVM_OPTIONS.stream(), heap).toList() : jvmOptions;
  }

  private static Map<String, Object> createClientSettings(String servers) {
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("bootstrap.servers", servers);
    settings.put("send.buffer.bytes", -1);
    settings.put("receive.buffer.bytes", -1);
    settings.put("enable.metrics.push", false);
    settings.put("metric.reporters", "");
    return settings;
  }

  private static void checkRange(String flag, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new CommandException("%s: expected 1 to %d, got %d".formatted(flag, maximum, value));
    }
  }

  private static long parseSize(String flag, String text) {
    try {
      return Quantities.parseByteSize(text);
    } catch (IllegalArgumentException e) {
      throw new CommandException(flag + ": " + e.getMessage(), e);
    }
  }
}
