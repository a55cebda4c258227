package io.epochlog.connector.format;

import com.google.common.collect.Streams;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of functions from the schema's key to the bytes of a record key. Each writes the same
 * constant bytes, such as JSON field names, and between them one encoding of one key column.
 *
 * @param fingerprint a hash of the constant bytes and of the positions of the values
 * @param encodingMasks for each value, a bit for each pair of a key column and an encoding that
 *     gives it; see {@link KeyEncodings}
 */
public record KeyLayout(long fingerprint, List<Long> encodingMasks) {
  /** Returns the functions that are in both sets, or null if there is none. */
  public @Nullable KeyLayout intersectWith(KeyLayout other) {
    if (fingerprint != other.fingerprint || encodingMasks.size() != other.encodingMasks.size()) {
      return null;
    }
    List<Long> masks =
        Streams.zip(encodingMasks.stream(), other.encodingMasks.stream(), (own, next) -> own & next)
            .toList();
    return masks.contains(0L) ? null : new KeyLayout(fingerprint, masks);
  }
}
