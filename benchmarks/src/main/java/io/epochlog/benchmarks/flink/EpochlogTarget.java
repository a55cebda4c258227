package io.epochlog.benchmarks.flink;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.jobfile.JobFileParser;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.connector.flink.EpochlogSink;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.flink.api.connector.sink2.Sink;

/** A plaintext cluster whose worker reads every row into a digest sink. */
final class EpochlogTarget implements Target {
  private static final String JOB_NAME = "payments";
  private static final String JOB_FILE =
      """
      name: payments
      parallelism: 1
      backlog_cap: 100GiB
      schema:
        key: [card]
        columns:
          - {name: card, type: int64}
          - {name: id, type: int64}
          - {name: merchant, type: int64}
          - {name: amount_cents, type: int64}
          - {name: total_cents, type: int64}
      source: {type: external}
      sinks:
        - {name: digest, type: digest, path: digest.db}
      """;

  private final TemporaryCluster temporary;
  private final AdminClient admin;
  private final Path configFile;

  EpochlogTarget(Path directory) throws IOException {
    temporary = new TemporaryCluster(directory, "epochlog-flink-", System.err::println);
    LocalCluster cluster =
        temporary.startCluster(
            new LocalClusterOptions()
                .setPlaintext(true)
                .setNodeCount(Role.BLOB, 3)
                .setNodeCount(Role.WORKER, 1));
    configFile = cluster.getClientConfigFile().resolveSibling("writer.yaml");
    admin = cluster.createAdminClient();
    admin.submitJob(
        new JobFileParser(ConnectorRegistry.load())
            .parseJobFile(
                Files.writeString(temporary.getDirectory().resolve("job.yaml"), JOB_FILE)));
  }

  LogClient connect() {
    return LogClient.connect(configFile, JOB_NAME);
  }

  @Override
  public Sink<Payment> createSink() {
    return new EpochlogSink<Payment>(
            configFile.toString(), JOB_NAME, Payment::card, Payment::setColumns)
        .withPartitionedInput()
        .withStartWithoutState();
  }

  @Override
  public long countCommittedRows() {
    JobStatus job = admin.getJobStatus(JOB_NAME);
    for (int poll = 0; poll < 600 && job.getBacklogRows() > 0; poll++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      job = admin.getJobStatus(JOB_NAME);
    }
    return job.getSinks(0).getCommittedRows();
  }

  @Override
  public void close() {
    admin.close();
    temporary.markSucceeded();
    temporary.close();
  }
}
