package io.epochlog.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AssignmentPagerTest {
  private static final ByteString OFFSET = ByteString.copyFrom(new byte[4096]);

  private final AssignmentAssembler assembler = new AssignmentAssembler();

  @Test
  void sendsAnAssignmentAboveTheMessageLimitInSmallPages() {
    PollAssignmentsResponse assignments = createAssignments(1, 20_000);
    assertThat(assignments.getSerializedSize()).isGreaterThan(64 << 20);

    assertThat(sendAllPages(assignments, 1).equals(assignments)).isTrue();

    PollAssignmentsResponse page = createPage(assignments, 1);
    assertThat(page.getWritersCount() + page.getReadersCount()).isZero();
  }

  @Test
  void discardsThePagesOfAReplacedGeneration() {
    assertThat(assembler.addPage(createPage(createAssignments(1, 1000), 1))).isEmpty();
    PollAssignmentsResponse next = createAssignments(2, 600);

    assertThat(sendAllPages(next, 1).equals(next)).isTrue();
    assertThat(assembler.describeReceived().getIndex().getSplitCountsList()).containsExactly(600);
  }

  @Test
  void discardsThePagesOfAnotherLeaderWithTheSameGeneration() {
    assertThat(assembler.addPage(createPage(createAssignments(1, 1000), 1))).isEmpty();
    PollAssignmentsResponse.Builder restored = createAssignments(1, 1000).toBuilder();
    restored.getWritersBuilder(0).getSplitsBuilder(0).clearOffset();

    assertThat(sendAllPages(restored.build(), 2).equals(restored.build())).isTrue();
  }

  /** Returns the assembled assignments without their ids. */
  private PollAssignmentsResponse sendAllPages(PollAssignmentsResponse assignments, long termId) {
    Optional<PollAssignmentsResponse> assembled = Optional.empty();
    for (int count = 0; count < 100 && assembled.isEmpty(); count++) {
      PollAssignmentsResponse page = createPage(assignments, termId);
      assertThat(page.getSerializedSize()).isLessThan(2 * AssignmentPager.PAGE_BYTES);
      assembled = assembler.addPage(page);
      assertThat(assembler.describeReceived().getIncomplete()).isEqualTo(assembled.isEmpty());
    }
    PollAssignmentsResponse.Builder result = assembled.orElseThrow().toBuilder();
    result.getWritersBuilderList().forEach(WriterAssignment.Builder::clearAssignmentId);
    result.getReadersBuilderList().forEach(ReaderAssignment.Builder::clearAssignmentId);
    return result.build();
  }

  private PollAssignmentsResponse createPage(PollAssignmentsResponse assignments, long termId) {
    return AssignmentPager.createPage(assignments, assembler.describeReceived().getIndex(), termId)
        .build();
  }

  private static PollAssignmentsResponse createAssignments(long generation, int splitCount) {
    PhaseId phase = PhaseId.newBuilder().setGeneration(generation).build();
    WriterAssignment.Builder writer =
        WriterAssignment.newBuilder().setStartPhase(phase).addNextSequences(7);
    for (int index = 0; index < splitCount; index++) {
      writer.addSplitsBuilder().setSplitIndex(index).setOffset(OFFSET);
    }
    return PollAssignmentsResponse.newBuilder()
        .addWriters(writer)
        .addReaders(ReaderAssignment.newBuilder().setStartPhase(phase))
        .build();
  }
}
