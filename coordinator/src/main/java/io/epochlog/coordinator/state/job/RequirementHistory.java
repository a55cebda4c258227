package io.epochlog.coordinator.state.job;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UnprovenRequirement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps a sink from reading epochs that may not meet its input requirements. For one command. */
final class RequirementHistory {
  private final LogState log;
  private final Map<String, Long> lastEpochsByName = new TreeMap<>();

  /** Creates the history that {@code log} has if its saved rows may not meet {@code unproven}. */
  RequirementHistory(LogState log, List<String> unproven) {
    this.log = log;
    log.getSpec()
        .getUnprovenRequirementsList()
        .forEach(stored -> lastEpochsByName.put(stored.getName(), stored.getLastEpoch()));
    unproven.forEach(name -> lastEpochsByName.put(name, log.getCommittedEpoch().value()));
  }

  void checkAddedSink(TruncationPoints start, SinkSpec sink) {
    for (String name : listRequirements(sink)) {
      checkStart(start, sink, name, "pass --from latest, or load the input with a new job");
    }
  }

  /** A rewind or a failover delivers the retained rows again, under the new options. */
  void checkUpdatedSink(SinkState current, SinkSpec next) {
    for (String name : listRequirements(next)) {
      if (!listRequirements(current.getSpec()).contains(name)) {
        checkStart(
            current.getReleasedPoints(log.getAllVnodes()),
            next,
            name,
            "pause the job, and replace the sink with sink add --replace");
      }
    }
  }

  /** Stores the history, once the command has succeeded. */
  void storeEpochs() {
    if (!lastEpochsByName.isEmpty()) {
      JobSpec.Builder spec = log.getSpec().toBuilder().clearUnprovenRequirements();
      lastEpochsByName.forEach(
          (name, epoch) ->
              spec.addUnprovenRequirements(
                  UnprovenRequirement.newBuilder().setName(name).setLastEpoch(epoch)));
      log.setSpec(spec.build());
    }
  }

  /** See {@code InputRequirement.HIGHEST_VERSION_PER_KEY}, which no sink stores. */
  static List<String> listRequirements(SinkSpec sink) {
    List<String> names = new ArrayList<>(sink.getInputRequirementsList());
    if (KeyOrderChecks.hasVersionColumn(sink)) {
      names.add("HIGHEST_VERSION_PER_KEY");
    }
    return names;
  }

  private void checkStart(TruncationPoints start, SinkSpec sink, String name, String advice) {
    long lastEpoch = lastEpochsByName.getOrDefault(name, 0L);
    require(
        !StartingPoints.mayPrecedeRows(log, start, lastEpoch),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s has the input requirement %s, but the rows through epoch %d were saved without it, and the source cannot show that they meet it; %s",
        sink.getName(),
        name,
        lastEpoch,
        advice);
  }
}
