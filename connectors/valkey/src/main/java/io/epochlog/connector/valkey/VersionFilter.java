package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.KeyChange;
import io.epochlog.connector.sql.KeyHistory;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/**
 * Passes only the changes that {@code version_column} shows to be a key's newest. A key's state is
 * a tag of the log that has written it, and a {@link KeyHistory}.
 *
 * @param rules null unless different vnodes of a key are different splits
 */
record VersionFilter(ValkeyOptions options, LogId logId, @Nullable Supplier<KeyOrderRule> rules)
    implements ChangeFilter {
  private record KeyInVnode(ByteString key, int vnode) {}

  @Override
  public String getStatesKey() {
    return options.keySpace().formatMetadataKey("versions", getVersionColumn().name());
  }

  @Override
  public Selection selectChanges(Jedis client, List<Change> changes) throws SinkException {
    Selection selection =
        new Selection(new ArrayList<>(), readStates(client, changes), new HashMap<>(), List.of());
    ByteString logTag =
        ByteString.copyFrom(
            Hashing.sha256().hashString(logId.toString(), UTF_8).asBytes(), 0, Long.BYTES);
    Map<ByteString, KeyHistory> histories = readHistories(client, selection.storedStates(), logTag);
    List<Change> unorderedChanges = new ArrayList<>();
    for (Change change : pairUpdates(changes)) {
      KeyChange.Order order =
          requireNonNull(histories.get(change.key())).addChange(describeChange(change));
      if (order != KeyChange.Order.OLDER) {
        (order == KeyChange.Order.NEWER ? selection.changes() : unorderedChanges).add(change);
      }
    }
    for (Change change : unorderedChanges) {
      KeyHistory history = requireNonNull(histories.get(change.key()));
      if (!history.isNewest(change.vnode())
          && history.compareToNewest(change.vnode()) != KeyChange.Order.OLDER) {
        throw createRejection(
            "is null in a delete, and another vnode has a row of its key, so their order is unknown (unordered_rows: by_position lets the later epoch win)");
      }
    }
    histories.forEach(
        (key, history) ->
            selection
                .nextStates()
                .put(key, logTag.concat(ByteString.copyFrom(history.encodeChanges()))));
    return selection;
  }

  /** Drops each UPDATE_BEFORE whose key's next row in its vnode is an UPDATE_AFTER. */
  private static List<Change> pairUpdates(List<Change> changes) {
    Map<KeyInVnode, Operation> nextOperations = new HashMap<>();
    List<Change> remaining = new ArrayList<>();
    for (Change change : changes.reversed()) {
      Operation next =
          nextOperations.put(new KeyInVnode(change.key(), change.vnode()), change.operation());
      if (change.operation() != Operation.UPDATE_BEFORE || next != Operation.UPDATE_AFTER) {
        remaining.add(change);
      }
    }
    return remaining.reversed();
  }

  /**
   * A key that this log has not written last starts from the version in its hash, or from its
   * deleted version.
   */
  private Map<ByteString, KeyHistory> readHistories(
      Jedis client, Map<ByteString, ByteString> states, ByteString logTag) throws SinkException {
    Map<ByteString, Response<byte[]>> visibleVersions = new HashMap<>();
    try (Pipeline pipeline = client.pipelined()) {
      states.forEach(
          (key, state) -> {
            if (!state.startsWith(logTag)) {
              visibleVersions.put(
                  key, pipeline.hget(key.toByteArray(), getVersionColumn().name().getBytes(UTF_8)));
            }
          });
    }
    KeyOrderRule rule = rules == null ? null : rules.get();
    Map<ByteString, KeyHistory> histories = new HashMap<>();
    for (Map.Entry<ByteString, ByteString> entry : states.entrySet()) {
      ByteString encoded =
          entry.getValue().substring(Math.min(logTag.size(), entry.getValue().size()));
      Response<byte[]> visibleVersion = visibleVersions.get(entry.getKey());
      try {
        KeyHistory history =
            visibleVersion == null
                ? new KeyHistory(encoded, options.keyOrder())
                : adoptHistory(encoded, visibleVersion.get());
        history.setRule(rule);
        histories.put(entry.getKey(), history);
      } catch (SQLException e) {
        throw new SinkException(
            SinkException.Kind.REJECTED, getStatesKey() + ": " + e.getMessage(), e);
      }
    }
    return histories;
  }

  private KeyHistory adoptHistory(ByteString encoded, byte @Nullable [] visibleVersion)
      throws SQLException, SinkException {
    KeyOrderOptions keyOrder = options.keyOrder();
    KeyHistory history = new KeyHistory(ByteString.EMPTY, keyOrder);
    if (visibleVersion == null && !keyOrder.forgetsDeletedKeys()) {
      byte[] deleted =
          new KeyHistory(encoded, keyOrder, /* isOtherJob= */ true).encodeDeletedVersion();
      if (keyOrder.deletedKeys().isEmpty() && !Arrays.equals(deleted, history.encodeChanges())) {
        throw createRejection(
            "has a version at which another job deleted a row's key; set deleted_keys with job update, to keep if such deletes still apply, and otherwise to forget");
      }
      return new KeyHistory(ByteString.copyFrom(deleted), keyOrder);
    }
    if (visibleVersion != null) {
      history.addChange(
          new KeyChange(
              KeyChange.Kind.UPSERT, VnodeRange.MAX_VNODE_COUNT, -1, parseVersion(visibleVersion)));
    }
    return history;
  }

  private KeyChange describeChange(Change change) throws SinkException {
    int versionIndex = options.keyOrder().versionIndex();
    int valueIndex = versionIndex;
    for (int keyIndex : options.schema().getKeyIndexes()) {
      valueIndex -= keyIndex < versionIndex ? 1 : 0;
    }
    byte[] version = change.values().get(valueIndex);
    if (version != null) {
      return new KeyChange(
          change.isRetraction() ? KeyChange.Kind.DELETE : KeyChange.Kind.UPSERT,
          change.vnode(),
          change.epoch(),
          parseVersion(version));
    }
    if (!change.isRetraction()) {
      throw createRejection("is null in a row that is no delete");
    }
    return new KeyChange(KeyChange.Kind.UNVERSIONED_DELETE, change.vnode(), change.epoch(), null);
  }

  private BigDecimal parseVersion(byte[] text) throws SinkException {
    ColumnType type = getVersionColumn().type();
    return ValueText.parseVersion(type, text)
        .orElseThrow(
            () -> createRejection("of a row or of its stored hash is not a finite " + type));
  }

  private Column getVersionColumn() {
    return options.schema().getColumn(options.keyOrder().versionIndex());
  }

  private SinkException createRejection(String problem) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        "version_column \"%s\" %s".formatted(getVersionColumn().name(), problem),
        null);
  }
}
