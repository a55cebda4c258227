package io.epochlog.worker.sink;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.isolation.DeadLetterCounter;
import io.epochlog.client.memory.ConnectionMemory;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sink task's sink, and what its earlier connections have shown. Confined to the reader loop
 * unless noted.
 */
final class TaskSink {
  private final SinkTask sinkTask;
  private final Supplier<Sink> sinkCreator;
  private final ConnectorRegistry connectors;
  private final NodeRuntime runtime;
  private final ConnectorThreads threads;
  private final SinkTimeouts timeouts;
  private final ConnectionUsage usage;
  private final DeadLetterCounter deadLetters;
  private final TaskExpiry expiry;
  private volatile @Nullable Sink sink;
  private volatile Optional<CombiningRule> combiningRule = Optional.empty();
  private volatile boolean hasLockConflicts;
  private volatile boolean requiresKeyOrder;
  private volatile boolean acceptsKeysInAnyOrder;
  private volatile boolean commitsVnodesTogether;
  private volatile boolean claimRecorded;
  private volatile boolean hasAcceptedClaim;
  private volatile boolean areCommitsSettled;
  private volatile StoreIdentityMessage recordedStore;
  private long minLeaseBytes;

  /** {@code sinkCreator} is called on a connection's executor until it succeeds. */
  TaskSink(
      SinkTask sinkTask,
      Supplier<Sink> sinkCreator,
      ConnectorRegistry connectors,
      NodeRuntime runtime,
      ConnectorThreads threads) {
    this.sinkTask = sinkTask;
    this.sinkCreator = sinkCreator;
    this.connectors = connectors;
    this.runtime = runtime;
    this.threads = threads;
    timeouts =
        new SinkTimeouts(sinkTask.getOptions(), sinkTask.assignment().getSink().getShardCount());
    usage = new ConnectionUsage(sinkTask.getLoop().getNanoTime());
    deadLetters = new DeadLetterCounter(sinkTask.getLoop()::getNanoTime);
    sinkTask.query().setSkipListener(deadLetters);
    expiry = new TaskExpiry(sinkTask.getLoop()::getNanoTime);
    recordedStore = sinkTask.assignment().getStore();
  }

  long getMinSequenceSum() {
    return sinkTask.log().getMinSequenceSum();
  }

  /** Thread-safe. */
  DeadLetterCounter getDeadLetters() {
    return deadLetters;
  }

  TaskExpiry getExpiry() {
    return expiry;
  }

  ConnectionUsage getUsage() {
    return usage;
  }

  SinkTimeouts getTimeouts() {
    return timeouts;
  }

  ConnectorThreads.WatchedExecutor createExecutor(String name) {
    return threads.watchExecutor(sinkTask.getSinkId(), runtime.createBackgroundExecutor(name, 1));
  }

  /** Returns why the sink must not be called now, if it must not. */
  Optional<String> findRefusal() {
    return threads.findRefusal(sinkTask.getSinkId());
  }

  /**
   * Returns the memory without which the sink task cannot connect, or 0 until the sink is created.
   */
  long getMinLeaseBytes() {
    return minLeaseBytes;
  }

  boolean isCreated() {
    return sink != null;
  }

  /** Returns the sink's rule, once the sink is created and unless its table needs every row. */
  Optional<CombiningRule> findCombiningRule() {
    return combiningRule;
  }

  /**
   * Returns what the last claim or check has found. See {@link SinkConnection#hasLockConflicts}.
   */
  boolean hasLockConflicts() {
    return hasLockConflicts;
  }

  /** Is valid once the sink is created. */
  boolean requiresKeyOrder() {
    return requiresKeyOrder;
  }

  boolean acceptsKeysInAnyOrder() {
    return acceptsKeysInAnyOrder;
  }

  boolean commitsVnodesTogether() {
    return commitsVnodesTogether;
  }

  void recordDemand(MemoryDemand demand) {
    minLeaseBytes = ConnectionMemory.computeMinLeaseBytes(demand);
  }

  void recordVerdict(ClaimVerdict verdict) {
    if (verdict.hasAccepted()) {
      claimRecorded = true;
      hasAcceptedClaim = true;
    }
    if (verdict.hasRecordedStore()) {
      recordedStore = verdict.getRecordedStore();
    }
  }

  /** Called on a connection's executor. It takes no lock, which an abandoned call would keep. */
  Sink getSink() {
    Sink current = sink;
    if (current == null) {
      current = sinkCreator.get();
      acceptsKeysInAnyOrder = current.acceptsKeysInAnyOrder();
      commitsVnodesTogether = current.commitsVnodesTogether();
      combiningRule = Objects.requireNonNull(current.getCombiningRule());
      requiresKeyOrder = current.getInputRequirements().contains(InputRequirement.KEY_ORDER);
      sink = current;
    }
    return current;
  }

  /** Called on the executor. */
  SinkConnection createConnection() {
    Generation generation = new Generation(sinkTask.id().getGeneration());
    JobSpec job = sinkTask.assignment().getJob();
    return KeyOrderConnector.createConnection(
        getSink(),
        sinkTask,
        new SinkClaim(
            LogId.parse(sinkTask.id().getLogId()),
            SinkId.parse(sinkTask.getSinkId()),
            generation,
            sinkTask.assignment().getShardIndex(),
            sinkTask.vnodes(),
            listPredecessors(),
            QueryPlans.countAddedColumns(job, sinkTask.assignment().getSink().getConnector()),
            sinkTask.assignment().getRewound(),
            createOwnershipContext()));
  }

