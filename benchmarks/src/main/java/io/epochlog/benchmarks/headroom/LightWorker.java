package io.epochlog.benchmarks.headroom;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochlog.client.assignment.AssignmentPoller;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Polls for assignments as a real worker does, and starts them. A writer ends when it is fenced.
 */
final class LightWorker {
  private final PollingClient client;
  private final WorkerIdentity identity;
  private final int maxReportDelayMillis;
  private final Set<String> startedWriters = new HashSet<>();
  private final Map<String, LightSink> sinksById = new HashMap<>();

  LightWorker(PollingClient client, String nodeId, int maxReportDelayMillis) {
    this.maxReportDelayMillis = maxReportDelayMillis;
    this.client = client;
    identity = WorkerIdentity.newBuilder().setNodeId(nodeId).setIncarnation(1).build();
  }

  void start(BlobLengthSender lengthSender, boolean sinkAvailable) {
    AssignmentPoller poller =
        new AssignmentPoller(
            client.getLoop(),
            client.getHeartbeatCaller(),
            PollAssignmentsRequest.newBuilder().setWorker(identity).setProcessorCount(1).build(),
            assignments -> {
              startWriters(assignments, lengthSender);
              updateSinks(assignments, sinkAvailable);
            });
    client.getLoop().execute(poller::pollAssignments);
  }

  private void startWriters(PollAssignmentsResponse assignments, BlobLengthSender lengthSender) {
    for (WriterAssignment writer : assignments.getWritersList()) {
      PhaseId phase = writer.getStartPhase();
      if (startedWriters.add(phase.getLogId() + " " + phase.getGeneration())
          && !writer.getAdopted()) {
        new LightWriter(client, identity, writer, lengthSender, maxReportDelayMillis).start();
      }
    }
  }

  private void updateSinks(PollAssignmentsResponse assignments, boolean sinkAvailable) {
    ListMultimap<String, ReaderAssignment> readersBySinkId =
        Multimaps.index(assignments.getReadersList(), reader -> reader.getStartPhase().getSinkId());
    for (String sinkId : readersBySinkId.keySet()) {
      sinksById.computeIfAbsent(sinkId, _ -> new LightSink(client, identity, sinkAvailable));
    }
    sinksById.forEach((sinkId, sink) -> sink.applyAssignments(readersBySinkId.get(sinkId)));
    sinksById.keySet().retainAll(readersBySinkId.keySet());
  }
}
