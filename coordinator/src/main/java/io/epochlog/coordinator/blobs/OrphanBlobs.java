package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Closes the blobs whose allocation reply was lost. Their writer does not know them, so they would
 * stay open until its generation ends, and their nodes could not be drained or removed.
 *
 * <p>A writer closes each blob that it knows on an unusable node. An empty blob that stays open
 * there is therefore an orphan. If it is not, a later segment that uses it is refused.
 */
final class OrphanBlobs {
  /** A writer that has not polled for this long has been ended. */
  private static final Duration UNUSABLE_TIMEOUT = Duration.ofSeconds(30);

  private final Term term;

  /** The blobs that were open and empty at the start of the term. */
  private final Map<String, List<BlobRecord>> inheritedBlobsByLogId;

  private final Map<String, Long> unusableSinceActiveNanos = new HashMap<>();
  private List<BlobRecord> orphans = List.of();

  OrphanBlobs(Term term) {
    this.term = term;
    BlobTable blobs = term.getState().getBlobs();
    inheritedBlobsByLogId =
        term.getState().getLogs().stream()
            .flatMap(log -> blobs.listOpenBlobs(log).stream())
            .filter(blob -> blob.getCommittedLength() == 0)
            .collect(Collectors.groupingBy(BlobRecord::getLogId));
  }

  /** Returns the open blobs of an adopted writer whose allocation reply was lost with a leader. */
  List<BlobRecord> listUndeliveredBlobs(AllocateBlobsRequest request, VnodeRangeMessage vnodes) {
    if (!request.hasLastBlobId() || !request.getWriter().hasWorker()) {
      return List.of();
    }
    return inheritedBlobsByLogId.getOrDefault(request.getWriter().getLogId(), List.of()).stream()
        .filter(blob -> blob.getBlobId() > request.getLastBlobId())
        .filter(blob -> blob.getGeneration() == request.getWriter().getGeneration())
        .filter(blob -> blob.getVnodes().equals(vnodes))
        .flatMap(
            blob ->
                Optional.ofNullable(term.getState().getBlobs().findBlob(blob.getBlobId())).stream())
        .filter(blob -> !blob.getClosed() && blob.getCommittedLength() == 0)
        .filter(this::spansAllDomains)
        .toList();
  }

  /** A blob that was placed while a failure domain was down must not get rows after its return. */
  private boolean spansAllDomains(BlobRecord blob) {
    Map<String, BlobNodeRecord> nodes = term.getState().getBlobNodes();
    return blob.getNodeIdsList().stream()
            .flatMap(nodeId -> Stream.ofNullable(nodes.get(nodeId)))
            .map(BlobNodeRecord::getFailureDomain)
            .distinct()
            .count()
        >= BlobTable.REPLICA_COUNT;
  }

  void findOrphans(List<String> unusableNodeIds) {
    unusableSinceActiveNanos.keySet().retainAll(unusableNodeIds);
    unusableNodeIds.forEach(id -> unusableSinceActiveNanos.putIfAbsent(id, term.getActiveNanos()));
    BlobTable blobs = term.getState().getBlobs();
    List<String> nodeIds =
        unusableSinceActiveNanos.entrySet().stream()
            .filter(entry -> term.hasElapsed(entry.getValue(), UNUSABLE_TIMEOUT))
            .map(Map.Entry::getKey)
            .filter(nodeId -> blobs.countOpenReplicas(nodeId) > 0)
            .toList();
    orphans =
        nodeIds.isEmpty()
            ? List.of()
            : term.getState().getLogs().stream()
                .flatMap(log -> blobs.listOpenBlobs(log).stream())
                .filter(blob -> blob.getCommittedLength() == 0)
                .filter(blob -> !Collections.disjoint(blob.getNodeIdsList(), nodeIds))
                .toList();
  }

  /** Returns {@code report} with its writer's orphans among the blobs that its segment closes. */
  ReportPhaseRequest addOrphansToSegment(ReportPhaseRequest report) {
    if (orphans.isEmpty() || report.getPhase().getKind() != PhaseKind.CHECKPOINT) {
      return report;
    }
    ReportPhaseRequest.Builder extended = report.toBuilder();
    for (BlobRecord blob : orphans) {
      if (ownsBlob(report, blob)) {
        extended.getSegmentBuilder().addClosedBlobIds(blob.getBlobId());
      }
    }
    return extended.build();
  }

  /** An outside engine's report names no actor, because its generation has one writer. */
  private static boolean ownsBlob(ReportPhaseRequest report, BlobRecord blob) {
    int firstVnode = blob.getVnodes().getStart();
    return blob.getLogId().equals(report.getPhase().getLogId())
        && blob.getGeneration() == report.getPhase().getGeneration()
        && (report.getActorsCount() == 0
            || report.getActorsList().stream()
                .anyMatch(
                    actor -> VnodeRanges.fromMessage(actor.getVnodes()).contains(firstVnode)));
  }
}