  private Optional<OwnershipContext> createOwnershipContext() {
    ReaderAssignment assignment = sinkTask.assignment();
    return Optional.of(
        new OwnershipContext(
            assignment.getJob(),
            assignment.getSink(),
            assignment.getSplitCount(),
            assignment.getAdoption(),
            new SharingRules(connectors),
            new CatalogClient(sinkTask.context(), assignment),
            assignment.hasCurrentConnector()
                && !new ConnectorOptions(assignment.getCurrentConnector())
                    .getList("table")
                    .equals(
                        new ConnectorOptions(assignment.getSink().getConnector())
                            .getList("table"))));
  }

  /** Called on the executor. */
  void commitRows(SinkConnection connection, List<ProgressUpdate> updates) throws SinkException {
    boolean wereSettled = areCommitsSettled;
    areCommitsSettled = false;
    connection.commitRows(updates);
    areCommitsSettled = wereSettled;
  }

  /** Returns whether a claim has fenced all earlier commits, and each later one was answered. */
  boolean areCommitsSettled() {
    return areCommitsSettled;
  }

  /** Called on the executor. */
  void prepareForRestore() throws SinkException {
    getSink().prepareForRestore(sinkTask.assignment().getShardIndex());
  }

  private static ReplacementKind findReplacementKind(FormerSinkMessage former) {
    if (former.getReplaced()) {
      return former.getProgressInherited() ? ReplacementKind.INHERITED : ReplacementKind.REPLACED;
    }
    if (former.getOtherSchema()) {
      return ReplacementKind.OTHER_SCHEMA;
    }
    return former.getOtherJob() ? ReplacementKind.OTHER_JOB : ReplacementKind.REMOVED;
  }

  private List<PredecessorSink> listPredecessors() {
    String type = sinkTask.assignment().getSink().getConnector().getType();
    return sinkTask.assignment().getFormerSinksList().stream()
        .filter(former -> former.getConnector().getType().equalsIgnoreCase(type))
        .map(
            former ->
                new PredecessorSink(
                    SinkId.parse(former.getSinkId()),
                    new ConnectorOptions(former.getConnector()),
                    findReplacementKind(former),
                    former.getTableIdsList()))
        .toList();
  }

  /** Claims the sink task's vnodes through an unopened connection. Called on the executor. */
  StoreState claimVnodes(SinkConnection connection) throws SinkException {
    connection.setExpiryContext(expiry);
    StoreIdentityMessage store = recordedStore;
    connection.setRecordedStore(
        new StoreIdentity(
            store.getSystemId(),
            store.getTimeline(),
            store.getTableName(),
            store.getTableId(),
            store.getProgressId(),
            store.getTimelineId()));
    if (sinkTask.assignment().getRewindPending() && !hasAcceptedClaim) {
      connection.setRewindRequested();
    }
    List<VnodeProgress> initial = listInitialProgress();
    List<VnodeProgress> progress = List.copyOf(connection.claimVnodes(initial));
    if (!Lists.transform(progress, VnodeProgress::vnode)
        .equals(Lists.transform(initial, VnodeProgress::vnode))) {
      throw SinkTaskFailure.createStopped(
          "the sink's claim returned %d entries; expected one for each vnode of %s, in order"
              .formatted(progress.size(), sinkTask.vnodes()));
    }
    areCommitsSettled =
        !(connection instanceof CoordinatedConnection)
            && progress.stream().noneMatch(VnodeProgress::isMissing);
    readLimits(connection);
    if (connection.requiresEveryRow()) {
      combiningRule = Optional.empty();
    }
    return new StoreState(
        Objects.requireNonNull(connection.identifyStore()),
        progress,
        connection.readSequenceSum(),
        progress.stream().anyMatch(VnodeProgress::isMissing) && connection.hasRowsWithoutProgress(),
        connection.isFailoverSuspected(),
        connection.hasUnreachableHost());
  }

  /** Reads the connection quota and the lock conflicts. Called on the executor. */
  void readLimits(SinkConnection connection) throws SinkException {
    usage.setQuota(Objects.requireNonNull(connection.readConnectionQuota()));
    hasLockConflicts = connection.hasLockConflicts();
  }

  /**
   * Returns the progress that a sink without any stands for. It is the starting position only until
   * a vnode's claim is recorded, because the sink may hold rows of that vnode from then on.
   */
  private List<VnodeProgress> listInitialProgress() {
    BitSet claimedVnodes = BitSet.valueOf(sinkTask.assignment().getClaimedVnodes().toByteArray());
    int firstVnode = sinkTask.vnodes().start();
    return IntStream.range(0, sinkTask.vnodes().getSize())
        .mapToObj(
            index ->
                claimRecorded || claimedVnodes.get(index)
                    ? VnodeProgress.createMissing(firstVnode + index)
                    : new VnodeProgress(
                        firstVnode + index,
                        new Epoch(0),
                        sinkTask.assignment().getStartingSequences(index)))
        .toList();
  }
}
