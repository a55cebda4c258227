package io.epochlog.coordinator.state.sink;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.primitives.Longs;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.SinkRecord;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.VnodeCounters;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExemptInput;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A sink's settings, reader generation, truncation points, retention and claims. */
public final class SinkState {
  private final SinkId id;
  private final PlanState readers;
  private final VnodePositions committed;
  private final Retention retention;
  private final SinkClaims claims;
  private final OptionHistory optionHistory;
  private final long[] startingSequences;
  private final long startingRowCount;
  private final List<FormerSinkMessage> replacedSinks;
  private final long[] inheritedSequences;
  private final List<SplitState> startSplits;

  private SinkSpec spec;
  private TableAdoption adoption;
  private Optional<ExemptInput> exemptInput;
  private int parallelism;
  private boolean paused;
  private long acceptedOrderEpoch;

  @StateMachineOnly
  public SinkState(SinkRecord stored) {
    TruncationPoints points = stored.getTruncation();
    id = SinkId.parse(stored.getSinkId());
    readers = new PlanState(points.getEpochsCount(), stored.getGeneration(), stored.getPlan());
    committed = new VnodePositions(points);
    retention = new Retention(stored.getRetention(), committed);
    claims = new SinkClaims(stored);
    optionHistory = new OptionHistory(stored.getFormerOptionsList());
    startingSequences = Longs.toArray(stored.getStartingSequencesList());
    startingRowCount = Arrays.stream(startingSequences).sum();
    replacedSinks = stored.getReplacedSinksList();
    startSplits = stored.getStartSplitsList();
    inheritedSequences = Longs.toArray(stored.getInheritedSequencesList());

    spec = stored.getSpec();
    adoption = stored.getAdoption();
    exemptInput = stored.hasExemptInput() ? Optional.of(stored.getExemptInput()) : Optional.empty();
    parallelism = stored.getParallelism();
    paused = stored.getPaused();
    acceptedOrderEpoch = stored.getAcceptedOrderEpoch();
  }

  @StateMachineOnly
  public SinkRecord toRecord() {
    VnodeRange allVnodes = committed.getAllVnodes();
    SinkRecord.Builder record = SinkRecord.newBuilder();
    claims.writeTo(record);
    exemptInput.ifPresent(record::setExemptInput);
    if (adoption.getSerializedSize() > 0) {
      record.setAdoption(adoption);
    }
    return record
        .setSinkId(id.toString())
        .setSpec(spec)
        .setParallelism(parallelism)
        .setPaused(paused)
        .setAcceptedOrderEpoch(acceptedOrderEpoch)
        .setGeneration(readers.getGeneration().value())
        .setPlan(readers.getPlan())
        .setTruncation(getTruncationPoints(allVnodes))
        .addAllStartingSequences(getStartingSequences(allVnodes))
        .setRetention(retention.toRecord())
        .addAllReplacedSinks(replacedSinks)
        .addAllStartSplits(startSplits)
        .addAllInheritedSequences(Longs.asList(inheritedSequences))
        .addAllFormerOptions(optionHistory.toRecords())
        .build();
  }

  /** Returns the source offsets after which the sink started, or none if they are not recorded. */
  public List<SplitState> getStartSplits() {
    return startSplits;
  }

  /** Returns the state of a sink that continues from this one's progress in the same tables. */
  @StateMachineOnly
  public SinkRecord.Builder createSuccessorRecord() {
    VnodeRange allVnodes = committed.getAllVnodes();
    SinkRecord.Builder record =
        SinkRecord.newBuilder()
            .setTruncation(getTruncationPoints(allVnodes))
            .addAllStartingSequences(getStartingSequences(allVnodes))
            .setRetention(retention.toRecord())
            .setAcceptedOrderEpoch(acceptedOrderEpoch)
            .addAllStartSplits(startSplits)
            .addAllFormerOptions(optionHistory.toRecords())
            .addAllInheritedSequences(getTruncated().getSequences(allVnodes));
    claims.writeToSuccessor(record);
    exemptInput.ifPresent(record::setExemptInput);
    return record;
  }

  /** Returns the replaced sinks of this one's successor. */
  @StateMachineOnly
  public List<FormerSinkMessage> listAsReplaced(boolean isInherited) {
    FormerSinkMessage self =
        FormerSinkMessage.newBuilder()
            .setSinkId(id.toString())
            .setConnector(spec.getConnector())
            .setReplaced(true)
            .setProgressInherited(true)
            .build();
    return Stream.concat(Stream.of(self), replacedSinks.stream())
        .map(sink -> isInherited ? sink : sink.toBuilder().clearProgressInherited().build())
        .toList();
  }

