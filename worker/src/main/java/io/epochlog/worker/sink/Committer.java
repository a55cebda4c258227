package io.epochlog.worker.sink;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a sink task's rows from an {@link EpochStream} into its sink. It outlives connections, of
 * each of which it gets {@link #attachSink}, {@link #stopDelivery} and {@link #detachSink}.
 * Confined to the reader loop.
 */
sealed interface Committer
    permits TransactionalCommitter, CombiningCommitter, CoordinatedCommitter, BucketCommitter {
  /** Receives the outcome of a committer's calls. */
  interface Listener {
    /** The sink holds every row below {@code points}. */
    void handleProgress(TruncationPoints points);

    /** The sink works, so an earlier failure has ended. */
    void handleSuccess();

    /**
     * The connection must be closed. With {@code retrySoon}, even a failure that needs an operator
     * is retried at once.
     */
    void handleFailure(SinkTaskFailure failure, boolean retrySoon);

    /**
     * A call has returned. The listener may use the connection, and then calls {@link
     * Committer#advanceState}.
     */
    void handleIdleSink();
  }

  /**
   * Returns the updates that advance the vnodes of {@code end} that are ahead of {@code sequences}.
   */
  static List<ProgressUpdate> listUpdates(long[] sequences, TruncationPoints end) {
    List<ProgressUpdate> updates = new ArrayList<>();
    for (int index = 0; index < sequences.length; index++) {
      if (end.getNextSequences(index) > sequences[index]) {
        int vnode = end.getVnodes().getStart() + index;
        Epoch epoch = new Epoch(end.getEpochs(index));
        updates.add(
            new ProgressUpdate(
                sequences[index], new VnodeProgress(vnode, epoch, end.getNextSequences(index))));
      }
    }
    return updates;
  }

  /** Returns the rows that {@code updates} cover. */
  static long countRows(List<ProgressUpdate> updates) {
    return updates.stream()
        .mapToLong(update -> update.progress().nextSequence() - update.expectedSequence())
        .sum();
  }

  /**
   * Starts to use a connection whose claim the coordinator has accepted.
   *
   * @throws SinkTaskFailure if {@code progress} contradicts {@code truncation}
   */
  void attachSink(SinkCaller sink, TruncationPoints truncation, List<VnodeProgress> progress);

  /** Does whatever the current state allows. Any event may call it, also without a connection. */
  void advanceState();

  /** Starts no further read or call. The outcome of a running call still reaches the listener. */
  void stopDelivery();

  /** Frees what was read for the connection, which is idle. */
  void detachSink();

  /** Records that the sink has failed a call without rows. */
  default void recordOutage() {}

  /** Adds this committer's own fields to a report of the sink task. */
  default void completeReport(ReportSinkTaskRequest.Builder report) {}

  /** Takes this committer's own fields of the response to a report. */
  default void applyResponse(ReportSinkTaskResponse response) {}

  /** Frees what outlives connections. The sink task gets no further one. */
  default void closeCommitter() {}

  /**
   * Returns the sequences that the sink has committed, if they can be compared with its progress
   * now.
   */
  long @Nullable [] findCommittedSequences();

  /** Returns why reads of the log are failing, if they are. */
  @Nullable SinkTaskFailure getReadFailure();

  /** Returns whether closing the connection now would discard no work that progress depends on. */
  boolean canYield();

  /** Returns what the coordinator needs to know before it moves the sink task. */
  SinkTaskProgress measureProgress();
}
