package io.epochlog.core.block;

import com.github.luben.zstd.util.Native;
import java.io.IOException;

/**
 * The native library of zstd, which is extracted to the temporary directory. Its classes would load
 * it on first use, and stay unusable until a restart if that disk were full at that moment.
 */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Loads the library, unless it is loaded. A node calls this before it takes any work. */
  public static void loadLibrary() throws IOException {
    try {
      Native.load();
    } catch (LinkageError failure) {
      throw new IOException(
          "cannot load zstd from java.io.tmpdir=%s; set that property to a writable directory that has free space and is not mounted noexec"
              .formatted(System.getProperty("java.io.tmpdir")),
          failure);
    }
  }
}
