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
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Finds the keys with expired data, in one pass over the prefix for each step of the horizon. All
 * connections share the pass, whose position is in the horizon's hash. A page that a failure loses
 * is found by the next pass.
 */
record ExpiryScan(Jedis client, ValkeyOptions options, RowLayout layout, long horizon) {
  private static final String TIME_FIELD = "scan_time";

  private static final String PHASE_FIELD = "scan_phase";
  private static final String CURSOR_FIELD = "scan_cursor";

  /** A group whose values are all null has counts, but no hash. */
  private enum Phase {
    KEYS,
    COUNTS,
    FINISHED
  }

  /** Passes the due keys of the next page to {@code consumer}, unless the pass has finished. */
  boolean tryScanPage(Consumer<ByteString> consumer) throws SinkException {
    String horizonKey = KeyExpiry.formatHorizonKey(options.keySpace());
    long oldestTime = options.expiryRule().orElseThrow().computeOldestTime(horizon);
    List<String> position = client.hmget(horizonKey, TIME_FIELD, PHASE_FIELD, CURSOR_FIELD);
    Phase phase = position.get(1) == null ? Phase.FINISHED : Phase.valueOf(position.get(1));
    long passTime = position.get(0) == null ? Long.MIN_VALUE : Long.parseLong(position.get(0));
    String cursor = position.get(2);
    if (phase == Phase.FINISHED) {
      if (passTime >= oldestTime) {
        return false;
      }
      passTime = oldestTime;
      phase = Phase.KEYS;
      cursor = ScanParams.SCAN_POINTER_START;
    }
    ScanResult<byte[]> page = readPage(phase, cursor);
    if (page.isCompleteIteration()) {
      phase = phase == Phase.KEYS && layout.hasCounts() ? Phase.COUNTS : Phase.FINISHED;
    }
    client.hset(
        horizonKey,
        Map.of(
            TIME_FIELD, Long.toString(passTime),
            PHASE_FIELD, phase.name(),
            CURSOR_FIELD, page.getCursor()));
    selectDueKeys(page.getResult(), oldestTime, key -> consumer.accept(ByteString.copyFrom(key)));
    return true;
  }

  private ScanResult<byte[]> readPage(Phase phase, String cursor) {
    ScanParams parameters = new ScanParams().count(ServerChecks.SCAN_KEY_COUNT);
    if (phase == Phase.KEYS) {
      parameters.match(options.keySpace().formatScanPattern());
      return client.scan(cursor.getBytes(UTF_8), parameters, "hash".getBytes(UTF_8));
    }
    ScanResult<Map.Entry<byte[], byte[]>> page =
        client.hscan(layout.countsKey().getBytes(UTF_8), cursor.getBytes(UTF_8), parameters);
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
