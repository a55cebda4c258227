package io.epochlog.client.connector;

import java.util.OptionalInt;
import java.util.Set;

/**
 * What a sink does with the rows of one key, which lets the reader combine them. A retraction is a
 * DELETE or an UPDATE_BEFORE row. See {@link SinkConnection#writeChanges}.
 */
public sealed interface CombiningRule
    permits CombiningRule.Upsert, CombiningRule.Increment, Aggregation {
  /**
   * A row replaces its key's row, and a retraction deletes it, except an UPDATE_BEFORE whose key's
   * next row is an UPDATE_AFTER. The changes are each key's last delete and the last row after it.
   *
   * @param versionIndex a number, date or timestamp column. A row below its key's highest version
   *     is ignored. No rows are combined across one whose version is null.
   */
  record Upsert(OptionalInt versionIndex) implements CombiningRule {}

  /**
   * A row adds its values of the numeric columns at {@code summedIndexes}, and a retraction
   * subtracts them. Other columns keep the last value that is neither null nor a retraction's. The
   * change of a key holds its net sums and those last values, whatever its operation, and null
   * where it has none.
   */
  record Increment(Set<Integer> summedIndexes) implements CombiningRule {
    /** Copies the set. */
    public Increment {
      summedIndexes = Set.copyOf(summedIndexes);
    }
  }
}
