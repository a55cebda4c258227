package io.epochlog.worker.sink;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.rpc.proto.ClaimReport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a sink task has found in its sink's store, with one progress for each of its vnodes.
 *
 * @param sequenceSum see {@link SinkConnection#readSequenceSum}; only a claim reads it
 * @param hasRowsWithoutProgress see {@link SinkConnection#hasRowsWithoutProgress}
 * @param isFailoverSuspected see {@link SinkConnection#isFailoverSuspected}
 * @param hasUnreachableHost see {@link SinkConnection#hasUnreachableHost}
 */
record StoreState(
    StoreIdentity identity,
    List<VnodeProgress> progress,
    OptionalLong sequenceSum,
    boolean hasRowsWithoutProgress,
    boolean isFailoverSuspected,
    boolean hasUnreachableHost) {
  /** Reads the state through a claimed connection, if that can. Runs on the executor. */
  static Optional<StoreState> readState(SinkConnection connection) throws SinkException {
    List<VnodeProgress> progress = List.copyOf(connection.readClaimedProgress());
    return progress.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new StoreState(
                Objects.requireNonNull(connection.identifyStore()),
                progress,
                OptionalLong.empty(),
                /* hasRowsWithoutProgress= */ false,
                connection.isFailoverSuspected(),
                connection.hasUnreachableHost()));
  }

  long[] getNextSequences() {
    return progress.stream().mapToLong(VnodeProgress::nextSequence).toArray();
  }

  ClaimReport toReport(boolean coordinated, boolean requiresKeyOrder) {
    ClaimReport.Builder report =
        ClaimReport.newBuilder()
            .setRowsWithoutProgress(hasRowsWithoutProgress)
            .setProgressMissing(progress.stream().anyMatch(VnodeProgress::isMissing));
    report
        .getStoreBuilder()
        .setSystemId(identity.systemId())
        .setTimeline(identity.timeline())
        .setTimelineId(identity.timelineId())
        .setTableName(identity.tableName())
        .setTableId(identity.tableId())
        .setProgressId(identity.progressId());
    if (!coordinated && !report.getProgressMissing()) {
      report.addAllNextSequences(Longs.asList(getNextSequences()));
    }
    sequenceSum.ifPresent(report::setSequenceSum);
    report.setSequenceSumUnknown(requiresKeyOrder && sequenceSum.isEmpty());
    return report.build();
  }
}
