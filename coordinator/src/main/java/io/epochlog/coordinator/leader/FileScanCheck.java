package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses a change by the command line of release 0.3.0 that gives a sharded, keyed sink several
 * files. Only the scan of a later command line checks that they have no key in common.
 */
record FileScanCheck(ClusterState state) {
  void checkChange(ChangeJobRequest change) {
    // Each later command line sets the adoption of these changes, even an empty one.
    if (change.hasAdoption()) {
      return;
    }
    if (change.getSubmitJob().getSplitIdsCount() > 1) {
      checkSinks(
          change.getSubmitJob().getJob(),
          change.getSubmitJob().getSinksList().stream().map(NewSink::getSpec));
    }
    state
        .findJob(change.getAddSink().getJobName())
        .filter(log -> log.getSplits().getSplitCount() > 1)
        .ifPresent(
            log -> checkSinks(log.getSpec(), Stream.of(change.getAddSink().getSink().getSpec())));
    state
        .findJob(change.getUpdateJob().getSettings().getJobName())
        .filter(_ -> change.getUpdateJob().getAddedSplitIdsCount() > 0)
        .ifPresent(
            log ->
                checkSinks(
                    log.getSpec(),
                    Stream.concat(
                        log.getSinks().stream().map(SinkState::getSpec),
                        change.getUpdateJob().getSinksList().stream())));
  }

  private static void checkSinks(JobSpec job, Stream<SinkSpec> sinks) {
    List<String> names =
        sinks.filter(KeyOrderChecks::requiresFixedVnodes).map(SinkSpec::getName).toList();
    require(
        names.isEmpty() || !job.getSource().getConnector().getType().equalsIgnoreCase("file"),
        ErrorCode.FAILED_PRECONDITION,
        "the sinks %s need each key in one file, which this command line does not check; use that of release 0.4.0 or later",
        names);
  }
}
