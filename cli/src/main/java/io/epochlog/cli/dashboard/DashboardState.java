package io.epochlog.cli.dashboard;

import io.epochlog.cli.status.StatusJson;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * The last status and each job's recent series. One thread samples the cluster, so its load does
 * not depend on the number of open pages. Thread-safe.
 */
final class DashboardState {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final AdminClient admin;
  private final Map<String, JobSeries> seriesByLogId = new HashMap<>();
  private @Nullable GetStatusResponse status;
  private long statusMillis;
  private @Nullable String error;

  DashboardState(AdminClient admin) {
    this.admin = admin;
  }

  /** Takes one sample. After a failure the page shows the previous status with the error. */
  void sampleCluster() {
    try {
      GetStatusResponse cluster = admin.getStatus();
      for (JobStatus job : cluster.getJobsList()) {
        JobSeries series = getSeries(job);
        series.addSample(System.currentTimeMillis(), job);
        if (series.isViewed()) {
          series.addDetails(
              admin.getStatus(job.getName(), /* hasTiming= */ true),
              admin.getHistory(job.getName(), series.getLastEpoch()));
        }
      }
      recordStatus(cluster);
    } catch (RuntimeException e) {
      recordError(ErrorMessages.describeFailure(e));
    }
  }

  /** Returns the page's JSON, with the series of {@code jobName} or else of the first job. */
  synchronized String formatState(String jobName) {
    ObjectNode state =
        MAPPER
            .createObjectNode()
            .put("error", error)
            .put("status_time_ms", statusMillis)
            .put("time_ms", System.currentTimeMillis());
    if (status != null) {
      state.putRawValue("status", new RawValue(StatusJson.formatStatus(status)));
      List<JobStatus> jobs = status.getJobsList();
      jobs.stream()
          .filter(job -> job.getName().equals(jobName))
          .findFirst()
          .or(() -> jobs.stream().findFirst())
          .ifPresent(job -> getSeries(job).writeSeries(state.put("job_name", job.getName())));
    }
    return MAPPER.writeValueAsString(state);
  }

  private synchronized JobSeries getSeries(JobStatus job) {
    return seriesByLogId.computeIfAbsent(job.getLogId(), _ -> new JobSeries());
  }

  private synchronized void recordStatus(GetStatusResponse cluster) {
    status = cluster;
    statusMillis = System.currentTimeMillis();
    error = null;
    seriesByLogId
        .keySet()
        .retainAll(cluster.getJobsList().stream().map(JobStatus::getLogId).toList());
  }

  private synchronized void recordError(String message) {
    error = message;
  }
}
