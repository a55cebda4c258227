package io.epochlog.connector.flink.source;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Tells the first half of an update from a removal, by the next record of the same vnode. */
public interface UpdateResolver<T> extends Serializable {
  /** Returns whether {@code record} has to wait for its successor. */
  boolean isUpdateBefore(T record);

  /**
   * Returns the record to emit for {@code updateBefore}, or null to skip it.
   *
   * @param successor null if the epoch has no later record in that vnode
   */
  @Nullable T resolveUpdateBefore(T updateBefore, @Nullable T successor);
}
