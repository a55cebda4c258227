package io.epochlog.worker.sink.backlog;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RunLeases;
import io.epochlog.rpc.proto.RunLocation;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.SyncRunsResponse;
import io.epochlog.worker.run.RunClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Keeps a sink task's runs known to the leader and leased on their nodes, and deletes the unused
 * ones. It sends nothing while there is no run. Confined to the reader loop.
 */
final class RunKeeper {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** A new leader knows no run, so unchanged sections are published again. */
  private static final int TICKS_PER_PUBLICATION = 5;

  private static final int TICKS_PER_RENEWAL = 10;

  /** A run is lost once no node has confirmed it this many times in a row. */
  private static final int MAX_MISSED_RENEWAL_COUNT = 2;

  /** Bounds the size of a request. A successor reads the log for the other vnodes. */
  private static final int MAX_PUBLISHED_SECTION_COUNT = 20_000;

  private final ReaderContext context;
  private final GuardedLoop loop;
  private final SinkTaskClient log;
  private final RunClient client;
  private final SyncRunsRequest identity;
  private final CombinedBacklog backlog;
  private final LongConsumer onLoss;

  /** The runs that the backlog or the leader may refer to. */
  private final Map<Long, RunLocation> runsById = new LinkedHashMap<>();

  private final Multiset<Long> missedRenewals = LinkedHashMultiset.create();
  private List<RunSection> published = List.of();
  private ScheduledTask timer = () -> {};
  private long tickCount;
  private boolean isTicking;
  private boolean isPublishing;
  private boolean closed;

  /** {@code identity} has the sink task and the digest, and {@code onLoss} gets a run's id. */
  RunKeeper(
      ReaderContext context,
      SinkTaskClient log,
      RunClient client,
      SyncRunsRequest identity,
      CombinedBacklog backlog,
      LongConsumer onLoss) {
    this.context = context;
    this.log = log;
    this.client = client;
    this.identity = identity;
    this.backlog = backlog;
    this.onLoss = onLoss;
    loop = context.loop();
  }

  /** Asks for the sections that predecessors have published. */
  CompletableFuture<SyncRunsResponse> fetchSections() {
    return sendRequest(identity.toBuilder());
  }

  /** Asks for the nodes of a new run. The leader then knows the present sections. */
  CompletableFuture<List<Replica>> fetchTargets() {
    return sendSections(backlog.listSections()).thenApply(SyncRunsResponse::getTargetsList);
  }

  /** Takes care of the runs of {@code sections}, whether or not the backlog uses them. */
  void addRuns(List<RunSection> sections) {
    sections.forEach(section -> runsById.put(section.getRun().getRunId(), section.getRun()));
    if (!isTicking && !runsById.isEmpty()) {
      isTicking = true;
      timer = loop.schedule(TICK_INTERVAL, this::runTick);
    }
  }

  /** Sends the backlog's sections to the leader, and then deletes the runs without any. */
  void publishSections() {
    if (isPublishing) {
      return;
    }
    List<RunSection> sections = backlog.listSections();
    Set<Long> usedIds =
        sections.stream().map(section -> section.getRun().getRunId()).collect(Collectors.toSet());
    List<Long> unusedIds = runsById.keySet().stream().filter(id -> !usedIds.contains(id)).toList();
    isPublishing = true;
    loop.handleOutcome(
        sendSections(sections),
        _ -> {
          isPublishing = false;
          published = sections;
          unusedIds.forEach(this::removeRun);
        },
        _ -> isPublishing = false);
  }

  /** Leaves the runs to a successor. */
  void closeKeeper() {
    closed = true;
    timer.cancel();
  }

  private void runTick() {
    tickCount++;
    isTicking = !runsById.isEmpty();
    if (!isTicking) {
      return;
    }
    timer = loop.schedule(TICK_INTERVAL, this::runTick);
    if (tickCount % TICKS_PER_PUBLICATION == 0 || !published.equals(backlog.listSections())) {
      publishSections();
    }
    if (tickCount % TICKS_PER_RENEWAL == 0) {
      renewLeases();
    }
  }

  private CompletableFuture<SyncRunsResponse> sendSections(List<RunSection> sections) {
    return sendRequest(
        identity.toBuilder()
            .setPublishes(true)
            .addAllSections(
                sections.subList(0, Math.min(sections.size(), MAX_PUBLISHED_SECTION_COUNT))));
  }

  private CompletableFuture<SyncRunsResponse> sendRequest(SyncRunsRequest.Builder request) {
    request.addAllObservedCheckpoints(log.getObservedCheckpoints().listCheckpoints());
    return context
        .sendRequest(Request.newBuilder().setSyncRuns(request))
        .thenApply(response -> response.getSyncRuns());
  }

  /** Another sink task may use a run that has vnodes outside this one, so that run only expires. */
  private void removeRun(long runId) {
    RunLocation run = runsById.remove(runId);
    missedRenewals.setCount(runId, 0);
    VnodeRange own = backlog.getVnodes();
    if (run != null && !closed) {
      VnodeRange vnodes = VnodeRanges.fromMessage(run.getVnodes());
      if (own.start() <= vnodes.start() && vnodes.end() <= own.end()) {
        client.deleteRun(run);
      }
    }
  }

  private void renewLeases() {
    Multimap<Replica, Long> runIdsByNode = LinkedHashMultimap.create();
    for (RunLocation run : runsById.values()) {
      run.getReplicasList().forEach(node -> runIdsByNode.put(node, run.getRunId()));
      if (run.getReplicasCount() > 0
          && missedRenewals.add(run.getRunId(), 1) >= MAX_MISSED_RENEWAL_COUNT) {
        loop.execute(() -> onLoss.accept(run.getRunId()));
      }
    }
    runIdsByNode
        .asMap()
        .forEach(
            (node, runIds) ->
                loop.handleOutcome(
                    client.updateLeases(node, RunLeases.newBuilder().addAllRenewedRunIds(runIds)),
                    presentIds -> presentIds.forEach(id -> missedRenewals.setCount(id, 0)),
                    _ -> {}));
  }
}
