package io.epochlog.connector.valkey;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.LogId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import redis.clients.jedis.Jedis;

/** Decides from a stored state of each key which changes apply. */
interface ChangeFilter {
  /** The changes to apply, and what to record with them. */
  record Selection(
      List<Change> changes, Map<ByteString, ByteString> nextStates, List<ByteString> movedKeys) {}

  /**
   * The state of each key of some changes. An absent state is empty.
   *
   * @param stagedKeys those whose state is from an earlier part of the same commit, so that their
   *     hashes do not show it yet
   */
  record KeyStates(Map<ByteString, ByteString> statesByKey, Set<ByteString> stagedKeys) {}

  /** Returns the log whose rows are filtered. */
  LogId logId();

  /** Returns the name of the hash that holds the states. */
  String getStatesKey();

  /** Selects from {@code changes}, which are at least one, and those of each key in log order. */
  Selection selectChanges(Jedis client, List<Change> changes, KeyStates states)
      throws SinkException;
}
