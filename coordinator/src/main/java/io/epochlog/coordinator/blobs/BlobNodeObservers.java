package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.BlobProbeResult;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportBlobNodesRequest;
import io.epochlog.rpc.proto.ReportBlobNodesResponse;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets the leader see blob nodes as writers do. A few processes with writers are the observers:
 * they report often, ping the nodes whose heartbeats are overdue, and probe the suspected and the
 * excluded ones. The leader's load therefore does not grow with the number of workers.
 */
final class BlobNodeObservers {
  private static final int OBSERVER_COUNT = 3;
  private static final int PEER_COUNT = 2;
  private static final Duration OBSERVER_TIMEOUT = Duration.ofMillis(1200);

  private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(400);

  /** Exceeds the longest interval between the reports of a process with writers. */
  private static final Duration WRITER_ABSENCE = Duration.ofSeconds(25);

  private final Term term;
  private final BlobNodeRegistry nodes;
  private final BlobNodeEvidence evidence;
  private final Map<WorkerIdentity, Long> reportActiveNanos = new HashMap<>();

  private final Map<String, Long> probeActiveNanos = new HashMap<>();

  /** By node, the observer of the last probe. */
  private final Map<String, WorkerIdentity> lastProbers = new HashMap<>();

  /** The nodes whose last probe has passed. */
  private final Set<String> passingNodeIds = new HashSet<>();

  private long lastReportActiveNanos;

  BlobNodeObservers(Term term, BlobNodeRegistry nodes, BlobNodeEvidence evidence) {
    this.term = term;
    this.nodes = nodes;
    this.evidence = evidence;
  }

  /** Records what a process has seen, and returns its tasks. */
  ReportBlobNodesResponse recordReport(ReportBlobNodesRequest report) {
    lastReportActiveNanos = term.getActiveNanos();
    WorkerIdentity reporter = report.getWorker();
    boolean isObserver = updateObservers(reporter);
    int minReporterCount = Math.clamp(reportActiveNanos.size(), 1, 2);
    report.getNodeStatusesList().forEach(nodes::recordRelayedStatus);
    if (!term.getHealth().isExcluded(reporter.getNodeId())) {
      report.getSuspectedNodeIdsList().stream()
          .filter(nodes::isUp)
          .forEach(nodeId -> evidence.recordSuspicion(nodeId, reporter, minReporterCount));
      for (BlobProbeResult probe : report.getProbeResultsList()) {
        if (nodes.isUp(probe.getNodeId())
            && evidence.recordProbe(probe, reporter, minReporterCount)) {
          passingNodeIds.add(probe.getNodeId());
        }
      }
    }
    ReportBlobNodesResponse.Builder response = ReportBlobNodesResponse.newBuilder();
    if (isObserver) {
      response.setIsObserver(true).addAllPingedNodes(assignPings());
      if (report.getAcceptsProbe()) {
        response.addAllProbedNodes(assignProbe(reporter));
      }
    }
    return response.build();
  }

  /**
   * Counts a heartbeat as a passed probe while no writer exists to run one. An excluded node would
   * otherwise never return, and blobs that lack its failure domain would get no replica there.
   */
  void recordHeartbeat(String nodeId) {
    if (term.hasElapsed(lastReportActiveNanos, WRITER_ABSENCE) && nodes.isUp(nodeId)) {
      term.getHealth().recordProbeResult(nodeId, true);
    }
  }

  /** Returns whether {@code reporter} is an observer. */
  private boolean updateObservers(WorkerIdentity reporter) {
    reportActiveNanos.remove(reporter);
    reportActiveNanos.values().removeIf(nanos -> term.hasElapsed(nanos, OBSERVER_TIMEOUT));
    boolean isObserver =
        reportActiveNanos.size() < OBSERVER_COUNT
            && !term.getHealth().isExcluded(reporter.getNodeId());
    if (isObserver) {
      reportActiveNanos.put(reporter, term.getActiveNanos());
    }
    return isObserver;
  }

  private List<Replica> assignPings() {
    return term.getState().getBlobNodes().keySet().stream()
        .filter(nodes::isHeartbeatOverdue)
        .map(nodeId -> nodes.describeReplica(nodeId).build())
        .toList();
  }

  private List<Replica> assignProbe(WorkerIdentity observer) {
    Optional<StorageNode> due =
        nodes.getUpNodes().stream()
            .filter(node -> isProbeDue(node.nodeId(), observer))
            .min(
                Comparator.comparingLong(node -> probeActiveNanos.getOrDefault(node.nodeId(), 0L)));
    if (due.isEmpty()) {
      return List.of();
    }
    StorageNode node = due.get();
    List<StorageNode> peers = choosePeers(node, observer);
    if (peers.isEmpty()) {
      return List.of();
    }
    probeActiveNanos.put(node.nodeId(), term.getActiveNanos());
    lastProbers.put(node.nodeId(), observer);
    passingNodeIds.remove(node.nodeId());
    return Stream.concat(Stream.of(node), peers.stream())
        .map(probed -> nodes.describeReplica(probed.nodeId()).build())
        .toList();
  }

  /**
   * Observers take turns, except that an excluded node stays with one whose probes pass. A single
   * bad link thus neither excludes a node nor prevents its return.
   */
  private boolean isProbeDue(String nodeId, WorkerIdentity observer) {
    boolean examined = evidence.isUnderExamination(nodeId);
    if (!(examined || term.getHealth().isProbeDue(nodeId))
        || !term.hasElapsed(probeActiveNanos.getOrDefault(nodeId, 0L), MIN_PROBE_INTERVAL)) {
      return false;
    }
    WorkerIdentity lastProber = lastProbers.get(nodeId);
    return reportActiveNanos.size() == 1
        || !reportActiveNanos.containsKey(lastProber)
        || observer.equals(lastProber) == (!examined && passingNodeIds.contains(nodeId));
  }

  /** Prefers unsuspected nodes that are as distant, and the same ones for each observer. */
  private List<StorageNode> choosePeers(StorageNode node, WorkerIdentity observer) {
    return nodes.getUpNodes().stream()
        .filter(peer -> !peer.equals(node) && nodes.hasWorkingDisk(peer))
        .filter(peer -> !term.getHealth().isExcluded(peer.nodeId()))
        .sorted(
            Comparator.<StorageNode, Boolean>comparing(
                    peer -> evidence.isUnderExamination(peer.nodeId()))
                .thenComparing(peer -> !peer.failureDomain().equals(node.failureDomain()))
                .thenComparingLong(
                    peer -> peer.nodeId().hashCode() * (observer.getIncarnation() | 1)))
        .limit(PEER_COUNT)
        .toList();
  }
}
