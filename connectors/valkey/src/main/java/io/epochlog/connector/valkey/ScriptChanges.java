package io.epochlog.connector.valkey;

import io.epochlog.client.connector.SinkException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/** Collects and filters the changes of one commit script, in parts of a bounded size. */
final class ScriptChanges {
  private final Jedis client;
  private final CommitScript script;
  private final @Nullable ChangeFilter filter;
  private final long partLimitBytes;
  private List<Change> part = new ArrayList<>();
  private long partBytes;
  private long heapBytes;
  private long changeCount;

  ScriptChanges(
      Jedis client, CommitScript script, @Nullable ChangeFilter filter, long partLimitBytes) {
    this.client = client;
    this.script = script;
    this.filter = filter;
    this.partLimitBytes = partLimitBytes;
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Returns the heap that all added changes would take at once. */
  long getHeapBytes() {
    return heapBytes;
  }

  void addChange(Change change) throws SinkException {
    if (partBytes >= partLimitBytes) {
      script.stagePart(client, takePart());
    }
    long byteCount = change.estimateHeapBytes();
    part.add(change);
    partBytes += byteCount;
    heapBytes += byteCount;
    changeCount++;
  }

  /**
   * After a result of false, which {@link CommitScript#tryCommit} explains, add the changes again.
   */
  boolean tryCommit(List<CommitScript.EntryUpdate> entries) throws SinkException {
    return script.tryCommit(client, entries, takePart());
  }

  private ChangeFilter.Selection takePart() throws SinkException {
    List<Change> changes = part;
    part = new ArrayList<>();
    partBytes = 0;
    if (filter == null || changes.isEmpty()) {
      return ChangeFilter.Selection.selectAll(changes);
    }
    ChangeFilter.KeyStates states = script.readStates(client, changes);
    while (true) {
      try {
        return filter.selectChanges(client, changes, states);
      } catch (SinkException e) {
        // The filter may have read a hash that another connection had changed since the states.
        ChangeFilter.KeyStates previous = states;
        states = script.readStates(client, changes);
        if (states.equals(previous)) {
          throw e;
        }
      }
    }
  }
}
