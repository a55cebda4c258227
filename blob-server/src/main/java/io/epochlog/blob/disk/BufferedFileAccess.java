package io.epochlog.blob.disk;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.Writer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Access through the page cache, for file systems without direct I/O. */
final class BufferedFileAccess implements FileAccess {
  @Override
  public Writer openWriter(Path file, long length) throws IOException {
    return new BufferedWriter(FileChannel.open(file, StandardOpenOption.WRITE), length);
  }

  @Override
  public void readExtents(Path file, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      for (Extent extent : extents) {
        ByteBuffer target = destination.slice(destination.position(), extent.length());
        while (target.hasRemaining()) {
          if (channel.read(target, extent.offset() + target.position()) < 0) {
            throw new EOFException(file + " ends before offset " + extent.getEnd());
          }
        }
        destination.position(destination.position() + extent.length());
      }
    }
  }

  private static final class BufferedWriter implements Writer {
    private final FileChannel channel;
    private long length;

    BufferedWriter(FileChannel channel, long length) {
      this.channel = channel;
      this.length = length;
    }

    @Override
    public void appendBuffers(List<ByteBuffer> buffers) throws IOException {
      for (ByteBuffer buffer : buffers) {
        while (buffer.hasRemaining()) {
          length += channel.write(buffer, length);
        }
      }
    }

    @Override
    public void syncData() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
