package io.epochlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import org.junit.jupiter.api.Test;

class JobPollerTest {
  @Test
  void refusesALaterJobWithTheSameName() {
    JobPoller poller = new JobPoller("events");
    poller.checkIdentity(createJob("log-1", "sink-1"));

    assertThat(poller.checkIdentity(createJob("log-1", "sink-2")).getLogId()).isEqualTo("log-1");
    assertThatThrownBy(() -> poller.checkIdentity(createJob("log-2", "sink-1")))
        .hasMessageContaining("job events was dropped");
  }

  @Test
  void refusesALaterSinkWithTheSameName() {
    JobPoller poller = new JobPoller("events", "warehouse");
    poller.checkIdentity(createJob("log-1", "sink-1"));

    assertThatThrownBy(() -> poller.checkIdentity(createJob("log-1", "sink-2")))
        .hasMessageContaining("sink warehouse was removed");
  }

  private static JobStatus createJob(String logId, String sinkId) {
    return JobStatus.newBuilder()
        .setName("events")
        .setLogId(logId)
        .addSinks(SinkStatus.newBuilder().setName("warehouse").setSinkId(sinkId))
        .build();
  }
}
