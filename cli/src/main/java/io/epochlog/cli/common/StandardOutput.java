package io.epochlog.cli.common;

import io.epochlog.core.storage.DurableFiles;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The file, pipe or device behind this process's standard output. */
public final class StandardOutput {
  private static final Path PATH = Path.of("/dev/stdout");
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_FILE_TYPE = 0x1000;
  private static final int SOCKET_FILE_TYPE = 0xC000;

  private StandardOutput() {}

  /** Returns whether another process reads it, through a pipe or a socket. */
  public static boolean isPiped() {
    try {
      int fileType = (int) Files.getAttribute(PATH, "unix:mode") & FILE_TYPE_MASK;
      return fileType == PIPE_FILE_TYPE || fileType == SOCKET_FILE_TYPE;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** Makes the flushed bytes durable, if it is a regular file. */
  public static void syncContent() throws IOException {
    if (Files.isRegularFile(PATH)) {
      FileDescriptor.out.sync();
    }
  }

  /** Makes its directory entry durable, if it is a regular file in a readable directory. */
  public static void syncName() throws IOException {
    if (!Files.isRegularFile(PATH)) {
      return;
    }
    try {
      DurableFiles.syncDirectory(PATH.toRealPath().resolveSibling("."));
    } catch (AccessDeniedException | NoSuchFileException _) {
      // The parent process has opened the file, as another user or in another mount namespace, or
      // has deleted it.
    }
  }
}
