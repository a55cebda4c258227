package io.epochlog.connector.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux whether a file is open for writing. It refuses a read lease on such a file with {@code
 * EAGAIN}, and tells only the file's owner or a process with {@code CAP_LEASE}.
 */
final class WriterProbe {
  private static final Logger LOG = LoggerFactory.getLogger(WriterProbe.class);

  /** The constants below are those of these architectures. */
  private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");

  /** NFS and SMB also answer {@code EAGAIN} if the server has not delegated the file. */
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  private static final int O_RDONLY_NONBLOCK_CLOEXEC = 0x80800;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int EAGAIN = 11;
  private static final int SIGURG = 23;

  private WriterProbe() {}

  /** Returns false if it is unknown. */
  static boolean isOpenForWriting(Path file) {
    if (!System.getProperty("os.name").equals("Linux")
        || !ARCHITECTURES.contains(System.getProperty("os.arch"))) {
      return false;
    }
    try {
      return isReadLeaseRefused(file)
          && LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(file).type());
    } catch (Throwable failure) {
      LOG.debug("cannot request a lease on {}", file, failure);
      return false;
    }
  }

  private static boolean isReadLeaseRefused(Path file) throws Throwable {
    MethodHandle open =
        findFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    MethodHandle fcntl =
        findFunction(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2),
            Linker.Option.captureCallState("errno"));
    MethodHandle close = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      long errnoOffset =
          Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
      int descriptor =
          (int) open.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_NONBLOCK_CLOEXEC);
      if (descriptor < 0) {
        return false;
      }
      try {
        // An open during the lease sends a signal. SIGIO would end the process; SIGURG is ignored.
        return (int) fcntl.invokeExact(state, descriptor, F_SETSIG, SIGURG) == 0
            && (int) fcntl.invokeExact(state, descriptor, F_SETLEASE, F_RDLCK) != 0
            && state.get(JAVA_INT, errnoOffset) == EAGAIN;
      } finally {
        close.invokeExact(descriptor);
      }
    }
  }

  @SuppressWarnings("restricted") // Leases have no Java API.
  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
