package io.epochlog.cli.metrics;

import com.google.common.base.Suppliers;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.tls.Role;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Collects a node's own metrics, and on the leader those of the cluster. */
final class NodeCollector implements MultiCollector {
  /** Bounds the work that unauthenticated scrapes can put on the event loop. */
  private static final Duration CACHE_DURATION = Duration.ofMillis(500);

  private final MonitoredNode node;
  private final CheckpointHistogram checkpoints;
  private final Supplier<MetricSnapshots> cachedSnapshots =
      Suppliers.memoizeWithExpiration(this::queryNode, CACHE_DURATION);

  NodeCollector(MonitoredNode node) {
    this.node = node;
    this.checkpoints = new CheckpointHistogram(node);
  }

  @Override
  public MetricSnapshots collect() {
    return cachedSnapshots.get();
  }

  private MetricSnapshots queryNode() {
    MetricSet metrics = new MetricSet();
    Optional<NodeStatus> status = node.findStatus();
    Labels labels = Labels.of("node", node.id().value(), "role", node.role().getName());
    metrics.addFlag(
        "node_ready",
        "1 if /readyz succeeds.",
        labels,
        status.filter(value -> value.getError().isEmpty()).isPresent());
    if (node.role() == Role.BLOB) {
      status.ifPresent(value -> addBlobNode(metrics, labels, value));
    }
    if (node.role() == Role.WORKER) {
      status.ifPresent(
          value ->
              metrics.addGauge(
                  "worker_actors",
                  "Assigned writer and reader actors.",
                  labels,
                  value.getActorCount()));
    }
    if (node.role() != Role.COORDINATOR) {
      return metrics.buildSnapshots().build();
    }
    Optional<GetStatusResponse> cluster =
        node.findLeaderResponse(
                Request.newBuilder().setGetStatus(GetStatusRequest.newBuilder().setTiming(true)))
            .map(Response::getGetStatus);
    metrics.addFlag(
        "coordinator_leader",
        "1 on the leader, once a majority has confirmed it.",
        labels,
        cluster.isPresent());
    cluster.ifPresent(new ClusterMetrics(metrics)::addCluster);
    return metrics
        .buildSnapshots()
        .metricSnapshot(
            checkpoints.collectLatencies(
                cluster.map(GetStatusResponse::getJobsList).orElse(List.of())))
        .build();
  }

  private static void addBlobNode(MetricSet metrics, Labels labels, NodeStatus status) {
    BlobNodeCounters counters = status.getCounters();
    metrics.addGauge(
        "blob_used_bytes",
        "The size of the stored replicas.",
        labels,
        (double) status.getUsedBytes());
    metrics.addGauge(
        "blob_free_bytes", "The room for more replicas.", labels, (double) status.getFreeBytes());
    metrics.addCounter(
        "blob_appended_bytes", "Bytes appended by writers.", labels, counters.getAppendedBytes());
    metrics.addCounter(
        "blob_run_appended_bytes",
        "Bytes of combined runs appended by sink tasks.",
        labels,
        counters.getRunAppendedBytes());
    Map.of(
            "tail",
            counters.getTailReadBytes(),
            "historical",
            counters.getHistoricalReadBytes(),
            "repair",
            counters.getRepairReadBytes(),
            "run",
            counters.getRunReadBytes())
        .forEach(
            (priority, byteCount) ->
                metrics.addCounter(
                    "blob_read_bytes",
                    "Bytes served to readers.",
                    labels.add("priority", priority),
                    byteCount));
  }
}
