package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.schema.ColumnType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/**
 * Calls {@code commit.lua}. Lists travel as MessagePack, which the server decodes in one call. The
 * changes of one script can exceed the heap, so all parts but the last are staged in a hash.
 */
final class CommitScript {
  private static final int FALSE_TAG = 0xc2;
  private static final int TRUE_TAG = 0xc3;
  private static final int INT32_TAG = 0xd2;
  private static final int SHORT_STRING_TAG = 0xa0;
  private static final int MAX_SHORT_STRING_BYTES = 31;
  private static final int STRING_TAG = 0xdb;
  private static final int ARRAY_TAG = 0xdd;

  private static final int COUNTS_KEY_INDEX = 1;
  private static final ByteString STAGED_STATE_PREFIX = ByteString.copyFromUtf8("state:");

  /** Replaces the progress entry of {@code vnode}, which thereby advances by {@code rowCount}. */
  record EntryUpdate(String vnode, String nextEntry, long rowCount) {}

  private final ValkeyOptions options;
  private final List<String> keys;
  private final byte[] columnDefinitions;
  private final String token;
  private final byte[] statesKey;
  private final byte[] stagingKey;
  private long scriptCount;
  private int stagedPartCount;

  CommitScript(ValkeyOptions options, SinkClaim claim, String token, String statesKey) {
    this.token = token;
    this.options = options;
    KeySpace keySpace = options.keySpace();
    List<String> fieldNames = new ArrayList<>();

    List<String> functionNames = new ArrayList<>();
    List<Integer> sumCounts = new ArrayList<>();
    int[] valueIndexes = options.listValueIndexes();
    for (int index : valueIndexes) {
      if (!options.isInternal(index)) {
        fieldNames.add(options.schema().getColumn(index).name());
      }
      functionNames.add(selectFunctionName(options, index));
      options
          .aggregation()
          .flatMap(aggregation -> aggregation.columns().get(index).sumCounts())
          .ifPresent(
              counts ->
                  IntStream.of(index, counts.valueCountIndex(), counts.rowCountIndex())
                      .forEach(column -> sumCounts.add(Ints.indexOf(valueIndexes, column) + 1)));
    }
    columnDefinitions =
        packValues(
            fieldNames,
            functionNames,
            sumCounts,
            options.recordsKeys(),
            KeyList.formatTag(claim.sinkId().toString()));
    String progressKey = keySpace.formatProgressKey(claim.sinkId().toString());
    // claim.lua deletes the hash of this name.
    String stagingName = progressKey + ":staged:" + token;
    this.statesKey = statesKey.getBytes(UTF_8);
    stagingKey = stagingName.getBytes(UTF_8);
    keys =
        Arrays.asList(
            progressKey,
            options.formatCountsKey(),
            statesKey,
            PositionFilter.formatMovedKey(keySpace, claim.logId()),
            CountLayouts.formatRegistryKey(keySpace),
            stagingName,
            KeyList.formatListKey(keySpace),
            KeyList.formatReplayedKey(keySpace));
  }

  void setCountsKey(String countsKey) {
    keys.set(COUNTS_KEY_INDEX, countsKey);
  }

  /** Returns the states that the keys of {@code changes} have after the staged parts. */
  ChangeFilter.KeyStates readStates(Jedis client, List<Change> changes) {
    List<ByteString> changedKeys = changes.stream().map(Change::key).distinct().toList();
    Map<ByteString, ByteString> states =
        readFields(client, statesKey, ByteString.EMPTY, changedKeys);
    Map<ByteString, ByteString> staged =
        stagedPartCount == 0
            ? Map.of()
            : readFields(client, stagingKey, STAGED_STATE_PREFIX, changedKeys);
    states.putAll(staged);
    changedKeys.forEach(key -> states.putIfAbsent(key, ByteString.EMPTY));
    return new ChangeFilter.KeyStates(states, staged.keySet());
  }

  /** Uploads changes that the next {@link #tryCommit} applies before its own. */
  void stagePart(Jedis client, ChangeFilter.Selection selection) {
    stagedPartCount++;
    List<byte[]> arguments = new ArrayList<>();
    Collections.addAll(
        arguments, stagingKey, ("part:" + stagedPartCount).getBytes(UTF_8), packPart(selection));
    selection
        .nextStates()
        .forEach(
            (key, state) ->
                Collections.addAll(
                    arguments, STAGED_STATE_PREFIX.concat(key).toByteArray(), state.toByteArray()));
    client.sendCommand(Protocol.Command.HSET, arguments.toArray(byte[][]::new));
  }

  /** Frees the server's memory after a commit that has not applied its staged parts. */
  void deleteStagedParts(Jedis client) {
    if (stagedPartCount > 0) {
      stagedPartCount = 0;
      client.unlink(stagingKey);
    }
  }

