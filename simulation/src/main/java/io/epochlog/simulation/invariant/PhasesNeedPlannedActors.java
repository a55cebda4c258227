package io.epochlog.simulation.invariant;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.ReplaceGroups;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterId;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A checkpoint is proposed, and a generation's first barrier is issued, only when exactly the
 * planned actors have reported, each in the generation of its group. A report is rejected once a
 * later generation has any of its vnodes.
 */
public final class PhasesNeedPlannedActors extends Invariant {
  private record GenerationKey(String logId, String sinkId, long generation) {
    GenerationKey(PhaseId phase) {
      this(phase.getLogId(), phase.getSinkId(), phase.getGeneration());
    }
  }

  private record PlacedActor(long generation, WorkerIdentity worker, Actor actor) {}

  private record ServerView(FakeNode server, String logId, String sinkId, int vnode) {}

  private final Map<GenerationKey, Multiset<PlacedActor>> plans = new HashMap<>();
  private final Map<GenerationKey, Set<PlacedActor>> unstartedActors = new HashMap<>();
  private final Map<ServerView, Long> announcedGenerations = new HashMap<>();

  /** Creates the invariant. */
  public PhasesNeedPlannedActors(World world) {
    super(world);
  }

  /** Checks the leader's proposal, so that a refusal by the state machine hides nothing. */
  @Override
  public void observeBeforeCommand(Command command) {
    if (!command.hasCommitCheckpoint()) {
      return;
    }
    PhaseId phase = command.getCommitCheckpoint().getPhase();
    if (command.getCommitCheckpoint().getHasLateGroups()) {
      checkLateGroups(command.getCommitCheckpoint());
      return;
    }
    Multiset<PlacedActor> reported = HashMultiset.create();
    for (ReportPhaseRequest report : command.getCommitCheckpoint().getReportsList()) {
      require(
          report.getPhase().toBuilder().setGeneration(phase.getGeneration()).build().equals(phase),
          "epoch %d counts a report of another phase",
          phase.getEpoch());
      reported.addAll(placeActors(report));
    }
    require(
        reported.equals(plans.get(new GenerationKey(phase))),
        "the %d reported actors of epoch %d are not those of its plan",
        reported.size(),
        phase.getEpoch());
  }

  /**
   * Each segment must have all actors of one planned group. Real workers send one report for it.
   */
  private void checkLateGroups(CommitCheckpoint command) {
    PhaseId phase = command.getPhase();
    require(
        world.findMaxBarrierWait().isPresent(),
        "epoch %d has late groups, but its job has no max_barrier_wait",
        phase.getEpoch());
    Multiset<PlacedActor> planned =
        plans.getOrDefault(new GenerationKey(phase), ImmutableMultiset.of());
    Multiset<PlacedActor> reported = HashMultiset.create();
    for (ReportPhaseRequest report : command.getReportsList()) {
      require(
          report.getPhase().toBuilder()
              .setGeneration(phase.getGeneration())
              .setEpoch(phase.getEpoch())
              .build()
              .equals(phase),
          "epoch %d counts a report of another log or kind of phase",
          phase.getEpoch());
      Multiset<PlacedActor> group =
          Multisets.filter(
              planned,
              placed ->
                  placed.generation() == report.getPhase().getGeneration()
                      && placed.worker().equals(report.getWorker()));
      require(
          report.getPhase().getEpoch() <= phase.getEpoch()
              && group.equals(ImmutableMultiset.copyOf(placeActors(report))),
          "the actors of segment %d in epoch %d are not those of a planned group",
          report.getPhase().getEpoch(),
          phase.getEpoch());
      reported.addAll(group);
    }
    if (!reported.containsAll(planned)) {
      world.recordCoverage(Coverage.EPOCH_OMITTED_LATE_GROUP);
    }
    if (reported.size() > reported.elementSet().size()) {
      world.recordCoverage(Coverage.EPOCH_HAD_SEVERAL_SEGMENTS_OF_A_GROUP);
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasStartGeneration()) {
      StartGeneration start = command.getStartGeneration();
      Multiset<PlacedActor> actors = HashMultiset.create();
      for (ActorGroup group : start.getPlan().getGroupsList()) {
        actors.addAll(placeActors(start.getGeneration(), group.getWorker(), group.getActorsList()));
      }
      GenerationKey key =
          new GenerationKey(start.getLogId(), start.getSinkId(), start.getGeneration());
      plans.put(key, actors);
      unstartedActors.put(key, new HashSet<>(actors));
    } else if (command.hasReplaceGroups()) {
      recordReplacement(command.getReplaceGroups());
    } else if (command.hasCommitCheckpoint()) {
      PhaseId phase = command.getCommitCheckpoint().getPhase();
      require(
          !unstartedActors.containsKey(
              new GenerationKey(phase.getLogId(), "", phase.getGeneration() + 1)),
          "epoch %d was committed by the replaced generation %d",
          phase.getEpoch(),
          phase.getGeneration());
    }
  }

