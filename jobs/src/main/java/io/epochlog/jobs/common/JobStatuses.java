package io.epochlog.jobs.common;

import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.util.List;

/** Reads the status of a job. */
public final class JobStatuses {
  private JobStatuses() {}

  /** Returns the sink {@code sinkName}, or throws {@link CommandException}. */
  public static SinkStatus selectSink(JobStatus job, String sinkName) {
    List<String> sinkNames = job.getSinksList().stream().map(SinkStatus::getName).toList();
    if (!sinkNames.contains(sinkName)) {
      throw new CommandException(Suggestions.describeUnknown("sink", sinkName, sinkNames));
    }
    return job.getSinks(sinkNames.indexOf(sinkName));
  }
}
