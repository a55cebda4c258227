package io.epochlog.worker;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.reader.LogReader;
import io.epochlog.client.reader.ReaderContext;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReaderAssignment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps the running lanes equal to the assigned ones. Confined to the control loop. */
final class ReaderHost {
  private final ReaderContext context;
  private final ConnectorRegistry connectors;
  private final Map<LaneKey, LogReader> readersByLane = new LinkedHashMap<>();

  ReaderHost(ReaderContext context, ConnectorRegistry connectors) {
    this.context = context;
    this.connectors = connectors;
  }

  void applyAssignments(List<ReaderAssignment> assignments) {
    Map<LaneKey, ReaderAssignment> assignmentsByLane = new LinkedHashMap<>();
    for (ReaderAssignment assignment : assignments) {
      PhaseId phase = assignment.getStartPhase();
      assignmentsByLane.put(
          new LaneKey(phase.getSinkId(), phase.getGeneration(), assignment.getLaneIndex()),
          assignment);
    }
    // Old lanes close first, because they hold the locks and connections that new ones need.
    for (LaneKey lane : List.copyOf(readersByLane.keySet())) {
      if (!assignmentsByLane.containsKey(lane)) {
        requireNonNull(readersByLane.remove(lane)).close();
      }
    }
    assignmentsByLane.forEach(
        (lane, assignment) -> readersByLane.computeIfAbsent(lane, key -> startReader(assignment)));
  }

  /** Returns a future that completes once every sink connection is closed. */
  CompletableFuture<Void> stopReaders() {
    CompletableFuture<?>[] terminations =
        readersByLane.values().stream()
            .map(LogReader::getTermination)
            .toArray(CompletableFuture<?>[]::new);
    applyAssignments(List.of());
    return CompletableFuture.allOf(terminations);
  }

  private LogReader startReader(ReaderAssignment assignment) {
    Schema schema = Schemas.fromMessage(assignment.getJob().getSchema());
    return LogReader.start(context, assignment, schema, () -> createSink(assignment, schema));
  }

  private Sink createSink(ReaderAssignment assignment, Schema schema) {
    ConnectorOptions sinkOptions = new ConnectorOptions(assignment.getSink().getConnector());
    return connectors.getSinkFactory(sinkOptions.getType()).createSink(sinkOptions, schema);
  }

  private record LaneKey(String sinkId, long generation, int laneIndex) {}
}
