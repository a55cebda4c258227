package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.SourceSpec;
import java.util.List;

/**
 * Refuses an increase of a Kafka source's {@code partitions} by a client of release 0.5.0. From
 * feature level 0.6 on, workers save records that may follow the increase, and only a later client
 * compares their keys with those of the unread records.
 */
record PartitionIncreaseCheck(ClusterState state) {
  void checkUpdate(JobUpdate update) {
    if (update.getComparesUnconfirmedRecords()
        || update.getCheckedOffsetsCount() == 0
        || !update.getSource().getConnector().getType().equalsIgnoreCase("kafka")
        || !state.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      return;
    }
    state
        .findJob(update.getSettings().getJobName())
        .ifPresent(
            log ->
                require(
                    listCounts(log.getSpec().getSource()).equals(listCounts(update.getSource())),
                    ErrorCode.FAILED_PRECONDITION,
                    "a change of the option partitions of job %s needs the command line of release 0.6.0 or later",
                    log.getSpec().getName()));
  }

  private static List<ConnectorOption> listCounts(SourceSpec source) {
    return source.getConnector().getOptionsList().stream()
        .filter(option -> (option.getKey() + ".").startsWith("partitions."))
        .toList();
  }
}
