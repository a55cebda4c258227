package io.epochlog.connector.sql.progress;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLDataException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The epoch and the next sequence of each vnode in a range. Mutable. */
public final class RangeProgress {
  private static final int MAX_VARINT_BYTES = 10;

  private final VnodeRange vnodes;
  private final long[] epochs;
  private final long[] nextSequences;

  public RangeProgress(VnodeRange vnodes) {
    this.vnodes = vnodes;
    epochs = new long[vnodes.getSize()];
    nextSequences = new long[vnodes.getSize()];
  }

  /** Reverses {@link #encodePositions}. */
  static RangeProgress decodePositions(VnodeRange vnodes, long lastEpoch, byte[] positions)
      throws SQLDataException {
    RangeProgress progress = new RangeProgress(vnodes);
    CodedInputStream input = CodedInputStream.newInstance(positions);
    try {
      for (int index = 0; index < vnodes.getSize(); index++) {
        progress.epochs[index] = lastEpoch - input.readUInt64();
        progress.nextSequences[index] = input.readUInt64();
      }
      if (!input.isAtEnd()) {
        throw new IOException("bytes follow the last vnode");
      }
    } catch (IOException e) {
      throw new SQLDataException(
          "the progress of vnodes %s has malformed positions of %d bytes"
              .formatted(vnodes, positions.length),
          "22000",
          e);
    }
    return progress;
  }

  /** Returns two varints for each vnode: its distance to the last epoch, and its next sequence. */
  byte[] encodePositions() {
    long lastEpoch = getLastEpoch();
    byte[] bytes = new byte[2 * MAX_VARINT_BYTES * epochs.length];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (int index = 0; index < epochs.length; index++) {
        output.writeUInt64NoTag(lastEpoch - epochs[index]);
        output.writeUInt64NoTag(nextSequences[index]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(bytes, output.getTotalBytesWritten());
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  long getLastEpoch() {
    return Arrays.stream(epochs).max().orElse(0);
  }

  long getSequenceSum() {
    return Arrays.stream(nextSequences).sum();
  }

  long getNextSequence(int vnode) {
    return nextSequences[vnode - vnodes.start()];
  }

  public void setProgress(VnodeProgress progress) {
    epochs[progress.vnode() - vnodes.start()] = progress.epoch().value();
    nextSequences[progress.vnode() - vnodes.start()] = progress.nextSequence();
  }

  /** Takes over the progress of the vnodes that {@code source} has too, and returns this. */
  public RangeProgress copyOverlap(RangeProgress source) {
    source.listProgress().stream()
        .filter(progress -> vnodes.contains(progress.vnode()))
        .forEach(this::setProgress);
    return this;
  }

  public List<VnodeProgress> listProgress() {
    return IntStream.range(0, epochs.length)
        .mapToObj(
            index ->
                new VnodeProgress(
                    vnodes.start() + index, new Epoch(epochs[index]), nextSequences[index]))
        .toList();
  }
}
