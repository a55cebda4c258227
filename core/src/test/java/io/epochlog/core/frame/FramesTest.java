package io.epochlog.core.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final ByteBuffer PAYLOAD = ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5});

  private final ByteBuffer frame = Frames.createFrame(FrameType.SEGMENT_INDEX, PAYLOAD);

  @Test
  void iteratesFramesInDirectBufferOfEitherByteOrder() {
    ByteBuffer blob = ByteBuffer.allocateDirect(3 + 17 + 12).order(ByteOrder.LITTLE_ENDIAN);
    blob.put(3, frame, 0, 17).position(3);
    Frames.writeHeader(blob, 20, FrameType.PADDING, 0);

    assertThat(Frames.verifyFrames(blob))
        .extracting(FrameHeader::type)
        .containsExactly(FrameType.SEGMENT_INDEX, FrameType.PADDING);
    assertThat(Frames.readPayload(blob, 3, FrameType.SEGMENT_INDEX)).isEqualTo(PAYLOAD);
    assertThat(blob.position()).isEqualTo(3);
  }

  @Test
  void detectsEveryFlippedBitAndEveryTruncation() {
    for (int bit = 0; bit < frame.limit() * Byte.SIZE; bit++) {
      ByteBuffer damaged = Frames.createFrame(FrameType.SEGMENT_INDEX, PAYLOAD);
      damaged.put(bit / 8, (byte) (damaged.get(bit / 8) ^ (1 << (bit % 8))));
      ByteBuffer truncated = frame.slice(0, bit / 8);
      assertThatThrownBy(() -> Frames.verifyFrame(damaged, 0))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> Frames.verifyFrame(truncated, 0)).hasMessageContaining("truncated");
    }
  }

  @Test
  void rejectsZerosNewerVersionAndUnexpectedType() {
    assertThatThrownBy(() -> Frames.verifyFrame(ByteBuffer.allocate(64), 0))
        .hasMessageContaining("magic");
    assertThatThrownBy(() -> Frames.readPayload(frame, 0, FrameType.BLOCK))
        .hasMessageContaining("expected BLOCK");
    assertThatThrownBy(() -> Frames.readHeader(frame.put(2, (byte) 2), 0))
        .hasMessageContaining("format version is 2");
  }
}
