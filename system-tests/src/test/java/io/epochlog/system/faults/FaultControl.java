package io.epochlog.system.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file through which {@code fault_preload.c} is controlled in one node, across restarts. */
final class FaultControl {
  /** The fields of the C structure. 0 turns a fault off. */
  enum Setting {
    SOURCE_INDEX,
    PROXY_PORT,
    CLOCK_OFFSET_SECONDS,
    DISK_FULL,
    SYNC_DELAY_MILLIS,
    SYNC_FAILURE
  }

  private final ByteBuffer values;

  FaultControl(Path nodeDirectory) throws IOException {
    File file = Files.createDirectories(nodeDirectory).resolve("fault-control").toFile();
    try (RandomAccessFile output = new RandomAccessFile(file, "rw")) {
      values =
          output
              .getChannel()
              .map(FileChannel.MapMode.READ_WRITE, 0, (long) Setting.values().length * Long.BYTES)
              .order(ByteOrder.nativeOrder());
    }
  }

  /** Compiles the library into {@code directory}, and returns its path. */
  static Path compileLibrary(Path directory) throws IOException {
    Path source = directory.resolve("fault_preload.c");
    Path library = directory.resolve("fault_preload.so");
    Files.write(
        source,
        Resources.toByteArray(Resources.getResource(FaultControl.class, "fault_preload.c")));
    Process compiler =
        new ProcessBuilder(
                "cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    if (compiler.onExit().join().exitValue() != 0) {
      throw new IOException("cannot compile " + source + ": " + output);
    }
    return library;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the file's layout.
  void setValue(Setting setting, long value) {
    values.putLong(setting.ordinal() * Long.BYTES, value);
  }
}
