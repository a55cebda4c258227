package io.epochlog.blob.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates buffers that Linux backs with one transparent huge page where it can. Direct I/O then
 * pins one page and submits one segment, instead of one of each for every 4 KiB.
 */
final class HugePages {
  static final int PAGE_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HugePages.class);
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private HugePages() {}

  /** Returns an aligned buffer of {@link #PAGE_BYTES}, which lives as long as {@code arena}. */
  static ByteBuffer allocatePage(Arena arena) {
    MemorySegment page = arena.allocate(PAGE_BYTES, PAGE_BYTES);
    if (System.getProperty("os.name").equals("Linux")) {
      adviseKernel(page, MADV_HUGEPAGE);
      // The arena has zeroed the memory, and so mapped it in small pages.
      adviseKernel(page, MADV_DONTNEED);
    }
    return page.asByteBuffer();
  }

  @SuppressWarnings("restricted") // madvise has no Java API.
  private static void adviseKernel(MemorySegment page, int advice) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    try {
      if ((int) madvise.invokeExact(page, page.byteSize(), advice) != 0) {
        LOG.debug("madvise refused advice {}; the buffer uses small pages", advice);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call madvise with advice " + advice, failure);
    }
  }
}
