package io.epochlog.connector.sql.window;

import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.GroupReading.WindowValues;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/**
 * The buckets of one group. Their text is a sequence of JSON arrays, each after a comma, so the
 * concatenation of two texts is their union. A start can occur more than once in a text.
 *
 * <p>A row is in only one bucket: that of the smallest window which still needs it. A larger window
 * adds the finer buckets to its own. Not thread-safe.
 */
public final class Buckets {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  /** A reader that parses JSON numbers as doubles keeps and prints this many digits. */
  private static final int MAX_BARE_DIGIT_COUNT = 14;

  private final WindowLayout layout;
  private final long horizon;
  private final TreeMap<Long, @Nullable Object[]> bucketsByStart = new TreeMap<>();

  /** Creates an empty set, which keeps what the windows need from {@code horizon} on. */
  public Buckets(WindowLayout layout, long horizon) {
    this.layout = layout;
    this.horizon = horizon;
  }

  /**
   * Adds the buckets of a stored text.
   *
   * @throws IllegalArgumentException if it has another form; the message has no value of it
   */
  public Buckets addText(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return this;
    }
    try (JsonParser parser =
        JSON.createParser(ObjectReadContext.empty(), "[" + text.substring(1) + "]")) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        parser.nextToken();
        long start = parser.getLongValue();
        @Nullable Object[] bucket = layout.createBucket();
        for (BucketColumn column : layout.stateColumns()) {
          if (parser.nextToken() != JsonToken.VALUE_NULL) {
            bucket[column.index()] = column.parseValue(parser.getString());
          }
        }
        if (parser.nextToken() != JsonToken.END_ARRAY) {
          throw new NumberFormatException();
        }
        addBucket(start, bucket);
      }
    } catch (JacksonException | NumberFormatException _) {
      throw new IllegalArgumentException("a group's buckets are not those of this sink's query");
    }
    return this;
  }

  /** Adds a bucket at the finest resolution that a window needs, unless it has expired. */
  void addBucket(long start, @Nullable Object[] bucket) {
    for (Window window : layout.windows()) {
      if (start >= window.computeOldestStart(horizon)) {
        bucketsByStart.merge(window.roundDown(start), bucket, this::mergeBuckets);
        return;
      }
    }
  }

  public boolean isEmpty() {
    return bucketsByStart.isEmpty();
  }

  int getCount() {
    return bucketsByStart.size();
  }

  /**
   * Returns the time at whose expiry the row needs a sweep: that of its last bucket, which must
   * exist, or earlier. A rewrite for each expired bucket would cost more than the bucket's rows, so
   * the first may stay for a quarter of the largest window.
   */
  public long computeSweepTime() {
    long delay = layout.windows().getLast().size() / 4;
    return Math.min(bucketsByStart.lastKey(), bucketsByStart.firstKey() + delay);
  }

  /** Returns the stored text. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    bucketsByStart.forEach(
        (start, bucket) -> {
          text.append(",[").append(start.longValue());
          for (int index = 1; index < bucket.length; index++) {
            appendValue(text.append(','), bucket[index]);
          }
          text.append(']');
        });
    return text.toString();
  }

  /** Returns the results of all windows at {@code time}. */
  public StoredGroup computeWindows(long time, boolean isStored) {
    Map<String, WindowValues> results = new LinkedHashMap<>();
    for (Window window : layout.windows()) {
      long start = window.computeStart(time, horizon);
      long end = window.computeEnd(time);
      @Nullable Object[] total = layout.createBucket();
      for (@Nullable Object[] bucket : bucketsByStart.subMap(start, end).values()) {
        total = mergeBuckets(total, bucket);
      }
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      for (BucketColumn column : layout.listSelectedColumns()) {
        values.put(column.column().name(), column.computeResult(total));
      }
      results.put(
          window.name(),
          new WindowValues(Instant.ofEpochSecond(start), Instant.ofEpochSecond(end), values));
    }
    return new StoredGroup(isStored, Map.of(), results);
  }

  private @Nullable Object[] mergeBuckets(@Nullable Object[] left, @Nullable Object[] right) {
    @Nullable Object[] merged = layout.createBucket();
    for (BucketColumn column : layout.stateColumns()) {
      merged[column.index()] = column.mergeValues(left, right);
    }
    return merged;
  }

  private static void appendValue(StringBuilder text, @Nullable Object value) {
    switch (value) {
      case null -> text.append("null");
      case BigDecimal number
          when number.scale() == 0 && number.precision() <= MAX_BARE_DIGIT_COUNT ->
          text.append(number.longValue());
      case BigDecimal number -> text.append('"').append(number.toPlainString()).append('"');
      default -> {
        JsonStringEncoder.getInstance().quoteAsString(value.toString(), text.append('"'));
        text.append('"');
      }
    }
  }
}
