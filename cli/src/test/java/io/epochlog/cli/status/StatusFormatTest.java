package io.epochlog.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StatusFormatTest {
  @Test
  void warnsOfTheCertificateThatExpiresFirst() {
    GetStatusResponse.Builder status = GetStatusResponse.newBuilder();
    for (int index = 0; index < 3; index++) {
      status
          .addNodesBuilder()
          .setId("worker-" + index)
          .setState("up")
          .getVersionBuilder()
          .getCertificateBuilder()
          .setExpiresAtMs((3 - index) * 1000L)
          .setExpiring(index > 0);
    }

    assertThat(StatusText.formatStatus(status.build()))
        .contains("the certificate of worker-2 expires at 1970-01-01T00:00:01Z, and 1 more");
  }

  @Test
  void saysHowLongTheMetadataLasts() {
    assertThat(
            StatusText.formatStatus(
                createOutageStatus()
                    .setMetadataUsedBytes(100 << 20)
                    .setMetadataLimitBytes(528 << 20)
                    .setSecondsToMetadataLimit(47_100)
                    .build()))
        .contains("metadata     100.0 MiB of 528.0 MiB; lasts 13h 5m if every sink stops");
  }

  @Test
  void answersTheQuestionsOfAnOutage() {
    assertThat(StatusText.formatStatus(createOutageStatus().build()))
        .isEqualTo(
            """
            Cluster: leader coordinator-1
              nodes up     coordinator 1/1, blob 0/1, worker 0/0
              replication  healthy: 12 blobs, none under-replicated
              version      unknown on 2/2 nodes; feature level 0.3, until 'epochlog cluster finalize-upgrade'

              NODE    STATE  VERSION  DOMAIN  ADDRESS  ACTORS  USED  FREE  ERROR
              blob-0  down   -        -       -        -       0 B   0 B   -

            Job card-events: running, generation 3, parallelism 8
              saved            20,600,000 rows through epoch 412, 50,000 rows/s
              backlog          900,000 rows, 64.0 MiB, age 18s
              cap              25% of 256.0 MiB; reached in 1m 5s
              warehouse error  connection refused

              SINK       STATE     EPOCH  COMMITTED   BACKLOG  LAG  ROWS/S  CATCH-UP
              warehouse  retrying  394    19,700,000  900,000  18s  0       -
            """);
  }

  @Test
  void showsUnavailableBlobsBackpressureAndMissingActors() {
    GetStatusResponse.Builder status = createOutageStatus().setUnavailableBlobs(2);
    status
        .getJobsBuilder(0)
        .setBackpressured(true)
        .addAllWaitingFor(IntStream.range(0, 400).mapToObj(index -> "writer " + index).toList());

    assertThat(StatusText.formatStatus(status.build()))
        .contains("UNAVAILABLE: 2 of 12 blobs", "BACKPRESSURED", "writer 4 and 395 more");
  }

  @Test
  void showsTheFeatureLevelAndTheVersionOfEachNode() {
    GetStatusResponse.Builder status =
        createOutageStatus().setFeatureLevel(FeatureLevel.V0_6.getNumber());
    status.getNodesBuilder(0).getVersionBuilder().setRelease("0.3.0");
    status.getNodesBuilder(1).getVersionBuilder().setRelease("0.6.0");

    assertThat(StatusText.formatStatus(status.build()))
        .contains("0.3.0 on 1/2, 0.6.0 on 1/2 nodes; feature level 0.6\n", "blob-0  down   0.3.0");
    assertThat(StatusJson.formatStatus(status.build()))
        .contains("\"feature_level\":\"0.6\"", "\"version\":\"0.3.0\"", "\"version\":\"0.6.0\"");
  }

  @Test
  void removesControlCharactersFromErrors() {
    GetStatusResponse.Builder status = createOutageStatus();
    status.getJobsBuilder(0).setLastError("bad value \"\033[2J\"\nin line 3");

    assertThat(StatusText.formatStatus(status.build())).contains("bad value \" [2J\" in line 3");
  }

  @Test
  void writesEveryDocumentedProperty() {
    String expected =
        """
        {"leader": "coordinator-1", "under_replicated_blobs": 0,
         "nodes": [{"id": "blob-0", "role": "blob", "state": "down"}],
         "jobs": [{"name": "card-events", "state": "running", "generation": 3, "parallelism": 8,
           "committed_epoch": 412, "saved_rows": 20600000, "backlog_rows": 900000,
           "backlog_bytes": 67108864, "backpressured": false, "rejected_reports": 0,
           "waiting_for": [], "last_error": null,
           "sinks": [{"name": "warehouse", "state": "retrying", "truncated_epoch": 394,
             "committed_rows": 19700000, "last_error": "connection refused"}]}]}
        """;
    String actual = StatusJson.formatStatus(createOutageStatus().build());

    assertThat(actual).hasLineCount(1);
    assertContainsJson(
        JsonMapper.shared().readTree(actual), JsonMapper.shared().readTree(expected));
  }

  @Test
  void showsNoZeroForAnUnknownLag() {
    GetStatusResponse.Builder status = createOutageStatus();
    JobStatus.Builder job = status.getJobsBuilder(0);
    for (int partition = 0; partition < 20; partition++) {
      job.addSplitsBuilder()
          .getLagBuilder()
          .setRecordCount(5)
          .setAgeUnknown(true)
          .setRetentionUnknown(true);
    }
    job.addSplitsBuilder().setName("events:20");

    assertThat(StatusJson.formatStatus(status.build()))
        .contains("\"lag\":5,\"lag_ms\":null,\"retention_used_percent\":null");
    assertThat(StatusText.formatStatus(status.build()))
        .contains("events:20", "lag unknown; --json");
  }

  @Test
  void writesNullForAnUnrecordedCompletionTime() {
    CheckpointRecord checkpoint =
        CheckpointRecord.newBuilder()
            .setEpoch(412)
            .setGeneration(3)
            .setDueAtMs(1000)
            .setRowCount(5)
            .setStoredBytes(370)
            .build();

    assertThat(StatusJson.formatCheckpoint(checkpoint))
        .isEqualTo(
            "{\"epoch\":412,\"generation\":3,\"due_at_ms\":1000,\"completed_at_ms\":null,"
                + "\"row_count\":5,\"stored_bytes\":370}");
  }

  private static void assertContainsJson(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected
          .properties()
          .forEach(field -> assertContainsJson(actual.required(field.getKey()), field.getValue()));
    } else if (expected.isArray() && !expected.isEmpty()) {
      assertContainsJson(actual.required(0), expected.get(0));
    } else {
      assertThat(actual.toString()).isEqualTo(expected.toString());
    }
  }

  private static GetStatusResponse.Builder createOutageStatus() {
    GetStatusResponse.Builder status =
        GetStatusResponse.newBuilder().setLeader("coordinator-1").setBlobCount(12);
    status.addNodesBuilder().setId("blob-0").setRole("blob").setState("down");
    status.addNodesBuilder().setId("coordinator-1").setRole("coordinator").setState("up");
    return status.addJobs(
        JobStatus.newBuilder()
            .setName("card-events")
            .setState("running")
            .setGeneration(3)
            .setParallelism(8)
            .setCommittedEpoch(412)
            .setEffectiveCapBytes(256 << 20)
            .setSavedRows(20_600_000)
            .setSavedRowsPerSecond(50_000)
            .setBacklogRows(900_000)
            .setBacklogBytes(64 << 20)
            .setSecondsToCap(65)
            .setSpec(JobSpec.newBuilder().setBacklogCapBytes(256 << 20))
            .addSinks(
                SinkStatus.newBuilder()
                    .setName("warehouse")
                    .setState("retrying")
                    .setTruncatedEpoch(394)
                    .setCommittedRows(19_700_000)
                    .setBacklogRows(900_000)
                    .setLagMs(18_000)
                    .setLastError("connection refused")));
  }
}
