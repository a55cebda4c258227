package io.epochlog.connector.valkey;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import redis.clients.jedis.Jedis;

/**
 * Decides from a stored state of each key which changes apply. The commit script verifies that the
 * states are still the ones that were read, so two connections cannot miss each other's change.
 */
interface ChangeFilter {
  /** The changes to apply, and what to record with them. An absent state is empty. */
  record Selection(
      List<Change> changes,
      Map<ByteString, ByteString> storedStates,
      Map<ByteString, ByteString> nextStates,
      List<ByteString> movedKeys) {
    static Selection selectAll(List<Change> changes) {
      return new Selection(changes, Map.of(), Map.of(), List.of());
    }
  }

  /**
   * The state of each key of some changes.
   *
   * @param stagedKeys those whose state is from an earlier part of the same script, so that their
   *     hashes do not show it yet
   */
  record KeyStates(Map<ByteString, ByteString> statesByKey, Set<ByteString> stagedKeys) {}

  /** Returns the name of the hash that holds the states. */
  String getStatesKey();

  /** Selects from {@code changes}, which are at least one, and those of each key in log order. */
  Selection selectChanges(Jedis client, List<Change> changes, KeyStates states)
      throws SinkException;
}
