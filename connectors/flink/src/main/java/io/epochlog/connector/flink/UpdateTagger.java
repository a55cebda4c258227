package io.epochlog.connector.flink;

import io.epochlog.core.row.Operation;
import java.security.SecureRandom;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.graph.StreamGraphGenerator;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Partitions by key, and gives an {@code UPDATE_BEFORE} and an {@code UPDATE_AFTER} that directly
 * follows it the same tag, in place of their timestamps. Only here, before the shuffle, are the
 * halves of a key change adjacent. An operator would change the ids under which Flink stores the
 * state of operators without a uid.
 */
final class UpdateTagger<T, K> extends KeyGroupStreamPartitioner<T, K> {
  /** The tag of an {@code UPDATE_AFTER} that does not directly follow an {@code UPDATE_BEFORE}. */
  static final long NO_PREDECESSOR = 0;

  /** The tag of one before the task's first {@code UPDATE_BEFORE}, whose half may be restored. */
  static final long UNKNOWN_PREDECESSOR = 1;

  private static final long serialVersionUID = 1L;

  private final RowMapper<T> mapper;

  /** Negative and unique among the tasks, or 0 until the first {@code UPDATE_BEFORE}. */
  private transient long lastTag;

  private transient boolean followsUpdateBefore;

  UpdateTagger(KeySelector<T, K> keySelector, RowMapper<T> mapper) {
    super(keySelector, StreamGraphGenerator.DEFAULT_LOWER_BOUND_MAX_PARALLELISM);
    this.mapper = mapper;
  }

  /** Flink calls this once for each record, and then serializes the delegate's instance. */
  @Override
  public int selectChannel(SerializationDelegate<StreamRecord<T>> delegate) {
    T record = delegate.getInstance().getValue();
    Operation operation = mapper.getOperation(record);
    if (operation == Operation.UPDATE_BEFORE) {
      lastTag = (lastTag == 0 ? new SecureRandom().nextLong() : lastTag + 1) | Long.MIN_VALUE;
      delegate.setInstance(new StreamRecord<>(record, lastTag));
    } else if (operation == Operation.UPDATE_AFTER) {
      long otherTag = lastTag == 0 ? UNKNOWN_PREDECESSOR : NO_PREDECESSOR;
      delegate.setInstance(new StreamRecord<>(record, followsUpdateBefore ? lastTag : otherTag));
    }
    followsUpdateBefore = operation == Operation.UPDATE_BEFORE;
    return super.selectChannel(delegate);
  }
}
