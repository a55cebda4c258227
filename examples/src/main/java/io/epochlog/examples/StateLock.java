package io.epochlog.examples;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Excludes other processes from a state file. The log cannot fence an application's own store. */
final class StateLock implements AutoCloseable {
  private final FileChannel channel;

  /** Waits for the lock. It is on a second file, because each write replaces {@code stateFile}. */
  StateLock(Path stateFile) throws IOException {
    channel =
        FileChannel.open(
            stateFile.resolveSibling("." + stateFile.getFileName() + ".lock"), CREATE, WRITE);
    try {
      channel.lock();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
