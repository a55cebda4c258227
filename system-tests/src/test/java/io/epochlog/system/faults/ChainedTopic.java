package io.epochlog.system.faults;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.net.HostAndPort;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;

/** A Kafka topic with one chain in each partition, whose producer aborts some transactions. */
final class ChainedTopic implements RecordedSource {
  private static final int PARTITION_COUNT = 24;
  private static final int TRANSACTIONS_PER_ABORT = 5;
  private static final Duration TRANSACTION_INTERVAL = Duration.ofMillis(100);

  private final ChainedInput input;
  private final KafkaCluster kafka;
  private final KafkaTopic topic;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> producing = completedFuture(null);

  ChainedTopic(Path directory, long rowsPerSecond) throws Exception {
    input = new ChainedInput(PARTITION_COUNT, rowsPerSecond);
    kafka =
        KafkaCluster.startNew(directory, KafkaCluster.Options.createForTests(List.of(), Map.of()));
    topic = new KafkaTopic(kafka, PARTITION_COUNT);
  }

  @Override
  public String formatJobFields() {
    return "type: kafka, bootstrap_servers: \"%s\", topic: %s, partitioned_by_key: true"
        .formatted(topic.getServers(), topic.getName());
  }

  @Override
  public void startInput() {
    producing = executor.submit(this::produceUntilShutdown);
  }

  @Override
  public JobStatus finishInput(JobControl job) throws ExecutionException, InterruptedException {
    executor.shutdown();
    producing.get();
    return job.waitForExactDelivery(input.countStoredRows());
  }

  @Override
  public List<Integer> getServerPorts() {
    return List.of(HostAndPort.fromString(topic.getServers()).getPort());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    topic.close();
    kafka.close();
  }

  private void produceUntilShutdown() {
    KafkaProducer<String, String> producer = topic.createProducer();
    while (!executor.isShutdown()) {
      try (SourceReader reader = input.openReader(new VnodeRange(0, PARTITION_COUNT))) {
        for (int index = 1; index < TRANSACTIONS_PER_ABORT; index++) {
          sendRows(producer, reader);
          producer.commitTransaction();
          input.storeOffsets(reader);
        }
        sendRows(producer, reader);
        producer.abortTransaction();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if a send has failed.
  private void sendRows(KafkaProducer<String, String> producer, SourceReader reader) {
    Polling.sleepFor(TRANSACTION_INTERVAL);
    RowBatch rows = ChainedInput.pollRows(reader);
    producer.beginTransaction();
    for (int row = 0; row < rows.getRowCount(); row++) {
      producer.send(
          topic.createRecord(rows.getVnode(row), null, ChainedInput.formatJson(rows, row)));
    }
    producer.flush();
  }
}
