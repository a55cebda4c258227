package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.LogId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/** The check of key order. A key's state is the {@link KeyPosition} of its last applied row. */
record PositionFilter(ValkeyOptions options, LogId logId, Supplier<KeyOrderRule> rules)
    implements ChangeFilter {
  /** Returns the name of the hash whose fields are the keys that have moved between splits. */
  static String formatMovedKey(KeySpace keySpace, LogId logId) {
    return keySpace.formatMetadataKey("moved", logId.toString());
  }

  @Override
  public String getStatesKey() {
    return options.keySpace().formatMetadataKey("positions", logId.toString());
  }

  @Override
  public Selection selectChanges(Jedis client, List<Change> changes, KeyStates states)
      throws SinkException {
    KeyOrderRule rule = rules.get();
    Selection selection = new Selection(new ArrayList<>(), new HashMap<>(), new ArrayList<>());
    for (Change change : changes) {
      ByteBuffer state =
          selection
              .nextStates()
              .getOrDefault(change.key(), requireNonNull(states.statesByKey().get(change.key())))
              .asReadOnlyByteBuffer();
      KeyOrderRule.Decision decision =
          state.hasRemaining()
              ? rule.compareRows(
                  new KeyPosition(state.getInt(), state.getLong()),
                  new KeyPosition(change.vnode(), change.epoch()))
              : KeyOrderRule.Decision.APPLY;
      if (decision != KeyOrderRule.Decision.APPLY) {
        selection.movedKeys().add(change.key());
      }
      if (decision != KeyOrderRule.Decision.SKIP_MOVED) {
        selection.changes().add(change);
        selection
            .nextStates()
            .put(
                change.key(),
                ByteString.copyFrom(
                    ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(change.vnode())
                        .putLong(change.epoch())
                        .flip()));
      } else if (options.aggregation().isPresent()) {
        selection.changes().add(removeLastValues(change, options.aggregation().get()));
      }
    }
    return selection;
  }

  /** The other aggregates of a row count in any order. */
  private Change removeLastValues(Change change, Aggregation aggregation) {
    int[] valueIndexes = options.listValueIndexes();
    List<byte @Nullable []> values = new ArrayList<>();
    for (int index = 0; index < valueIndexes.length; index++) {
      values.add(
          aggregation.getFunction(valueIndexes[index]) == MergeFunction.LAST
              ? null
              : change.values().get(index));
    }
    return new Change(change.key(), change.operation(), change.vnode(), change.epoch(), values);
  }
}
