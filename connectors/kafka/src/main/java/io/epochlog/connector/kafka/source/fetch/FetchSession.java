package io.epochlog.connector.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.connector.kafka.source.topic.CleanupConfig;
import io.epochlog.connector.kafka.source.topic.GapPolicy;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicChangeException;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one {@link Fetcher}, on its thread. It ends at a failure of the whole topic.
 *
 * <p>It takes the place of Kafka's consumer, which decompresses a whole poll without a limit, and
 * hides whether a skipped offset was a transaction's or has been removed by compaction.
 */
final class FetchSession implements AutoCloseable {
  private static final long POLL_TIMEOUT_MILLIS = 1000;
  private static final long CONNECTION_POLL_TIMEOUT_MILLIS = 100;
  private static final long MEMORY_POLL_TIMEOUT_MILLIS = 5;
  private static final long CONFIG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CLUSTER_TIME_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final short LAST_VERSION_WITHOUT_TOPIC_ID = 12;
  private static final int MIN_FETCH_BYTES = 64 << 10;
  private static final int MIN_DECODE_BYTES = 192 << 10;

  /** These two bound a response without records, which must never wait for memory. */
  private static final int UNRESERVED_BYTES = 32 << 10;

  private static final int UNRESERVED_BYTES_PER_PARTITION = 128;

  private final KafkaOptions options;
  private final TopicGuard guard;
  private final Fetcher fetcher;
  private final MemoryAccount account;
  private final ConsumerConfig config;
  private final ResponsePool pool;
  private final BrokerClient client;
  private final Metadata metadata;
  private final FetchSchedule schedule;
  private final ConfirmationTracker confirmations;
  private final SilentBrokerCheck silentBrokers;

  /** A broker fills a response in request order, so the partitions served last are at the end. */
  private final SequencedMap<ChunkQueue, PartitionCursor> cursors = new LinkedHashMap<>();

  /** Responses that wait for metadata that is newer than their records. */
  private final Map<Node, FetchedRecords> uncheckedResponses = new HashMap<>();

  private final Map<Node, FetchedRecords> checkedResponses = new LinkedHashMap<>();
  private final Set<Node> searchedNodes = new HashSet<>();
  private @Nullable CleanupConfig cleanup;
  private long configDueNanos = System.nanoTime();
  private long clusterTimeDueNanos = System.nanoTime();

  private int checkedMetadataVersion = -1;
  private int partitionCount;
  private int leaderCount = 1;

