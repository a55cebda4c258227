package io.epochlog.connector.valkey;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.client.connector.MemoryDemand;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of one transaction by vnode. Those above a heap limit go to a temporary file. */
final class ChangeBuffer {
  private record Extent(long offset, int byteCount) {}

  private final ListMultimap<Integer, Change> changesByVnode = ArrayListMultimap.create();
  private final ListMultimap<Integer, Extent> extentsByVnode = ArrayListMultimap.create();
  private long limitBytes = MemoryDemand.DEFAULT.minBytes();
  private long heapBytes;
  private @Nullable FileChannel file;

  void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addChange(Change change) throws IOException {
    changesByVnode.put(change.vnode(), change);
    heapBytes += change.estimateHeapBytes();
    if (heapBytes > limitBytes) {
      spillChanges();
    }
  }

  /** Returns the changes of {@code vnode} in the order of their addition. */
  List<Change> readChanges(int vnode) throws IOException {
    if (file == null) {
      return changesByVnode.get(vnode);
    }
    List<Change> changes = new ArrayList<>();
    for (Extent extent : extentsByVnode.get(vnode)) {
      byte[] bytes =
          Channels.newInputStream(file.position(extent.offset())).readNBytes(extent.byteCount());
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
      while (input.available() > 0) {
        changes.add(Change.readChange(input, vnode));
      }
    }
    changes.addAll(changesByVnode.get(vnode));
    return changes;
  }

  /** Drops all changes, and deletes the file. */
  void clearChanges() throws IOException {
    changesByVnode.clear();
    extentsByVnode.clear();
    heapBytes = 0;
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void spillChanges() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("epochlog-valkey", ".changes"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    for (int vnode : changesByVnode.keySet()) {
      ByteArrayDataOutput output = ByteStreams.newDataOutput();
      changesByVnode.get(vnode).forEach(change -> change.writeChange(output));
      byte[] bytes = output.toByteArray();
      extentsByVnode.put(vnode, new Extent(file.position(), bytes.length));
      Channels.newOutputStream(file).write(bytes);
    }
    changesByVnode.clear();
    heapBytes = 0;
  }
}
