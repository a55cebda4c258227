package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.TargetRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/**
 * Where the sinks of a key space count the rows of a group and the values of each sum. A count that
 * a query selects is a field of the group's hash, and each list of internal counts has a hash of
 * its own. A group's count is the total over all locations, which {@link SharedState} finds in a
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
  record Location(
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

  /** Returns the name of the hash that maps a sink's id to its separate hash of counts. */
  static String formatAssignmentsKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey(
        "separate-counts", Integer.toString(keySpace.keyColumnCount()));
  }

  /**
   * Returns a hash of counts for a new sink's job alone, if the default one has the counts of
   * another job that is still running or has other sums. Their rows could not be told apart later.
   *
   * @throws SinkException of kind {@code REJECTED} if a running job with other sums selects the row
   *     count under the same name
   */
  static Optional<String> findSeparateCountsKey(
      Jedis client, ValkeyOptions options, SinkClaim claim, List<JobRecord> catalog)
      throws IOException, SinkException {
    String defaultKey = options.formatCountsKey();
    List<Location> own = listOwnLocations(options, null);
    List<String> ownNames = options.schema().columns().stream().map(Column::name).toList();
    Set<String> sumNames = listSumsWithRowCountIn(own, defaultKey);
    boolean needsSeparateKey = false;
    for (RecordedWriter writer : RecordedWriter.readWriters(client, options.keySpace())) {
      if (writer.record().getLogId().equals(claim.logId().toString())
          || !writer.getKeySpace().equals(options.keySpace())) {
        continue;
      }
      List<Location> others = readLocations(client, writer);
      boolean isRunning = !writer.hasEndedIn(catalog);
      if (isRunning) {
        checkRowCounts(own, readColumnNames(client, writer), writer);
        checkRowCounts(others, ownNames, writer);
      }
      Set<String> otherSumNames = listSumsWithRowCountIn(others, defaultKey);
      needsSeparateKey |=
          listCountsKeys(others).contains(defaultKey)
              && (isRunning || !otherSumNames.equals(sumNames));
    }
    return needsSeparateKey
        ? Optional.of(
            options
                .keySpace()
                .formatMetadataKey(
                    "job-counts", claim.logId() + "," + String.join(",", options.listCountNames())))
        : Optional.empty();
  }

  /**
   * Includes the locations of other writers, because release 0.4.0 has registered none. Returns the
   * name of the sink's hash of counts.
   */
  static String registerLayouts(Jedis client, ValkeyOptions options, SinkClaim claim)
      throws IOException {
    if (listOwnLocations(options, null).isEmpty()) {
      return options.formatCountsKey();
    }
    byte[] registryKey = formatRegistryKey(options.keySpace()).getBytes(UTF_8);
    for (Location location : readLocations(client, options, claim)) {
      client.hset(
          registryKey,
          MessagePack.packValues(
              location.sumName,
              location.countsRows,
              location.countsKey,
              location.position,
              location.field),
          Strings.nullToEmpty(location.countsKey).getBytes(UTF_8));
    }
    return Objects.requireNonNullElse(
        readSeparateKey(client, options.keySpace(), claim.sinkId().toString()),
        options.formatCountsKey());
  }

  /** Returns the locations that {@link #registerLayouts} has stored. */
  static List<Location> readRegistry(Jedis client, KeySpace keySpace) {
    List<Location> locations = new ArrayList<>();
    for (byte[] packed : client.hkeys(formatRegistryKey(keySpace).getBytes(UTF_8))) {
      List<@Nullable Object> values = MessagePack.unpackValues(packed);
      locations.add(
          new Location(
              requireNonNull(MessagePack.decodeString(values.getFirst())),
              values.get(1) != null,
              MessagePack.decodeString(values.get(2)),
              (Integer) requireNonNull(values.get(3)),
              MessagePack.decodeString(values.get(4))));
    }
    return locations;
  }

  /** Returns the names of all hashes of internal counts. */
  static Set<String> readCountsKeys(Jedis client, ValkeyOptions options, SinkClaim claim)
      throws IOException {
    Set<String> keys = new HashSet<>(client.hvals(formatRegistryKey(options.keySpace())));
    keys.addAll(listCountsKeys(readLocations(client, options, claim)));
    keys.remove("");
    return keys;
  }

  /** Returns the names of the hashes with the internal counts of {@code writer}. */
  static Set<String> readCountsKeys(Jedis client, RecordedWriter writer) throws IOException {
    return listCountsKeys(readLocations(client, writer));
  }

  /** A sink with {@code columnNames} must add no row to the count of a sum that it lacks. */
  private static void checkRowCounts(
      List<Location> locations, List<String> columnNames, RecordedWriter writer)
      throws SinkException {
    for (Location location : locations) {
      if (location.countsRows
          && location.field != null
          && columnNames.contains(location.field)
          && !columnNames.contains(location.sumName)) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "%s also counts its rows in the field %s, and only one of the two sinks has the sum %s, so a sum of zero could not be told from null. Replace this sink with one whose count(*) has another name"
                .formatted(writer.describeSink(), location.field, location.sumName),
            null);
      }
    }
  }

  private static List<String> readColumnNames(Jedis client, RecordedWriter writer)
      throws IOException {
    return writer.readInput(client).map(JobRecord::getTargetsList).orElse(List.of()).stream()
        .flatMap(target -> target.getSpec().getConnector().getQuery().getColumnsList().stream())
        .map(QueryColumn::getName)
        .toList();
  }

  private static Set<String> listCountsKeys(Collection<Location> locations) {
    return locations.stream()
        .map(Location::countsKey)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private static Set<String> listSumsWithRowCountIn(List<Location> locations, String countsKey) {
    return locations.stream()
        .filter(location -> location.countsRows && countsKey.equals(location.countsKey))
        .map(Location::sumName)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static @Nullable String readSeparateKey(Jedis client, KeySpace keySpace, String sinkId) {
    return client.hget(formatAssignmentsKey(keySpace), sinkId);
  }

  /** Returns the locations of the sink and of the recorded writers. */
  private static Set<Location> readLocations(Jedis client, ValkeyOptions options, SinkClaim claim)
      throws IOException {
    KeySpace keySpace = options.keySpace();
    Set<Location> locations =
        new HashSet<>(
            listOwnLocations(
                options, readSeparateKey(client, keySpace, claim.sinkId().toString())));
    for (RecordedWriter writer : RecordedWriter.readWriters(client, keySpace)) {
      if (writer.getKeySpace().equals(keySpace)) {
        locations.addAll(readLocations(client, writer));
      }
    }
    return locations;
  }

  private static List<Location> readLocations(Jedis client, RecordedWriter writer)
      throws IOException {
    KeySpace keySpace = writer.getKeySpace();
    List<Location> locations = new ArrayList<>();
    for (TargetRecord target :
        writer.readInput(client).map(JobRecord::getTargetsList).orElse(List.of())) {
      ConnectorSpec sink = target.getSpec().getConnector();
      if (sink.getQuery().getGrouping().getWindowsCount() > 0) {
        // Its counts are in its buckets.
        continue;
      }
      locations.addAll(
          listLocations(
              keySpace,
              readSeparateKey(client, keySpace, writer.record().getSinkId()),
              sink.getQuery().getColumnsList().stream().map(QueryColumn::getName).toList(),
              new ConnectorOptions(sink).findAggregation()));
    }
    return locations;
  }

  private static List<Location> listOwnLocations(
      ValkeyOptions options, @Nullable String separateKey) {
    return listLocations(
        options.keySpace(),
        separateKey,
        options.schema().columns().stream().map(Column::name).toList(),
        options.aggregation());
  }

  private static List<Location> listLocations(
      KeySpace keySpace,
      @Nullable String separateKey,
      List<String> names,
      Optional<Aggregation> aggregation) {
    List<Aggregation.MergedColumn> columns =
        aggregation.map(Aggregation::columns).orElse(List.of());
    List<String> countNames =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).isInternal())
            .mapToObj(names::get)
            .toList();
    String countsKey =
        Objects.requireNonNullElse(separateKey, formatCountsKey(keySpace, countNames));
    List<Location> locations = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Aggregation.SumCounts counts = columns.get(index).sumCounts().orElse(null);
      if (counts != null) {
        Collections.addAll(
            locations,
            locateCount(
                countsKey, countNames, names.get(index), true, names.get(counts.rowCountIndex())),
            locateCount(
                countsKey,
                countNames,
                names.get(index),
                false,
                names.get(counts.valueCountIndex())));
      }
    }
    return locations;
  }

  private static Location locateCount(
      String countsKey, List<String> countNames, String sumName, boolean countsRows, String name) {
    int position = countNames.indexOf(name) + 1;
    return position == 0
        ? new Location(sumName, countsRows, null, 0, name)
        : new Location(sumName, countsRows, countsKey, position, null);
  }
}
