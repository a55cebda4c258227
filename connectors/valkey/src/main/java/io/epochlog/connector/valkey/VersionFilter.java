package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.keys.KeyChange;
import io.epochlog.connector.sql.keys.KeyHistory;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Passes only the changes that {@code version_column} shows to be a key's newest. A key's state is
 * a tag of the log that has written it, and a {@link KeyHistory}.
 *
 * @param versionNames see {@link VersionNames#listNames}
 * @param rules null unless different vnodes of a key are different splits
 */
record VersionFilter(
    ValkeyOptions options,
    LogId logId,
    List<VersionNames.Name> versionNames,
    @Nullable Supplier<KeyOrderRule> rules)
    implements ChangeFilter {
  private static final int TAG_BYTES = Long.BYTES;

  /** What a key has under one name of the version column. */
  private record StoredVersion(
      Supplier<ByteString> state, Response<byte[]> field, boolean isReused) {}

  static String formatStatesKey(ValkeyOptions options, String versionName) {
    return options.keySpace().formatMetadataKey("versions", versionName);
  }

  /** Returns whether the state of some key of the key space says that it has a hash. */
  static boolean hasUndeletedKey(
      Jedis client, ValkeyOptions options, String statesKey, Consumer<String> stepListener)
      throws SinkException {
    ScanResult<Map.Entry<byte[], byte[]>> page = null;
    do {
      stepListener.accept("scanning " + statesKey);
      page =
          client.hscan(
              statesKey.getBytes(UTF_8),
              page == null ? ScanParams.SCAN_POINTER_START_BINARY : page.getCursorAsBytes(),
              new ScanParams().count(ServerChecks.SCAN_KEY_COUNT));
      for (Map.Entry<byte[], byte[]> entry : page.getResult()) {
        KeyChange newest = decodeState(options, ByteString.copyFrom(entry.getValue())).findNewest();
        if (options.keySpace().containsKey(entry.getKey())
            && newest != null
            && newest.kind() == KeyChange.Kind.UPSERT) {
          return true;
        }
      }
    } while (!page.isCompleteIteration());
    return false;
  }

  @Override
  public String getStatesKey() {
    return formatStatesKey(options, versionNames.getFirst().field());
  }

  @Override
  public Selection selectChanges(Jedis client, List<Change> changes, KeyStates states)
      throws SinkException {
    Selection selection = new Selection(new ArrayList<>(), new HashMap<>(), List.of());
    ByteString logTag =
        ByteString.copyFrom(
            Hashing.sha256().hashString(logId.toString(), UTF_8).asBytes(), 0, TAG_BYTES);
    Map<ByteString, KeyHistory> histories = readHistories(client, states, logTag);
    List<Change> unorderedChanges = new ArrayList<>();
    for (Change change : changes) {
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

  /**
   * A state counts only as far as the key's hash agrees with it, because a sink without this
   * version column, or another client, may have changed the hash since.
   */
  private Map<ByteString, KeyHistory> readHistories(
      Jedis client, KeyStates states, ByteString logTag) throws SinkException {
    Map<ByteString, List<StoredVersion>> storedByKey = new HashMap<>();
    try (Pipeline pipeline = client.pipelined()) {
      for (ByteString key : Sets.difference(states.statesByKey().keySet(), states.stagedKeys())) {
        storedByKey.put(key, requestVersions(pipeline, key, states));
      }
    }
    KeyOrderRule rule = rules == null ? null : rules.get();
    Map<ByteString, KeyHistory> histories = new HashMap<>();
    for (Map.Entry<ByteString, ByteString> entry : states.statesByKey().entrySet()) {
      List<StoredVersion> stored = storedByKey.get(entry.getKey());
      KeyHistory history =
          stored == null ? decodeState(options, entry.getValue()) : selectHistory(stored, logTag);
      history.setRule(rule);
      histories.put(entry.getKey(), history);
    }
    return histories;
  }

  private List<StoredVersion> requestVersions(Pipeline pipeline, ByteString key, KeyStates states) {
    List<StoredVersion> versions = new ArrayList<>();
    for (VersionNames.Name versionName : versionNames) {
      String name = versionName.field();
      Supplier<ByteString> state = () -> requireNonNull(states.statesByKey().get(key));
      if (!versions.isEmpty()) {
        Response<byte[]> former =
            pipeline.hget(formatStatesKey(options, name).getBytes(UTF_8), key.toByteArray());
        state = () -> former.get() == null ? ByteString.EMPTY : ByteString.copyFrom(former.get());
      }
      versions.add(
          new StoredVersion(
              state,
              pipeline.hget(key.toByteArray(), name.getBytes(UTF_8)),
              versionName.isReused()));
    }
    return versions;
  }

  /** Takes the name with the highest version in the hash, or else the one with the last delete. */
  private KeyHistory selectHistory(List<StoredVersion> versions, ByteString logTag)
      throws SinkException {
    ByteString state = ByteString.EMPTY;
    BigDecimal visibleVersion = null;
    for (StoredVersion stored : versions) {
      BigDecimal version = findVersion(stored);
      if (visibleVersion == null
          ? version != null || replacesState(stored.state.get(), state)
          : version != null && version.compareTo(visibleVersion) > 0) {
        state = stored.state.get();
        visibleVersion = version;
      }
    }
    KeyHistory history = decodeState(options, state);
    return state.startsWith(logTag)
        ? verifyHistory(history, visibleVersion)
        : adoptHistory(history, visibleVersion);
  }

  /** A reused field has a version only if a sink has written it together with its state. */
  private @Nullable BigDecimal findVersion(StoredVersion stored) throws SinkException {
    byte[] text = stored.field.get();
    if (text == null || !stored.isReused) {
      return text == null ? null : parseVersion(text);
    }
    KeyChange newest = decodeState(options, stored.state.get()).findNewest();
    if (newest == null || newest.kind() != KeyChange.Kind.UPSERT) {
      return null;
    }
    return ValueText.parseVersion(getVersionColumn().type(), text)
        .filter(version -> version.compareTo(requireNonNull(newest.version())) == 0)
        .orElse(null);
  }

  /** Compares two states of a key without a hash. Only the epochs of one log have an order. */
  private boolean replacesState(ByteString candidate, ByteString current) throws SinkException {
    if (candidate.isEmpty() || current.isEmpty()) {
      return current.isEmpty();
    }
    KeyChange next = decodeState(options, candidate).findNewest();
    KeyChange previous = decodeState(options, current).findNewest();
    if (previous != null && previous.kind() == KeyChange.Kind.UPSERT) {
      return true;
    }
    return next != null
        && next.kind() != KeyChange.Kind.UPSERT
        && candidate.startsWith(current.substring(0, TAG_BYTES))
        && (previous == null || next.epoch() > previous.epoch());
  }

  private KeyHistory verifyHistory(KeyHistory history, @Nullable BigDecimal visibleVersion)
      throws SinkException {
    KeyChange newest = history.findNewest();
    if (newest == null) {
      return adoptHistory(history, visibleVersion);
    }
    boolean isVisible = newest.kind() == KeyChange.Kind.UPSERT;
    if (visibleVersion == null) {
      return isVisible ? decodeHistory(options, ByteString.EMPTY) : history;
    }
    return isVisible && visibleVersion.compareTo(requireNonNull(newest.version())) == 0
        ? history
        : createHistory(newest.vnode(), newest.epoch(), visibleVersion);
  }

  /**
   * A key that this log has not written last starts from the version in its hash, or from its
   * deleted version.
   */
  private KeyHistory adoptHistory(KeyHistory history, @Nullable BigDecimal visibleVersion)
      throws SinkException {
    if (visibleVersion != null) {
      return createHistory(VnodeRange.MAX_VNODE_COUNT, -1, visibleVersion);
    }
    KeyHistory deleted =
        decodeHistory(
            options,
            options.keyOrder().forgetsDeletedKeys()
                ? ByteString.EMPTY
                : ByteString.copyFrom(history.encodeDeletedVersion()));
    if (options.keyOrder().deletedKeys().isEmpty() && deleted.findNewest() != null) {
      throw createRejection(
          "has a version at which another job deleted a row's key; set deleted_keys with job update, to keep if such deletes still apply, and otherwise to forget");
    }
    return deleted;
  }

  private KeyHistory createHistory(int vnode, long epoch, BigDecimal version) throws SinkException {
    KeyHistory history = decodeHistory(options, ByteString.EMPTY);
    history.addChange(new KeyChange(KeyChange.Kind.UPSERT, vnode, epoch, version));
    return history;
  }

  private static KeyHistory decodeState(ValkeyOptions options, ByteString state)
      throws SinkException {
    return decodeHistory(options, state.substring(Math.min(TAG_BYTES, state.size())));
  }

  /** The name of the states' hash identifies the version column, at whatever index. */
  private static KeyHistory decodeHistory(ValkeyOptions options, ByteString encoded)
      throws SinkException {
    try {
      return new KeyHistory(encoded, options.keyOrder(), /* isOtherJob= */ true);
    } catch (SQLException e) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "a stored version of a key with the prefix %s: %s"
              .formatted(options.keySpace().prefix(), e.getMessage()),
          e);
    }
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
