package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.schema.Column;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.TargetRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/**
 * Where the sinks of a key space count the rows of a group and the values of each sum. A count that
 * a query selects is a field of the group's hash, and each list of internal counts has a hash of
 * its own. A group's count is the total over all locations, which {@code counts.lua} finds in a
 * registry.
 */
final class CountLayouts {
  /**
   * One sink's part of a count.
   *
   * @param sumName the field of the sum to which the count belongs
   * @param countsRows whether it counts the rows of the sinks with that sum, or else its values
   * @param countsKey null if the count is in {@code field}
   * @param position that among the internal counts, from 1
   */
  private record Location(
      String sumName,
      boolean countsRows,
      @Nullable String countsKey,
      int position,
      @Nullable String field) {}

  private CountLayouts() {}

  /** Returns the name of the hash that maps each packed location to its hash of counts, or "". */
  static String formatRegistryKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey(
        "count-locations", Integer.toString(keySpace.keyColumnCount()));
  }

  static String formatCountsKey(KeySpace keySpace, List<String> countNames) {
    return keySpace.formatMetadataKey("counts", String.join(",", countNames));
  }

  /** Includes the locations of other writers, because release 0.4.0 has registered none. */
  static void registerLayouts(Jedis client, ValkeyOptions options) throws IOException {
    if (listOwnLocations(options).isEmpty()) {
      return;
    }
    byte[] registryKey = formatRegistryKey(options.keySpace()).getBytes(UTF_8);
    for (Location location : readLocations(client, options)) {
      client.hset(
          registryKey,
          CommitScript.packValues(
              location.sumName,
              location.countsRows,
              location.countsKey,
              location.position,
              location.field),
          Strings.nullToEmpty(location.countsKey).getBytes(UTF_8));
    }
  }

  /** Returns the names of all hashes of internal counts. */
  static Set<String> readCountsKeys(Jedis client, ValkeyOptions options) throws IOException {
    Set<String> keys = new HashSet<>(client.hvals(formatRegistryKey(options.keySpace())));
    readLocations(client, options)
        .forEach(location -> keys.add(Strings.nullToEmpty(location.countsKey)));
    keys.remove("");
    return keys;
  }

  /** Returns the locations of the sink and of the recorded writers. */
  private static Set<Location> readLocations(Jedis client, ValkeyOptions options)
      throws IOException {
    KeySpace keySpace = options.keySpace();
    Set<Location> locations = new HashSet<>(listOwnLocations(options));
    for (RecordedWriter writer : RecordedWriter.readWriters(client, keySpace)) {
      Optional<JobRecord> input =
          writer.getKeySpace().equals(keySpace) ? writer.readInput(client) : Optional.empty();
      for (TargetRecord target : input.map(JobRecord::getTargetsList).orElse(List.of())) {
        ConnectorSpec sink = target.getSpec().getConnector();
        locations.addAll(
            listLocations(
                keySpace,
                sink.getQuery().getColumnsList().stream().map(QueryColumn::getName).toList(),
                new ConnectorOptions(sink).findAggregation()));
      }
    }
    return locations;
  }

  private static List<Location> listOwnLocations(ValkeyOptions options) {
    return listLocations(
        options.keySpace(),
        options.schema().columns().stream().map(Column::name).toList(),
        options.aggregation());
  }

  private static List<Location> listLocations(
      KeySpace keySpace, List<String> names, Optional<Aggregation> aggregation) {
    List<Aggregation.MergedColumn> columns =
        aggregation.map(Aggregation::columns).orElse(List.of());
    List<String> countNames =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).isInternal())
            .mapToObj(names::get)
            .toList();
    List<Location> locations = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Aggregation.SumCounts counts = columns.get(index).sumCounts().orElse(null);
      if (counts != null) {
        Collections.addAll(
            locations,
            locateCount(
                keySpace, countNames, names.get(index), true, names.get(counts.rowCountIndex())),
            locateCount(
                keySpace,
                countNames,
                names.get(index),
                false,
                names.get(counts.valueCountIndex())));
      }
    }
    return locations;
  }

  private static Location locateCount(
      KeySpace keySpace, List<String> countNames, String sumName, boolean countsRows, String name) {
    int position = countNames.indexOf(name) + 1;
    return position == 0
        ? new Location(sumName, countsRows, null, 0, name)
        : new Location(sumName, countsRows, formatCountsKey(keySpace, countNames), position, null);
  }
}
