package io.epochlog.connector.flink;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Futures;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.StagedCut;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.util.function.FunctionWithException;

/** The formats in which Flink sends and stores cuts and checkpoints. */
final class Serializers {
  static final SimpleVersionedSerializer<Checkpoint> CHECKPOINT =
      new Versioned<>(Checkpoint::toBytes, Checkpoint::fromBytes);

  static final SimpleVersionedSerializer<WriterCut> WRITER_CUT =
      new Versioned<>(Serializers::serializeCut, Serializers::parseCut);

  private static final int FORMAT_VERSION = 1;

  private Serializers() {}

  /** The bytes cannot carry the pending staging, so it must end first. */
  private static byte[] serializeCut(WriterCut cut) throws IOException {
    Futures.getChecked(cut.staging(), IOException.class);
    return Bytes.concat(
        Ints.toByteArray(cut.keyGroupCount()),
        Ints.toByteArray(cut.keyReport().length),
        cut.keyReport(),
        new byte[] {(byte) (cut.hasUnrecordedKeys() ? 1 : 0)},
        cut.cut().toBytes());
  }

  /** Flink aligns the barriers that follow a writer, so no checkpoint holds these bytes. */
  private static WriterCut parseCut(byte[] bytes) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int keyGroupCount = input.getInt();
    byte[] keyReport = new byte[input.getInt()];
    input.get(keyReport);
    boolean hasUnrecordedKeys = input.get() != 0;
    return new WriterCut(
        StagedCut.fromBytes(Arrays.copyOfRange(bytes, input.position(), bytes.length)),
        keyGroupCount,
        keyReport,
        hasUnrecordedKeys);
  }

  private record Versioned<T>(
      FunctionWithException<T, byte[], IOException> writer,
      FunctionWithException<byte[], T, IOException> parser)
      implements SimpleVersionedSerializer<T> {
    @Override
    public int getVersion() {
      return FORMAT_VERSION;
    }

    @Override
    public byte[] serialize(T value) throws IOException {
      return writer.apply(value);
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "the sink's state has format version %d; this release reads version %d"
                .formatted(version, FORMAT_VERSION));
      }
      return parser.apply(bytes);
    }
  }
}
