package io.epochlog.jobs;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Commits a change of sinks only at the offsets at which the source has checked the saved rows
 * against the requirements that the job gains.
 *
 * @param jobReader returns the job with its present offsets
 * @param jobPauser stops the offsets from advancing
 */
record RequirementCommit(
    ConnectorRegistry connectors, Supplier<StoredJob> jobReader, Runnable jobPauser) {
  /** The number of refused commits after which the job is paused. */
  static final int MAX_CONFLICT_COUNT = 5;

  void commitChange(
      StoredJob job,
      List<SinkSpec> sinks,
      ChangeJobRequest.Builder change,
      Consumer<ChangeJobRequest.Builder> committer) {
    Function<StoredJob, ChangeJobRequest> check =
        job.createRequirementCheck(connectors, sinks).orElse(null);
    if (check == null) {
      committer.accept(change);
      return;
    }
    // The first check may scan the whole input. The later ones fit between two checkpoints.
    var _ = check.apply(job);
    List<String> knownUnproven = List.copyOf(change.getUnprovenRequirementsList());
    for (int attempt = 1; ; attempt++) {
      change
          .clearUnprovenRequirements()
          .addAllUnprovenRequirements(knownUnproven)
          .clearSourceOptions()
          .mergeFrom(check.apply(jobReader.get()));
      try {
        committer.accept(change);
        return;
      } catch (RpcException e) {
        if (e.getCode() != ErrorCode.OFFSETS_CHANGED) {
          throw e;
        }
        if (attempt >= MAX_CONFLICT_COUNT) {
          jobPauser.run();
        }
      }
    }
  }
}
