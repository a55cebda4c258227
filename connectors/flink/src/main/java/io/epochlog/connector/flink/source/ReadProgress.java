package io.epochlog.connector.flink.source;

import java.io.Serializable;
import java.util.List;
import org.apache.flink.api.connector.source.SourceSplit;

/**
 * What one subtask has emitted. A Flink checkpoint may lie within an epoch, so a restore reads that
 * epoch again and skips the rows below {@code nextSequences}.
 *
 * @param position of the last barrier
 * @param nextSequences for each vnode from {@code firstVnode}; 0 if it has had no row
 */
public record ReadProgress(String position, int firstVnode, List<Long> nextSequences)
    implements SourceSplit, Serializable {
  @Override
  public String splitId() {
    return firstVnode + "-" + (firstVnode + nextSequences.size());
  }
}
