package io.epochlog.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class MessageDecoderTest {
  private static final int MAX_MESSAGE_BYTES = 64 * 1024;

  @Test
  void deliversWholeMessageBetweenFragments() {
    assertThat(decodeStream(createValidStream(), 4096))
        .hasSize(2)
        .satisfiesExactly(
            first -> assertThat(first).startsWith("3:"),
            second -> assertThat(second).startsWith("1:"));
  }

  @Test
  void survivesRandomDamage() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      byte[] stream = createValidStream();
      stream[random.nextInt(160)] = (byte) random.nextInt();
      decodesSameMessagesForAnyReadSize(Arrays.copyOf(stream, 1 + random.nextInt(stream.length)));
    }
  }

  /** Replays its seeds by default, and fuzzes when {@code JAZZER_FUZZ=1} is set. */
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "30s")
  void decodesSameMessagesForAnyReadSize(byte[] stream) {
    if (stream != null && stream.length > 0) {
      assertThat(decodeStream(stream, 1 + (stream[stream.length - 1] & 0xFF)))
          .isEqualTo(decodeStream(stream, stream.length));
    }
  }

  static Stream<Arguments> listSeeds() {
    byte[] stream = createValidStream();
    return Stream.of(stream, Arrays.copyOf(stream, 160)).map(seed -> Arguments.of((Object) seed));
  }

  /** An unfinished message, a refused one, a whole one, and the rest of the first. */
  private static byte[] createValidStream() {
    ByteBuf stream = Unpooled.buffer();
    for (WireHeader header :
        List.of(
            new WireHeader(MessageType.RESPONSE, 1, 4, 20_000, 10),
            new WireHeader(MessageType.RESPONSE, 2, 2, 3, 5),
            new WireHeader(MessageType.RESPONSE, 3, 2, 3, 5),
            new WireHeader(MessageType.CONTINUATION, 1, 4, 20_000, 19_994))) {
      header.writeTo(stream);
      for (int index = 0; index < header.fragmentBytes(); index++) {
        stream.writeByte(index);
      }
    }
    return ByteBufUtil.getBytes(stream);
  }

  /** Returns the messages and any refusal, and checks that memory is bounded and released. */
  private static List<String> decodeStream(byte[] stream, int readBytes) {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    RecordingListener listener = new RecordingListener();
    MessageDecoder decoder = new MessageDecoder(allocator, listener);
    ByteBuf remaining = Unpooled.wrappedBuffer(stream);
    try {
      while (remaining.isReadable()) {
        ByteBuf target = decoder.createReadTarget();
        ByteBuf input =
            target != null ? target : Unpooled.wrappedBuffer(new byte[readBytes]).clear();
        int byteCount = Math.min(readBytes, input.writableBytes());
        input.writeBytes(remaining, Math.min(byteCount, remaining.readableBytes()));
        try {
          decoder.decodeBytes(input);
        } finally {
          input.release();
        }
        assertThat(allocator.metric().usedDirectMemory()).isLessThan(2L * MAX_MESSAGE_BYTES + 1);
      }
    } catch (CorruptedFrameException e) {
      listener.events.add(e.getMessage());
    }
    decoder.close();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    assertThat(listener.admittedCount).isZero();
    return listener.events;
  }

  private static final class RecordingListener implements MessageDecoder.Listener {
    final List<String> events = new ArrayList<>();
    int admittedCount;

    @Override
    public int getMaxMessageBytes() {
      return MAX_MESSAGE_BYTES;
    }

    @Override
    public boolean admitMessage(WireHeader header) {
      boolean admitted = header.callId() % 2 != 0;
      admittedCount += admitted ? 1 : 0;
      return admitted;
    }

    @Override
    public void handleMessage(WireHeader header, byte[] envelope, ByteBuf payload) {
      admittedCount--;
      assertThat(payload.readableBytes()).isEqualTo(header.payloadBytes());
      events.add(header.callId() + ":" + Arrays.hashCode(envelope) + ":" + payload.hashCode());
      payload.release();
    }

    @Override
    public void abandonMessage(WireHeader header) {
      admittedCount--;
    }
  }
}
