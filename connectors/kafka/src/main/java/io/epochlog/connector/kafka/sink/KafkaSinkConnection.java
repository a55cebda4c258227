package io.epochlog.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Commits records and their progress in one Kafka transaction. */
final class KafkaSinkConnection implements SinkConnection {
  /** Bounds what a {@link LostCommitCheck} reads of the records of other writers. */
  private static final long MAX_UNRECORDED_OFFSET_COUNT = 100_000;

  private final KafkaSinkOptions options;
  private final SinkClaim claim;
  private final String transactionalId;
  private final SinkClients clients;
  private final List<VnodeProgress> progress = new ArrayList<>();
  private final TransactionTimeout transactionTimeout;
  private @Nullable Session session;

  /** The sum of the target's end offsets in the last commit. */
  private long recordedOffsetSum;

  /** Runs while a transaction is open. */
  private final Stopwatch transactionAge = Stopwatch.createUnstarted();

  private record Session(
      SinkTopics topics,
      Uuid targetId,
      Uuid progressTopicId,
      TransactionTimeout.TimedProducer timedProducer,
      ProgressTopic progressTopic,
      TargetPositions positions,
      RecordWriter writer) {}

  KafkaSinkConnection(
      KafkaSinkOptions options, SinkClaim claim, TransactionTimeout transactionTimeout) {
    this.options = options;
    this.claim = claim;
    this.transactionTimeout = transactionTimeout;
    transactionalId = TransactionalId.createId(options.transactionalIdPrefix(), claim);
    clients = new SinkClients(options);
  }

  @Override
  public void setClaimListener(Consumer<String> listener) {
    clients.setStepListener(listener);
  }

  @Override
  public void setWaitListener(Consumer<String> listener) {
    clients.setWaitListener(listener);
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    session = clients.computeResult(() -> openSession(initial));
    if (progress.stream().noneMatch(VnodeProgress::isMissing)) {
      clients.reportStep("committing its progress");
      clients.runCall(this::commitTransaction);
    }
    clients.setStepListener(_ -> {});
    return List.copyOf(progress);
  }

  /** The steps that fail in most outages come first, so that they leave no claim record. */
  private Session openSession(List<VnodeProgress> initial)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    clients.reportStep("describing topic " + options.topic());
    SinkTopics topics = new SinkTopics(options, clients.createAdmin());
    topics.checkTopics();
    TopicDescription target = topics.describeTarget();
    clients.reportStep("opening progress topic " + options.progressTopic());
    Uuid progressTopicId = topics.openProgressTopic();
    clients.reportStep("asking the leader of each partition of topic " + options.topic());
    TargetPositions positions = new TargetPositions(topics, clients);
    clients.reportStep("registering its schemas at schema_registry.url");
    RecordWriter.Encoders encoders = RecordWriter.Encoders.createEncoders(options);