  /** Returns the sinks that this one has replaced, newest first. */
  @StateMachineOnly
  public List<FormerSinkMessage> getReplacedSinks() {
    return replacedSinks;
  }

  /** Returns whether a store at {@code sequence} has only rows that a predecessor has written. */
  boolean isInherited(int vnode, long sequence) {
    return inheritedSequences.length > 0
        && sequence
            <= (GroupSharding.isEnabled(spec)
                ? Arrays.stream(inheritedSequences).sum()
                : inheritedSequences[vnode]);
  }

  public SinkId getId() {
    return id;
  }

  public SinkSpec getSpec() {
    return spec;
  }

  public TableAdoption getAdoption() {
    return adoption;
  }

  /** Applies the statements that a command has given at feature level 0.3. */
  @StateMachineOnly
  public void applyPendingAdoption() {
    if (spec.hasPendingAdoption()) {
      addAdoption(spec.getPendingAdoption());
      spec = spec.toBuilder().clearPendingAdoption().build();
    }
  }

  /** Returns the input to which the sink's exemptions are limited, if they are. */
  public Optional<ExemptInput> findExemptInput() {
    return exemptInput;
  }

  /** Limits the sink's exemptions to the present input of {@code log}. */
  @StateMachineOnly
  public void recordExemptInput(LogState log) {
    if (log.getSpec().hasSource()) {
      exemptInput =
          Optional.of(
              ExemptInput.newBuilder()
                  .setSource(log.getSpec().getSource())
                  .setSplitCount(log.getSplits().getSplitCount())
                  .build());
    }
  }

  /** Adds the statements of {@code added}, which the sink's next claims apply. */
  @StateMachineOnly
  public void addAdoption(TableAdoption added) {
    adoption =
        TableAdoption.newBuilder()
            .setReplayPermitCount(adoption.getReplayPermitCount() + added.getReplayPermitCount())
            .setRowsMoved(adoption.getRowsMoved() || added.getRowsMoved())
            .setKeyTableChoiceCount(
                adoption.getKeyTableChoiceCount() + added.getKeyTableChoiceCount())
            .setKeyTable((added.getKeyTableChoiceCount() > 0 ? added : adoption).getKeyTable())
            .build();
    restartReaders();
  }

  /**
   * Makes every sink task claim its vnodes again before it reads a later epoch. A consumer has no
   * claims.
   */
  @StateMachineOnly
  public void restartReaders() {
    if (readers.getPlan().getGroupsCount() > 0 && !spec.getConsumer()) {
      readers.endGeneration();
    }
  }

  public PlanState getReaders() {
    return readers;
  }

  public int getParallelism() {
    return parallelism;
  }

  public boolean isPaused() {
    return paused;
  }

  public long getAcceptedOrderEpoch() {
    return acceptedOrderEpoch;
  }

  /** Raises the accepted epoch, and restarts the sink tasks with it. */
  @StateMachineOnly
  public void acceptOrder(long epoch) {
    if (epoch > acceptedOrderEpoch) {
      acceptedOrderEpoch = epoch;
      readers.endGeneration();
    }
  }

  /** Returns the position of the truncation points. */
  public VnodeCounters getTruncated() {
    return committed.getCounters();
  }

  /** Returns the sequence that the store has for {@code vnode} when it is at {@code position}. */
  long getStoredSequence(VnodeCounters position, int vnode) {
    return GroupSharding.isEnabled(spec) ? position.getTotalRows() : position.getSequence(vnode);
  }

  /** Returns the sequences that the store has for {@code range} when it is at {@code position}. */
  public List<Long> listStoredSequences(VnodeCounters position, VnodeRange range) {
    return IntStream.range(range.start(), range.end())
        .mapToObj(vnode -> getStoredSequence(position, vnode))
        .toList();
  }

  /** Returns {@code positions} with the sequences that the store has there. */
  VnodePositions convertPositions(VnodePositions positions) {
    VnodeRange all = positions.getAllVnodes();
    return GroupSharding.isEnabled(spec)
        ? new VnodePositions(GroupSharding.convertPoints(positions.copyPoints(all), all))
        : positions;
  }

