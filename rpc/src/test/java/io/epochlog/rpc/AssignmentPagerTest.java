package io.epochlog.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.List;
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
    assertThat(assembler.addPage(createPage(createAssignments(1, 1000), 1)).getWritersCount())
        .isZero();
    PollAssignmentsResponse next = createAssignments(2, 600);

    assertThat(sendAllPages(next, 1).equals(next)).isTrue();
    assertThat(assembler.describeReceived().getIndex().getSplitCountsList()).containsExactly(600);
  }

  @Test
  void discardsThePagesOfAnotherLeaderWithTheSameGeneration() {
    assertThat(assembler.addPage(createPage(createAssignments(1, 1000), 1)).getWritersCount())
        .isZero();
    PollAssignmentsResponse.Builder restored = createAssignments(1, 1000).toBuilder();
    restored.getWritersBuilder(0).getSplitsBuilder(0).clearOffset();

    assertThat(sendAllPages(restored.build(), 2).equals(restored.build())).isTrue();
  }

  @Test
  void sendsNoSpecificationAfterATakeover() {
    PollAssignmentsResponse.Builder assignments = createAssignments(1, 1).toBuilder();
    assignments.getWritersBuilder(0).addSinksBuilder().setName("sink");
    sendAllPages(assignments.build(), 1);
    assignments.getWritersBuilder(0).setAdopted(true).clearSplits();

    PollAssignmentsResponse page = createPage(assignments.build(), 2);

    assertThat(page.getReadersList()).isEmpty();
    assertThat(page.getWriters(0).getSinksList()).isEmpty();
    assertThat(assembler.addPage(page).getReadersCount()).isOne();
  }

  @Test
  void startsASmallWriterFirstAndKeepsTheRestUntilTheLastPage() {
    sendAllPages(createAssignments(1, 1), 1);
    PollAssignmentsResponse.Builder next = createAssignments(2, 1000).toBuilder();
    next.addWritersBuilder().getStartPhaseBuilder().setLogId("small").setGeneration(9);

    PollAssignmentsResponse running = assembler.addPage(createPage(next.build(), 1));

    assertThat(running.getWritersList())
        .extracting(writer -> writer.getStartPhase().getGeneration())
        .containsExactly(1L, 9L);
    assertThat(running.getReaders(0).getStartPhase().getGeneration()).isEqualTo(1);
  }

  /** Returns the assembled assignments without their ids. */
  private PollAssignmentsResponse sendAllPages(PollAssignmentsResponse assignments, long termId) {
    PollAssignmentsResponse.Builder result;
    int pageCount = 0;
    do {
      assertThat(++pageCount).isLessThanOrEqualTo(100);
      PollAssignmentsResponse page = createPage(assignments, termId);
      assertThat(page.getSerializedSize()).isLessThan(2 * AssignmentPager.PAGE_BYTES);
      assertThat(page.getWritersCount() + page.getReadersCount()).isPositive();
      result = assembler.addPage(page).toBuilder();
    } while (assembler.describeReceived().getIncomplete());
    result.getWritersBuilderList().forEach(WriterAssignment.Builder::clearAssignmentId);
    result.getReadersBuilderList().forEach(ReaderAssignment.Builder::clearAssignmentId);
    return result.build();
  }

  private PollAssignmentsResponse createPage(PollAssignmentsResponse assignments, long termId) {
    return AssignmentPager.createPage(
            PollAssignmentsRequest.newBuilder().setReceived(assembler.describeReceived()).build(),
            assignments.getWritersList(),
            assignments.getReadersList().stream()
                .map(
                    reader ->
                        new AssignmentPager.Reader(reader.getStartPhase(), List.of(), () -> reader))
                .toList(),
            termId)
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
