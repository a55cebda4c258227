package io.epochlog.coordinator.state;

import static com.google.common.base.Preconditions.checkState;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.external.AttemptTable;
import io.epochlog.coordinator.state.external.CheckpointChains;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.AcceptedLoss;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A log's settings, writer generation, last checkpoint and sinks. */
public final class LogState {
  /**
   * A new plan skips this many epochs: that of an open barrier, and that of the rows after it. Its
   * segments are told from those of further open barriers by their generation.
   */
  private static final int RESERVED_EPOCH_COUNT = 2;

  private final LogId id;
  private final PlanState writers;
  private final LateGroups lateGroups;
  private final SplitTable splits;
  private final VnodeCounters saved;
  private final CheckpointHistory history;
  private final AttemptTable attempts;
  private final CheckpointChains chains;
  private final Map<String, SinkState> sinksById = new LinkedHashMap<>();
  private final List<AcceptedLoss> acceptedLosses;
  private JobSpec spec;
  private boolean paused;
  private boolean inputEnded;
  private boolean dropped;
  private long committedEpoch;
  private long nextEpoch;
  private long nextDueAtMillis;

  @StateMachineOnly
  public LogState(LogRecord stored) {
    id = LogId.parse(stored.getLogId());
    spec = stored.getSpec();
    writers =
        new PlanState(
            spec.getVnodeCount(), stored.getGeneration(), stored.getPlan(), /* hasWriters= */ true);
    lateGroups = new LateGroups(stored.getLateGroupsList());
    splits =
        new SplitTable(
            new VnodeRange(0, spec.getVnodeCount()),
            stored.getSplitRangeCount(),
            stored.getSplitsList());
    saved = new VnodeCounters(stored.getNextSequencesList(), stored.getStoredBytesList());
    history = new CheckpointHistory(stored);
    attempts = new AttemptTable(stored.getAttemptsList());
    chains = new CheckpointChains(stored.getChains());
    stored.getSinksList().forEach(sink -> sinksById.put(sink.getSinkId(), new SinkState(sink)));
    acceptedLosses = new ArrayList<>(stored.getAcceptedLossesList());
    paused = stored.getPaused();
    inputEnded = stored.getInputEnded();
    committedEpoch = stored.getCommittedEpoch();
    nextEpoch = stored.getNextEpoch();
    nextDueAtMillis = stored.getNextDueAtMs();
  }

  /** Omits the history, which has its own {@link CheckpointHistory#toRecord}. */
  LogRecord toRecord() {
    return LogRecord.newBuilder()
        .setLogId(id.toString())
        .setSpec(spec)
        .setPaused(paused)
        .setInputEnded(inputEnded)
        .setGeneration(writers.getGeneration().value())
        .setPlan(writers.getPlan())
        .addAllLateGroups(lateGroups.toRecords())
        .setCommittedEpoch(committedEpoch)
        .setNextEpoch(nextEpoch)
        .setNextDueAtMs(nextDueAtMillis)
        .setSplitRangeCount(splits.getRangeCount())
        .addAllSplits(splits.getSplits())
        .addAllNextSequences(saved.getSequences(getAllVnodes()))
        .addAllStoredBytes(saved.getStoredByteCounts(getAllVnodes()))
        .addAllSinks(getSinks().stream().map(SinkState::toRecord).toList())
        .addAllAttempts(attempts.toRecords())
        .setChains(chains.toRecord())
        .addAllAcceptedLosses(acceptedLosses)
        .build();
  }

  public LogId getId() {
    return id;
  }

  public JobSpec getSpec() {
    return spec;
  }

  public VnodeRange getAllVnodes() {
    return new VnodeRange(0, spec.getVnodeCount());
  }

  public PlanState getWriters() {
    return writers;
  }

  public LateGroups getLateGroups() {
    return lateGroups;
  }

  /** Returns the number of processes or attempts that write blobs of their own. */
  public int countWriters() {
    return writers.getPlan().getGroupsCount() + attempts.countOpenAttempts();
  }

  public SplitTable getSplits() {
    return splits;
  }

  /** Returns the position of the last checkpoint. */
  public VnodeCounters getSaved() {
    return saved;
  }

  public CheckpointHistory getHistory() {
    return history;
  }

  /** Returns the writers of an outside engine, of which a log with a source has none. */
  public AttemptTable getAttempts() {
    return attempts;
  }

  /** Returns the last epoch that {@code sink} must check for an open update itself. */
  public long findLastUncheckedUpdateEpoch(SinkSpec sink) {
    return chains.getOpenUpdates().findLastUncheckedEpoch(this, sink);
  }

  @StateMachineOnly
  public CheckpointChains getChains() {
    return chains;
  }

  /** Returns whether a command has removed this log from the state. */
  public boolean isDropped() {
    return dropped;
  }

