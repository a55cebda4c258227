package io.epochlog.blob;

import com.google.common.base.Throwables;
import io.epochlog.blob.RepairCopy.NamedSource;
import io.epochlog.blob.disk.DiskFullException;
import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReplicaLength;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the coordinator's deletions, truncations and repairs. All are repeated until reported
 * done.
 */
final class ReplicaMaintainer {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintainer.class);
  private static final int RETRY_HEARTBEAT_COUNT = 8;

  /** Small blobs wait mostly for fsyncs, so this many can share the slot of one large copy. */
  private static final int MAX_COPIES_PER_SLOT = 8;

  /** A complete copy that waits for its rename. */
  private record Replacement(BlobId id, RepairCopy copy, CompletableFuture<Void> result) {}

  private final BlobContext context;
  private final AppendService appends;
  private final ReadService reads;
  private final DiskMonitor monitor;
  private final BlobClient client;
  private final RepairPacer pacer;
  private final TaskExecutor copyExecutor;

  /** One thread, so that a blob's replacement and deletion reach disk and inventory in order. */
  private final TaskExecutor directoryExecutor;

  private final Set<BlobId> deletingIds = new HashSet<>();
  private final Map<BlobId, ErrorCode> recentFailures = new LinkedHashMap<>();
  private final SequencedMap<BlobId, RepairTask> waitingTasks = new LinkedHashMap<>();
  private final Map<BlobId, RepairCopy> runningCopies = new LinkedHashMap<>();
  private final List<Replacement> waitingReplacements = new ArrayList<>();
  private boolean isCommitting;

  ReplicaMaintainer(
      BlobContext context,
      NodeRuntime runtime,
      AppendService appends,
      ReadService reads,
      DiskMonitor monitor,
      BlobClient client) {
    this.context = context;
    this.appends = appends;
    this.reads = reads;
    this.monitor = monitor;
    this.client = client;
    this.pacer = new RepairPacer(context.loop(), appends::getLastAppendNanos);
    this.copyExecutor =
        runtime.createExecutor(
            "blob-repair",
            MAX_COPIES_PER_SLOT * context.options().maintenance().repairConcurrency());
    this.directoryExecutor = runtime.createExecutor("blob-directory", 1);
  }

  /** Starts the deletions, and makes {@code repairs} the whole set of repair tasks. */
  void applyCommands(List<Long> deleteIds, List<RepairTask> repairs) {
    waitingTasks.clear();
    repairs.forEach(task -> waitingTasks.put(new BlobId(task.getBlobId()), task));
    deleteIds.forEach(id -> waitingTasks.remove(new BlobId(id)));
    runningCopies.forEach(
        (id, copy) -> {
          if (waitingTasks.remove(id) == null) {
            copy.cancel();
          }
        });
    deleteIds.forEach(id -> deleteReplica(new BlobId(id)));
    startRepairs();
  }

  /** Frees the bytes of a replica beyond the final length of its blob. */
  void truncateReplica(ReplicaLength truncation) {
    BlobId id = new BlobId(truncation.getBlobId());
    appends.sealBlob(id).thenRun(() -> truncateSealedReplica(id, truncation.getLength()));
  }

  /** Keeps deletions and copies away from the checkpoint that starts after {@code delay}. */
  void announceBarrier(Duration delay) {
    context.disk().announceBarrier(delay);
    pacer.announceBarrier(delay);
  }

  /** Adds the progress and the recent failures of repairs to {@code heartbeat}. */
  void describeRepairs(BlobHeartbeatRequest.Builder heartbeat) {
    heartbeat.setCopiedChunkCount(pacer.getCopiedChunkCount());
    recentFailures.forEach(
        (id, code) -> {
          heartbeat.addFailedBlobIds(id.value());
          if (code == ErrorCode.DISK_FULL) {
            heartbeat.addDiskFullBlobIds(id.value());
          }
        });
  }

  /** No directory fsync follows: a replica that a power loss brings back is deleted again. */
  private void deleteReplica(BlobId id) {
    if (!deletingIds.add(id)) {
      return;
    }
    setDeleting(id, true);
    appends
        .sealBlob(id)
        .thenCompose(
            ignored -> context.submitTask(directoryExecutor, () -> context.disk().deleteBlob(id)))
        .whenComplete(
            (ignored, failure) -> {
              deletingIds.remove(id);
              if (failure == null) {
                context.inventory().removeReplica(id);
              } else {
                setDeleting(id, false);
                context.inventory().markChanged(id);
                LOG.error("blob {}: deletion failed: {}", id, failure.toString());
              }
            });
  }

  /** No fsync follows: bytes that a power loss brings back are truncated again. */
  private void truncateSealedReplica(BlobId id, long length) {
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica == null || replica.isDeleting() || replica.getLength() <= length) {
      return;
    }
    // First, so that no read or verification starts beyond the new end of the file.
    context.inventory().resizeReplica(replica, length);
    context
        .submitTask(directoryExecutor, () -> context.disk().truncateBlob(id, length))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.error(
                    "blob {}: truncation to {} bytes failed: {}", id, length, failure.toString());
              }
            });
  }

  private void setDeleting(BlobId id, boolean deleting) {
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica != null) {
      replica.setDeleting(deleting);
    }
  }

  private void startRepairs() {
    while (!waitingTasks.isEmpty() && hasFreeSlot()) {
      RepairTask task = waitingTasks.pollFirstEntry().getValue();
      BlobId id = new BlobId(task.getBlobId());
      LocalReplica replica = context.inventory().findReplica(id);
      if (deletingIds.contains(id) || recentFailures.containsKey(id)) {
        continue;
      }
      if (replica != null && replica.getValidLength() >= task.getLength()) {
        context.inventory().markChanged(id);
      } else if (monitor.tryReserveBytes(task.getLength())) {
        repairReplica(id, task);
      } else {
        delayRetry(id, createDiskFullError(task));
      }
    }
  }

  private boolean hasFreeSlot() {
    BlobServerOptions.Maintenance options = context.options().maintenance();
    long slotBytes = options.chunkBytes();
    long usedBytes =
        runningCopies.values().stream()
            .mapToLong(
                copy -> Math.clamp(copy.getLength(), slotBytes / MAX_COPIES_PER_SLOT, slotBytes))
            .sum();
    return usedBytes < options.repairConcurrency() * slotBytes;
  }

  private void repairReplica(BlobId id, RepairTask task) {
    RepairCopy copy = new RepairCopy(context, copyExecutor, pacer, task, listSources(id, task));
    runningCopies.put(id, copy);
    appends
        .sealBlob(id)
        .thenCompose(ignored -> copy.start())
        .thenCompose(ignored -> commitReplacement(id, copy))
        .exceptionallyCompose(
            failure -> {
              if (!copy.isCancelled()) {
                delayRetry(id, classifyFailure(task, failure));
              }
              return context
                  .submitTask(directoryExecutor, () -> context.disk().deleteReplacement(id))
                  .thenRun(() -> {});
            })
        .whenComplete(
            (ignored, failure) -> {
              monitor.releaseBytes(task.getLength());
              runningCopies.remove(id);
              startRepairs();
            });
  }

  private CompletableFuture<Void> commitReplacement(BlobId id, RepairCopy copy) {
    Replacement replacement = new Replacement(id, copy, new CompletableFuture<>());
    waitingReplacements.add(replacement);
    commitWaitingReplacements();
    return replacement.result();
  }

  /** The copies that finish during one directory fsync share the next. */
  private void commitWaitingReplacements() {
    if (isCommitting || waitingReplacements.isEmpty()) {
      return;
    }
    isCommitting = true;
    List<Replacement> taken = List.copyOf(waitingReplacements);
    waitingReplacements.clear();
    List<Replacement> batch =
        taken.stream().filter(replacement -> !replacement.copy().isCancelled()).toList();
    context
        .submitTask(
            directoryExecutor,
            () -> {
              for (Replacement replacement : batch) {
                context.disk().commitReplacement(replacement.id());
              }
              context.disk().syncDirectory();
            })
        .whenComplete(
            (_, failure) -> {
              for (Replacement replacement : taken) {
                finishReplacement(
                    replacement,
                    batch.contains(replacement) ? failure : RepairCopy.createWithdrawalError());
              }
              isCommitting = false;
              commitWaitingReplacements();
            });
  }

  private void finishReplacement(Replacement replacement, @Nullable Throwable failure) {
    if (failure != null) {
      replacement.result().completeExceptionally(failure);
      return;
    }
    long length = replacement.copy().getLength();
    context.inventory().putReplica(new LocalReplica(replacement.id(), length, false));
    LOG.info("blob {}: repaired {} bytes", replacement.id(), length);
    replacement.result().complete(null);
  }

  private List<NamedSource> listSources(BlobId id, RepairTask task) {
    List<NamedSource> sources = new ArrayList<>();
    sources.add(new NamedSource("local replica", reads.createFrameSource(id, ReadClass.REPAIR)));
    for (Replica source : task.getSourcesList()) {
      sources.add(
          new NamedSource(
              source.getNodeId(),
              (offset, length) ->
                  client.readBytes(source, id, offset, length, ReadPriority.REPAIR)));
    }
    return sources;
  }

  /** A source fails with an {@link RpcException}, so an I/O error is one of this node's disk. */
  private RpcException classifyFailure(RepairTask task, Throwable failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    if (causes.stream().anyMatch(DiskFullException.class::isInstance)) {
      return createDiskFullError(task);
    }
    return causes.stream().anyMatch(IOException.class::isInstance)
        ? monitor.recordFailure(new BlobId(task.getBlobId()), task.getLength(), causes.getLast())
        : RpcException.convertFailure(failure);
  }

  private static RpcException createDiskFullError(RepairTask task) {
    return new RpcException(
        ErrorCode.DISK_FULL, "disk full: " + task.getLength() + " bytes needed");
  }

  private void delayRetry(BlobId id, RpcException failure) {
    LOG.warn("blob {}: repair failed: {}", id, failure.getMessage());
    recentFailures.put(id, failure.getCode());
    Duration delay =
        context.options().maintenance().heartbeatInterval().multipliedBy(RETRY_HEARTBEAT_COUNT);
    context.loop().schedule(delay, () -> recentFailures.remove(id));
  }
}
