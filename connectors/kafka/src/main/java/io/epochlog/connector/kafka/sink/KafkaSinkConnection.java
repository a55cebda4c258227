package io.epochlog.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Commits records and their progress in one Kafka transaction. */
final class KafkaSinkConnection implements SinkConnection {
  private final KafkaSinkOptions options;
  private final SinkClaim claim;
  private final String transactionalId;
  private final SinkClients clients;
  private final List<VnodeProgress> progress = new ArrayList<>();
  private @Nullable Session session;
  private boolean hasTransaction;

  private record Session(
      SinkTopics topics,
      Uuid targetId,
      KafkaProducer<byte[], byte[]> producer,
      ProgressTopic progressTopic,
      RecordWriter writer) {}

  KafkaSinkConnection(KafkaSinkOptions options, SinkClaim claim) {
    this.options = options;
    this.claim = claim;
    transactionalId = options.transactionalIdPrefix() + UUID.randomUUID();
    clients = new SinkClients(options);
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    Session opened = clients.computeResult(this::openSession);
    session = opened;
    Map<Integer, VnodeProgress> stored = opened.progressTopic.getStoredProgress();
    initial.forEach(entry -> progress.add(stored.getOrDefault(entry.vnode(), entry)));
    if (progress.stream().noneMatch(VnodeProgress::isMissing)) {
      commitTransaction();
    }
    return List.copyOf(progress);
  }

  private Session openSession()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    SinkTopics topics = new SinkTopics(options, clients.createAdmin());
    topics.checkTopics();
    topics.createProgressTopic();
    TopicDescription target = topics.describeTarget();
    ClaimRecord record =
        new ClaimRecord(
            claim.sinkId(), claim.generation().value(), claim.vnodes(), transactionalId);
    KafkaProducer<byte[], byte[]> producer = clients.createProducer(record.transactionalId());
    ProgressTopic progressTopic =
        new ProgressTopic(options, clients, record, producer, target.topicId());
    progressTopic.claimVnodes(
        topics, claim.predecessors().stream().map(PredecessorSink::sinkId).toList());
    int partitionCount = target.partitions().size();
    if (options.mode() == KafkaSinkOptions.Mode.UPSERT) {
      partitionCount = progressTopic.fixPartitionCount(partitionCount);
    }
    return new Session(
        topics,
        target.topicId(),
        producer,
        progressTopic,
        new RecordWriter(options, producer, partitionCount));
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    clients.runCall(() -> beginTransaction().writer.writeRows(rows));
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    for (ProgressUpdate update : updates) {
      VnodeProgress stored =
          progress.set(update.progress().vnode() - claim.vnodes().start(), update.progress());
      if (stored.nextSequence() != update.expectedSequence()) {
        throw new SinkException(
            SinkException.Kind.FENCED,
            "expected sequence %d in vnode %d, but the sink has %d"
                .formatted(update.expectedSequence(), stored.vnode(), stored.nextSequence()),
            null);
      }
    }
    if (!updates.isEmpty()) {
      commitTransaction();
    }
  }

  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    clients.runCall(
        () -> {
          checkTargetId();
          if (!requireNonNull(session).progressTopic.hasLastProgress()) {
            throw new IOException(
                "progress topic %s does not return the last commit"
                    .formatted(options.progressTopic()));
          }
        });
    return List.copyOf(progress);
  }

  @Override
  public boolean hasRowsWithoutProgress() throws SinkException {
    return !clients.computeResult(requireNonNull(session).topics::isTargetUnwritten);
  }

  @Override
  public void abort() {
    clients.abortCalls();
  }

  @Override
  public void close() {
    clients.close();
  }

  private Session beginTransaction() {
    Session opened = requireNonNull(session);
    if (!hasTransaction) {
      opened.producer.beginTransaction();
      hasTransaction = true;
    }
    return opened;
  }

  private void commitTransaction() throws SinkException {
    clients.runCall(
        () -> {
          Session opened = beginTransaction();
          // Other claims wait while the progress record is uncommitted, so it follows the rows.
          opened.writer.flushRecords();
          checkTargetId();
          opened.progressTopic.commitProgress(progress);
          hasTransaction = false;
          opened.topics.waitForMarkers(List.of(transactionalId));
        });
  }

  private void checkTargetId()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Session opened = requireNonNull(session);
    if (!opened.topics.describeTarget().topicId().equals(opened.targetId)) {
      throw new IOException("the topic was deleted and created again");
    }
  }
}