    TransactionTimeout.TimedProducer timed =
        transactionTimeout.startProducer(
            clients,
            transactionalId,
            target.partitions().size(),
            claim
                .ownershipContext()
                .filter(context -> context.sink().getRowsPerSecond() > 0)
                .isPresent());
    ClaimRecord record =
        new ClaimRecord(
            claim.sinkId(), claim.generation().value(), claim.vnodes(), transactionalId);
    ProgressTopic progressTopic =
        new ProgressTopic(options, clients, record, timed.producer(), target.topicId());
    List<SinkId> predecessorIds =
        claim.predecessors().stream().map(PredecessorSink::sinkId).toList();
    ProgressRecords stored =
        progressTopic.claimVnodes(
            topics, predecessorIds, target.partitions().size(), listAppendSinkIds());
    positions.addStoredPositions(
        Stream.concat(Stream.of(claim.sinkId()), predecessorIds.stream().filter(claim::hasReplaced))
            .flatMap(sinkId -> stored.streamPositions(target.topicId(), sinkId))
            .toList());
    new LostCommitCheck(topics, clients, record, positions.getCheckedEnds())
        .checkCommits(stored, target.topicId());
    int partitionCount =
        progressTopic.fixPartitionCount(stored, target.partitions().size(), listAppendSinkIds());
    Map<Integer, VnodeProgress> storedProgress =
        stored.getProgress(target.topicId(), claim.sinkId());
    initial.forEach(entry -> progress.add(storedProgress.getOrDefault(entry.vnode(), entry)));
    return new Session(
        topics,
        target.topicId(),
        progressTopicId,
        timed,
        progressTopic,
        positions,
        new RecordWriter(
            options.topic(),
            encoders,
            timed.producer(),
            partitionCount,
            clients::reportQuotaDelay));
  }

  /** Returns none in mode upsert. A sink that this one continues has placed the same keys. */
  private List<SinkId> listAppendSinkIds() {
    if (options.mode() != KafkaSinkOptions.Mode.APPEND) {
      return List.of();
    }
    List<SinkId> sinkIds = new ArrayList<>(List.of(claim.sinkId()));
    claim.predecessors().stream()
        .limit(1)
        .filter(sink -> sink.options().getEnum("mode", options.mode()) == options.mode())
        .forEach(sink -> sinkIds.add(sink.sinkId()));
    return sinkIds;
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    runInTransaction(() -> beginTransaction().writer.writeRows(rows));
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
      runInTransaction(this::commitTransaction);
      transactionTimeout.recordCommit();
    }
  }

  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    clients.runCall(
        () -> {
          checkTarget();
          Session opened = requireNonNull(session);
          if (!opened.progressTopic.hasLastProgress()
              || sumEndOffsets(opened) - recordedOffsetSum > MAX_UNRECORDED_OFFSET_COUNT) {
            commitTransaction();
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
    var _ = recordExpiry();
    try (clients) {
      if (session != null) {
        session.writer.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runInTransaction(SinkClients.ClientCall call) throws SinkException {
    try {
      clients.runCall(call);
    } catch (SinkException e) {
      if (e.getKind() == SinkException.Kind.REJECTED || !recordExpiry()) {
        throw e;
      }
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          ("a transaction has exceeded its transaction.timeout.ms of %d; it is repeated with twice"
                  + " that timeout, up to the brokers' transaction.max.timeout.ms; beyond that, raise"
                  + " their limit, the sink's rows_per_second or its quota: %s")
              .formatted(
                  requireNonNull(session).timedProducer.timeout().toMillis(), e.getMessage()),
          e);
    }
  }

  /** Returns whether the open transaction has exceeded its timeout. */
  private boolean recordExpiry() {
    if (session == null
        || transactionAge.elapsed().compareTo(session.timedProducer.timeout()) < 0) {
      return false;
    }
    transactionTimeout.recordExpiry(session.timedProducer.timeout());
    return true;
  }

  private Session beginTransaction()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Session opened = requireNonNull(session);
    if (!transactionAge.isRunning()) {
      checkTarget();
      opened.timedProducer.producer().beginTransaction();
      transactionAge.start();
    }
    return opened;
  }

  private void commitTransaction()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Session opened = beginTransaction();
    // Other claims wait while the progress record is uncommitted, so it follows the rows.
    Map<Integer, Long> endOffsets = opened.writer.flushRecords();
    opened.progressTopic.writeProgress(
        progress,
        new PositionsRecord(
            transactionalId,
            opened.positions.addTransaction(endOffsets),
            endOffsets.keySet(),
            opened.positions.getEndOffsets()));
    checkTopicIds();
    opened.progressTopic.checkClaimRecord(opened.topics);
    opened.timedProducer.producer().commitTransaction();
    transactionAge.reset();
    recordedOffsetSum = sumEndOffsets(opened);
    requireMarkers();
  }

  private static long sumEndOffsets(Session opened) {
    return opened.positions.getEndOffsets().values().stream().mapToLong(Long::longValue).sum();
  }

  private void checkTarget()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    checkTopicIds();
    if (requireNonNull(session).positions.checkCommittedRecords()) {
      // A new leader may have the last records without their marker.
      requireMarkers();
    }
  }

  private void requireMarkers()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    new ProducerFencing(requireNonNull(session).topics, clients).waitForMarkers(transactionalId);
  }

  /** A new progress topic lacks this connection's claim record, so no successor would fence it. */
  private void checkTopicIds() throws IOException, ExecutionException, InterruptedException {
    Session opened = requireNonNull(session);
    opened.topics.checkTopicId(options.topic(), opened.targetId);
    opened.topics.checkTopicId(options.progressTopic(), opened.progressTopicId);
  }
}
