package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns the name of the hash that holds the states. */
  String getStatesKey();

  /** Selects from {@code changes}, which are at least one, and those of each vnode in log order. */
  Selection selectChanges(Jedis client, List<Change> changes) throws SinkException;

  default Map<ByteString, ByteString> readStates(Jedis client, List<Change> changes) {
    List<ByteString> keys = changes.stream().map(Change::key).distinct().toList();
    List<byte[]> values =
        client.hmget(
            getStatesKey().getBytes(UTF_8),
            keys.stream().map(ByteString::toByteArray).toArray(byte[][]::new));
    Map<ByteString, ByteString> states = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      byte[] value = values.get(index);
      states.put(keys.get(index), value == null ? ByteString.EMPTY : ByteString.copyFrom(value));
    }
    return states;
  }
}
