package io.epochlog.worker.sink.backlog;

import io.epochlog.rpc.proto.RunSection;
import java.util.List;

/** Rules for the sections of one vnode, in log order. See journal/decisions/combined-runs.md. */
final class SectionChains {
  /** A merge holds a chunk and a block of each section. */
  static final int MAX_SECTION_COUNT = 48;

  /** The sections of a vnode are merged, or committed, once they have this many changes. */
  private static final long MAX_UNMERGED_CHANGE_COUNT = 3 * Combiner.MAX_TABLE_CHANGE_COUNT;

  /** The rows before a chain are delivered one by one, so it must have this many times as many. */
  private static final int MIN_ROWS_PER_GAP_ROW = 4;

  private SectionChains() {}

  /**
   * Returns the index of the first section to merge with a table that follows them, or their count.
   * A merge costs more than it saves the commit, so it only bounds the memory and the disk space. A
   * section of the size of the largest transaction stays as it is.
   */
  static int findMergeStart(List<RunSection> sections, long tableChangeCount) {
    int start = sections.size();
    long changeCount = tableChangeCount;
    while (start > 0
        && sections.get(start - 1).getChangeCount() < Combiner.MAX_TABLE_CHANGE_COUNT) {
      changeCount += sections.get(--start).getChangeCount();
    }
    return changeCount >= MAX_UNMERGED_CHANGE_COUNT || sections.size() >= MAX_SECTION_COUNT - 1
        ? start
        : sections.size();
  }

  /** Returns how many of the first sections one transaction takes, which is at least one if any. */
  static int countCommittedSections(List<RunSection> sections) {
    int count = 0;
    for (long changeCount = 0;
        count < sections.size() && changeCount < MAX_UNMERGED_CHANGE_COUNT;
        count++) {
      changeCount += sections.get(count).getChangeCount();
    }
    return count;
  }

  /**
   * Returns the consecutive sections that save a sink at {@code nextSequence} the most work, or
   * none. A predecessor's sections have a hole where a transaction had taken a table.
   */
  static List<RunSection> selectChain(List<RunSection> published, long nextSequence) {
    List<RunSection> sections =
        published.stream().filter(section -> section.getFirstSequence() >= nextSequence).toList();
    List<RunSection> selected = List.of();
    for (int start = 0, end = 1; start < sections.size(); start = end++) {
      while (end < sections.size()
          && sections.get(end).getFirstSequence()
              == sections.get(end - 1).getEnd().getNextSequence()) {
        end++;
      }
      long firstSequence = sections.get(start).getFirstSequence();
      long rowCount = sections.get(end - 1).getEnd().getNextSequence() - firstSequence;
      if (rowCount >= MIN_ROWS_PER_GAP_ROW * (firstSequence - nextSequence)) {
        selected = sections.subList(start, end);
      }
    }
    return selected;
  }
}
