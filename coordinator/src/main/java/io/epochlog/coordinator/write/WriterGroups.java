package io.epochlog.coordinator.write;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.VnodeOffsets;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.DemandShares;
import io.epochlog.coordinator.term.RateShares;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one log's plan, as this leader runs them. A fenced group stays here until a
 * replicated command has replaced it.
 */
final class WriterGroups {
  private final Term term;
  private final LogState log;
  private final RateShares<WriterSession> sourceShares;
  private final NavigableMap<Integer, WriterGroup> groupsByVnode = new TreeMap<>();
  private ImmutableListMultimap<String, WriterGroup> groupsByNodeId = ImmutableListMultimap.of();
  private long generation;
  private int fencedCount;
  private int unfinishedSplitCount;
  private boolean running;
  private boolean adopted;

  WriterGroups(Term term, LogState log) {
    this.term = term;
    this.log = log;
    sourceShares = new RateShares<>(term, this::listReadingSessions, WriterGroups::describeDemand);
  }

  /**
   * Continues the groups of an earlier leader. Only a checkpoint proves that a group has started,
   * so those above {@code checkpointGeneration} are fenced. So are the late ones, because a writer
   * keeps only the reports of open barriers.
   */
  void adoptGroups(long checkpointGeneration) {
    followPlan(PhaseKind.RECOVERY, /* isAdoption= */ true);
    adopted = true;
    running = true;
    fenceGroups(
        listGroups().stream()
            .filter(
                group ->
                    group.getGeneration() > checkpointGeneration
                        || log.getLateGroups().isLate(group.getVnodes().start()))
            .toList());
  }

  /** Replaces the fenced groups with those of the log's plan, and returns the new ones. */
  List<WriterGroup> startGroups(PhaseKind kind) {
    return followPlan(kind, /* isAdoption= */ false);
  }

  private List<WriterGroup> followPlan(PhaseKind kind, boolean isAdoption) {
    groupsByVnode.values().removeIf(WriterGroup::isFenced);
    fencedCount = 0;
    generation = log.getWriters().getGeneration().value();
    NavigableMap<Integer, List<SplitState>> splitsByVnode = new TreeMap<>();
    for (SplitState split : log.getSplits().getSplits()) {
      splitsByVnode
          .computeIfAbsent(split.getVnodes().getStart(), _ -> new ArrayList<>())
          .add(split);
    }
    List<WriterGroup> added = new ArrayList<>();
    for (ActorGroup planned : log.getWriters().getPlan().getGroupsList()) {
      VnodeRange vnodes = PhasePlan.getGroupRange(planned);
      if (!groupsByVnode.containsKey(vnodes.start())) {
        WriterAssignment assignment =
            createAssignment(
                planned,
                kind,
                Iterables.concat(splitsByVnode.subMap(vnodes.start(), vnodes.end()).values()));
        added.add(
            new WriterGroup(planned.getWorker(), assignment, isAdoption, term.getActiveNanos()));
        groupsByVnode.put(vnodes.start(), added.getLast());
      }
    }
    groupsByNodeId = Multimaps.index(groupsByVnode.values(), WriterGroup::getNodeId);
    unfinishedSplitCount =
        listGroups().stream()
            .mapToInt(group -> group.getSession().getLastPoll().getUnfinishedSplitCount())
            .sum();
    return added;
  }

  private WriterAssignment createAssignment(
      ActorGroup planned, PhaseKind kind, Iterable<SplitState> splits) {
    VnodeRange vnodes = PhasePlan.getGroupRange(planned);
    return WriterAssignment.newBuilder()
        .setStartPhase(
            PhaseId.newBuilder()
                .setLogId(log.getId().toString())
                .setKind(kind)
                .setGeneration(log.getWriters().getGroupGeneration(planned))
                .setEpoch(log.getNextEpoch().value()))
        .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
        .setJob(log.getSpec())
        .addAllSinks(log.getSinks().stream().map(SinkState::getSpec).toList())
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .addAllActors(planned.getActorsList())
        .setStartStoredBytes(
            IntStream.range(vnodes.start(), vnodes.end())
                .mapToLong(log.getSaved()::getStoredBytes)
                .sum())
        .addAllNextSequences(log.getSaved().getSequences(vnodes))
        .addAllSplits(
            Streams.stream(splits)
                .sorted(Comparator.comparingInt(SplitState::getSplitIndex))
                .map(split -> VnodeOffsets.addOffset(log, split))
                .toList())
        .build();
  }

