package io.epochlog.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any input either decodes or throws {@link CorruptDataException}, within a memory limit. By
 * default only the seeds run; {@code JAZZER_FUZZ=1} fuzzes one method, selected with {@code
 * -Dtest}.
 */
class DecoderFuzzTest {
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;

  static Stream<byte[]> listFrames() {
    return IntStream.range(0, 100)
        .mapToObj(seed -> RandomRows.createBatch(seed, 1 + 2 * seed, BlockFixtures.VNODES))
        .map(rows -> BlockFixtures.encodeBlocks(rows, 1 << 20).get(0).frame())
        .map(DecoderFuzzTest::copyBytes);
  }

  static Stream<byte[]> listPayloads() {
    return listFrames()
        .map(frame -> copyBytes(Frames.readPayload(ByteBuffer.wrap(frame), 0, FrameType.BLOCK)));
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }

  @MethodSource("listFrames")
  @FuzzTest(maxDuration = "1m")
  void verifiesOrRejectsFrames(byte[] input) {
    try {
      assertThat(
              Frames.verifyFrames(ByteBuffer.wrap(input)).stream()
                  .mapToInt(header -> header.getFrameBytes())
                  .sum())
          .isEqualTo(input.length);
    } catch (CorruptDataException e) {
      assertThat(e).hasMessageStartingWith("frame at offset");
    }
  }

  /** The payload gets a valid checksum, so that it reaches the block decoder. */
  @MethodSource("listPayloads")
  @FuzzTest(maxDuration = "4m")
  void decodesOrRejectsPayload(byte[] payload) {
    ByteBuffer frame = Frames.createFrame(FrameType.BLOCK, ByteBuffer.wrap(payload));
    RowBatch rows = new RowBatch(RandomRows.ALL_TYPES);
    try {
      int rowCount = new BlockDecoder().decodeBlock(frame, 0, rows).rowCount();
      assertThat(rows.getRowCount()).isEqualTo(rowCount);
      for (int column = 0; column < RandomRows.ALL_TYPES.getColumnCount(); column++) {
        if (rows.getColumn(column).getLongVectorCount() == 0) {
          assertThat(rows.getColumn(column).getBytes(rowCount - 1)).isNotNull();
        }
      }
    } catch (CorruptDataException e) {
      assertThat(rows.isEmpty()).isTrue();
    }
    assertThat(rows.getAllocatedBytes()).isLessThan(MAX_ALLOCATED_BYTES);
  }

  @Test
  void decodesOrRejectsMutatedPayloads() {
    Random random = new Random(1);
    for (byte[] payload : listPayloads().toList()) {
      for (int attempt = 0; attempt < 200; attempt++) {
        byte[] mutated = payload.clone();
        mutated[random.nextInt(mutated.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
        decodesOrRejectsPayload(mutated);
      }
    }
  }
}
