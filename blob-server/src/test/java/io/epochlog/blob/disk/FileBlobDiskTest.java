package io.epochlog.blob.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.StoredBlob;
import io.epochlog.blob.disk.BlobFiles.Writer;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DataDirectory;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileBlobDiskTest {
  private static final BlobId ID = new BlobId(7);
  private static final int[] SIZES = {1, 4095, 4096, 4097, 1 << 20, (1 << 20) + 1, 2_500_000, 4095};

  @TempDir Path path;

  @Test
  void loadsTheWatermarkOfThisReleaseAndOfEarlierOnes() throws IOException {
    CheckpointWatermark.Builder watermark =
        CheckpointWatermark.newBuilder().setLogId("log").setEpoch(7).setLogIndex(9);
    BlobDisk disk = openDisk(false);

    DurableFiles.writeValues(path.resolve("checkpoint-mark"), List.of("log", "7", "0", "9"));
    assertThat(disk.loadCheckpointWatermark()).contains(watermark.build());

    disk.storeCheckpointWatermark(watermark.setFingerprint(-5).setVerifiedCommandCount(3).build());
    assertThat(disk.loadCheckpointWatermark()).contains(watermark.build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsBackUnalignedAppendsAcrossReopens(boolean directIo) throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[Arrays.stream(SIZES).sum()];
    random.nextBytes(content);
    BlobDisk disk = openDisk(directIo);
    Writer writer = disk.createBlob(ID);
    int length = 0;
    for (int size : SIZES) {
      writer.appendBuffers(
          List.of(
              ByteBuffer.wrap(content, length, size / 3),
              ByteBuffer.wrap(content, length + size / 3, size - size / 3)));
      writer.syncData();
      length += size;
      for (int attempt = 0; attempt < 10; attempt++) {
        int offset = random.nextInt(length);
        assertThat(readBytes(disk, offset, length - offset))
            .isEqualTo(Arrays.copyOfRange(content, offset, length));
      }
      if (size % 2 == 1 && size > 1) {
        writer.close();
        writer = disk.reopenBlob(ID, length);
      }
    }
    writer.close();
    assertThat(Files.readAllBytes(path.resolve("blobs/7.blob"))).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsExtentsWithGapsAndOverlaps(boolean directIo) throws IOException {
    Random random = new Random(2);
    byte[] content = new byte[24 << 20];
    random.nextBytes(content);
    BlobDisk disk = openDisk(directIo);
    try (Writer writer = disk.createBlob(ID)) {
      writer.appendBuffers(List.of(ByteBuffer.wrap(content)));
    }
    List<Extent> extents = new ArrayList<>();
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    for (int offset = 0; offset < content.length; ) {
      int length = Math.min(1 + random.nextInt(2 << random.nextInt(22)), content.length - offset);
      extents.add(new Extent(offset, length));
      expected.write(content, offset, length);
      offset += length + random.nextInt(1 << random.nextInt(19)) - Math.min(length, 8);
    }
    ByteBuffer actual = ByteBuffer.allocate(expected.size());

    disk.readExtents(ID, extents, actual);

    assertThat(Arrays.mismatch(actual.array(), expected.toByteArray())).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hidesReplacementUntilCommitAndDiscardsItAtStart(boolean directIo) throws IOException {
    BlobDisk disk = openDisk(directIo);
    writeBytes(disk.createReplacement(ID), 1, 2);
    assertThatThrownBy(() -> readBytes(disk, 0, 1)).isInstanceOf(NoSuchFileException.class);
    disk.commitReplacement(ID);
    writeBytes(disk.createReplacement(ID), 3, 4, 5);

    assertThat(readBytes(disk, 0, 2)).containsExactly(1, 2);
    assertThatThrownBy(() -> readBytes(disk, 0, 3)).isInstanceOf(EOFException.class);
    assertThat(openDisk(directIo).loadBlobs()).containsExactly(new StoredBlob(ID, 2, false));
    assertThat(path.resolve("blobs").toFile().list()).containsExactly("7.blob");
  }

  private BlobDisk openDisk(boolean directIo) throws IOException {
    try (DataDirectory directory = DataDirectory.open(path, "test", new NodeId("blob-0"))) {
      return new FileBlobDisk(directory, directIo);
    }
  }

  private static void writeBytes(Writer writer, int... values) throws IOException {
    try (writer) {
      for (int value : values) {
        writer.appendBuffers(List.of(ByteBuffer.wrap(new byte[] {(byte) value})));
      }
      writer.syncData();
    }
  }

  private static byte[] readBytes(BlobDisk disk, int offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    int half = length / 2;
    disk.readExtents(
        ID, List.of(new Extent(offset, half), new Extent(offset + half, length - half)), bytes);
    return bytes.array();
  }
}