  VnodePositions getCommitted() {
    return committed;
  }

  public Retention getRetention() {
    return retention;
  }

  public SinkClaims getClaims() {
    return claims;
  }

  public OptionHistory getOptionHistory() {
    return optionHistory;
  }

  /** Follows {@link OptionHistory} in {@code assignment}, which has the present spec and job. */
  public void applyFormerOptions(VnodeRange vnodes, ReaderAssignment.Builder assignment) {
    optionHistory.applyVersion(claims.getShardRange(vnodes), assignment);
  }

  /**
   * Records the present options and the schema of {@code job} if {@code next} or an added column
   * would treat the committed rows differently. It needs feature level 0.5.
   */
  @StateMachineOnly
  public void recordFormerOptions(
      JobSpec job, SinkSpec next, boolean addsColumn, long commandNumber) {
    boolean changesRows =
        (addsColumn && QueryPlans.selectsAddedColumns(spec.getConnector()))
            || !RowOptions.haveSameEffect(spec, next);
    // The progress of these is in the cluster or in the table itself, and they only append.
    if (changesRows && !spec.getConsumer() && !spec.getCoordinated()) {
      optionHistory.recordChange(spec, next, job, claims, commandNumber);
    }
  }

  /** Records the options of {@code replaced}, whose progress this sink has just inherited. */
  @StateMachineOnly
  public void inheritOptions(JobSpec job, SinkState replaced, long commandNumber) {
    if (!spec.getCoordinated() && !RowOptions.haveSameEffect(replaced.spec, spec)) {
      optionHistory.recordChange(replaced.spec, spec, job, claims, commandNumber);
    }
  }

  /** Returns the rows that this sink has committed since it was added, with accepted gaps. */
  public long getCommittedRowCount() {
    return countRows(committed);
  }

  long getStartingRowCount() {
    return startingRowCount;
  }

  /** Returns the rows that this sink has passed when it is at {@code positions}. */
  long countRows(VnodePositions positions) {
    return positions.getCounters().getTotalRows() - startingRowCount;
  }

  /** Returns the progress of a table that is at {@code points}, which cover all vnodes. */
  public TableProgressMessage computeTableProgress(long epoch, TruncationPoints points) {
    return TableProgressMessage.newBuilder()
        .setEpoch(epoch)
        .setRowCount(countRows(new VnodePositions(points)))
        .build();
  }

  /** Returns the last epoch that the sink has committed for all of {@code range}. */
  public Epoch getTruncatedEpoch(VnodeRange range) {
    return committed.getLowestEpoch(range);
  }

  /** Returns the sum of the truncation epochs of {@code range}, which rises with any of them. */
  public long sumTruncatedEpochs(VnodeRange range) {
    return IntStream.range(range.start(), range.end()).mapToLong(committed::getEpoch).sum();
  }

  /** Returns the last epoch that the sink can no longer rewind to in any vnode of {@code range}. */
  public Epoch getReleasedEpoch(VnodeRange range) {
    return retention.getReleased().getLowestEpoch(range);
  }

  /** Returns the last epoch that the sink has released for any vnode. */
  @StateMachineOnly
  public Epoch getHighestReleasedEpoch() {
    return retention.getReleased().getHighestEpoch();
  }

  /** Returns a view of the sequences at which the sink was added. */
  public List<Long> getStartingSequences(VnodeRange range) {
    return Longs.asList(startingSequences).subList(range.start(), range.end());
  }

  /** Returns the sequences that the first claim of {@code range} stores. */
  public List<Long> listInitialProgress(VnodeRange range) {
    return GroupSharding.isEnabled(spec)
        ? Collections.nCopies(range.getSize(), startingRowCount)
        : getStartingSequences(range);
  }

  /** Returns a copy of the truncation points of {@code range}. */
  public TruncationPoints getTruncationPoints(VnodeRange range) {
    return committed.copyPoints(range);
  }

  /**
   * Returns a copy of the points of {@code range} after which the log is certain to hold all rows.
   */
  public TruncationPoints getReleasedPoints(VnodeRange range) {
    return retention.getReleased().copyPoints(range);
  }

  @StateMachineOnly
  public void applyUpdate(UpdateSinkRequest update) {
    if (update.hasParallelism()) {
      parallelism = update.getParallelism();
    }
    if (update.hasPaused()) {
      paused = update.getPaused();
    }
    if (update.hasSpec() && !update.getSpec().equals(spec)) {
      spec = update.getSpec();
      readers.endGeneration();
    }
    if (update.hasRowsPerSecond()) {
      spec = spec.toBuilder().setRowsPerSecond(update.getRowsPerSecond()).build();
    }
  }

