package io.epochlog.connector.valkey;

import io.epochlog.client.connector.MergeFunction;
import io.epochlog.core.schema.ColumnType;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Merges the text of a value into the text that a field holds. */
interface ValueMerger {
  /** Returns null if {@code stored} is not of the column's type. */
  byte @Nullable [] mergeValue(byte[] stored, byte[] value);

  static ValueMerger create(MergeFunction function, ColumnType type) {
    return switch (function) {
      case COUNT, SUM -> NumberText::addNumbers;
      case MIN, MAX ->
          (stored, value) -> {
            OptionalInt order = ValueText.compareValues(type, stored, value);
            if (order.isEmpty()) {
              return null;
            }
            return (order.getAsInt() < 0) == (function == MergeFunction.MIN) ? stored : value;
          };
      // DependentFields merges these.
      case ORDERED, DERIVED -> (stored, _) -> stored;
      case APPEND -> throw new IllegalArgumentException("APPEND needs a BucketMerger");
      case LAST, KEY, NULLABLE_KEY -> (_, value) -> value;
    };
  }
}