  /**
   * Returns false, having changed nothing, if another connection has changed one of the key states.
   */
  boolean tryCommit(Jedis client, List<EntryUpdate> updates, ChangeFilter.Selection selection) {
    List<String> progressFields = new ArrayList<>();
    long rowCount = 0;
    for (EntryUpdate update : updates) {
      Collections.addAll(progressFields, update.vnode(), update.nextEntry());
      rowCount += update.rowCount();
    }
    List<byte[]> arguments =
        new ArrayList<>(
            Script.encodeStrings(
                List.of(
                    options.keySpace().prefix(),
                    options.aggregation().isPresent() ? "merge" : "upsert",
                    Long.toString(rowCount),
                    token,
                    Long.toString(scriptCount),
                    Integer.toString(stagedPartCount))));
    Collections.addAll(
        arguments, columnDefinitions, packValues(progressFields), packPart(selection));
    if (!Script.COMMIT.runScript(client, keys, arguments).equals(1L)) {
      deleteStagedParts(client);
      return false;
    }
    scriptCount++;
    stagedPartCount = 0;
    return true;
  }

  /** Returns the values of those of {@code keys} that have a field, which has {@code prefix}. */
  private static Map<ByteString, ByteString> readFields(
      Jedis client, byte[] hashKey, ByteString prefix, List<ByteString> keys) {
    List<byte[]> values =
        client.hmget(
            hashKey,
            keys.stream().map(key -> prefix.concat(key).toByteArray()).toArray(byte[][]::new));
    Map<ByteString, ByteString> valuesByKey = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      if (values.get(index) != null) {
        valuesByKey.put(keys.get(index), ByteString.copyFrom(values.get(index)));
      }
    }
    return valuesByKey;
  }

  private static byte[] packPart(ChangeFilter.Selection selection) {
    List<@Nullable ByteString> states = new ArrayList<>();
    selection
        .nextStates()
        .forEach(
            (key, state) -> {
              states.add(key);
              states.add(selection.storedStates().get(key));
              states.add(state);
            });
    List<@Nullable Object> changes = new ArrayList<>();
    for (Change change : selection.changes()) {
      changes.add(change.key());
      changes.add(change.isRetraction());
      changes.addAll(change.values());
    }
    return packValues(states, selection.movedKeys(), changes);
  }

  /** Returns a key of {@code MERGE_FUNCTIONS} in {@code merge.lua}. */
  private static String selectFunctionName(ValkeyOptions options, int columnIndex) {
    ColumnType type = options.schema().getColumn(columnIndex).type();
    String otherOrder = type.isTemporal() ? "time" : "bytes";
    String order = type.isNumber() ? "number" : otherOrder;
    return switch (options
        .aggregation()
        .map(aggregation -> aggregation.getFunction(columnIndex))
        .orElse(MergeFunction.LAST)) {
      case COUNT, SUM -> type.isFloat() || type.scale() > 0 ? "add_decimals" : "add_integers";
      case MIN -> "min_" + order;
      case MAX -> "max_" + order;
      case LAST, KEY, NULLABLE_KEY -> "replace";
    };
  }

  static byte[] packValues(@Nullable Object... values) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    // It only buffers. The streams of the JDK take a lock for each byte.
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (Object value : values) {
        packValue(output, value);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** A null becomes false, because a Lua array cannot hold nil. */
  private static void packValue(CodedOutputStream output, @Nullable Object value)
      throws IOException {
    switch (value) {
      case null -> output.writeRawByte(FALSE_TAG);
      case byte[] bytes -> {
        if (bytes.length <= MAX_SHORT_STRING_BYTES) {
          output.writeRawByte(SHORT_STRING_TAG | bytes.length);
        } else {
          output.writeRawByte(STRING_TAG);
          output.writeFixed32NoTag(Integer.reverseBytes(bytes.length));
        }
        output.writeRawBytes(bytes);
      }
      case String text -> packValue(output, text.getBytes(UTF_8));
      case ByteString bytes -> packValue(output, bytes.toByteArray());
      case Boolean flag -> output.writeRawByte(flag ? TRUE_TAG : FALSE_TAG);
      case Integer number -> {
        output.writeRawByte(INT32_TAG);
        output.writeFixed32NoTag(Integer.reverseBytes(number));
      }
      case List<?> elements -> {
        output.writeRawByte(ARRAY_TAG);
        output.writeFixed32NoTag(Integer.reverseBytes(elements.size()));
        for (Object element : elements) {
          packValue(output, element);
        }
      }
      case Object other ->
          throw new IllegalArgumentException("cannot pack a value of " + other.getClass());
    }
  }
}
