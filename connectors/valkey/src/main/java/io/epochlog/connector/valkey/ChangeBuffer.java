package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.SinkException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** The changes of one transaction by vnode. Those above a heap limit go to a temporary file. */
final class ChangeBuffer {
  private record Extent(long offset, int changeCount) {}

  /** Receives changes. */
  interface ChangeConsumer {
    void acceptChange(Change change) throws IOException, SinkException;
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

  /** Passes on the changes of {@code vnode} in the order of their addition. */
  void readChanges(int vnode, ChangeConsumer consumer) throws IOException, SinkException {
    for (Extent extent : extentsByVnode.get(vnode)) {
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(requireNonNull(file).position(extent.offset()))));
      for (int index = 0; index < extent.changeCount(); index++) {
        consumer.acceptChange(Change.readChange(input, vnode));
      }
    }
    for (Change change : changesByVnode.get(vnode)) {
      consumer.acceptChange(change);
    }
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
