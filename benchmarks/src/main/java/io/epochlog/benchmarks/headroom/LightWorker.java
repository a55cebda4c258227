package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Polls for assignments and starts them. A writer or a sink task ends when it is fenced. */
final class LightWorker {
  private final PollingClient client;
  private final WorkerIdentity identity;
  private final Set<String> startedAssignments = new HashSet<>();
  private long version;

  LightWorker(PollingClient client, String nodeId) {
    this.client = client;
    identity = WorkerIdentity.newBuilder().setNodeId(nodeId).setIncarnation(1).build();
  }

  void start(BlobLengthSender lengthSender, boolean sinkAvailable) {
    Supplier<Request.Builder> poll =
        () ->
            Request.newBuilder()
                .setPollAssignments(
                    PollAssignmentsRequest.newBuilder()
                        .setNodeVersion(NodeVersions.CURRENT)
                        .setWorker(identity)
                        .setProcessorCount(1)
                        .setVersion(version));
    client
        .getLoop()
        .execute(
            () ->
                client.repeatPoll(
                    poll,
                    reply -> {
                      version = reply.getPollAssignments().getVersion();
                      for (WriterAssignment writer : reply.getPollAssignments().getWritersList()) {
                        if (startedAssignments.add(
                            writer.getStartPhase().getLogId()
                                + " "
                                + writer.getStartPhase().getGeneration())) {
                          new LightWriter(client, identity, writer, lengthSender).start();
                        }
                      }
                      for (ReaderAssignment sinkTask :
                          reply.getPollAssignments().getReadersList()) {
                        if (startedAssignments.add(
                            sinkTask.getStartPhase().getSinkId()
                                + " "
                                + sinkTask.getStartPhase().getGeneration()
                                + " "
                                + sinkTask.getTruncation().getVnodes().getStart())) {
                          new LightSinkTask(client, identity, sinkTask).start(sinkAvailable);
                        }
                      }
                    }));
  }
}