  FetchSession(TopicGuard guard, Fetcher fetcher, MemoryAccount account) throws IOException {
    this.guard = guard;
    this.fetcher = fetcher;
    this.account = account;
    options = guard.options();
    config = options.client().loadConsumerConfig();
    cleanup = guard.needsCleanupConfig() ? null : CleanupConfig.parse(options, Map.of());
    pool = new ResponsePool(account);
    client = new BrokerClient(config, options.topic(), pool, fetcher.getClock());
    metadata = client.getMetadata();
    schedule =
        new FetchSchedule(
            fetcher.getMaxBufferedBytes(), fetcher.getTotalBytes(), System.nanoTime());
    confirmations = new ConfirmationTracker(guard, client);
    silentBrokers =
        new SilentBrokerCheck(client, config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG));
  }

  void fetchUntilUnused() throws IOException {
    Duration timeout =
        options.timeout().plusMillis(config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG));
    fetcher.attachSession(client::interruptPoll);
    while (updateCursors()) {
      fetcher.setNeedsSpace(true);
      checkMetadata();
      silentBrokers.checkBrokers();
      confirmations.advanceRound(cursors.keySet(), hasRecords());
      checkResponses();
      checkedResponses.values().removeIf(this::queueChunks);
      long nowNanos = System.nanoTime();
      schedule.updateRound(
          fetcher.takePrefetchCallbacks(), fetcher.getTotalBytes(), hasRecords(), nowNanos);
      groupDueCursors(nowNanos).forEach(this::sendRequest);
      schedule.checkPrefetch(cursors.values(), nowNanos);
      pool.setSizes(
          UNRESERVED_BYTES + UNRESERVED_BYTES_PER_PARTITION * partitionCount, getDecodeBytes());
      boolean waitingForMemory =
          pool.hasRequest()
              || checkedResponses.values().stream().anyMatch(FetchedRecords::isWaitingForMemory);
      boolean canReceive = !waitingForMemory && checkedResponses.isEmpty() && fetcher.hasCapacity();
      cursors
          .values()
          .forEach(cursor -> cursor.checkTimeout(canReceive || hasNoLiveLeader(cursor), timeout));
      fetcher.setNeedsSpace(!canReceive || hasDueCursor(nowNanos));
      client.pollResponses(
          Math.min(
              getDelayMillis(nowNanos),
              waitingForMemory ? MEMORY_POLL_TIMEOUT_MILLIS : POLL_TIMEOUT_MILLIS));
    }
  }

  private boolean hasRecords() {
    return cursors.values().stream().anyMatch(PartitionCursor::hadRecords);
  }

  /** Returns whether a fetch waits for a connection, a leader or space. */
  private boolean hasDueCursor(long nowNanos) {
    return cursors.values().stream()
        .anyMatch(cursor -> cursor.getDelayNanos(schedule, nowNanos) <= 0);
  }

  /** Returns the time from {@code nowNanos} until the next scheduled step. */
  private long getDelayMillis(long nowNanos) {
    long retryNanos = TimeUnit.MILLISECONDS.toNanos(CONNECTION_POLL_TIMEOUT_MILLIS);
    long delayNanos =
        Math.min(
            schedule.getPrefetchDelayNanos(nowNanos),
            uncheckedResponses.isEmpty() && !confirmations.isRoundRunning()
                ? Long.MAX_VALUE
                : retryNanos);
    for (PartitionCursor cursor : cursors.values()) {
      long cursorNanos = cursor.getDelayNanos(schedule, nowNanos);
      delayNanos = Math.min(delayNanos, cursorNanos > 0 ? cursorNanos : retryNanos);
    }
    return Math.ceilDiv(delayNanos, TimeUnit.MILLISECONDS.toNanos(1));
  }

  @Override
  public void close() {
    fetcher.detachSession();
    schedule.endPrefetch();
    try (client) {
      uncheckedResponses.values().forEach(FetchedRecords::close);
      checkedResponses.values().forEach(FetchedRecords::close);
    }
  }

  private boolean updateCursors() {
    Set<ChunkQueue> queues = fetcher.getQueues();
    cursors.keySet().retainAll(queues);
    queues.forEach(
        queue -> cursors.computeIfAbsent(queue, _ -> new PartitionCursor(options, fetcher, queue)));
    return !queues.isEmpty();
  }

  private void checkMetadata() throws TopicChangeException {
    Cluster cluster = metadata.fetch();
    if (metadata.updateVersion() != checkedMetadataVersion
        && !cluster.isBootstrapConfigured()
        && !cluster.nodes().isEmpty()) {
      guard.checkMetadata(cluster);
      checkedMetadataVersion = metadata.updateVersion();
      partitionCount = cluster.partitionsForTopic(options.topic()).size();
      leaderCount =
          (int)
              cluster.nodes().stream()
                  .filter(node -> !cluster.partitionsForNode(node.id()).isEmpty())
                  .count();
    }
  }

  private boolean hasNoLiveLeader(PartitionCursor cursor) {
    return getLeader(cursor).leader.map(client::isDisconnected).orElse(true);
  }

  private boolean queueChunks(FetchedRecords records) {
    boolean finished = records.queueChunks(fetcher);
    if (finished) {
      records.close();
    }
    return finished;
  }

  /** Returns the part of the job's share that one response and its chunks may take. */
  private long getResponseShareBytes() {
    return account.getShareBytes()
        / options.consumerCount()
        / options.topicCount()
        / Math.clamp(leaderCount, 1, cursors.size());
  }

  private long getDecodeBytes() {
    long decodeBytes = Math.min(getResponseShareBytes() / 2, fetcher.getMaxBufferedBytes());
    for (PartitionCursor cursor : cursors.values()) {
      decodeBytes =
          Math.max(
              decodeBytes, (long) FetchMemory.COPIES_PER_RECORD * cursor.getLargestRecordBytes());
    }
    return Math.max(decodeBytes, MIN_DECODE_BYTES);
  }

  private Metadata.LeaderAndEpoch getLeader(PartitionCursor cursor) {
    return metadata.currentLeader(cursor.getQueue().getPartition());
  }

  private Map<Node, List<PartitionCursor>> groupDueCursors(long nowNanos) {
    Map<Node, List<PartitionCursor>> cursorsByNode = new HashMap<>();
    for (PartitionCursor cursor : cursors.values()) {
      if (cursor.getDelayNanos(schedule, nowNanos) <= 0) {
        Metadata.LeaderAndEpoch leader = getLeader(cursor);
        cursor
            .findReplicaId()
            .filter(_ -> !cursor.needsValidation(leader.epoch))
            .flatMap(id -> metadata.fetch().nodeIfOnline(cursor.getQueue().getPartition(), id))
            .or(() -> leader.leader)
            .ifPresentOrElse(
                node -> cursorsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(cursor),
                () -> metadata.requestUpdate(/* resetEquivalentResponseBackoff= */ false));
      }
    }
    return cursorsByNode;
  }

  private void sendRequest(Node node, List<PartitionCursor> due) {
    if (client.isThrottled(node) && !client.isDisconnected(node)) {
      due.forEach(PartitionCursor::markThrottled);
      return;
    }
    if (uncheckedResponses.containsKey(node) || !client.prepareNode(node)) {
      return;
    }
    List<PartitionCursor> unvalidated =
        due.stream().filter(cursor -> cursor.needsValidation(getLeader(cursor).epoch)).toList();
    if (guard.needsCleanupConfig() && System.nanoTime() - configDueNanos >= 0) {
      configDueNanos = System.nanoTime() + CONFIG_INTERVAL_NANOS;
      client.sendRequest(node, CleanupConfig.createRequest(options.topic()), this::handleConfig);
    } else if (!unvalidated.isEmpty()) {
      requestEpochEnds(node, unvalidated);
    } else if (cleanup != null && !checkedResponses.containsKey(node) && fetcher.hasCapacity()) {
      // This ends a search under another leader, so it precedes the selection.
      due.forEach(cursor -> cursor.markValidated(getLeader(cursor).epoch));
      requestRecords(node, selectCursors(node, due), cleanup);
    }
  }

  /** A search for a marker has another isolation level, so it alternates with the other fetches. */
  private List<PartitionCursor> selectCursors(Node node, List<PartitionCursor> due) {
    List<PartitionCursor> searching =
        due.stream().filter(PartitionCursor::isSearchingMarker).toList();
    if (searching.isEmpty() || searching.size() == due.size()) {
      return due;
    }
    if (searchedNodes.remove(node)) {
      return due.stream().filter(cursor -> !cursor.isSearchingMarker()).toList();
    }
    searchedNodes.add(node);
    return searching;
  }

  private void handleConfig(ClientResponse response) throws IOException {
    if (response.responseBody() instanceof DescribeConfigsResponse body) {
      cleanup = CleanupConfig.parseResponse(options, body).orElse(cleanup);
    } else if (response.versionMismatch() != null) {
      cleanup = CleanupConfig.parse(options, Map.of());
    }
    if (cleanup != null) {
      guard.checkCleanupConfig(cleanup);
      requestClusterTime(cleanup);
    }
  }

  /** No fetch waits for the time unless the topic may have gaps now. */
  private void requestClusterTime(CleanupConfig currentCleanup) {
    if (fetcher.getClock().hasClusterTime()
        || System.nanoTime() - clusterTimeDueNanos < 0
        || !GapPolicy.needsTombstones(options, guard.requirements())
        || !(guard.takesKeyFromRecordKey()
            || options.format().hasChangeEvents()
            || !options.checksHistory())) {
      return;
    }
    clusterTimeDueNanos = System.nanoTime() + CLUSTER_TIME_RETRY_NANOS;
    if (currentCleanup.compacted()
        || currentCleanup.retentionMillis() == options.deleteRetentionMillis()) {
      fetchClusterTime();
    } else {
      Thread.startVirtualThread(this::fetchClusterTime);
    }
  }

  private void fetchClusterTime() {
    try {
      TopicAdmin.runQuery(options, TopicAdmin::fetchClusterMillis)
          .ifPresent(fetcher.getClock()::setClusterMillis);
    } catch (IOException _) {
      // The fetches report a broken connection, and a gap reports the missing time.
    }
  }

  private void requestEpochEnds(Node node, List<PartitionCursor> due) {
    OffsetForLeaderTopic topic = new OffsetForLeaderTopic().setTopic(options.topic());
    Map<PartitionCursor, Optional<Integer>> leaderEpochs = new HashMap<>();
    for (PartitionCursor cursor : due) {
      Optional<Integer> leaderEpoch = getLeader(cursor).epoch;
      leaderEpochs.put(cursor, leaderEpoch);
      cursor.markRequested(/* longPoll= */ false);
      topic
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(cursor.getPartition())
                  .setLeaderEpoch(cursor.getPosition().leaderEpoch())
                  .setCurrentLeaderEpoch(leaderEpoch.orElseThrow()));
    }
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(topic);
    client.sendRequest(
        node,
        OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
        response -> handleEpochEnds(response, leaderEpochs));
  }

  private void handleEpochEnds(
      ClientResponse response, Map<PartitionCursor, Optional<Integer>> leaderEpochs) {
    Map<Integer, EpochEndOffset> ends = new HashMap<>();
    if (response.responseBody() instanceof OffsetsForLeaderEpochResponse body) {
      body.data()
          .topics()
          .forEach(topic -> topic.partitions().forEach(end -> ends.put(end.partition(), end)));
    }
    leaderEpochs.forEach(
        (cursor, leaderEpoch) -> {
          EpochEndOffset end = ends.get(cursor.getPartition());
          if (response.versionMismatch() != null) {
            cursor.markValidated(leaderEpoch);
          } else if (end == null) {
            handleError(cursor, Errors.NETWORK_EXCEPTION);
          } else if (end.errorCode() != Errors.NONE.code()) {
            handleError(cursor, Errors.forCode(end.errorCode()));
          } else {
            cursor.checkTruncation(end, leaderEpoch);
          }
        });
  }

  private void requestRecords(Node node, List<PartitionCursor> due, CleanupConfig currentCleanup) {
    Uuid topicId = metadata.fetch().topicId(options.topic());
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    for (PartitionCursor cursor : due) {
      Optional<Integer> leaderEpoch = getLeader(cursor).epoch;
      cursor.markRequested(schedule.usesLongPolls());
      partitions.put(
          cursor.getQueue().getPartition(),
          new FetchRequest.PartitionData(
              topicId,
              cursor.getRequestOffset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG),
              leaderEpoch));
    }
    long shareBytes = Math.max(MIN_FETCH_BYTES, getResponseShareBytes() / 4);
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
                topicId.equals(Uuid.ZERO_UUID)
                    ? LAST_VERSION_WITHOUT_TOPIC_ID
                    : ApiKeys.FETCH.latestVersion(),
                schedule.usesLongPolls()
                    ? config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG)
                    : 0,
                config.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG),
                partitions)
            // Another producer's open transaction may precede the marker. A search decodes no
            // record.
            .isolationLevel(
                due.getFirst().isSearchingMarker()
                    ? IsolationLevel.READ_UNCOMMITTED
                    : fetcher.getIsolationLevel())
            .rackId(config.getString(ConsumerConfig.CLIENT_RACK_CONFIG))
            .setMaxBytes(
                (int) Math.min(shareBytes, config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG)));
    TombstoneHorizon horizon =
        GapPolicy.needsTombstones(options, guard.requirements())
            ? fetcher.getClock().startHorizon(currentCleanup.retentionMillis())
            : null;
    silentBrokers.recordRequest(node);
    client.sendRequest(node, request, response -> handleRecords(node, due, horizon, response));
  }

  private void handleRecords(
      Node node,
      List<PartitionCursor> requested,
      @Nullable TombstoneHorizon horizon,
      ClientResponse response)
      throws IOException {
    silentBrokers.recordResponse(node);
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    Map<Integer, PartitionData> answers = new HashMap<>();
    if (response.responseBody() instanceof FetchResponse body) {
      body.data()
          .responses()
          .forEach(
              topic ->
                  topic
                      .partitions()
                      .forEach(answer -> answers.put(answer.partitionIndex(), answer)));
    }
    SequencedMap<PartitionCursor, PartitionData> fetched = new LinkedHashMap<>();
    for (PartitionCursor cursor : requested) {
      PartitionData answer = answers.get(cursor.getPartition());
      if (answer == null
          && response.hasResponse()
          && response.responseBody().throttleTimeMs() > 0) {
        // Above a quota, the broker answers without partitions.
        cursor.markThrottled();
      } else if (answer == null) {
        handleError(cursor, Errors.NETWORK_EXCEPTION);
      } else if (answer.errorCode() == Errors.NONE.code()
          && FetchResponse.recordsSize(answer) > 0) {
        fetched.put(cursor, answer);
        cursor.getQueue().setMayOmitMarkers(client.mayOmitMarkers(node));
        confirmations.addWatermark(node, cursor.getQueue(), answer.highWatermark());
        cursors.putLast(cursor.getQueue(), cursor);
      } else {
        handleEmptyAnswer(node, cursor, answer, horizon);
      }
    }
    if (!fetched.isEmpty()) {
      boolean hasClusterTime = fetcher.getClock().hasClusterTime();
      GapPolicy gaps =
          new GapPolicy(
              options,
              guard.requirements(),
              guard.takesKeyFromRecordKey(),
              requireNonNull(cleanup).retentionMillis(),
              fetcher.getClock().getLatestMillis(),
              hasClusterTime);
      boolean lacksTopicId = response.requestHeader().apiVersion() <= LAST_VERSION_WITHOUT_TOPIC_ID;
      boolean hasNewQueue = fetched.keySet().stream().anyMatch(PartitionCursor::isNew);
      boolean isHeld = confirmations.holdResponse(lacksTopicId || hasNewQueue, System.nanoTime());
      (isHeld || lacksTopicId ? uncheckedResponses : checkedResponses)
          .put(node, new FetchedRecords(fetched, client.takeMemory(response), gaps, horizon));
    }
  }

  private void handleEmptyAnswer(
      Node node, PartitionCursor cursor, PartitionData answer, @Nullable TombstoneHorizon horizon)
      throws IOException {
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE && getLeader(cursor).leader.equals(Optional.of(node))) {
      cursor.handleMissingOffset();
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      cursor.scheduleRetry();
    } else if (error != Errors.NONE) {
      handleError(cursor, error);
    } else if (!FetchResponse.isPreferredReplica(answer)) {
      cursor.markEmpty();
      cursor.finishFetch(horizon, answer.lastStableOffset());
      if (cursor.getQueue().needsConfirmation()) {
        confirmations.addWatermark(node, cursor.getQueue(), answer.highWatermark());
      }
    } else if (metadata
        .fetch()
        .nodeIfOnline(cursor.getQueue().getPartition(), answer.preferredReadReplica())
        .isPresent()) {
      cursor.redirectFetches(answer.preferredReadReplica());
    } else {
      handleError(cursor, Errors.REPLICA_NOT_AVAILABLE);
    }
  }

  private void handleError(PartitionCursor cursor, Errors error) {
    if (!(error.exception() instanceof RetriableException) || error == Errors.CORRUPT_MESSAGE) {
      throw error.exception();
    }
    metadata.requestUpdate(/* resetEquivalentResponseBackoff= */ false);
    cursor.scheduleRetry();
  }

  private void checkResponses() throws IOException {
    for (Node node : List.copyOf(uncheckedResponses.keySet())) {
      FetchedRecords records = requireNonNull(uncheckedResponses.get(node));
      if (client.isDisconnected(node) || records.isExpired(options.timeout())) {
        uncheckedResponses.remove(node);
        records.close();
        confirmations.checkTimeouts(node);
      } else if (confirmations.canRelease(node, records.getReceivedNanos())) {
        uncheckedResponses.remove(node);
        checkedResponses.put(node, records);
      }
    }
  }
}
