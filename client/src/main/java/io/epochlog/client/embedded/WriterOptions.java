package io.epochlog.client.embedded;

import io.epochlog.core.row.RowBatch;
import java.util.function.Consumer;

/**
 * Settings of a {@link LogWriter} that a connector for a stream processor needs.
 *
 * @param owner names the application. A writer is refused with {@code ALREADY_EXISTS} while one of
 *     another owner is open.
 * @param callerChecksRows whether the caller guarantees that no segment separates the halves of an
 *     update and that each key has one vnode, so that the writer does not check its rows
 * @param batchObserver reads each batch before it is encoded, and so before its segment ends. Calls
 *     come from several threads, one after another.
 */
public record WriterOptions(
    String owner,
    StagingLimitPolicy stagingLimitPolicy,
    boolean callerChecksRows,
    Consumer<RowBatch> batchObserver) {
  public static final WriterOptions DEFAULT =
      new WriterOptions("", StagingLimitPolicy.WAIT, /* callerChecksRows= */ false, batch -> {});
}
