package io.epochlog.rpc;

import io.epochlog.rpc.proto.AssignmentIndex;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReceivedAssignments;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Builds a worker's complete assignments from the pages of {@link AssignmentPager}. */
public final class AssignmentAssembler {
  private final Map<Long, WriterAssignment> writersById = new LinkedHashMap<>();
  private final Map<Long, ReaderAssignment> readersById = new LinkedHashMap<>();
  private boolean incomplete;

  /**
   * Adds the response to a poll that had the last result of {@link #describeReceived}, and returns
   * the assignments if they are now complete.
   */
  public Optional<PollAssignmentsResponse> addPage(PollAssignmentsResponse page) {
    AssignmentIndex index = page.getIndex();
    writersById.keySet().retainAll(Set.copyOf(index.getWriterIdsList()));
    readersById.keySet().retainAll(Set.copyOf(index.getReaderIdsList()));
    for (WriterAssignment writer : page.getWritersList()) {
      writersById.merge(
          writer.getAssignmentId(),
          writer,
          (first, next) -> first.toBuilder().addAllSplits(next.getSplitsList()).build());
    }
    page.getReadersList().forEach(reader -> readersById.put(reader.getAssignmentId(), reader));
    Optional<PollAssignmentsResponse> assignments = assembleAssignments(index);
    incomplete = assignments.isEmpty();
    return assignments;
  }

  /** Returns what the next poll tells the leader. */
  public ReceivedAssignments describeReceived() {
    AssignmentIndex.Builder index =
        AssignmentIndex.newBuilder().addAllReaderIds(readersById.keySet());
    writersById.forEach(
        (id, writer) -> index.addWriterIds(id).addSplitCounts(writer.getSplitsCount()));
    return ReceivedAssignments.newBuilder().setIndex(index).setIncomplete(incomplete).build();
  }

  private Optional<PollAssignmentsResponse> assembleAssignments(AssignmentIndex index) {
    PollAssignmentsResponse.Builder assignments = PollAssignmentsResponse.newBuilder();
    for (int position = 0; position < index.getWriterIdsCount(); position++) {
      WriterAssignment writer = writersById.get(index.getWriterIds(position));
      if (writer == null || writer.getSplitsCount() != index.getSplitCounts(position)) {
        return Optional.empty();
      }
      assignments.addWriters(writer);
    }
    for (long id : index.getReaderIdsList()) {
      ReaderAssignment reader = readersById.get(id);
      if (reader == null) {
        return Optional.empty();
      }
      assignments.addReaders(reader);
    }
    return Optional.of(assignments.build());
  }
}
