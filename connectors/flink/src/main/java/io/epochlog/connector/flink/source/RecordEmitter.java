package io.epochlog.connector.flink.source;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Emits each record of one subtask's vnodes once, and tracks their sequences. A record that waits
 * for its successor counts as not emitted, so no checkpoint lies between the halves of an update.
 * Confined to the task thread.
 */
final class RecordEmitter<T> {
  private final Consumer<T> output;
  private final @Nullable UpdateResolver<T> resolver;
  private final int firstVnode;
  private final long[] nextSequences;

  /** Each has its vnode's next sequence. */
  private final Map<Integer, T> heldRecordsByVnode = new HashMap<>();

  RecordEmitter(
      Consumer<T> output,
      @Nullable UpdateResolver<T> resolver,
      VnodeRange vnodes,
      List<ReadProgress> restored) {
    this.output = output;
    this.resolver = resolver;
    firstVnode = vnodes.start();
    nextSequences = new long[vnodes.getSize()];
    for (ReadProgress entry : restored) {
      int end = Math.min(vnodes.end(), entry.firstVnode() + entry.nextSequences().size());
      for (int vnode = Math.max(firstVnode, entry.firstVnode()); vnode < end; vnode++) {
        long stored = entry.nextSequences().get(vnode - entry.firstVnode());
        nextSequences[vnode - firstVnode] = Math.max(nextSequences[vnode - firstVnode], stored);
      }
    }
  }

  /**
   * Skips a record that was emitted before the restored checkpoint.
   *
   * @param isUpdateBefore whether that is the operation of the record's row
   */
  void addRecord(T record, int vnode, long sequence, boolean isUpdateBefore) {
    if (sequence < nextSequences[vnode - firstVnode]) {
      return;
    }
    T held = heldRecordsByVnode.isEmpty() ? null : heldRecordsByVnode.remove(vnode);
    if (held != null) {
      emitHeldRecord(held, record);
    }
    if (resolver == null ? isUpdateBefore : resolver.isUpdateBefore(record)) {
      heldRecordsByVnode.put(vnode, record);
      nextSequences[vnode - firstVnode] = sequence;
      return;
    }
    nextSequences[vnode - firstVnode] = sequence + 1;
    output.accept(record);
  }

  void endEpoch() {
    heldRecordsByVnode.forEach(
        (vnode, held) -> {
          nextSequences[vnode - firstVnode]++;
          emitHeldRecord(held, null);
        });
    heldRecordsByVnode.clear();
  }

  /** Returns the state for a checkpoint whose last barrier has {@code position}. */
  ReadProgress getProgress(String position) {
    return new ReadProgress(position, firstVnode, List.copyOf(Longs.asList(nextSequences)));
  }

  private void emitHeldRecord(T held, @Nullable T successor) {
    T resolved = resolver == null ? held : resolver.resolveUpdateBefore(held, successor);
    if (resolved != null) {
      output.accept(resolved);
    }
  }
}
