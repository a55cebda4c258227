package io.epochlog.coordinator.consensus.storage;

import com.google.common.collect.Comparators;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A file that names a committed entry that this disk held. It tells a torn tail, which lies beyond
 * it, from damage to acknowledged entries. It is written after the entry's fsync and is not synced
 * itself, so it may lag but never leads. Thread-safe.
 */
public final class CommitMarker implements Closeable {
  private static final int FORMAT_VERSION = 1;
  private static final int FILE_BYTES = 24;

  private final FileChannel channel;
  private volatile TermIndex position;

  /** Opens {@code file}. A missing or damaged one names no entry. */
  CommitMarker(Path file) throws IOException {
    channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    channel.read(content, 0);
    TermIndex stored = TermIndex.valueOf(content.getLong(4), content.getLong(12));
    position = content.clear().equals(encodePosition(stored)) ? stored : TermIndex.INITIAL_VALUE;
  }

  public TermIndex getPosition() {
    return position;
  }

  public synchronized void advanceTo(TermIndex entry) throws IOException {
    if (entry.compareTo(position) > 0) {
      writePosition(entry);
    }
  }

  /** Forgets a committed entry whose loss the operator has accepted. */
  public synchronized void lowerTo(TermIndex entry) throws IOException {
    writePosition(Comparators.min(position, entry));
    channel.force(false);
  }

  private void writePosition(TermIndex entry) throws IOException {
    ByteBuffer content = encodePosition(entry);
    while (content.hasRemaining()) {
      channel.write(content, content.position());
    }
    position = entry;
  }

  private static ByteBuffer encodePosition(TermIndex entry) {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    content.putInt(FORMAT_VERSION).putLong(entry.getTerm()).putLong(entry.getIndex());
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), 0, content.position());
    return content.putInt((int) checksum.getValue()).flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
