package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Finds the keys with expired data, in one pass over the prefix for each step of the horizon. All
 * connections share the pass, whose position is in the horizon's hash. A page that a failure loses
 * is found by the next pass.
 *
 * @param statesKey the hash of a {@link ChangeFilter}
 */
record ExpiryScan(
    Jedis client,
    ValkeyOptions options,
    RowLayout layout,
    @Nullable String statesKey,
    long horizon) {
  private static final String TIME_FIELD = "scan_time";

  /** 0 for the keys, and then the number of a hash of metadata. It is beyond those at the end. */
  private static final String PHASE_FIELD = "scan_phase";

  private static final String CURSOR_FIELD = "scan_cursor";
  private static final int FINISHED_PHASE = Integer.MAX_VALUE;

  /** Passes the due keys of the next page to {@code consumer}, unless the pass has finished. */
  boolean tryScanPage(Consumer<ByteString> consumer) throws SinkException {
    String horizonKey = KeyExpiry.formatHorizonKey(options.keySpace());
    long oldestTime = options.expiryRule().orElseThrow().computeOldestTime(horizon);
    List<String> position = client.hmget(horizonKey, TIME_FIELD, PHASE_FIELD, CURSOR_FIELD);
    int phase = position.get(1) == null ? FINISHED_PHASE : Integer.parseInt(position.get(1));
    long passTime = position.get(0) == null ? Long.MIN_VALUE : Long.parseLong(position.get(0));
    String cursor = position.get(2);
    List<String> metadataKeys = listMetadataKeys();
    if (phase > metadataKeys.size()) {
      if (passTime >= oldestTime) {
        return false;
      }
      passTime = oldestTime;
      phase = 0;
      cursor = ScanParams.SCAN_POINTER_START;
    }
    ScanResult<byte[]> page = readPage(phase == 0 ? null : metadataKeys.get(phase - 1), cursor);
    int nextPhase = page.isCompleteIteration() ? phase + 1 : phase;
    client.hset(
        horizonKey,
        Map.of(
            TIME_FIELD, Long.toString(passTime),
            PHASE_FIELD,
                Integer.toString(nextPhase > metadataKeys.size() ? FINISHED_PHASE : nextPhase),
            CURSOR_FIELD, page.getCursor()));
    selectDueKeys(page.getResult(), oldestTime, key -> consumer.accept(ByteString.copyFrom(key)));
    return true;
  }

  /** A group whose values are all null has metadata, but no hash. */
  private List<String> listMetadataKeys() {
    return Stream.of(layout.hasCounts() ? layout.countsKey() : null, statesKey)
        .filter(Objects::nonNull)
        .toList();
  }

  private ScanResult<byte[]> readPage(@Nullable String metadataKey, String cursor) {
    ScanParams parameters = new ScanParams().count(ServerChecks.SCAN_KEY_COUNT);
    if (metadataKey == null) {
      parameters.match(options.keySpace().formatScanPattern());
      return client.scan(cursor.getBytes(UTF_8), parameters, "hash".getBytes(UTF_8));
    }
    ScanResult<Map.Entry<byte[], byte[]>> page =
        client.hscan(metadataKey.getBytes(UTF_8), cursor.getBytes(UTF_8), parameters);
    return new ScanResult<>(page.getCursor(), Lists.transform(page.getResult(), Map.Entry::getKey));
  }

  private void selectDueKeys(List<byte[]> keys, long oldestTime, Consumer<byte[]> consumer)
      throws SinkException {
    ExpiryRule rule = options.expiryRule().orElseThrow();
    ColumnType type = rule.timeColumn().type();
    int keyPosition = options.schema().key().indexOf(rule.timeColumn().name());
    BigDecimal bound =
        BigDecimal.valueOf(
            type.equals(ColumnType.DATE) && rule.windows().isEmpty()
                ? LocalDate.ofInstant(Instant.ofEpochSecond(oldestTime), ZoneOffset.UTC)
                    .toEpochDay()
                : oldestTime);
    BiPredicate<ColumnType, byte @Nullable []> isDue =
        (textType, text) ->
            text != null
                && ValueText.parseVersion(textType, text)
                    .filter(time -> time.compareTo(bound) < 0)
                    .isPresent();
    ReadBatch batch = new ReadBatch(client, null);
    for (byte[] key : Iterables.filter(keys, options.keySpace()::containsKey)) {
      if (rule.windows().isPresent()) {
        batch.readFields(
            key,
            layout.fields().subList(1, 2),
            values -> {
              if (isDue.test(ColumnType.INT64, (byte[]) values.getFirst())) {
                consumer.accept(key);
              }
            });
      } else if (isDue.test(type, options.keySpace().decodeKey(key).get(keyPosition))) {
        consumer.accept(key);
      }
    }
    batch.handleReplies();
  }
}
