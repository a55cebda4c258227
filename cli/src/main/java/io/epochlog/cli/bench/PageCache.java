package io.epochlog.cli.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Evicts files from Linux's page cache. It needs no privilege, and affects no other file. */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Returns whether {@link #evictFiles} works on this system. */
  public static boolean isSupported() {
    return System.getProperty("os.name").equals("Linux");
  }

  /** Evicts the clean pages of all files under {@code directory}, which may be changing. */
  public static void evictFiles(Path directory) throws IOException {
    MethodHandle open = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    MethodHandle close = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    MethodHandle advise =
        findFunction(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
      int errorNumber = 0;
      try (Arena arena = Arena.ofConfined()) {
        int descriptor = (int) open.invokeExact(arena.allocateFrom(file.getPath()), O_RDONLY);
        if (descriptor >= 0) {
          errorNumber = (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
          close.invoke(descriptor);
        } else if (file.exists()) {
          errorNumber = -1;
        }
      } catch (Throwable e) {
        throw new IOException("cannot evict " + file + " from the page cache", e);
      }
      if (errorNumber != 0) {
        throw new IOException(
            "cannot evict " + file + " from the page cache: error " + errorNumber);
      }
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
