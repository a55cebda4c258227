package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import io.epochlog.rpc.proto.RunSection;
import io.epochlog.worker.combine.ChangeTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one vnode, as sections of runs and then a table, of which there is at least
 * one. The table gets no row while this value is in use.
 *
 * @param start a position after which it has every row that the sink lacked
 */
record VnodeChanges(
    int vnode,
    List<RunSection> sections,
    @Nullable ChangeTable table,
    VnodePosition start,
    VnodePosition end) {
  VnodeChanges {
    sections = List.copyOf(sections);
  }

  long getFirstEpoch() {
    return sections.isEmpty()
        ? requireNonNull(table).getFirstEpoch()
        : sections.getFirst().getFirstEpoch();
  }

  long getFirstSequence() {
    return sections.isEmpty()
        ? requireNonNull(table).getFirstSequence()
        : sections.getFirst().getFirstSequence();
  }

  /** Counts a key once for each part that has it. */
  long countChanges() {
    long changeCount = table == null ? 0 : table.getSize().changeCount();
    for (int index = 0; index < sections.size(); index++) {
      changeCount += sections.get(index).getChangeCount();
    }
    return changeCount;
  }

  boolean isExact() {
    return table == null || table.isExact();
  }
}
