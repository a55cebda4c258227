package io.epochlog.coordinator.consensus.storage;

import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.election.JoinRule;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;

/**
 * Reduces a log directory to the intact entries that continue the snapshot, before Ratis opens it.
 * Ratis itself refuses to start on most torn tails and on any gap. Bytes that are cut off are kept
 * in the {@link Quarantine}, and {@link JoinRule} accounts for entries that were acknowledged.
 */
final class LogRepair {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

  private record Segment(Path file, long startIndex, long endIndex) {}

  private final TermIndex snapshot;
  private final Quarantine quarantine;
  private final FileRewriter rewriter;
  private TermIndex lastEntry;

  // The intact prefix of the segment that is being read.
  private long intactBytes;
  private long nextIndex;
  private long lastTerm;
  private boolean discontinuous;

  private LogRepair(TermIndex snapshot, Quarantine quarantine, FileRewriter rewriter) {
    this.rewriter = rewriter;
    this.snapshot = snapshot;
    this.quarantine = quarantine;
    lastEntry = snapshot;
  }

  /** Returns the last entry that remains, or {@code snapshot} if none does. */
  static TermIndex repairLog(
      Path directory, TermIndex snapshot, Quarantine quarantine, FileRewriter rewriter)
      throws IOException {
    LogRepair repair = new LogRepair(snapshot, quarantine, rewriter);
    for (Segment segment : listSegments(directory)) {
      repair.repairSegment(segment);
    }
    DurableFiles.syncDirectory(directory);
    return repair.lastEntry;
  }

  private static List<Segment> listSegments(Path directory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : RaftDirectory.listFiles(directory)) {
      Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        long endIndex = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
        segments.add(new Segment(file, Long.parseLong(name.group(1)), endIndex));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  private void repairSegment(Segment segment) throws IOException {
    Path file = segment.file();
    if (segment.endIndex() <= snapshot.getIndex() || Files.size(file) == 0) {
      Files.delete(file);
      return;
    }
    long expectedIndex = lastEntry.getIndex() + 1;
    boolean first = lastEntry.equals(snapshot);
    if (first ? segment.startIndex() > expectedIndex : segment.startIndex() != expectedIndex) {
      quarantine.moveFile(file, "it does not continue the log at entry " + expectedIndex);
      return;
    }
    // Also a closed segment, since an earlier release closed the open one without rewriting it.
    rewriter.rewriteFile(file);
    scanSegment(segment);
    if (hasDataAfter(file, intactBytes)) {
      quarantine.copyFile(file, "it is torn or damaged at entry " + nextIndex);
    }
    if (nextIndex <= expectedIndex) {
      Files.delete(file);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(intactBytes);
      channel.force(true);
    }
    lastEntry = TermIndex.valueOf(lastTerm, nextIndex - 1);
    // Closing every segment leaves Ratis no open one in the middle of the log.
    Files.move(file, file.resolveSibling("log_" + segment.startIndex() + "-" + (nextIndex - 1)));
  }

  private void scanSegment(Segment segment) throws IOException {
    intactBytes = SegmentedRaftLogFormat.getHeaderLength();
    nextIndex = segment.startIndex();
    discontinuous = false;
    try {
      LogSegment.readSegmentFile(
          segment.file().toFile(),
          LogSegmentPath.matchLogSegment(segment.file()).getStartEnd(),
          SizeInBytes.valueOf(RaftOptions.MAX_ENTRY_BYTES),
          RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
          null,
          this::countEntry);
    } catch (IllegalStateException gap) {
      // Ratis reports a gap between two entries like this. The prefix before it is counted.
      discontinuous = true;
    }
  }

  private void countEntry(LogEntryProto entry) {
    long index = entry.getIndex();
    discontinuous |=
        index != nextIndex
            || (index == snapshot.getIndex() && entry.getTerm() != snapshot.getTerm())
            || (index > snapshot.getIndex() && entry.getTerm() < lastEntry.getTerm());
    if (!discontinuous) {
      int entryBytes = entry.getSerializedSize();
      intactBytes += CodedOutputStream.computeUInt32SizeNoTag(entryBytes);
      intactBytes += entryBytes + Integer.BYTES;
      lastTerm = entry.getTerm();
      nextIndex++;
    }
  }

  /** Ratis preallocates a segment with zeros, so only other bytes are data. */
  private static boolean hasDataAfter(Path file, long offset) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(Math.min(offset, Files.size(file)));
      byte[] tail = input.readAllBytes();
      return !SegmentedRaftLogFormat.isTerminator(tail, 0, tail.length);
    }
  }
}
