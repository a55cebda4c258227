package io.epochlog.connector.valkey;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import redis.clients.jedis.Jedis;

/**
 * What a commit must know of the other writers of its keys. The commit script verifies that it is
 * still current.
 *
 * @param version the result of {@code read_state_version} before this state was read
 * @param comparesReads whether a writer may take no {@link KeyLock}, as in release 0.5.0. The
 *     commit script then also compares the metadata that the worker has read.
 * @param otherCounts where sinks with other queries count the rows and values of this sink's sums
 * @param countsKeys the names of all hashes of internal counts
 */
record SharedState(
    String version,
    boolean comparesReads,
    KeyList keyList,
    List<CountLayouts.Location> otherCounts,
    Set<String> countsKeys) {
  static SharedState readState(
      Jedis client, ValkeyOptions options, RowLayout layout, ListedKeyCache cache, String version)
      throws IOException {
    boolean comparesReads = !options.hasLockingWorkers();
    for (RecordedWriter writer : RecordedWriter.readWriters(client, options.keySpace())) {
      if (!client.hexists(writer.getProgressKey(), KeySpaceOwnership.FENCED_FIELD)) {
        comparesReads |= !client.hexists(CommitKeys.LOCKING_WRITERS_KEY, writer.getProgressKey());
      }
    }
    List<CountLayouts.Location> otherCounts = new ArrayList<>();
    Set<String> countsKeys = new TreeSet<>();
    if (layout.hasCounts()) {
      countsKeys.add(layout.countsKey());
    }
    for (CountLayouts.Location location : CountLayouts.readRegistry(client, options.keySpace())) {
      if (location.countsKey() != null) {
        countsKeys.add(location.countsKey());
      }
      if (!layout.sums().isEmpty()
          && layout.fieldNames().contains(location.sumName())
          && !layout.countsKey().equals(location.countsKey())
          && !layout.fieldNames().contains(location.field())) {
        otherCounts.add(location);
      }
    }
    return new SharedState(
        version,
        comparesReads,
        KeyList.openForCommits(client, options, cache),
        otherCounts,
        countsKeys);
  }
}
