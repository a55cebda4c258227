package io.epochlog.connector.valkey;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * The counts and versions that remain of a key space whose hashes someone has deleted.
 *
 * @param isShared whether the hashes can have entries of another key space, because their names
 *     lack the number of key columns
 */
record StaleMetadata(KeySpace keySpace, List<String> hashKeys, boolean isShared) {
  /** The key space must have no keys. */
  static StaleMetadata readMetadata(
      Jedis client, ValkeyOptions options, SinkClaim claim, Consumer<String> stepListener)
      throws IOException, SinkException {
    KeySpace keySpace = options.keySpace();
    List<String> hashKeys = new ArrayList<>(CountLayouts.readCountsKeys(client, options, claim));
    // If the sinks themselves have deleted every key, those deletes still apply.
    List<String> statesKeys =
        VersionNames.listNames(options, claim).stream()
            .map(name -> VersionFilter.formatStatesKey(options, name.field()))
            .toList();
    for (String statesKey : statesKeys) {
      if (VersionFilter.hasUndeletedKey(client, options, statesKey, stepListener)) {
        hashKeys.addAll(statesKeys);
        break;
      }
    }
    return new StaleMetadata(
        keySpace,
        hashKeys.stream().distinct().toList(),
        RecordedWriter.readAllWriters(client, RecordedWriter.RECORDS_KEY).stream()
            .map(RecordedWriter::getKeySpace)
            .anyMatch(
                other -> other.prefix().equals(keySpace.prefix()) && !other.equals(keySpace)));
  }

  void deleteMetadata(Transaction transaction) {
    if (isShared) {
      Script.CLEAR.queueScript(
          transaction,
          hashKeys,
          List.of(keySpace.prefix(), Integer.toString(keySpace.keyColumnCount())));
    } else {
      hashKeys.forEach(transaction::unlink);
    }
    transaction.unlink(
        CountLayouts.formatRegistryKey(keySpace),
        KeyList.formatListKey(keySpace),
        KeyList.formatDigestsKey(keySpace),
        KeyList.formatUpdatesKey(keySpace),
        KeyList.formatReleasedKey(keySpace),
        KeyList.formatReplayedKey(keySpace));
  }
}
