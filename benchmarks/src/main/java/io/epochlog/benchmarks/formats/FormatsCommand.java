package io.epochlog.benchmarks.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.epochlog.cli.bench.AvroRecords;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmarks/run-formats}: the CPU cost of whole jobs that read real input. */
@Command(
    name = "run-formats",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Prints rows per core-second over all nodes, for each candidate in turn.")
public final class FormatsCommand implements Callable<Integer> {
  static final int SPLIT_COUNT = 3;

  private enum Input {
    JSONL,
    KAFKA_JSON,
    KAFKA_AVRO,
    KAFKA_PROTOBUF
  }

  @Parameters(
      paramLabel = "CANDIDATE",
      arity = "1..*",
      description = "A launcher's path, and optionally JVM options, as one argument.")
  private List<String> candidates = List.of();

  @Option(names = "--input", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Input> inputs = List.of(Input.values());

  @Option(names = "--shape", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<InputShape> shapes = List.of(InputShape.CARD);

  @Option(names = "--values", description = "Rows times columns of each job.")
  private int valueCount = 87_000_000;

  @Option(names = "--rounds", description = "Timed rounds, which follow one that warms up.")
  private int roundCount = 3;

  @Option(names = "--base-port", description = "Each candidate takes 100 ports.")
  private int basePort = 7400;

  private FormatsCommand() {}

  /** Runs the command. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FormatsCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("epochlog-formats");
    List<MeasuredCluster> clusters = new ArrayList<>();
    try {
      for (String candidate : candidates) {
        clusters.add(
            new MeasuredCluster(directory.resolve("cluster-" + clusters.size()), candidate));
        clusters.getLast().startNodes(basePort + 100 * (clusters.size() - 1));
      }
      for (InputShape shape : shapes) {
        for (Input input : inputs) {
          compareCandidates(clusters, directory, shape, input);
        }
      }
    } finally {
      for (MeasuredCluster cluster : clusters) {
        cluster.close();
      }
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private void compareCandidates(
      List<MeasuredCluster> clusters, Path directory, InputShape shape, Input input)
      throws Exception {
    Schema schema = shape.createSchema();
    if (input == Input.JSONL) {
      for (int split = 0; split < SPLIT_COUNT; split++) {
        try (PrintStream file =
            new PrintStream(
                new BufferedOutputStream(
                    Files.newOutputStream(directory.resolve(split + ".jsonl"))),
                false,
                UTF_8)) {
          shape.generateRows(
              split,
              countSplitRows(schema),
              values -> {
                file.writeBytes(shape.encodeJson(schema, values));
                file.write('\n');
              });
        }
      }
      runRounds(clusters, shape, input, "type: file, path: '" + directory + "/*.jsonl'");
      return;
    }
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                directory, KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, SPLIT_COUNT);
        SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      String source =
          "type: kafka, bootstrap_servers: '%s', topic: %s, end: latest"
              .formatted(topic.getServers(), topic.getName());
      if (input == Input.KAFKA_JSON) {
        fillTopic(topic, shape, values -> shape.encodeJson(schema, values));
      } else {
        boolean isAvro = input == Input.KAFKA_AVRO;
        int id =
            isAvro
                ? registry.registerSchema("events", "AVRO", AvroRecords.formatSchema(schema))
                : registry.registerSchema(
                    "events", "PROTOBUF", ProtobufRecords.formatSchema(schema));
        Function<List<Object>, byte[]> encoder =
            isAvro ? AvroRecords::encodeRecord : ProtobufRecords::encodeRecord;
        fillTopic(topic, shape, encoder.andThen(data -> SchemaRegistryServer.addHeader(id, data)));
        source +=
            ", format: %s, schema_registry: {url: '%s'}"
                .formatted(isAvro ? "avro" : "protobuf", registry.getUrl());
      }
      runRounds(clusters, shape, input, source);
    }
  }

  private void fillTopic(
      KafkaTopic topic, InputShape shape, Function<List<Object>, byte[]> encoder) {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers", topic.getServers(), "batch.size", 128 << 10),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      IntStream.range(0, SPLIT_COUNT)
          .parallel()
          .forEach(
              split ->
                  shape.generateRows(
                      split,
                      countSplitRows(shape.createSchema()),
                      values ->
                          producer.send(
                              new ProducerRecord<>(
                                  topic.getName(), split, null, encoder.apply(values)))));
    }
  }

  private void runRounds(
      List<MeasuredCluster> clusters, InputShape shape, Input input, String source)
      throws Exception {
    Schema schema = shape.createSchema();
    long rowCount = (long) SPLIT_COUNT * countSplitRows(schema);
    Set<Map<Integer, VnodeDigest>> digests = new HashSet<>();
    long[][] rates = new long[clusters.size()][roundCount + 1];
    for (int round = 0; round <= roundCount; round++) {
      for (int index = 0; index < clusters.size(); index++) {
        MeasuredCluster.Result result = clusters.get(index).runJob(formatJob(shape, source));
        rates[index][round] = rowCount * 1000 / result.cpuTime().toMillis();
        digests.add(result.digests());
        if (digests.size() > 1 || result.countRows() != rowCount) {
          throw new IllegalStateException(
              "the sink of %s has %d of %d rows, or other digests than an earlier job"
                  .formatted(candidates.get(index), result.countRows(), rowCount));
        }
      }
    }
    for (int index = 0; index < clusters.size(); index++) {
      System.out.printf(
          "%s %s, %s: warm-up %d, then %s%n",
          input,
          shape,
          candidates.get(index),
          rates[index][0],
          Longs.asList(rates[index]).subList(1, roundCount + 1));
    }
  }

  private int countSplitRows(Schema schema) {
    return valueCount / Math.max(10, schema.getColumnCount()) / SPLIT_COUNT;
  }

  private static String formatJob(InputShape shape, String source) {
    Schema schema = shape.createSchema();
    String fields =
        IntStream.range(0, schema.getColumnCount())
            .mapToObj(
                column ->
                    "%1$s: %2$s.%1$s"
                        .formatted(
                            schema.getColumn(column).name(), InputShape.getGroupName(column)))
            .collect(joining(", ", ", fields: {", "}"));
    return "schema: {key: %s, columns: %s}%nsource: {%s%s}%n"
        .formatted(
            schema.key(),
            schema.columns().stream()
                .map(column -> "{name: %s, type: %s}".formatted(column.name(), column.type()))
                .toList(),
            source,
            shape == InputShape.NESTED ? fields : "");
  }
}
