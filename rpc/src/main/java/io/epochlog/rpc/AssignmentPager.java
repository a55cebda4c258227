package io.epochlog.rpc;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.AssignmentIndex;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Selects one page of the assignments that a worker lacks. The worker's next poll is also its next
 * heartbeat, so a response must be quick to send and to parse, however many splits there are.
 */
public final class AssignmentPager {
  /** A sink task, whose assignment grows with its vnodes and is therefore built only to be sent. */
  public record Reader(
      PhaseId startPhase, List<Actor> actors, Supplier<ReaderAssignment> factory) {}

  /** A page ends with the first split or assignment that exceeds this size. */
  public static final int PAGE_BYTES = 1 << 20;

  private final long termId;
  private final Map<Long, Integer> splitCountsByWriterId = new HashMap<>();
  private final Set<Long> readerIds;
  private final PollAssignmentsResponse.Builder page = PollAssignmentsResponse.newBuilder();
  private final AssignmentIndex.Builder index = AssignmentIndex.newBuilder();
  private long remainingBytes = PAGE_BYTES;

  private AssignmentPager(long termId, PollAssignmentsRequest poll) {
    AssignmentIndex received = poll.getReceived().getIndex();
    this.termId = termId;
    readerIds = Set.copyOf(received.getReaderIdsList());
    int writerCount = Math.min(received.getWriterIdsCount(), received.getSplitCountsCount());
    for (int position = 0; position < writerCount; position++) {
      splitCountsByWriterId.put(received.getWriterIds(position), received.getSplitCounts(position));
    }
  }

  /**
   * Returns the next page for {@code poll}. Small writers go first, and wait for no large one.
   *
   * @param termId differs between leaders, so that no writer has parts from two of them
   */
  public static PollAssignmentsResponse.Builder createPage(
      PollAssignmentsRequest poll,
      List<WriterAssignment> writers,
      List<Reader> readers,
      long termId) {
    AssignmentPager pager = new AssignmentPager(termId, poll);
    writers.stream()
        .sorted(Comparator.comparingInt(WriterAssignment::getSplitsCount))
        .forEach(pager::addWriter);
    readers.forEach(pager::addReader);
    return pager.page.setIndex(pager.index);
  }

  /** Returns the first {@code splits}, through the one that exceeds {@code maxBytes}. */
  public static List<SplitState> limitSplits(List<SplitState> splits, long maxBytes) {
    int count = 0;
    for (long byteCount = 0; count < splits.size() && byteCount <= maxBytes; count++) {
      byteCount += splits.get(count).getSerializedSize();
    }
    return splits.subList(0, count);
  }

  private void addWriter(WriterAssignment writer) {
    long id = computeId(termId, writer.getStartPhase(), writer.getActorsList());
    int splitCount = writer.getSplitsCount();
    index.addWriterIds(id).addSplitCounts(splitCount);
    Integer receivedCount = splitCountsByWriterId.get(id);
    if (remainingBytes <= 0 || (receivedCount != null && receivedCount >= splitCount)) {
      return;
    }
    List<SplitState> missing =
        writer.getSplitsList().subList(receivedCount == null ? 0 : receivedCount, splitCount);
    WriterAssignment part =
        (receivedCount == null ? createFirstPart(writer) : WriterAssignment.newBuilder())
            .setAssignmentId(id)
            .addAllSplits(limitSplits(missing, remainingBytes))
            .build();
    page.addWriters(part);
    remainingBytes -= part.getSerializedSize();
  }

  /** A worker never starts an adopted writer, so it needs no specification for it. */
  private static WriterAssignment.Builder createFirstPart(WriterAssignment writer) {
    WriterAssignment.Builder part = writer.toBuilder().clearSplits();
    return writer.getAdopted() ? part.clearJob().clearSinks() : part;
  }

  /**
   * A sink task uses its assignment only to start, so neither later truncation points nor another
   * leader's version of it need be sent. Only the leader that starts it knows the kind of phase.
   */
  private void addReader(Reader reader) {
    long id = computeId(0, reader.startPhase().toBuilder().clearKind().build(), reader.actors());
    index.addReaderIds(id);
    if (remainingBytes > 0 && !readerIds.contains(id)) {
      ReaderAssignment part = reader.factory().get().toBuilder().setAssignmentId(id).build();
      page.addReaders(part);
      remainingBytes -= part.getSerializedSize();
    }
  }

  private static long computeId(long salt, PhaseId startPhase, List<Actor> actors) {
    Hasher hasher =
        Hashing.murmur3_128().newHasher().putLong(salt).putBytes(startPhase.toByteArray());
    actors.forEach(actor -> hasher.putBytes(actor.toByteArray()));
    return hasher.hash().asLong();
  }
}
