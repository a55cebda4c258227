package io.epochlog.connector.flink;

import io.epochlog.client.embedded.StagedCut;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A subtask's cut at a barrier, and the number of key groups that it divided keys among. Whoever
 * drops {@code staging} must keep the checkpoint from completing before it has succeeded.
 *
 * @param keyReport the result of {@link KeyOrderCheck#takeReport}
 * @param hasUnrecordedKeys whether the report may lack keys, because no sink needed key order
 */
public record WriterCut(
    StagedCut cut,
    int keyGroupCount,
    byte[] keyReport,
    boolean hasUnrecordedKeys,
    Future<?> staging) {
  /** Creates a cut that nobody has to wait for. */
  WriterCut(StagedCut cut, int keyGroupCount, byte[] keyReport, boolean hasUnrecordedKeys) {
    this(cut, keyGroupCount, keyReport, hasUnrecordedKeys, CompletableFuture.completedFuture(cut));
  }
}
