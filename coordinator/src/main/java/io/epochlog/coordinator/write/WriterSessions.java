package io.epochlog.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.VnodeOffsets;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.DemandShares;
import io.epochlog.coordinator.term.RateShares;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.WriterPositionTracker;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writers of one generation: their assignments, their sessions and their unfinished splits. */
final class WriterSessions {
  /** One worker's writer. */
  record Writer(
      WriterAssignment assignment, WriterSession session, WriterPositionTracker position) {}

  private final Term term;
  private final Map<String, Writer> writersByNodeId = new LinkedHashMap<>();
  private final LogState log;
  private final RateShares<WriterSession> sourceShares;
  private int unfinishedSplitCount;

  /**
   * Fixes the assignments at the log's last checkpoint, where the generation starts or is adopted.
   */
  WriterSessions(Term term, LogState log, PhaseId startPhase, boolean adopted) {
    this.term = term;
    this.log = log;
    sourceShares =
        new RateShares<>(term, this::listReadingSessions, WriterSessions::describeDemand);
    Plan plan = log.getWriters().getPlan();
    NavigableMap<Integer, WriterAssignment.Builder> assignmentsByStart = new TreeMap<>();
    for (ActorGroup group : plan.getGroupsList()) {
      VnodeRange vnodes = PhasePlan.getGroupRange(group);
      assignmentsByStart.put(
          vnodes.start(),
          WriterAssignment.newBuilder()
              .setStartPhase(startPhase)
              .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
              .setJob(log.getSpec())
              .addAllSinks(log.getSinks().stream().map(SinkState::getSpec).toList())
              .setVnodes(VnodeRanges.toMessage(vnodes))
              .addAllActors(group.getActorsList())
              .setStartStoredBytes(
                  IntStream.range(vnodes.start(), vnodes.end())
                      .mapToLong(log.getSaved()::getStoredBytes)
                      .sum())
              .addAllNextSequences(log.getSaved().getSequences(vnodes)));
    }
    for (SplitState split : log.getSplits().getSplits()) {
      requireNonNull(assignmentsByStart.floorEntry(split.getVnodes().getStart()))
          .getValue()
          .addSplits(VnodeOffsets.addOffset(log, split));
      unfinishedSplitCount++;
    }
    for (WriterAssignment.Builder assignment : assignmentsByStart.values()) {

      WorkerIdentity worker = plan.getGroups(writersByNodeId.size()).getWorker();
      WriterId id =
          WriterId.newBuilder()
              .setLogId(startPhase.getLogId())
              .setGeneration(startPhase.getGeneration())
              .setWorker(worker)
              .build();
      WriterSession session =
          new WriterSession(id, assignment.getSplitsCount(), term.getActiveNanos());
      WriterAssignment built = assignment.build();
      WriterPositionTracker position = new WriterPositionTracker(built);
      if (adopted) {
        session.getCredit().markAdopted(built.getStartStoredBytes());
        built =
            assignment
                .setAdopted(true)
                .clearSplits()
                .clearNextSequences()
                .clearStartStoredBytes()
                .build();
      }
      writersByNodeId.put(worker.getNodeId(), new Writer(built, session, position));
    }
  }

  @Nullable Writer findWriter(WorkerIdentity worker) {
    Writer writer = writersByNodeId.get(worker.getNodeId());
    return writer != null && writer.session().getId().getWorker().equals(worker) ? writer : null;
  }

  List<WriterSession> listSessions() {
    return writersByNodeId.values().stream().map(Writer::session).toList();
  }

  int getWriterCount() {
    return writersByNodeId.size();
  }

  /**
   * Records that the last poll of a writer has changed from {@code previous} to {@code current}.
   */
  void countSplits(PollWriterRequest previous, PollWriterRequest current) {
    unfinishedSplitCount += current.getUnfinishedSplitCount() - previous.getUnfinishedSplitCount();
  }

  /** Returns the fraction of the source's rate limit that the writer is being sent. */
  double getSourceShare(WriterSession session) {
    long rowsPerSecond = log.getSpec().getSource().getRowsPerSecond();
    return rowsPerSecond > 0 && session.getLastPoll().getUnfinishedSplitCount() > 0
        ? sourceShares.grantFraction(session, (double) rowsPerSecond)
        : 1.0 / Math.max(1, unfinishedSplitCount);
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

  boolean haveSplitsEnded() {
    return unfinishedSplitCount == 0;
  }

  /** Returns the worker of a writer that has stopped polling. */
  Optional<String> findSilentWriter() {
    for (Writer writer : writersByNodeId.values()) {
      if (term.hasElapsed(
          writer.session().getLastPollActiveNanos(), term.getOptions().sessionTimeout())) {
        return Optional.of(writer.session().getId().getWorker().getNodeId());
      }
    }
    return Optional.empty();
  }
}
