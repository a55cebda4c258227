package io.epochlog.rpc;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.AssignmentIndex;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReceivedAssignments;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Builds a worker's complete assignments from the pages of {@link AssignmentPager}. */
public final class AssignmentAssembler {
  private final Map<Long, WriterAssignment> writersById = new LinkedHashMap<>();
  private final Map<Long, ReaderAssignment> readersById = new LinkedHashMap<>();
  private List<WriterAssignment> appliedWriters = List.of();
  private List<ReaderAssignment> appliedReaders = List.of();
  private boolean incomplete;

  /**
   * Adds the response to a poll that had the last result of {@link #describeReceived}, and returns
   * what the worker should run. Until the last page, a complete writer replaces its predecessors,
   * and everything else stays.
   */
  public PollAssignmentsResponse addPage(PollAssignmentsResponse page) {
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
    List<WriterAssignment> writers = listCompleteWriters(index);
    incomplete =
        writers.size() < index.getWriterIdsCount()
            || !readersById.keySet().containsAll(index.getReaderIdsList());
    if (incomplete) {
      appliedWriters =
          Stream.concat(
                  appliedWriters.stream().filter(applied -> !isReplaced(applied, writers)),
                  writers.stream())
              .toList();
    } else {
      appliedWriters = writers;
      appliedReaders = index.getReaderIdsList().stream().map(readersById::get).toList();
    }
    return PollAssignmentsResponse.newBuilder()
        .addAllWriters(appliedWriters)
        .addAllReaders(appliedReaders)
        .build();
  }

  /** Returns what the next poll tells the leader. */
  public ReceivedAssignments describeReceived() {
    AssignmentIndex.Builder index =
        AssignmentIndex.newBuilder().addAllReaderIds(readersById.keySet());
    writersById.forEach(
        (id, writer) -> index.addWriterIds(id).addSplitCounts(writer.getSplitsCount()));
    return ReceivedAssignments.newBuilder().setIndex(index).setIncomplete(incomplete).build();
  }

  private static boolean isReplaced(WriterAssignment applied, List<WriterAssignment> writers) {
    VnodeRange vnodes = VnodeRanges.fromMessage(applied.getVnodes());
    return writers.stream()
        .filter(
            writer -> writer.getStartPhase().getLogId().equals(applied.getStartPhase().getLogId()))
        .map(writer -> VnodeRanges.fromMessage(writer.getVnodes()))
        .anyMatch(other -> other.equals(vnodes) || other.overlaps(vnodes));
  }

  private List<WriterAssignment> listCompleteWriters(AssignmentIndex index) {
    List<WriterAssignment> writers = new ArrayList<>();
    for (int position = 0; position < index.getWriterIdsCount(); position++) {
      WriterAssignment writer = writersById.get(index.getWriterIds(position));
      if (writer != null && writer.getSplitsCount() == index.getSplitCounts(position)) {
        writers.add(writer);
      }
    }
    return writers;
  }
}