  void fenceGroups(Collection<WriterGroup> groups) {
    for (WriterGroup group : groups) {
      fencedCount += group.isFenced() ? 0 : 1;
      group.markFenced();
    }
    running &= hasLiveGroup();
    adopted &= hasLiveGroup();
  }

  /** Returns a view of the groups in vnode order, the fenced ones included. */
  Collection<WriterGroup> listGroups() {
    return Collections.unmodifiableCollection(groupsByVnode.values());
  }

  /** Returns the groups on the worker {@code nodeId}, the fenced ones included. */
  List<WriterGroup> listGroups(String nodeId) {
    return groupsByNodeId.get(nodeId);
  }

  Set<String> listNodeIds() {
    return groupsByNodeId.keySet();
  }

  /** Returns the groups that have any of {@code vnodes}. */
  Collection<WriterGroup> listOverlappingGroups(VnodeRange vnodes) {
    Integer firstVnode = groupsByVnode.floorKey(vnodes.start());
    return firstVnode == null ? List.of() : groupsByVnode.subMap(firstVnode, vnodes.end()).values();
  }

  /** Returns the group that has {@code vnode}, unless it is fenced. */
  @Nullable WriterGroup findOwner(int vnode) {
    Map.Entry<Integer, WriterGroup> entry = groupsByVnode.floorEntry(vnode);
    return entry == null || entry.getValue().isFenced() ? null : entry.getValue();
  }

  /** Returns the group of {@code groupGeneration} on {@code worker}, unless it is fenced. */
  @Nullable WriterGroup findGroup(WorkerIdentity worker, long groupGeneration) {
    for (WriterGroup group : listGroups(worker.getNodeId())) {
      if (group.getGeneration() == groupGeneration
          && group.getWorker().equals(worker)
          && !group.isFenced()) {
        return group;
      }
    }
    return null;
  }

  int countGroups() {
    return groupsByVnode.size();
  }

  boolean hasLiveGroup() {
    return fencedCount < groupsByVnode.size();
  }

  /** Returns whether some vnodes have no group that may write. */
  boolean needsReplacement() {
    return fencedCount > 0 || groupsByVnode.isEmpty();
  }

  /** Returns the log's generation at the last change of these groups. */
  long getPlanGeneration() {
    return generation;
  }

  /** Returns whether the log's plan is still the one that these groups were made from. */
  boolean isPlanCurrent() {
    return generation == log.getWriters().getGeneration().value();
  }

  /**
   * Returns whether all groups had started at some time since all were last replaced. Barriers then
   * go on while single groups start.
   */
  boolean isRunning() {
    running = running || (!needsReplacement() && haveAllStarted());
    return running;
  }

  boolean haveAllStarted() {
    return groupsByVnode.values().stream().allMatch(WriterGroup::hasStarted);
  }

  /** Returns whether some groups may have started under an earlier leader. */
  boolean isAdopted() {
    return adopted;
  }

  /**
   * Records that the last poll of a writer has changed from {@code previous} to {@code current}.
   */
  void countSplits(PollWriterRequest previous, PollWriterRequest current) {
    unfinishedSplitCount += current.getUnfinishedSplitCount() - previous.getUnfinishedSplitCount();
  }

  boolean haveSplitsEnded() {
    return unfinishedSplitCount == 0;
  }

  /** Returns the fraction of the source's rate limit that the writer is being sent. */
  double getSourceShare(WriterSession session) {
    long rowsPerSecond = log.getSpec().getSource().getRowsPerSecond();
    return rowsPerSecond > 0 && session.getLastPoll().getUnfinishedSplitCount() > 0
        ? sourceShares.grantFraction(session, (double) rowsPerSecond)
        : 1.0 / Math.max(1, unfinishedSplitCount);
  }

  List<WriterSession> listSessions() {
    return groupsByVnode.values().stream().map(WriterGroup::getSession).toList();
  }

  private List<WriterSession> listReadingSessions() {
    return listSessions().stream()
        .filter(session -> session.getLastPoll().getUnfinishedSplitCount() > 0)
        .toList();
  }

  private static DemandShares.Holder describeDemand(WriterSession session) {
    PollWriterRequest poll = session.getLastPoll();
    return new DemandShares.Holder(
        poll.getUnfinishedSplitCount(),
        poll.hasDemandedRowsPerSecond()
            ? OptionalDouble.of(poll.getDemandedRowsPerSecond())
            : OptionalDouble.empty());
  }
}
