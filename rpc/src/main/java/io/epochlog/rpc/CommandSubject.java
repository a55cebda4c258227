package io.epochlog.rpc;

import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.ArrayList;
import java.util.List;

/** The existing job and sink that an administrative command names. Either name may be empty. */
record CommandSubject(String jobName, String sinkName) {
  private static final CommandSubject NONE = new CommandSubject("", "");

  static CommandSubject findSubject(Request request) {
    return switch (request.getBodyCase()) {
      case UPDATE_JOB -> new CommandSubject(request.getUpdateJob().getJobName(), "");
      case DROP_JOB -> new CommandSubject(request.getDropJob().getJobName(), "");
      case ADD_SINK -> new CommandSubject(request.getAddSink().getJobName(), "");
      case UPDATE_SINK ->
          new CommandSubject(
              request.getUpdateSink().getJobName(), request.getUpdateSink().getSinkName());
      case REWIND_SINK ->
          new CommandSubject(
              request.getRewindSink().getJobName(), request.getRewindSink().getSinkName());
      case REMOVE_SINK ->
          new CommandSubject(
              request.getRemoveSink().getJobName(), request.getRemoveSink().getSinkName());
      case CHANGE_JOB -> findSubject(request.getChangeJob());
      default -> NONE;
    };
  }

  private static CommandSubject findSubject(ChangeJobRequest change) {
    Request.Builder request = Request.newBuilder();
    return switch (change.getChangeCase()) {
      case UPDATE_JOB ->
          findSubject(request.setUpdateJob(change.getUpdateJob().getSettings()).build());
      case UPDATE_SINK -> findSubject(request.setUpdateSink(change.getUpdateSink()).build());
      case REMOVE_SINK -> findSubject(request.setRemoveSink(change.getRemoveSink()).build());
      case ADD_SINK ->
          new CommandSubject(
              change.getAddSink().getJobName(), change.getAddSink().getOtherSinkName());
      case SUBMIT_JOB, CHANGE_NOT_SET -> NONE;
    };
  }

  /** Returns the log id and the sink id, as far as {@code catalog} has the names. */
  List<String> findIds(GetJobCatalogResponse catalog) {
    List<String> ids = new ArrayList<>();
    for (JobRecord job : catalog.getJobsList()) {
      if (job.getSpec().getName().equals(jobName)) {
        ids.add(job.getLogId());
        job.getTargetsList().stream()
            .filter(target -> target.getSpec().getName().equals(sinkName))
            .map(TargetRecord::getSinkId)
            .forEach(ids::add);
      }
    }
    return ids;
  }

  @Override
  public String toString() {
    return (sinkName.isEmpty() ? "" : "sink " + sinkName + " of ") + "job " + jobName;
  }
}
