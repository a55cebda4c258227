package io.epochlog.benchmarks.cluster;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.epochlog.cli.bench.EventTopic;
import io.epochlog.cli.bench.OnlineStore;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;

/** The settings and processes in a directory that {@code prepare-deployment} has written. */
final class Deployment {
  static final String JOB_NAME = "card-events";
  static final String TABLE = "card_features";

  /** The 90th percentile of the generator's amounts. */
  private static final long ONLINE_MIN_AMOUNT_CENTS = 11_360;

  private final Properties settings = new Properties();
  private final Map<String, HostAndPort> addresses = new LinkedHashMap<>();
  private final List<String> postgresUrls;

  Deployment(Path directory) throws IOException {
    try (Reader reader = Files.newBufferedReader(directory.resolve("settings"))) {
      settings.load(reader);
    }
    for (String line : Files.readAllLines(directory.resolve("processes"))) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      addresses.put(
          fields.getFirst(), HostAndPort.fromParts(fields.get(1), Integer.parseInt(fields.get(2))));
    }
    postgresUrls =
        Splitter.on(',')
            .trimResults()
            .splitToList(Files.readString(directory.resolve("postgres.urls")));
  }

  String getSetting(String name) {
    return Objects.requireNonNull(settings.getProperty(name), name);
  }

  int getPartitionCount() {
    return Integer.parseInt(getSetting("PARTITION_COUNT"));
  }

  List<HostAndPort> listAddresses(String role) {
    return List.copyOf(Maps.filterKeys(addresses, id -> getRole(id).equals(role)).values());
  }

  /** Returns the partitions of a producer, or those whose keys a shard holds. */
  VnodeRange getPartitions(String processId) {
    return new VnodeRange(0, getPartitionCount())
        .getPart(getIndex(processId), listAddresses(getRole(processId)).size());
  }

  GeneratorSource createSource(long startSeconds) {
    return GeneratorJob.createSource(
        Map.of(
            "seed", getSetting("SEED"),
            "key_count", getSetting("KEY_COUNT"),
            "rows_per_second", getSetting("ROWS_PER_SECOND"),
            "start_time_ms", Long.toString(startSeconds * 1000)),
        getPartitionCount());
  }

  EventTopic createTopic() {
    return new EventTopic(
        Joiner.on(',').join(listAddresses("broker")),
        "http://" + listAddresses("driver").getFirst(),
        new InputRows(createSource(0).getGenerator(), getPartitionCount()),
        false);
  }

  FeatureTable createShardTable(String processId) {
    SinkDatabase shard =
        new SinkDatabase(List.of(postgresUrls.get(getIndex(processId))), "postgres", null);
    return new FeatureTable(shard, TABLE, WriteMode.INCREMENT, createTopic().rows());
  }

  OnlineStore createOnlineStore() {
    return new OnlineStore(
        listAddresses("valkey").stream().map(address -> "redis://" + address).toList(),
        ONLINE_MIN_AMOUNT_CENTS);
  }

  Map<String, Object> createJobFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", JOB_NAME);
    fields.put("parallelism", getPartitionCount());
    fields.put("backlog_cap", "1TB");
    fields.putAll(createTopic().createJobFields());
    Map<String, Object> warehouse =
        Map.of(
            "name",
            "warehouse",
            "type",
            "postgres",
            "url",
            postgresUrls,
            "user",
            "postgres",
            "table",
            TABLE,
            "query",
            FeatureTable.QUERY);
    fields.put(
        "sinks",
        listAddresses("valkey").isEmpty()
            ? List.of(warehouse)
            : List.of(warehouse, createOnlineStore().createJobFields()));
    return fields;
  }

  static String getRole(String processId) {
    return processId.substring(0, processId.lastIndexOf('-'));
  }

  static int getIndex(String processId) {
    return Integer.parseInt(processId.substring(processId.lastIndexOf('-') + 1));
  }
}
