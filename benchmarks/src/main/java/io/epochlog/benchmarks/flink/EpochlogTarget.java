package io.epochlog.benchmarks.flink;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.connector.flink.EpochlogSink;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.BigIntType;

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
    admin.submitUncheckedJob(
        new JobFileParser(ConnectorRegistry.load())
            .parseJobFile(
                Files.writeString(temporary.getDirectory().resolve("job.yaml"), JOB_FILE)));
  }

  LogClient connect() {
    return LogClient.connect(configFile, JOB_NAME);
  }

  @Override
  public Sink<Payment> createSink() {
    return createShuffledSink().withPartitionedInput();
  }

  /** The rows have Flink's internal type, as they do within a SQL job. */
  void addSqlSink(DataStream<Payment> payments) {
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(payments.getExecutionEnvironment());
    tables.executeSql(
        """
        CREATE TABLE payments (card BIGINT, id BIGINT, merchant BIGINT, amount_cents BIGINT, total_cents BIGINT)
        WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s', 'sink.start-without-state' = 'true')
        """
            .formatted(configFile, JOB_NAME));
    BigIntType type = new BigIntType();
    DataStream<RowData> rows =
        payments.map(
            payment ->
                GenericRowData.of(
                    payment.card(),
                    payment.id(),
                    payment.merchant(),
                    payment.amountCents(),
                    payment.totalCents()),
            InternalTypeInfo.ofFields(type, type, type, type, type));
    tables
        .createStatementSet()
        .addInsert("payments", tables.fromDataStream(rows))
        .attachAsDataStream();
  }

  EpochlogSink<Payment> createShuffledSink() {
    return new EpochlogSink<Payment>(
            configFile.toString(), JOB_NAME, Payment::card, Payment::setColumns)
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
