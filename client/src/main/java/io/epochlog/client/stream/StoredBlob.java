package io.epochlog.client.stream;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.Replica;
import java.util.List;

/** A blob's last known replicas, shared by the reads that are planned for it. */
final class StoredBlob {
  private final BlobId id;
  private List<Replica> replicas;

  StoredBlob(long id, List<Replica> replicas) {
    this.id = new BlobId(id);
    this.replicas = replicas;
  }

  BlobId getId() {
    return id;
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  void updateReplicas(PollLogResponse response) {
    response.getBlobsList().stream()
        .filter(location -> location.getBlobId() == id.value())
        .forEach(location -> replicas = location.getReplicasList());
  }
}