  void markDropped() {
    dropped = true;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Returns whether the last checkpoint holds the source's last row. */
  public boolean hasInputEnded() {
    return inputEnded;
  }

  public Epoch getCommittedEpoch() {
    return new Epoch(committedEpoch);
  }

  /** Returns the only epoch that the current generation can commit next. */
  public Epoch getNextEpoch() {
    return new Epoch(nextEpoch);
  }

  /** Returns when the first barrier after the last checkpoint is due, or 0 if there is none. */
  public long getNextDueAtMillis() {
    return nextDueAtMillis;
  }

  /** Returns a view of the sinks, in the order in which they were added. */
  public Collection<SinkState> getSinks() {
    return Collections.unmodifiableCollection(sinksById.values());
  }

  /** Returns the sink with {@code sinkId}, if there is one. */
  public @Nullable SinkState findSink(String sinkId) {
    return sinksById.get(sinkId);
  }

  /** Returns the saved rows that {@code sink} has not committed. */
  public long getBacklogRows(SinkState sink) {
    return saved.getTotalRows() - sink.getTruncated().getTotalRows();
  }

  /** Returns the saved rows that the slowest sink has not committed. */
  public long getBacklogRows() {
    return getSinks().stream().mapToLong(this::getBacklogRows).max().orElse(0);
  }

  /** Returns the stored bytes that {@code sink} has not committed. */
  public long getBacklogBytes(SinkState sink) {
    return saved.getTotalBytes() - sink.getTruncated().getTotalBytes();
  }

  /** Returns the stored bytes that the slowest sink has not committed. */
  public long getBacklogBytes() {
    return getSinks().stream().mapToLong(this::getBacklogBytes).max().orElse(0);
  }

  /** Returns the stored bytes that every sink has released. */
  public long getReleasedBytes() {
    return getSinks().stream()
        .mapToLong(sink -> sink.getRetention().getReleasedBytes())
        .min()
        .orElse(0);
  }

  /** Returns the stored bytes that every sink has committed, and that are kept for a rewind. */
  public long getRetainedBytes() {
    return saved.getTotalBytes() - getBacklogBytes() - getReleasedBytes();
  }

  /** Returns whether the input has ended and {@code sink} is known to hold its last epoch. */
  public boolean isDelivered(SinkState sink) {
    return inputEnded
        && sink.getClaims().isVerified(getAllVnodes())
        && sink.getTruncatedEpoch(getAllVnodes()).value() == committedEpoch;
  }

  /** Returns whether {@code sink} has rows to deliver, or retained rows to confirm. */
  public boolean needsReaders(SinkState sink) {
    return sink.getRetention().getRetainedRowCount() > 0 || !isDelivered(sink);
  }

  /** Returns the last epoch that every sink has released for all of {@code range}. */
  public Epoch getReleasedEpoch(VnodeRange range) {
    return getSinks().stream()
        .map(sink -> sink.getReleasedEpoch(range))
        .min(Comparator.naturalOrder())
        .orElse(new Epoch(0));
  }

  /** Returns where the log ended at each accepted loss of checkpoints, oldest first. */
  public List<AcceptedLoss> getAcceptedLosses() {
    return List.copyOf(acceptedLosses);
  }

  /** Records the end of the rows that survive a loss, beyond which no sink or consumer may be. */
  void recordAcceptedLoss(long nextHistoryId) {
    List<Long> sequences = saved.getSequences(getAllVnodes());
    acceptedLosses.add(
        AcceptedLoss.newBuilder()
            .setNextHistoryId(nextHistoryId)
            .setLastEpoch(committedEpoch)
            .addAllNextSequences(sequences)
            .build());
    for (SinkState sink : getSinks()) {
      if (!sink.getSpec().getConsumer()) {
        sink.getClaims().limitSequences(sink.listStoredSequences(saved, getAllVnodes()));
      }
    }
  }

  void startWriterGeneration(StartGeneration command) {
    require(
        !inputEnded,
        ErrorCode.FAILED_PRECONDITION,
        "the input of job %s has ended",
        spec.getName());
    writers.startGeneration(command.getGeneration(), command.getPlan());
    lateGroups.setGroups(Map.of());
    nextEpoch += nextEpoch == 0 ? 1 : RESERVED_EPOCH_COUNT;
  }

  void recordCheckpoint(CheckpointRecord checkpoint, long nextDueAtMillis, boolean inputEnded) {
    checkState(
        checkpoint.getEpoch() > committedEpoch,
        "epoch %s is not above the committed epoch %s",
        checkpoint.getEpoch(),
        committedEpoch);
    history.addRecord(checkpoint);
    committedEpoch = checkpoint.getEpoch();
    nextEpoch = committedEpoch + 1;
    this.nextDueAtMillis = nextDueAtMillis;
    this.inputEnded = inputEnded;
    if (inputEnded) {
      writers.endGeneration();
    }
  }

  @StateMachineOnly
  public void reopenInput() {
    inputEnded = false;
    nextDueAtMillis = 0;
  }

  @StateMachineOnly
  public void setSpec(JobSpec spec) {
    this.spec = spec;
  }

  @StateMachineOnly
  public void setPaused(boolean paused) {
    this.paused = paused;
  }

  @StateMachineOnly
  public void addSink(SinkState sink) {
    sinksById.put(sink.getId().toString(), sink);
  }

  void removeSink(SinkState sink) {
    sinksById.remove(sink.getId().toString());
  }
}
