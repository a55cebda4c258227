package io.epochlog.client.writer;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recorded, empty blobs with warm connections: for each replica of the open blob, one that avoids
 * it. Blobs are allocated only after {@link #requestStandbys}, so an idle writer allocates none.
 * Confined to the writer's loop.
 */
final class StandbyBlobs {
  /** Receives the outcomes of allocations. */
  interface Listener {
    void handleStandbyChange();

    void handleDiscardedStandby(TargetBlob blob);

    void handleFenced();
  }

  private static final Duration ALLOCATION_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_STANDBY_COUNT = 6;

  private final WriterContext context;
  private final GuardedLoop loop;
  private final WriterId writer;
  private final SuspectedNodes suspects;
  private final Listener listener;
  private final Backoff backoff;
  private final List<TargetBlob> standbys = new ArrayList<>();

  /** The previous generation's sets, so that the first checkpoint waits for no new connection. */
  private final Queue<List<String>> preferredReplicaSets;

  private List<String> unusableNodeIds = List.of();
  private List<String> openNodeIds = List.of();
  private List<String> slowNodeIds = List.of();
  private boolean requested;
  private boolean allocating;
  private @Nullable ScheduledTask cooldown;

  /** False after an unmet constraint: a blob on a suspected node is better than none. */
  private boolean avoidSuspects = true;

  private String allocationError = "";

  StandbyBlobs(
      WriterContext context,
      GuardedLoop loop,
      WriterId writer,
      SuspectedNodes suspects,
      Listener listener) {
    this.context = context;
    this.loop = loop;
    this.writer = writer;
    this.suspects = suspects;
    this.listener = listener;
    this.preferredReplicaSets = new ArrayDeque<>(context.warmReplicaSets);
    this.backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500), context.random);
  }

  boolean isEmpty() {
    return standbys.isEmpty();
  }

  /** Returns why the last allocation yielded no blob, or an empty string. */
  String getAllocationError() {
    return allocationError;
  }

  /** Adds an empty blob that the coordinator has recorded. */
  void addStandby(BlobPlacement placement) {
    TargetBlob standby = new TargetBlob(placement, context.uploadOptions.maxCutsPerBlob());
    standbys.add(standby);
    connectToReplicas(standby);
  }

  /** Removes and returns the least suspected standby. */
  @Nullable TargetBlob takeStandby() {
    return takeBestStandby(standby -> true);
  }

  /**
   * Like {@link #takeStandby}, for a standby that is likely to be faster than {@code slowNodes}.
   */
  @Nullable TargetBlob takeWarmStandby(Collection<String> slowNodes) {
    return takeBestStandby(standby -> standby.warm && !standby.hasReplicaOn(slowNodes));
  }

  private @Nullable TargetBlob takeBestStandby(Predicate<TargetBlob> filter) {
    TargetBlob best = null;
    for (TargetBlob standby : standbys) {
      if (filter.test(standby)
          && (best == null
              || suspects.getSuspicionAgeNanos(standby) > suspects.getSuspicionAgeNanos(best))) {
        best = standby;
      }
    }
    if (best != null) {
      standbys.remove(best);
      openNodeIds = best.nodeIds;
      standbys.forEach(this::connectToReplicas);
      recordWarmReplicaSets();
      requestStandbys();
    }
    return best;
  }

  /** Allocates the standbys that are missing, now or after the current attempt and its delay. */
  void requestStandbys() {
    requested = true;
    allocateIfRequested();
  }

  /** Allocates a standby that avoids all of {@code nodeIds}, which are slow at the same time. */
  void requestStandbyAvoiding(List<String> nodeIds) {
    slowNodeIds = nodeIds;
    requestStandbys();
  }

  /** Ends the delay between attempts, because the writer is about to need a blob. */
  void resetBackoff() {
    backoff.resetDelay();
    avoidSuspects = true;
    if (cooldown != null) {
      cooldown.cancel();
      cooldown = null;
    }
  }

  void setUnusableNodes(List<String> nodeIds) {
    unusableNodeIds = nodeIds;
    discardStandbysOn(nodeIds);
  }

  void discardStandbysOn(Collection<String> nodeIds) {
    for (TargetBlob standby : List.copyOf(standbys)) {
      if (standby.hasReplicaOn(nodeIds)) {
        standbys.remove(standby);
        listener.handleDiscardedStandby(standby);
      }
    }
  }

  private void allocateIfRequested() {
    if (!requested || allocating || cooldown != null) {
      return;
    }
    requested = false;
    List<BlobConstraint> constraints = listMissingConstraints();
    slowNodeIds = List.of();
    if (constraints.isEmpty()) {
      return;
    }
    allocating = true;
    Request request =
        Request.newBuilder()
            .setAllocateBlobs(
                AllocateBlobsRequest.newBuilder().setWriter(writer).addAllConstraints(constraints))
            .build();
    loop.handleOutcome(
        context.coordinator.call(request, ALLOCATION_TIMEOUT),
        response -> addStandbys(response.getAllocateBlobs().getBlobsList(), constraints.size()),
        failure -> handleFailure(RpcException.convertFailure(failure)));
  }

  private List<BlobConstraint> listMissingConstraints() {
    if (standbys.isEmpty() && (openNodeIds.isEmpty() || !allocationError.isEmpty())) {
      // Three failure domains allow no blob that avoids a replica, but rotation still needs one.
      return List.of(createConstraint(List.of()));
    }
    List<BlobConstraint> constraints = new ArrayList<>();
    List<List<String>> nodeSets =
        slowNodeIds.isEmpty() ? openNodeIds.stream().map(List::of).toList() : List.of(slowNodeIds);
    for (List<String> nodeIds : nodeSets) {
      if (standbys.stream().allMatch(standby -> standby.hasReplicaOn(nodeIds))) {
        constraints.add(createConstraint(nodeIds));
      }
    }
    return constraints;
  }

  private BlobConstraint createConstraint(List<String> nodeIds) {
    Set<String> avoided = new TreeSet<>(nodeIds);
    avoided.addAll(unusableNodeIds);
    if (avoidSuspects) {
      avoided.addAll(suspects.listSuspectedNodes());
    }
    return BlobConstraint.newBuilder()
        .addAllAvoidedNodeIds(avoided)
        .addAllPreferredNodeIds(Objects.requireNonNullElse(preferredReplicaSets.poll(), List.of()))
        .build();
  }

  private void addStandbys(List<BlobPlacement> placements, int constraintCount) {
    placements.forEach(this::addStandby);
    discardStandbysOn(unusableNodeIds);
    while (standbys.size() > MAX_STANDBY_COUNT) {
      listener.handleDiscardedStandby(standbys.remove(0));
    }
    recordWarmReplicaSets();
    boolean met = placements.size() == constraintCount;
    // The retry with weaker constraints is part of the same request, so it has no delay.
    boolean needsRetry = standbys.isEmpty() && allocationError.isEmpty();
    requested |= needsRetry;
    avoidSuspects = met;
    finishAllocation(
        placements.isEmpty()
            ? "fewer than 3 failure domains have a usable blob node (unusable: %s; recently slow or failed: %s); start or add blob nodes, or free disk space"
                .formatted(unusableNodeIds, suspects.listSuspectedNodes())
            : "",
        needsRetry && placements.isEmpty());
  }

  private void handleFailure(RpcException failure) {
    if (failure.getCode() == ErrorCode.FENCED) {
      listener.handleFenced();
    } else {
      finishAllocation("blob allocation failed: " + failure.getMessage(), false);
    }
  }

  private void finishAllocation(String error, boolean retriesAtOnce) {
    allocating = false;
    allocationError = error;
    if (retriesAtOnce) {
      allocateIfRequested();
    } else {
      cooldown =
          backoff.scheduleRetry(
              loop,
              () -> {
                cooldown = null;
                allocateIfRequested();
              });
    }
    listener.handleStandbyChange();
  }

  private void connectToReplicas(TargetBlob blob) {
    CompletableFuture<?> warmUp =
        CompletableFuture.allOf(
            blob.replicas.stream()
                .map(replica -> context.endpoint.warmUpConnection(replica.getAddress()))
                .toArray(CompletableFuture[]::new));
    blob.warm = warmUp.isDone();
    if (!blob.warm) {
      loop.handleOutcome(warmUp, ignored -> markAsWarm(blob), failure -> markAsWarm(blob));
    }
  }

  private void markAsWarm(TargetBlob blob) {
    blob.warm = true;
    listener.handleStandbyChange();
  }

  private void recordWarmReplicaSets() {
    context.warmReplicaSets =
        Stream.concat(Stream.of(openNodeIds), standbys.stream().map(standby -> standby.nodeIds))
            .toList();
  }
}
