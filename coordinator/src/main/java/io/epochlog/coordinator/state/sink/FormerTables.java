package io.epochlog.coordinator.state.sink;

import io.epochlog.coordinator.proto.FormerOptionsRecord;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.Refusals;
import io.epochlog.coordinator.state.job.JobCatalog;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.FormerTable;
import io.epochlog.rpc.proto.FormerTableRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the sinks that may replay lost rows into a table that they have left, so that the table's
 * later writer can wait for them. A sink that is itself replaying waits only for versions that
 * ended before its own, so the waits have no cycle.
 */
public final class FormerTables {
  private FormerTables() {}

  /** Returns the former tables that have the name or the id of the requesting shard's table. */
  public static List<FormerTable> listTables(ClusterState state, FormerTableRequest request) {
    LogState ownLog = state.findLog(request.getLogId());
    SinkState own = ownLog == null ? null : ownLog.findSink(request.getSinkId());
    if (ownLog == null || own == null) {
      throw Refusals.createError(ErrorCode.FENCED, "sink %s was removed", request.getSinkId());
    }
    Refusals.require(
        request.getShardIndex() >= 0 && request.getShardIndex() < countShards(own),
        ErrorCode.INVALID_ARGUMENT,
        "shard_index is %d; expected less than %d",
        request.getShardIndex(),
        countShards(own));
    VnodeRange shard = ownLog.getAllVnodes().getPart(request.getShardIndex(), countShards(own));
    Optional<FormerOptionsRecord> replayed = own.getOptionHistory().findReplayedRecord(shard);
    SinkSpec spec = replayed.map(FormerOptionsRecord::getSpec).orElse(own.getSpec());
    long endCommandNumber =
        replayed.map(FormerOptionsRecord::getEndCommandNumber).orElse(Long.MAX_VALUE);
    List<FormerTable> tables = new ArrayList<>();
    for (LogState log : state.getLogs()) {
      for (SinkState sink : log.getSinks()) {
        if (sink.getId().equals(own.getId())) {
          continue;
        }
        sink.getOptionHistory().listTargetChanges(sink.getSpec()).stream()
            .filter(version -> version.getEndCommandNumber() < endCommandNumber)
            .filter(
                version ->
                    JobCatalog.findTableName(version.getSpec())
                            .equals(JobCatalog.findTableName(spec))
                        || !Collections.disjoint(
                            version.getTableIdsList(), own.getClaims().listTableIds()))
            .map(version -> describeTable(log, sink, version, own.getClaims().getStore(shard)))
            .forEach(tables::add);
      }
    }
    return tables;
  }

  private static FormerTable describeTable(
      LogState log, SinkState sink, FormerOptionsRecord version, StoreIdentityMessage ownStore) {
    FormerTable.Builder table =
        FormerTable.newBuilder()
            .setJobName(log.getSpec().getName())
            .setSpec(RowOptions.restoreOptions(sink.getSpec(), version.getSpec()))
            .addAllTableIds(version.getTableIdsList())
            .setPaused(sink.isPaused())
            .setLossSuspected(
                !version.getReplayingVnodes().isEmpty()
                    || sink.getClaims().mayLackRows(log.getAllVnodes())
                    || hasMissedFailover(log, sink, ownStore));
    sink.listAsReplaced(/* isInherited= */ true).stream()
        .filter(FormerSinkMessage::getProgressInherited)
        .forEach(table::addProgressOwners);
    for (int vnode = 0; vnode < version.getEndSequencesCount(); vnode++) {
      long end =
          version.getEndSequences(vnode) == OptionHistory.UNKNOWN_END
              ? sink.getStoredSequence(sink.getTruncated(), vnode)
              : version.getEndSequences(vnode);
      table.addEndSequences(
          end > sink.getStoredSequence(sink.getRetention().getReleased().getCounters(), vnode)
              ? end
              : 0);
    }
    return table.build();
  }

  private static boolean hasMissedFailover(
      LogState log, SinkState sink, StoreIdentityMessage ownStore) {
    return IntStream.range(0, countShards(sink))
        .mapToObj(index -> log.getAllVnodes().getPart(index, countShards(sink)))
        .map(sink.getClaims()::getStore)
        .anyMatch(
            store ->
                store.getSystemId().equals(ownStore.getSystemId())
                    && store.getTimeline() < ownStore.getTimeline());
  }

  private static int countShards(SinkState sink) {
    return sink.getSpec().getShardCount();
  }
}
