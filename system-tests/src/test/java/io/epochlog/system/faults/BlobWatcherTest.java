package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.BlobLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blobs 1 and 2 hold the same block and nothing else, and a checkpoint names blob 2. */
class BlobWatcherTest {
  private static final long EPOCH = 7;

  @TempDir private Path directory;
  private BlobWatcher watcher;

  @BeforeEach
  void writeResentBlock() throws IOException {
    byte[] frame = encodeBlock(1, 5);
    Files.createDirectory(directory.resolve("blobs"));
    Files.write(getBlobFile(1), frame);
    Files.write(getBlobFile(2), frame);
    watcher = new BlobWatcher(List.of(directory));
    assertThat(watcher.scanDisks()).isEmpty();
  }

  @Test
  void countsTheCommittedCopyWhileTheAbandonedOneExists() throws IOException {
    listCommittedCopy();

    assertThat(deleteBlob(2)).containsExactly(EPOCH);
  }

  @Test
  void countsACopyThatWasCommittedAndDeletedBetweenTwoListings() throws IOException {
    watcher.recordListing(EPOCH - 1, Map.of());
    watcher.recordListing(EPOCH, Map.of());

    assertThat(deleteBlob(2)).containsExactly(EPOCH);
  }

  @Test
  void ignoresACopyWhileTheOtherMayYetBeCommitted() throws IOException {
    watcher.recordListing(EPOCH - 1, Map.of());

    assertThat(deleteBlob(1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6, 0", "7, 1"})
  void countsACopyOfALateWriterOnceAListingHasItsSegment(long lastSegment, int expectedCount)
      throws IOException {
    BlobLocation.Builder other = BlobLocation.newBuilder().setGeneration(1);
    other.getVnodesBuilder().setEnd(1);
    other.addSegmentRunsBuilder().setLastSegment(lastSegment);
    watcher.recordListing(EPOCH + 1, Map.of());
    watcher.recordLateWriters(List.of(other.build()));

    assertThat(deleteBlob(1)).hasSize(expectedCount);
  }

  @Test
  void namesTheLastRowOfEachSplitInADeletedBlob() throws IOException {
    listCommittedCopy();
    Files.delete(getBlobFile(2));
    watcher.scanDisks();

    assertThat(watcher.scanDisks())
        .map(Observation.Deletion::lastIndexesBySplit)
        .containsExactly(Map.of(0, 5L));
  }

  @Test
  void ignoresTheAbandonedCopy() throws IOException {
    listCommittedCopy();

    assertThat(deleteBlob(1)).isEmpty();
    assertThat(deleteBlob(2)).containsExactly(EPOCH);
  }

  @Test
  void takesARowForAbortedOnlyIfALaterGenerationHasStartedAtOrBeforeIt() throws IOException {
    Observation.WrittenRow row = new Observation.WrittenRow(1, 0, 5);
    Files.write(getBlobFile(3), encodeBlock(2, 6));
    watcher.scanDisks();
    assertThat(watcher.isReplayed(row)).isFalse();

    Files.write(getBlobFile(4), encodeBlock(3, 5));
    watcher.scanDisks();
    assertThat(watcher.isReplayed(row)).isTrue();
  }

  private void listCommittedCopy() throws IOException {
    watcher.recordListing(EPOCH, Map.of(2L, Files.size(getBlobFile(2))));
  }

  /** Returns the epochs whose rows count as deleted. */
  private List<Long> deleteBlob(long blobId) throws IOException {
    Files.delete(getBlobFile(blobId));
    watcher.scanDisks();
    return watcher.scanDisks().stream()
        .flatMap(deletion -> deletion.vnodesByEpoch().keySet().stream())
        .toList();
  }

  private Path getBlobFile(long blobId) {
    return directory.resolve("blobs/" + blobId + ".blob");
  }

  private static byte[] encodeBlock(long generation, long splitIndex) {
    RowBatch rows = new RowBatch(ChainedSourceFactory.SCHEMA);
    rows.beginRow()
        .setLong(0, 0)
        .setLong(1, splitIndex)
        .setLong(2, 0)
        .setLong(3, 0)
        .setString(4, "")
        .endRow(Operation.INSERT, 0);
    BlockTag tag = new BlockTag(new LogId(new UUID(1, 1)), new Generation(generation), EPOCH);
    ByteBuffer frame =
        new BlockEncoder()
            .encodeBlocks(rows, tag, new VnodeRange(0, 1), new long[1], 1024)
            .getFirst()
            .frame();
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    return bytes;
  }
}
