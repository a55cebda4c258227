package io.epochlog.client.writer;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recorded, empty blobs with warm connections: for each replica of the open blob, one that avoids
 * it, and one that avoids all suspected nodes. Blobs are allocated only after {@link
 * #requestStandbys}, so an idle writer allocates none. Confined to the writer's loop.
 */
final class StandbyBlobs {
  /** Receives the outcomes of allocations. */
  interface Listener {
    void handleStandbyChange();

    void handleDiscardedStandby(TargetBlob blob);

    /** Returns the ended blobs that have no durable frame, and are not known to be closed. */
    List<Long> listAbandonedBlobIds();

    void handleClosedBlobs(List<Long> blobIds);

    void handleFenced();
  }

  private static final Duration ALLOCATION_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_STANDBY_COUNT = 6;

  private final WriterContext context;
  private final GuardedLoop loop;
  private final WriterId writer;
  private final SlowReplicaPolicy policy;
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
  private long lastBlobId;
  private @Nullable ScheduledTask cooldown;

  /** The suspicion version for which the open blob's successor was last requested, or -1. */
  private long successorVersion = -1;

  /** The suspicion version for which slow nodes have last ended the backoff, or -1. */
  private long backoffResetVersion = -1;

  /** Whether failed nodes that only this writer knew of may have lowered a standby's spread. */
  private boolean avoidedFailedNodes;

  private String allocationError = "";

  StandbyBlobs(WriterContext context, GuardedLoop loop, WriterId writer, Listener listener) {
    this.context = context;
    this.loop = loop;
    this.writer = writer;
    this.policy = context.replicaPolicy;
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
    addStandby(placement, -1);
  }

  private void addStandby(BlobPlacement placement, long suspicionVersion) {
    TargetBlob standby = new TargetBlob(placement, context.uploadOptions.maxSegmentsPerBlob());
    standby.suspicionVersion = suspicionVersion;
    lastBlobId = Math.max(lastBlobId, placement.getBlobId());
    standbys.add(standby);
    connectToReplicas(standby);
  }

  /** Removes and returns the least suspected standby. */
  @Nullable TargetBlob takeStandby() {
    return takeBestStandby(standby -> true);
  }

  /** Like {@link #takeStandby}, for a standby that is likely to be faster than {@code replicas}. */
  @Nullable TargetBlob takeAlternative(List<Replica> replicas, boolean silent) {
    return takeBestStandby(
        standby -> policy.isAlternative(standby, replicas, silent, loop.getNanoTime()));
  }

  private Comparator<TargetBlob> createPreferenceOrder() {
    long nowNanos = loop.getNanoTime();
    return Comparator.<TargetBlob>comparingLong(
            blob -> policy.computeSuspicionScore(blob, nowNanos))
        .thenComparing(blob -> blob.reducedSpread)
        .thenComparing(blob -> !blob.warm);
  }

  private @Nullable TargetBlob takeBestStandby(Predicate<TargetBlob> filter) {
    TargetBlob best = standbys.stream().filter(filter).min(createPreferenceOrder()).orElse(null);
    if (best != null) {
      standbys.remove(best);
      openNodeIds = best.nodeIds;
      successorVersion = -1;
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
    // A new suspicion may permit a placement in two domains, which earlier attempts were refused.
    if (backoffResetVersion != policy.getSuspicionVersion()) {
      backoffResetVersion = policy.getSuspicionVersion();
      resetBackoff();
    }
    requestStandbys();
  }

  /** Ends the delay between attempts, because the writer is about to need a blob. */
  void resetBackoff() {
    backoff.resetDelay();

    if (cooldown != null) {
      cooldown.cancel();
      cooldown = null;
    }
  }

  /** Returns whether a node has become usable again, and with it perhaps a third domain. */
  boolean setUnusableNodes(List<String> nodeIds) {
    boolean hasNodeReturned =
        !nodeIds.equals(unusableNodeIds) && !nodeIds.containsAll(unusableNodeIds);
    if (hasNodeReturned) {

      discardStandbys(standby -> standby.reducedSpread);
    }
    unusableNodeIds = nodeIds;
    discardStandbysOn(nodeIds);
    return hasNodeReturned;
  }

  void discardStandbysOn(Collection<String> nodeIds) {
    discardStandbys(standby -> standby.hasReplicaOn(nodeIds));
  }

  private void discardStandbys(Predicate<TargetBlob> filter) {
    for (TargetBlob standby : List.copyOf(standbys)) {
      if (filter.test(standby)) {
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
    BlobConstraint suspects = policy.describeSuspects(loop.getNanoTime());
    if (avoidedFailedNodes && suspects.getFailedNodeIdsCount() == 0 && unusableNodeIds.isEmpty()) {
      discardStandbys(standby -> standby.reducedSpread);
    }
    avoidedFailedNodes = suspects.getFailedNodeIdsCount() > 0;
    long suspicionVersion = policy.getSuspicionVersion();
    List<BlobConstraint> constraints = listMissingConstraints(suspects);
    slowNodeIds = List.of();
    if (constraints.isEmpty()) {
      return;
    }
    allocating = true;
    Request request =
        Request.newBuilder()
            .setAllocateBlobs(
                AllocateBlobsRequest.newBuilder()
                    .setWriter(writer)
                    .setLastBlobId(lastBlobId)
                    .addAllAbandonedBlobIds(listener.listAbandonedBlobIds())
                    .addAllConstraints(constraints))
            .build();
    loop.handleOutcome(
        context.coordinator.poll(request, ALLOCATION_TIMEOUT),
        response -> {
          listener.handleClosedBlobs(response.getAllocateBlobs().getClosedBlobIdsList());
          addStandbys(response.getAllocateBlobs().getBlobsList(), suspicionVersion);
        },
        failure -> handleFailure(RpcException.convertFailure(failure)));
  }

  private List<BlobConstraint> listMissingConstraints(BlobConstraint suspects) {
    if (standbys.isEmpty() && (openNodeIds.isEmpty() || !allocationError.isEmpty())) {
      // Three nodes allow no blob that avoids a replica, but rotation still needs one.
      return List.of(createConstraint(suspects, List.of()));
    }
    long version = policy.getSuspicionVersion();
    List<BlobConstraint> constraints = new ArrayList<>();
    if (successorVersion != version
        && !standbys.isEmpty()
        && standbys.stream().allMatch(this::isSuspected)) {
      successorVersion = version;
      constraints.add(createConstraint(suspects, List.of()));
    }
    // A suspected standby is the best possible one if the coordinator knew of the suspicion.
    List<TargetBlob> adequate =
        standbys.stream()
            .filter(standby -> standby.suspicionVersion == version || !isSuspected(standby))
            .toList();
    List<List<String>> nodeSets =
        slowNodeIds.isEmpty() ? openNodeIds.stream().map(List::of).toList() : List.of(slowNodeIds);
    for (List<String> nodeIds : nodeSets) {
      if (adequate.stream().allMatch(standby -> standby.hasReplicaOn(nodeIds))) {
        constraints.add(createConstraint(suspects, nodeIds));
      }
    }
    return constraints;
  }

  private boolean isSuspected(TargetBlob blob) {
    return policy.computeSuspicionScore(blob, loop.getNanoTime()) > 0;
  }

  private BlobConstraint createConstraint(BlobConstraint suspects, List<String> nodeIds) {
    return suspects.toBuilder()
        .addAllAvoidedNodeIds(nodeIds)
        .addAllAvoidedNodeIds(unusableNodeIds)
        .addAllPreferredNodeIds(Objects.requireNonNullElse(preferredReplicaSets.poll(), List.of()))
        .build();
  }

  private void addStandbys(List<BlobPlacement> placements, long suspicionVersion) {
    placements.forEach(placement -> addStandby(placement, suspicionVersion));
    discardStandbysOn(unusableNodeIds);
    while (standbys.size() > MAX_STANDBY_COUNT) {
      TargetBlob outdated =
          standbys.stream()
              .filter(
                  standby -> standby.suspicionVersion != suspicionVersion && isSuspected(standby))
              .findFirst()
              .orElse(standbys.get(0));
      discardStandbys(outdated::equals);
    }
    recordWarmReplicaSets();
    // The retry with weaker constraints is part of the same request, so it has no delay.
    boolean needsRetry = standbys.isEmpty() && allocationError.isEmpty();
    requested |= needsRetry;
    finishAllocation(
        placements.isEmpty()
            ? "a blob needs 3 usable blob nodes in at least 2 failure domains (unusable: %s); start or add blob nodes, or free disk space"
                .formatted(unusableNodeIds)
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
