package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenReaderRequest;
import io.epochlog.rpc.proto.OpenReaderResponse;
import io.epochlog.rpc.proto.ReportReaderRequest;
import io.epochlog.rpc.proto.ReportReaderResponse;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the readers of a consumer, which are sink tasks that applications start. Each is a group
 * of the sink's plan, so generations fence it like any sink task. Vnodes without a reader have a
 * group without a worker.
 */
public final class ConsumerController {
  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final CommandQueue commands;
  private final TruncationQueue truncations;
  private final ReadBudgetScheduler readBudget;
  private final Map<WorkerIdentity, Long> lastReportActiveNanos = new HashMap<>();

  // Requests that arrive while a plan is replicated share the next one.
  private List<OpenReaderRequest> waitingRequests = new ArrayList<>();
  private CompletableFuture<?> lastPlan = completedFuture(null);

  ConsumerController(
      Term term,
      LogState log,
      SinkState sink,
      CommandQueue commands,
      TruncationQueue truncations,
      ReadBudgetScheduler readBudget) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.commands = commands;
    this.truncations = truncations;
    this.readBudget = readBudget;
  }

  /** Gives vnodes to a reader, and fences every reader that had one of them. */
  public CompletableFuture<OpenReaderResponse> openReader(OpenReaderRequest request) {
    VnodeRangeMessage vnodes = request.getVnodes();
    require(
        !request.getReader().getNodeId().isEmpty()
            && vnodes.getStart() >= 0
            && vnodes.getStart() < vnodes.getEnd()
            && vnodes.getEnd() <= log.getSpec().getVnodeCount(),
        ErrorCode.INVALID_ARGUMENT,
        "a reader has vnodes [%d, %d); expected an identity, and a range within %s that is not empty",
        vnodes.getStart(),
        vnodes.getEnd(),
        log.getAllVnodes());
    waitingRequests.add(request);
    if (waitingRequests.size() == 1) {
      lastPlan =
          lastPlan.handleAsync((_, _) -> replicatePlan(), term.getLoop()).thenCompose(plan -> plan);
    }
    return lastPlan.thenCompose(_ -> term.readLinearizably(() -> describeReader(request)));
  }

  /**
   * Records that the reader of {@code vnodes} is alive, and answers once its commit is replicated.
   */
  CompletableFuture<ReportReaderResponse> recordReport(
      ReportReaderRequest report, VnodeRange vnodes) {
    lastReportActiveNanos.put(report.getSinkTask().getWorker(), term.getActiveNanos());
    if (!report.hasCommit()) {
      return completedFuture(createDirectives());
    }
    require(
        report.getCommit().getVnodes().equals(VnodeRanges.toMessage(vnodes)),
        ErrorCode.INVALID_ARGUMENT,
        "the reader may commit only vnodes %s",
        vnodes);
    Truncate.Builder truncation =
        Truncate.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setGeneration(report.getSinkTask().getGeneration())
            .setPoints(report.getCommit())
            .setRetainRows(true);
    return truncations
        .submitTruncation(truncation.build(), /* isUrgent= */ true)
        .thenApply(_ -> createDirectives());
  }

  /** Returns the number of readers that have reported recently. */
  int countLiveReaders() {
    return Collections2.filter(
            lastReportActiveNanos.values(),
            nanos -> !term.hasElapsed(nanos, term.getOptions().sessionTimeout()))
        .size();
  }

  /** Names the vnodes whose missing commit holds all readers at an order barrier. */
  List<String> describeBarrierWaits() {
    long epoch = OrderBarriers.getLastReadableEpoch(log, sink);
    if (epoch == log.getCommittedEpoch().value()) {
      return List.of();
    }
    return sink.getReaders().getPlan().getGroupsList().stream()
        .map(PhasePlan::getGroupRange)
        .filter(vnodes -> sink.getTruncatedEpoch(vnodes).value() < epoch)
        .map(
            vnodes ->
                "a reader of vnodes %s to commit epoch %d, after which keys change their vnodes"
                    .formatted(vnodes, epoch))
        .toList();
  }

  private CompletableFuture<?> replicatePlan() {
    PlanState readers = sink.getReaders();
    List<PlannedSinkTask> current = listReaders();
    List<PlannedSinkTask> next = new ArrayList<>(current);
    for (OpenReaderRequest request : waitingRequests) {
      VnodeRange vnodes = VnodeRanges.fromMessage(request.getVnodes());
      // A repeated or delayed request finds its own reader or a successor, and changes nothing.
      if (current.stream()
          .noneMatch(
              reader ->
                  reader.vnodes().overlaps(vnodes)
                      && reader.generation() > request.getKnownGeneration())) {
        next.removeIf(reader -> reader.vnodes().overlaps(vnodes));
        next.add(new PlannedSinkTask(vnodes, 0, request.getReader(), 0));
      }
    }
    waitingRequests = new ArrayList<>();
    lastReportActiveNanos
        .keySet()
        .retainAll(Set.copyOf(Lists.transform(next, PlannedSinkTask::worker)));
    if (next.equals(current)) {
      return completedFuture(null);
    }
    long generation = readers.getGeneration().value() + 1;
    return commands
        .submitCommand(
            Command.newBuilder()
                .setStartGeneration(
                    StartGeneration.newBuilder()
                        .setLogId(log.getId().toString())
                        .setSinkId(sink.getId().toString())
                        .setGeneration(generation)
                        .setPlan(createPlan(next))))
        // An earlier plan whose outcome was unknown may have taken this generation. Clients retry.
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    readers.getGeneration().value() >= generation
                        ? Term.createNotLeaderError()
                        : failure));
  }

  private List<PlannedSinkTask> listReaders() {
    return sink.getReaders().getPlan().getGroupsList().stream()
        .filter(ActorGroup::hasWorker)
        .map(
            group ->
                new PlannedSinkTask(
                    PhasePlan.getGroupRange(group),
                    0,
                    group.getWorker(),
                    sink.getReaders().getGroupGeneration(group)))
        .toList();
  }

  private Plan.Builder createPlan(List<PlannedSinkTask> readers) {
    readers.sort(Comparator.comparingInt(reader -> reader.vnodes().start()));
    Plan.Builder plan = Plan.newBuilder().setParallelism(readers.size());
    int nextVnode = 0;
    for (PlannedSinkTask reader : readers) {
      if (nextVnode < reader.vnodes().start()) {
        addGroup(plan, new VnodeRange(nextVnode, reader.vnodes().start()));
      }
      addGroup(plan, reader.vnodes()).setWorker(reader.worker()).setGeneration(reader.generation());
      nextVnode = reader.vnodes().end();
    }
    if (nextVnode < log.getSpec().getVnodeCount()) {
      addGroup(plan, new VnodeRange(nextVnode, log.getSpec().getVnodeCount()));
    }
    return plan;
  }

  private static ActorGroup.Builder addGroup(Plan.Builder plan, VnodeRange vnodes) {
    Actor.Builder actor =
        Actor.newBuilder()
            .setActorId(plan.getGroupsCount())
            .setVnodes(VnodeRanges.toMessage(vnodes));
    return plan.addGroupsBuilder().addActors(actor);
  }

  private OpenReaderResponse describeReader(OpenReaderRequest request) {
    PlannedSinkTask reader =
        listReaders().stream()
            .filter(candidate -> candidate.worker().equals(request.getReader()))
            .findFirst()
            .orElseThrow(
                () ->
                    Term.createStaleCallerError(
                        request.getKnownGeneration(), sink.getReaders().getGeneration()));
    TruncationPoints committed = sink.getTruncationPoints(reader.vnodes());
    OpenReaderResponse.Builder response = OpenReaderResponse.newBuilder();
    for (long epoch :
        Iterables.concat(
            request.getPositionEpochsList(), List.of(Collections.max(committed.getEpochsList())))) {
      log.getHistory()
          .findFingerprint(epoch)
          .ifPresent(fingerprint -> response.putFingerprintsByEpoch(epoch, fingerprint));
    }
    return response
        .setGeneration(reader.generation())
        .setJob(log.getSpec().toBuilder().clearSource())
        .setConnector(sink.getSpec().getConnector())
        .setCommitted(committed)
        .setHeadEpoch(log.getCommittedEpoch().value())
        .setLastReadableEpoch(OrderBarriers.getLastReadableEpoch(log, sink))
        .addAllAcceptedLosses(log.getAcceptedLosses())
        .setDirectives(createDirectives())
        .build();
  }

  private ReportReaderResponse createDirectives() {
    ReportReaderResponse.Builder directives =
        ReportReaderResponse.newBuilder()
            .setPaused(sink.isPaused())
            .setMaxHistoricalReadBytes(readBudget.getMaxReadBytes());
    if (log.hasInputEnded()) {
      directives.setFinalEpoch(log.getCommittedEpoch().value());
    }
    return directives.build();
  }
}