  private void recordReplacement(ReplaceGroups command) {
    List<ActorGroup> groups = command.getChanges().getGroupsList();
    LongFunction<GenerationKey> createKey =
        generation -> new GenerationKey(command.getLogId(), "", generation);
    Multiset<PlacedActor> actors =
        HashMultiset.create(
            plans.getOrDefault(
                createKey.apply(groups.getFirst().getGeneration() - 1), ImmutableMultiset.of()));
    for (ActorGroup group : groups) {
      VnodeRange vnodes = PhasePlan.getGroupRange(group);
      // An idle actor has an empty range at the end of its group.
      for (PlacedActor placed : List.copyOf(actors)) {
        if (vnodes.contains(placed.actor().getVnodes().getEnd() - 1)) {
          actors.remove(placed);
          requireNonNull(unstartedActors.get(createKey.apply(placed.generation()))).remove(placed);
        }
      }
      List<PlacedActor> added =
          placeActors(group.getGeneration(), group.getWorker(), group.getActorsList());
      actors.addAll(added);
      unstartedActors.put(createKey.apply(group.getGeneration()), new HashSet<>(added));
    }
    plans.put(createKey.apply(groups.getLast().getGeneration()), actors);
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    PollAssignmentsResponse assignments = response.getPollAssignments();
    assignments
        .getWritersList()
        .forEach(
            writer -> recordAnnouncement(server, writer.getStartPhase(), writer.getActorsList()));
    assignments
        .getReadersList()
        .forEach(
            reader -> recordAnnouncement(server, reader.getStartPhase(), reader.getActorsList()));
    if (response.hasReportPhase() && response.getReportPhase().getRejectionReason().isEmpty()) {
      checkAcceptedReport(server, request.getReportPhase());
    }
    if (response.getPollWriter().getBarrierEpoch() > request.getPollWriter().getBarrierEpoch()) {
      // Deferred, because the last report releases the barrier before it is answered itself.
      world
          .getCluster()
          .schedule(Duration.ZERO, () -> checkStarted(request.getPollWriter().getWriter()));
    }
  }

  private void recordAnnouncement(FakeNode server, PhaseId phase, List<Actor> actors) {
    streamViews(server, phase, actors)
        .forEach(view -> announcedGenerations.put(view, phase.getGeneration()));
  }

  private static Stream<ServerView> streamViews(
      FakeNode server, PhaseId phase, List<Actor> actors) {
    IntStream vnodes =
        IntStream.range(
            actors.getFirst().getVnodes().getStart(), actors.getLast().getVnodes().getEnd());
    return vnodes.mapToObj(
        vnode -> new ServerView(server, phase.getLogId(), phase.getSinkId(), vnode));
  }

  private void checkAcceptedReport(FakeNode server, ReportPhaseRequest report) {
    PhaseId phase = report.getPhase();
    long announced =
        streamViews(server, phase, report.getActorsList())
            .mapToLong(view -> announcedGenerations.getOrDefault(view, 0L))
            .max()
            .orElse(0);
    require(
        phase.getGeneration() >= announced,
        "%s accepted a report of generation %d after it announced generation %d",
        server.getName(),
        phase.getGeneration(),
        announced);
    Set<PlacedActor> unstarted = unstartedActors.get(new GenerationKey(phase));
    if (unstarted != null && phase.getKind() != PhaseKind.CHECKPOINT) {
      placeActors(report).forEach(unstarted::remove);
    }
  }

  private void checkStarted(WriterId writer) {
    Set<PlacedActor> unstarted =
        unstartedActors.getOrDefault(
            new GenerationKey(writer.getLogId(), "", writer.getGeneration()), Set.of());
    require(
        unstarted.isEmpty(),
        "generation %d got a barrier before %d of its actors had reported their start",
        writer.getGeneration(),
        unstarted.size());
  }

  private static List<PlacedActor> placeActors(ReportPhaseRequest report) {
    return placeActors(
        report.getPhase().getGeneration(), report.getWorker(), report.getActorsList());
  }

  private static List<PlacedActor> placeActors(
      long generation, WorkerIdentity worker, List<Actor> actors) {
    return actors.stream().map(actor -> new PlacedActor(generation, worker, actor)).toList();
  }
}
