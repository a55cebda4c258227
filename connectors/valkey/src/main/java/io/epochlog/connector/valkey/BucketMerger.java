package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.epochlog.connector.sql.window.Buckets;
import io.epochlog.connector.sql.window.WindowLayout;
import org.jspecify.annotations.Nullable;

/**
 * Appends buckets to those of a hash. The worker has read them, so a row of a bucket that is there
 * need not make the field longer. A match within a string value only causes a needless merge.
 */
record BucketMerger(WindowLayout layout) implements ValueMerger {
  /** Under it no bucket expires or changes its resolution. */
  private static final long NO_HORIZON = Long.MIN_VALUE / 2;

  /** Returns whether the field of recent buckets is long enough for a compaction. */
  static boolean needsCompaction(byte[] text) {
    int bucketCount = 0;
    for (byte character : text) {
      bucketCount += character == '[' ? 1 : 0;
    }
    return bucketCount >= WindowLayout.BUCKETS_PER_COMPACTION;
  }

  @Override
  public byte @Nullable [] mergeValue(byte[] stored, byte[] value) {
    String storedText = new String(stored, UTF_8);
    String text = new String(value, UTF_8);
    if (!storedText.contains(text.substring(0, text.indexOf(',', 1) + 1))) {
      return Bytes.concat(stored, value);
    }
    try {
      return new Buckets(layout, NO_HORIZON)
          .addText(storedText + text)
          .formatText()
          .getBytes(UTF_8);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
