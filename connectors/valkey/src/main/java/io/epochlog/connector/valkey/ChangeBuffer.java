package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.client.connector.MemoryDemand;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The changes of one transaction by vnode. Those above a heap limit go to a temporary file. */
final class ChangeBuffer {
  private record Extent(long offset, int changeCount) {}

  /** Returns the changes of one vnode in the order of their addition. */
  final class Reader {
    private final int vnode;
    private final Iterator<Extent> extents;
    private final Iterator<Change> heapChanges;
    private @Nullable DataInputStream input;
    private int remainingCount;

    private Reader(int vnode) {
      this.vnode = vnode;
      extents = extentsByVnode.get(vnode).iterator();
      heapChanges = changesByVnode.get(vnode).iterator();
    }

    /** Returns null after the last change. */
    @Nullable Change readChange() throws IOException {
      if (remainingCount == 0 && extents.hasNext()) {
        Extent extent = extents.next();
        remainingCount = extent.changeCount();
        input =
            new DataInputStream(
                new BufferedInputStream(
                    Channels.newInputStream(requireNonNull(file).position(extent.offset()))));
      }
      if (remainingCount == 0) {
        return heapChanges.hasNext() ? heapChanges.next() : null;
      }
      remainingCount--;
      return Change.readChange(requireNonNull(input), vnode);
    }
  }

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

  /** Only the latest reader may be used. */
  Reader openReader(int vnode) {
    return new Reader(vnode);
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
      for (Change change : changesByVnode.get(vnode)) {
        change.writeChange(output);
      }
      extentsByVnode.put(vnode, new Extent(file.position(), changesByVnode.get(vnode).size()));
      Channels.newOutputStream(file).write(output.toByteArray());
    }
    changesByVnode.clear();
    heapBytes = 0;
  }
}
