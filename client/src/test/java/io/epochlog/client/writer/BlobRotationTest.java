package io.epochlog.client.writer;

import static io.epochlog.client.writer.WriterFixture.getBlobIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobRotationTest {
  private static final Duration NO_STALL = Duration.ofMillis(5);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7})
  void rotatesBySizeWithoutStall(int blobNodeCount) {
    try (WriterFixture fixture = createFixture(blobNodeCount, 40_000, 256)) {
      Set<Long> blobIds = new TreeSet<>();
      for (int epoch = 0; epoch < 20; epoch++) {
        fixture.appendBlocks(5);
        blobIds.addAll(getBlobIds(fixture.completeCheckpoint(NO_STALL)));
        fixture.runForMillis(1000);
      }
      assertThat(blobIds).hasSizeBetween(9, 11);
      assertThat(fixture.blobNodes.getBlobCount()).isLessThanOrEqualTo(blobIds.size() + 4);
    }
  }

  @Test
  void boundsTheSizeOfABlobWhileAllocationsAreSlow() {
    try (WriterFixture fixture = createFixture(4, 10_000, 256)) {
      fixture
          .cluster
          .getNetwork()
          .setInterceptor(
              message -> Duration.ofMillis(message.request().hasAllocateBlobs() ? 50 : 0));
      fixture.appendBlocks(100);

      SegmentReport report = fixture.completeCheckpoint(Duration.ofSeconds(5));

      // Four times the limit, and one append.
      assertThat(report.getExtentsList()).allMatch(extent -> extent.getLength() < 60_000);
    }
  }

  @Test
  void copiesEarlierIndexesOnlyIntoTheSegmentAtTheLimit() {
    try (WriterFixture fixture = createFixture(4, 1 << 20, 3)) {
      List<SegmentIndex> indexes = new ArrayList<>();
      for (int epoch = 0; epoch < 4; epoch++) {
        fixture.appendRow(0, 10);
        indexes.add(fixture.blobNodes.readIndex(fixture.completeCheckpoint()));
      }

      assertThat(indexes).map(SegmentIndex::getEarlierSegmentsCount).containsExactly(0, 0, 2, 0);
      assertThat(indexes.get(2).getEarlierSegmentsList())
          .containsExactly(
              indexes.get(0), indexes.get(1).toBuilder().clearEarlierIndexes().build());
    }
  }

  @Test
  void copiesNoIndexOfABlobWhoseIndexesAreLarge() {
    BlobIndex blobIndex = new BlobIndex(3);
    SegmentIndex large =
        SegmentIndex.newBuilder().setLogId("x".repeat(BlobIndex.MAX_BYTES / 2)).build();

    for (int count = 0; count < 3; count++) {
      assertThat(blobIndex.linkIndex(large).getEarlierSegmentsList()).isEmpty();
      blobIndex.recordLocation(IndexLocation.getDefaultInstance());
    }
  }

  @Test
  void startsIndexPagesInABlobThatMayBeOlder() {
    try (WriterFixture fixture = createFixture(4, 1 << 20, 2)) {
      fixture.coordinator.updateWriters(response -> response.setMaxBlobAgeMs(60_000));
      fixture.runForMillis(10);
      List<IndexLocation> locations = new ArrayList<>();
      SegmentIndex lastIndex = SegmentIndex.getDefaultInstance();
      for (int epoch = 0; epoch < 6; epoch++) {
        fixture.appendRow(0, 10);
        SegmentReport report = fixture.completeCheckpoint();
        assertThat(report.getClosedBlobIdsList()).isEmpty();
        locations.add(report.getExtents(0).getIndex());
        lastIndex = fixture.blobNodes.readIndex(report);
      }

      assertThat(locations)
          .map(IndexLocation::getHasEarlierPages)
          .containsExactly(false, false, true, true, true, true);
      assertThat(lastIndex.getEarlierPagesList())
          .map(IndexLocation::getOffset)
          .containsExactly(locations.get(1).getOffset(), locations.get(3).getOffset());
      assertThat(lastIndex.getEarlierIndexesList())
          .map(IndexLocation::getOffset)
          .containsExactly(locations.get(4).getOffset());
      assertThat(lastIndex.getEarlierSegmentsCount()).isOne();
    }
  }

  @Test
  void rotatesBySegmentCount() {
    try (WriterFixture fixture = createFixture(4, 1 << 20, 2)) {
      for (int epoch = 0; epoch < 2; epoch++) {
        fixture.appendRow(0, 10);
        assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).isEmpty();
      }
      fixture.appendRow(0, 10);
      SegmentReport report = fixture.completeCheckpoint(NO_STALL);

      assertThat(getBlobIds(report)).doesNotContain(1L);
      assertThat(report.getClosedBlobIdsList()).containsExactly(1L);
    }
  }

  @Test
  void rotatesByAgeBetweenSegments() {
    try (WriterFixture fixture = new WriterFixture(4)) {
      Set<Long> blobIds = new TreeSet<>();
      for (int epoch = 0; epoch < 70; epoch++) {
        for (int step = 0; step < 3; step++) {
          fixture.runForMillis(330);
          fixture.appendBlocks(2);
        }
        List<Long> segmentBlobIds = getBlobIds(fixture.completeCheckpoint(NO_STALL));
        assertThat(segmentBlobIds).hasSize(1);
        blobIds.addAll(segmentBlobIds);
      }
      assertThat(blobIds).hasSizeBetween(3, 4);
    }
  }

  @Test
  void rotatesAtTheAgeThatTheCoordinatorAllows() {
    try (WriterFixture fixture = new WriterFixture(4)) {
      fixture.coordinator.updateWriters(state -> state.setMaxBlobAgeMs(100_000));
      fixture.runForMillis(2000);
      Set<Long> blobIds = new TreeSet<>();
      for (int epoch = 0; epoch < 20; epoch++) {
        fixture.appendRow(0, 10);
        blobIds.addAll(getBlobIds(fixture.completeCheckpoint(NO_STALL)));
        fixture.runForMillis(10_000);
      }
      assertThat(blobIds).hasSizeBetween(2, 3);
    }
  }

  @Test
  void closesIdleBlobByAgeAndAllocatesNothing() {
    try (WriterFixture fixture = new WriterFixture(4)) {
      fixture.appendRow(0, 10);
      fixture.completeCheckpoint();
      fixture.runForMillis(29_000);
      int requestCount = fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS).size();
      assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).isEmpty();

      fixture.runForMillis(2000);
      assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).containsExactly(1L);
      fixture.runForMillis(120_000);

      assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).isEmpty();
      assertThat(fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS))
          .hasSize(requestCount);
    }
  }

  /** Otherwise the blob could be deleted while the next epoch still refers to it. */
  @Test
  void withholdsClosureOfBlobThatHoldsBlockOfNextSegment() {
    try (WriterFixture fixture = createFixture(4, 1, 256)) {
      fixture.segmentsAtBarrier = false;
      fixture.writer.getActors().get(0).endSegment(List.of(), false);
      fixture.appendRow(0, 4096);
      fixture.runForMillis(100);
      fixture.appendRow(1, 4096);
      fixture.writer.getActors().get(1).endSegment(List.of(), false);
      assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).doesNotContain(1L);

      fixture.segmentsAtBarrier = true;
      SegmentReport second = fixture.completeCheckpoint();
      assertThat(getBlobIds(second)).contains(1L);
      assertThat(second.getClosedBlobIdsList()).contains(1L);
    }
  }

  @Test
  void closesBlobThatExpiredWhileBusyWithoutStandby() {
    try (WriterFixture fixture = createFixture(3, 1 << 20, 1)) {
      fixture.runForMillis(2000);
      fixture
          .cluster
          .getNetwork()
          .setInterceptor(
              message ->
                  message.request().hasAllocateBlobs()
                      ? null
                      : Duration.ofMillis(message.request().hasAppendBlob() ? 50 : 0));
      List<Long> blobIds = List.of();
      for (int epoch = 0; epoch < 2; epoch++) {
        fixture.appendRow(0, 10);
        blobIds = getBlobIds(fixture.completeCheckpoint());
      }
      fixture.runForMillis(29_850);
      fixture.appendRow(0, 10);
      SegmentReport busyAtExpiry = fixture.completeCheckpoint();

      assertThat(getBlobIds(busyAtExpiry)).isEqualTo(blobIds);
      assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).containsAll(blobIds);
    }
  }

  @Test
  void resendsLaterBlobWhenRotatedBlobFails() {
    try (WriterFixture fixture = createFixture(5, 1, 256)) {
      fixture.dropAppendMessages(
          message ->
              message.request().getAppendBlob().getBlobId() == 1
                  && message.receiver().equals("blob-0"));
      fixture.appendBlocks(6);

      SegmentReport report = fixture.completeCheckpoint();

      assertThat(getBlobIds(report)).doesNotContain(1L, 2L);
      assertThat(report.getClosedBlobIdsList()).contains(1L, 2L);
    }
  }

  private static WriterFixture createFixture(
      int blobNodeCount, long maxBlobBytes, int maxSegmentCount) {
    return new WriterFixture(
        1,
        blobNodeCount,
        WriterFixture.BUFFERS,
        WriterFixture.createUploadOptions(maxBlobBytes, maxSegmentCount));
  }
}