  /** A claim of an ended generation may have gone to a target that the sink no longer names. */
  @StateMachineOnly
  public void recordClaim(RecordClaim command, LogState log, FeatureLevel level) {
    VnodeRange vnodes = VnodeRanges.fromMessage(command.getVnodes());
    readers.requireOwner(command.getGeneration(), vnodes);
    ClaimReview review = new ClaimReview(log, this, vnodes, command.getClaim(), level);
    if (level.isAtLeast(FeatureLevel.V0_4) && review.restartsRetention()) {
      retention.restartRetention(command.getRetentionTimeMs());
    }
    review.applyClaim();
  }

  /**
   * The new generation fences reports from before the rewind, and readers whose generation and
   * commit count match the restored progress.
   */
  @StateMachineOnly
  public void requestRewind(RewindSinkRequest request, boolean replacesTrust) {
    if (request.getRewindNumber() > claims.getRewindCount()) {
      // A new table may have a new progress table, which the former options do not name.
      if (request.getUseCurrentOptions()
          || (request.getTrustTarget() && optionHistory.hasUnclaimedTarget(spec))) {
        optionHistory.clearVersions();
      }
      claims.requestRewind(request, replacesTrust);
      readers.endGeneration();
    }
  }

  /** Advances the points that are ahead of the stored ones, after checking all against the log. */
  @StateMachineOnly
  public void applyTruncation(Truncate command, LogState log) {

    TruncationPoints points = command.getPoints();
    int start = points.getVnodes().getStart();
    int size = points.getVnodes().getEnd() - start;
    require(
        start >= 0
            && size <= committed.getAllVnodes().end() - start
            && points.getEpochsCount() == size
            && points.getNextSequencesCount() == size
            && points.getStoredBytesCount() == size,
        ErrorCode.INVALID_ARGUMENT,
        "the truncation lists do not match %d vnodes from vnode %d",
        size,
        start);
    readers.requireOwner(command.getGeneration(), new VnodeRange(start, start + size));
    for (int i = 0; i < size; i++) {
      if (points.getEpochs(i) > committed.getEpoch(start + i)) {
        checkPoint(
            start + i,
            points.getEpochs(i),
            points.getNextSequences(i),
            points.getStoredBytes(i),
            log);
      }
    }
    boolean retainRows =
        command.getRetainRows() && !JobRetention.getDuration(log.getSpec()).isZero();
    for (int i = 0; i < size; i++) {
      if (points.getEpochs(i) > committed.getEpoch(start + i)) {
        committed.setPosition(
            start + i, points.getEpochs(i), points.getNextSequences(i), points.getStoredBytes(i));
        retention.recordCommit(start + i, retainRows);
      }
    }
    VnodeRange vnodes = new VnodeRange(start, start + size);
    if (!optionHistory.isEmpty()
        && optionHistory.recordTruncation(
            claims.getShardRange(vnodes),
            vnodes,
            convertPositions(committed),
            convertPositions(retention.getReleased()))) {
      readers.endGeneration();
    }
  }

  /** A point at the head must account for every saved row, so a missed last block is an error. */
  private void checkPoint(int vnode, long epoch, long sequence, long bytes, LogState log) {
    VnodeCounters truncated = committed.getCounters();
    long headEpoch = log.getCommittedEpoch().value();
    long headSequence = log.getSaved().getSequence(vnode);
    long headBytes = log.getSaved().getStoredBytes(vnode);
    boolean isHead = epoch == headEpoch && sequence == headSequence && bytes == headBytes;
    boolean isBeforeHead =
        epoch < headEpoch
            && sequence >= truncated.getSequence(vnode)
            && sequence <= headSequence
            && bytes >= truncated.getStoredBytes(vnode)
            && bytes <= headBytes;
    if (!isHead && !isBeforeHead) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "vnode %d: truncation at epoch %d, sequence %d, %d bytes contradicts the log, which is truncated at sequence %d and ends at epoch %d, sequence %d, %d bytes",
          vnode,
          epoch,
          sequence,
          bytes,
          truncated.getSequence(vnode),
          headEpoch,
          headSequence,
          headBytes);
    }
  }
}
