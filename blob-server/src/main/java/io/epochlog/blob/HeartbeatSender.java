package io.epochlog.blob;

import com.google.common.collect.Comparators;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ReplicaLength;
import io.epochlog.rpc.proto.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the inventory, and passes on commands that come from this disk's own coordinator. */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final BlobContext context;
  private final CoordinatorClient coordinator;
  private final TaskExecutor executor;
  private final ReplicaMaintainer maintainer;
  private final CheckpointWatermarkStore watermarks;
  private final Supplier<BlobHeartbeatRequest.Builder> statusSupplier;
  private final Set<Long> damagedBlobIds = new HashSet<>();
  private String metadataId;
  private long heartbeatNumber;
  private long inventoryToken;
  private OptionalLong firstNewBlobId = OptionalLong.empty();
  private boolean fullInventoryNeeded = true;
  private boolean storingMetadataId;
  private String lastProblem = "no heartbeat has been answered yet";

  /** {@code statusSupplier} fills the fields that do not concern the inventory. */
  HeartbeatSender(
      BlobContext context,
      CoordinatorClient coordinator,
      TaskExecutor executor,
      ReplicaMaintainer maintainer,
      CheckpointWatermarkStore watermarks,
      Supplier<BlobHeartbeatRequest.Builder> statusSupplier)
      throws IOException {
    this.context = context;
    this.coordinator = coordinator;
    this.executor = executor;
    this.maintainer = maintainer;
    this.watermarks = watermarks;
    this.statusSupplier = statusSupplier;
    this.metadataId = context.disk().loadMetadataId().orElse("");
  }

  /** Returns why the last heartbeat was not acknowledged, or an empty string if it was. */
  String getProblem() {
    return lastProblem;
  }

  /** Sends a heartbeat, and keeps sending until the loop stops. */
  void sendHeartbeat() {
    Inventory inventory = context.inventory();
    Set<BlobId> changedIds = inventory.takeChangedIds();
    BlobHeartbeatRequest.Builder heartbeat =
        statusSupplier
            .get()
            .setHeartbeatNumber(++heartbeatNumber)
            .setMetadataId(metadataId)
            .setInventoryToken(inventoryToken)
            .setFullInventory(fullInventoryNeeded)
            .addAllReplicas(
                fullInventoryNeeded
                    ? inventory.listAllLengths()
                    : inventory.listLengths(changedIds));
    heartbeat.getReplicasList().forEach(this::recordDamage);
    heartbeat.setNoDamagedReplica(damagedBlobIds.isEmpty());
    firstNewBlobId.ifPresent(heartbeat::setFirstNewBlobId);
    maintainer.describeRepairs(heartbeat);
    coordinator
        .poll(Request.newBuilder().setBlobHeartbeat(heartbeat).build(), CALL_TIMEOUT)
        .whenComplete(
            (response, failure) -> {
              boolean inventoryRequested =
                  failure == null
                      && response.getBlobHeartbeat().getSendFullInventory()
                      && !fullInventoryNeeded;
              Duration interval =
                  Comparators.max(
                      context.options().maintenance().heartbeatInterval(),
                      Duration.ofMillis(
                          failure == null
                              ? response.getBlobHeartbeat().getMinHeartbeatIntervalMs()
                              : 0));
              String problem =
                  failure == null
                      ? handleResponse(response.getBlobHeartbeat())
                      : RpcException.convertFailure(failure).getError().getMessage();
              if (!problem.isEmpty()) {
                changedIds.forEach(inventory::markChanged);
              }
              logProblem(problem);
              context
                  .loop()
                  .schedule(
                      inventoryRequested && problem.isEmpty() ? Duration.ZERO : interval,
                      this::sendHeartbeat);
            });
  }

  private void recordDamage(ReplicaLength replica) {
    if (replica.getDamaged()) {
      damagedBlobIds.add(replica.getBlobId());
    } else {
      damagedBlobIds.remove(replica.getBlobId());
    }
  }

  /** Returns why the response does not acknowledge the heartbeat, or an empty string. */
  private String handleResponse(BlobHeartbeatResponse response) {
    if (response.getMetadataId().isEmpty()) {
      return "the coordinator has no metadata id yet";
    }
    if (metadataId.isEmpty()) {
      storeMetadataId(response.getMetadataId());
    } else if (metadataId.equals(response.getMetadataId())) {
      if (response.getNextBarrierInMs() > 0) {
        maintainer.announceBarrier(Duration.ofMillis(response.getNextBarrierInMs()));
      }
      if (response.hasCheckpointWatermark()) {
        watermarks.setWatermark(response.getCheckpointWatermark());
      }
      maintainer.applyCommands(response.getDeleteBlobIdsList(), response.getRepairsList());
      response.getTruncationsList().forEach(maintainer::truncateReplica);
    } else {
      return ("the coordinator has metadata id %s and this disk belongs to %s, so its commands are"
              + " ignored; restore the coordinators' data directories, or correct this node's"
              + " data_directory")
          .formatted(response.getMetadataId(), metadataId);
    }
    if (firstNewBlobId.isEmpty() && response.hasFirstNewBlobId()) {
      firstNewBlobId = OptionalLong.of(response.getFirstNewBlobId());
    }
    inventoryToken = response.getInventoryToken();
    fullInventoryNeeded = response.getSendFullInventory();
    return "";
  }

  /** Commands are repeated, so those that arrive before the id is durable can be dropped. */
  private void storeMetadataId(String newId) {
    if (storingMetadataId) {
      return;
    }
    storingMetadataId = true;
    context
        .submitTask(executor, () -> context.disk().storeMetadataId(newId))
        .whenComplete(
            (ignored, failure) -> {
              storingMetadataId = false;
              if (failure == null) {
                metadataId = newId;
              } else {
                LOG.error("cannot store the metadata id: {}", failure.toString());
              }
            });
  }

  private void logProblem(String problem) {
    if (!problem.isEmpty() && !problem.equals(lastProblem)) {
      LOG.warn("heartbeat failed: {}", problem);
    }
    lastProblem = problem;
  }
}
