package io.epochlog.client.connector;

import io.epochlog.core.id.Epoch;
import java.time.Duration;
import java.util.List;

/**
 * One sink task's connection to a {@link CoordinatedSink}. Written rows stay invisible until a
 * connection, possibly of another process, passes their description to {@link #commitStagedRows}.
 *
 * <p>Safety rests on that method's compare-and-set alone. A committer of an old generation holds a
 * complete range of epochs too, so it does not matter which of two committers wins.
 */
public interface CoordinatedConnection extends SinkConnection {
  /**
   * Called before the claim. A call that takes many steps, such as writing many files, may run
   * {@code listener} on any thread after each. That restarts the call's timeout.
   */
  default void setProgressListener(Runnable listener) {}

  /**
   * Called before each commit and read of the progress with the job's retention. The table must
   * stay readable after a restore from a backup of that age.
   */
  default void setRetention(Duration retention) {}

  /**
   * Durably marks the table as this sink's, so that it differs from a copy of its rows even before
   * the first commit is known. It must not change the progress, and may be repeated.
   */
  void markTable() throws SinkException;

  /** Returns whether the table has the mark of {@link #markTable}. */
  boolean isTableMarked() throws SinkException;

  /**
   * Opens the connection if necessary, and returns the table's latest progress for this sink. A
   * call of {@link #isFailoverSuspected} follows.
   */
  TableProgress readProgress() throws SinkException;

  /**
   * Runs while a range is fetched, to take work off its first write. The range may have no rows.
   */
  default void prepareStaging() throws SinkException {}

  /**
   * Makes the rows written since the last call durable. They must outlive this connection.
   *
   * @return a description of them, such as a list of files, of a few megabytes at most
   */
  byte[] stageRows() throws SinkException;

  /**
   * Atomically publishes staged rows and stores {@code next}, if the progress is {@code expected}.
   *
   * @param descriptions results of {@link #stageRows}, in ascending vnode order; none if the commit
   *     only moves the progress over a gap that an administrator has accepted
   * @throws SinkException of kind {@code FENCED} if the progress differs or the rows must be staged
   *     again; after kind {@code RETRYABLE} the outcome is unknown, and the call is repeated
   */
  void commitStagedRows(TableProgress expected, TableProgress next, List<byte[]> descriptions)
      throws SinkException;

  /**
   * The table stores no progress for single vnodes. The sink task of vnode 0, which takes part in
   * every commit, marks the table at the first claim and checks it at later ones.
   */
  @Override
  default List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    boolean hasProgress = !readProgress().equals(TableProgress.NONE);
    VnodeProgress first = initial.get(0);
    if (first.vnode() == 0 && !isTableMarked()) {
      if (!first.isMissing()) {
        markTable();
      } else if (!hasProgress) {
        return initial;
      }
    }
    return initial.stream().map(item -> new VnodeProgress(item.vnode(), new Epoch(0), 0)).toList();
  }

  /** Marks the end of an epoch. The rows remain uncommitted. */
  @Override
  default void commitRows(List<ProgressUpdate> updates) {}
}
