package io.epochlog.client.connector;

import io.epochlog.core.id.LogId;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A sink that can check {@link InputRequirement#KEY_ORDER} in its own transactions. It is asked to
 * if it has one shard, and the job's source does not check that each key stays in one split.
 */
public interface KeyOrderCheckingSink extends Sink {
  /**
   * Like {@link #createConnection}, but the connection stores the {@link KeyPosition} of each key's
   * last applied row, also of a delete, and passes it to {@link KeyOrderRule#compareRows} with the
   * key's next row. Two concurrent transactions must not both miss the other's row of a key.
   *
   * @param rules returns the rule for the rows of the current call
   */
  SinkConnection createCheckingConnection(SinkClaim claim, Supplier<KeyOrderRule> rules);

  /** Passes each key of {@code logId} that was recorded as moved, as a JSON object. */
  void readMovedKeys(LogId logId, Consumer<String> consumer) throws SinkException;
}
