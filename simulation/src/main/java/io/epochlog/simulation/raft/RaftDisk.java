package io.epochlog.simulation.raft;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/** The durable state of one member, which a fault can replace with an older copy. */
final class RaftDisk {
  /** {@code id} is unique, so that two leaders of one term would write different entries. */
  record Entry(long term, long id) {}

  final List<Entry> entries = new ArrayList<>();
  long term;
  String votedFor = "";
  TermIndex committedEntry = TermIndex.INITIAL_VALUE;

  RaftDisk createCopy() {
    RaftDisk copy = new RaftDisk();
    copy.entries.addAll(entries);
    copy.term = term;
    copy.votedFor = votedFor;
    copy.committedEntry = committedEntry;
    return copy;
  }

  /** Returns the position of the last of the first {@code entryCount} entries. */
  TermIndex getPosition(int entryCount) {
    return entryCount == 0
        ? TermIndex.INITIAL_VALUE
        : TermIndex.valueOf(entries.get(entryCount - 1).term(), entryCount - 1L);
  }

  TermIndex getLastEntry() {
    return getPosition(entries.size());
  }
}
