package io.epochlog.connector.valkey;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.GroupReading;
import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.window.Buckets;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.GroupValues;
import io.epochlog.connector.sql.window.WindowLayout;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/** Implements {@link GroupReading#readGroup}. */
record HashGroupReader(ValkeyOptions options, Jedis client) {
  StoredGroup readGroup(RowBatch key, Optional<Instant> time) throws SinkException {
    int[] keyIndexes = IntStream.range(0, key.getSchema().getColumnCount()).toArray();
    byte[] hashKey = options.keySpace().encodeKey(key, keyIndexes, 0);
    Optional<WindowLayout> windows = options.expiryRule().flatMap(ExpiryRule::windows);
    return windows.isPresent() ? readWindows(hashKey, windows.get(), time) : readValues(hashKey);
  }

  /** The horizon is read last, so it is at least that of the buckets' last compaction. */
  private StoredGroup readWindows(byte[] hashKey, WindowLayout layout, Optional<Instant> time)
      throws SinkException {
    List<byte[]> fields = client.hmget(hashKey, KeySweep.WINDOW_FIELDS.toArray(byte[][]::new));
    List<String> horizon =
        client.hmget(KeyExpiry.formatHorizonKey(options.keySpace()), "definition", "horizon");
    try {
      checkArgument(
          layout.formatDefinition().equals(horizon.getFirst()),
          "the key prefix does not have the windows of this sink; has the sink started?");
      return new Buckets(layout, Long.parseLong(horizon.getLast()))
          .addText(MessagePack.decodeString(fields.getLast()))
          .addText(MessagePack.decodeString(fields.getFirst()))
          .computeWindows(
              time.map(Instant::getEpochSecond).orElseGet(() -> KeyExpiry.readTime(client)),
              /* isStored= */ fields.getFirst() != null);
    } catch (IllegalArgumentException e) {
      throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
    }
  }

  private StoredGroup readValues(byte[] hashKey) {
    Aggregation aggregation = options.aggregation().orElseThrow();
    int[] indexes =
        Arrays.stream(options.listValueIndexes())
            .filter(index -> aggregation.columns().get(index).isSelected())
            .toArray();
    List<Column> columns = Arrays.stream(indexes).mapToObj(options.schema()::getColumn).toList();
    List<byte[]> fields =
        client.hmget(
            hashKey,
            Script.encodeStrings(Lists.transform(columns, Column::name)).toArray(byte[][]::new));
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int position = 0; position < indexes.length; position++) {
      ColumnType type = columns.get(position).type();
      byte[] field = fields.get(position);
      values.put(
          columns.get(position).name(),
          field != null && type.equals(ColumnType.BYTES)
              ? Base64.getEncoder().encodeToString(field)
              : GroupValues.parseValue(
                  type,
                  aggregation.getFunction(indexes[position]),
                  MessagePack.decodeString(field)));
    }
    boolean isStored = fields.stream().anyMatch(Objects::nonNull);
    return new StoredGroup(isStored, isStored ? values : Map.of(), Map.of());
  }
}
