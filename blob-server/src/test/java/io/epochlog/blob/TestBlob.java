package io.epochlog.blob;

import com.google.common.primitives.Bytes;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The content of a blob of random frames, which its id determines. */
record TestBlob(long id, byte[] content, List<FrameRange> frames) {
  static TestBlob create(long id, int frameCount, int payloadBytes) {
    Random random = new Random(id);
    byte[][] parts = new byte[frameCount][];
    List<FrameRange> frames = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index < frameCount; index++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      ByteBuffer frame = Frames.createFrame(FrameType.BLOCK, ByteBuffer.wrap(payload));
      frames.add(new FrameRange(offset, frame.limit(), Frames.readHeader(frame, 0).checksum()));
      parts[index] = new byte[frame.limit()];
      frame.get(parts[index]);
      offset += frame.limit();
    }
    return new TestBlob(id, Bytes.concat(parts), frames);
  }

  /** Returns where a frame starts; for the frame count, the blob's length. */
  int getOffset(int frameIndex) {
    return frameIndex * frames.getFirst().length();
  }

  byte[] copyFrames(int startIndex, int endIndex) {
    return Arrays.copyOfRange(content, getOffset(startIndex), getOffset(endIndex));
  }
}
