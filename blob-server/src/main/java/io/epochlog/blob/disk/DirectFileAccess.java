package io.epochlog.blob.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.Writer;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Access with O_DIRECT, through aligned staging buffers. A write that ends inside a block pads it
 * with zeros, the next write rewrites that block, and closing the writer cuts the padding off. The
 * measurements are in journal/decisions/blob-disk-path.md.
 */
final class DirectFileAccess implements FileAccess {
  static final int BLOCK_BYTES = 4096;

  private static final int STAGING_BYTES = HugePages.PAGE_BYTES;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** Reading through a gap of this size between two extents costs less than another request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  /** A stack, so that the buffer most likely to be in a CPU cache is used next. */
  private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

  private final Arena arena = Arena.ofAuto();
  private final OpenOption directOption;

  /** Uses reflection, because javac has an unsuppressible warning for this exported JDK class. */
  DirectFileAccess() throws ReflectiveOperationException {
    Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
    directOption = (OpenOption) options.getField("DIRECT").get(null);
  }

  @Override
  public Writer openWriter(Path file, long length) throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(BLOCK_BYTES);
    int tailBytes = (int) (length % BLOCK_BYTES);
    if (tailBytes > 0) {
      readExtents(file, List.of(new Extent(length - tailBytes, tailBytes)), tail);
    }
    FileChannel channel = FileChannel.open(file, WRITE, directOption);
    return new DirectWriter(channel, tail.array(), length);
  }

  @Override
  public void readExtents(Path file, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    ByteBuffer staging = acquireBuffer();
    try (FileChannel channel = FileChannel.open(file, READ, directOption)) {
      // The part of the file that is in the staging buffer.
      long stagedStart = 0;
      long stagedEnd = 0;
      for (int index = 0; index < extents.size(); index++) {
        Extent extent = extents.get(index);
        long offset = extent.offset();
        while (offset < extent.getEnd()) {
          if (offset < stagedStart || offset >= stagedEnd) {
            stagedStart = offset - offset % BLOCK_BYTES;
            long end = findReadEnd(extents, index, stagedStart + STAGING_BYTES);
            staging.clear().limit(alignUp((int) (end - stagedStart)));
            if (channel.read(staging, stagedStart) < end - stagedStart) {
              throw new EOFException(file + " ends before offset " + end);
            }
            stagedEnd = end;
          }
          int length = (int) (Math.min(extent.getEnd(), stagedEnd) - offset);
          destination.put(staging.slice((int) (offset - stagedStart), length));
          offset += length;
        }
      }
    } finally {
      idleBuffers.push(staging);
    }
  }

  /** Returns the end of a read of the extent at {@code index} and those that follow it closely. */
  private static long findReadEnd(List<Extent> extents, int index, long maxEnd) {
    long end = extents.get(index).getEnd();
    for (Extent next : extents.subList(index + 1, extents.size())) {
      if (next.offset() < end || next.offset() > end + MAX_GAP_BYTES || next.offset() >= maxEnd) {
        break;
      }
      end = next.getEnd();
    }
    return Math.min(end, maxEnd);
  }

  private ByteBuffer acquireBuffer() {
    ByteBuffer buffer = idleBuffers.poll();
    return buffer != null ? buffer.clear() : HugePages.allocatePage(arena);
  }

  private static int alignUp(int byteCount) {
    return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
  }

  private final class DirectWriter implements Writer {
    private final FileChannel channel;

    /** Starts with the last {@code length % BLOCK_BYTES} bytes of the file. */
    private final byte[] tail;

    private long length;

    DirectWriter(FileChannel channel, byte[] tail, long length) {
      this.channel = channel;
      this.tail = tail;
      this.length = length;
    }

    @Override
    public void appendBuffers(List<ByteBuffer> buffers) throws IOException {
      ByteBuffer staging = acquireBuffer();
      try {
        staging.put(tail, 0, (int) (length % BLOCK_BYTES));
        for (ByteBuffer buffer : buffers) {
          while (buffer.hasRemaining()) {
            if (!staging.hasRemaining()) {
              writeStaging(staging);
            }
            int byteCount = Math.min(buffer.remaining(), staging.remaining());
            staging.put(buffer.slice(buffer.position(), byteCount));
            buffer.position(buffer.position() + byteCount);
          }
        }
        writeStaging(staging);
      } finally {
        idleBuffers.push(staging);
      }
    }

    @Override
    public void syncData() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        channel.truncate(length);
      }
    }

    /** Writes and clears {@code staging}, which starts with the bytes of {@code tail}. */
    private void writeStaging(ByteBuffer staging) throws IOException {
      long offset = length - length % BLOCK_BYTES;
      int dataBytes = staging.position();
      int tailBytes = dataBytes % BLOCK_BYTES;
      staging.get(dataBytes - tailBytes, tail, 0, tailBytes);
      staging.put(ZEROS, 0, alignUp(dataBytes) - dataBytes).flip();
      while (staging.hasRemaining()) {
        channel.write(staging, offset + staging.position());
      }
      length = offset + dataBytes;
      staging.clear();
    }
  }
}
