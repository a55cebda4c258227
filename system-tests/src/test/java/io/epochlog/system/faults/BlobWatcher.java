package io.epochlog.system.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.SegmentRun;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns from the blob files which rows each blob holds, and notices when its last copy is gone.
 */
final class BlobWatcher {
  /** A listing of several disks is not atomic, so one listing can miss a replica that moves. */
  private static final int ABSENT_SCAN_COUNT = 2;

  /** {@code epoch} is the segment's number, which a late segment's epoch exceeds. */
  private record Block(
      long epoch,
      int checksum,
      BitSet vnodes,
      Observation.WrittenRow firstRow,
      Map<Integer, Long> lastIndexesBySplit) {}

  private record Writer(long generation, VnodeRange vnodes) {}

  private static final class Contents {
    private final SequencedMap<Block, Long> endOffsets = new LinkedHashMap<>();
    private long scannedBytes;
    private int absentCount;
  }

  private final List<Path> dataDirectories;
  private final Map<String, Contents> blobs = new TreeMap<>();

  private final Map<String, Long> committedLengths = new HashMap<>();

  /**
   * The last listing of the leader, which includes every checkpoint through {@link #listedEpoch}.
   */
  private final Map<String, Long> listedLengths = new HashMap<>();

  private long listedEpoch;

  /** Only for a job with late writers: the last segment of each that a listing has shown. */
  private @Nullable Map<Writer, Long> listedSegmentNumbers;

  /** The number of blobs that have ever held each block. */
  private final Multiset<Block> copyCounts = HashMultiset.create();

  /** By split and generation, the lowest index of a written row. */
  private final Map<Long, NavigableMap<Long, Long>> firstIndexes = new HashMap<>();

  private final BlockDecoder decoder = new BlockDecoder();
  private final RowBatch rows = new RowBatch(ChainedSourceFactory.SCHEMA);

  BlobWatcher(List<Path> dataDirectories) {
    this.dataDirectories = dataDirectories;
  }

  /** Returns the blob files of a blob node, sorted by name. */
  static List<Path> listBlobFiles(Path dataDirectory) {
    File[] files =
        dataDirectory.resolve("blobs").toFile().listFiles((_, name) -> name.endsWith(".blob"));
    return files == null ? List.of() : Stream.of(files).map(File::toPath).sorted().toList();
  }

  /** Records the committed lengths of all blobs, as listed after {@code epoch} was saved. */
  void recordListing(long epoch, Map<Long, Long> lengthsByBlobId) {
    listedEpoch = epoch;
    listedLengths.clear();
    lengthsByBlobId.forEach((blobId, length) -> listedLengths.put(blobId + ".blob", length));
    listedLengths.forEach((name, length) -> committedLengths.merge(name, length, Math::max));
  }

  /** Records the same listing for a job in which a saved epoch may lack a writer's segment. */
  void recordLateWriters(Collection<BlobLocation> locations) {
    if (listedSegmentNumbers == null) {
      listedSegmentNumbers = new HashMap<>();
    }
    for (BlobLocation blob : locations) {
      for (SegmentRun run : blob.getSegmentRunsList()) {
        listedSegmentNumbers.merge(
            new Writer(blob.getGeneration(), VnodeRanges.fromMessage(blob.getVnodes())),
            run.getLastSegment(),
            Math::max);
      }
    }
  }

  /** Returns the deletions since the previous call. */
  List<Observation.Deletion> scanDisks() {
    blobs.values().forEach(contents -> contents.absentCount++);
    for (Path directory : dataDirectories) {
      for (Path file : listBlobFiles(directory)) {
        Contents contents =
            blobs.computeIfAbsent(file.getFileName().toString(), _ -> new Contents());
        contents.absentCount = 0;
        scanNewFrames(file, contents);
      }
    }
    List<Observation.Deletion> deletions = new ArrayList<>();
    for (Map.Entry<String, Contents> blob : ImmutableMap.copyOf(blobs).entrySet()) {
      if (blob.getValue().absentCount >= ABSENT_SCAN_COUNT) {
        blobs.remove(blob.getKey());
        deletions.addAll(findLostRows(blob.getKey(), blob.getValue()));
      }
    }
    return deletions;
  }

  /**
   * A block that its writer resent has copies in several blobs, of which one is committed. A copy
   * counts if it lies within a recorded committed length, or no remaining copy can be the committed
   * one. Without a leader there is no listing to show that, so a copy also counts if it precedes a
   * saved block with no other copy: the committed part of a blob is a prefix.
   */
  private List<Observation.Deletion> findLostRows(String blobName, Contents deleted) {
    List<Observation.Deletion> deletions = new ArrayList<>();
    Map<Long, BitSet> lostRows = new TreeMap<>();
    Map<Integer, Long> lostIndexes = new TreeMap<>();
    Block laterBlock = null;
    long committedLength = committedLengths.getOrDefault(blobName, 0L);
    for (Map.Entry<Block, Long> copy : deleted.endOffsets.reversed().entrySet()) {
      Block block = copy.getKey();
      Map<Long, BitSet> blockRows = Map.of(block.epoch(), block.vnodes());
      if (copy.getValue() <= committedLength) {
        lostRows.computeIfAbsent(block.epoch(), _ -> new BitSet()).or(block.vnodes());
        block
            .lastIndexesBySplit()
            .forEach((split, index) -> lostIndexes.merge(split, index, Math::max));
      } else if (blobs.entrySet().stream()
          .noneMatch(other -> mayHoldCommittedCopy(other.getKey(), other.getValue(), block))) {
        deletions.add(
            new Observation.Deletion(
                blobName, blockRows, null, block.firstRow(), block.lastIndexesBySplit()));
      } else if (laterBlock != null) {
        deletions.add(
            new Observation.Deletion(
                blobName,
                blockRows,
                laterBlock.epoch(),
                laterBlock.firstRow(),
                block.lastIndexesBySplit()));
      }
      if (copyCounts.count(block) == 1) {
        laterBlock = block;
      }
    }
    deletions.add(new Observation.Deletion(blobName, lostRows, null, null, lostIndexes));
    return deletions;
  }

  /**
   * Returns whether a later generation has started at or before {@code row}, which was therefore
   * not saved. Its segment's number does not show that, because the other groups may commit that
   * epoch.
   */
  boolean isReplayed(Observation.WrittenRow row) {
    return requireNonNull(firstIndexes.get(row.split()))
        .tailMap(row.generation(), false)
        .values()
        .stream()
        .anyMatch(firstIndex -> firstIndex <= row.splitIndex());
  }

  /** Records the decoded rows, and returns the first. */
  private Observation.WrittenRow recordRows(long generation) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      firstIndexes
          .computeIfAbsent(rows.getColumn(0).getLong(row), _ -> new TreeMap<>())
          .merge(generation, rows.getColumn(1).getLong(row), Math::min);
    }
    return new Observation.WrittenRow(
        generation, rows.getColumn(0).getLong(0), rows.getColumn(1).getLong(0));
  }

  private boolean mayHoldCommittedCopy(String blobName, Contents contents, Block block) {
    Long endOffset = contents.endOffsets.get(block);
    return endOffset != null
        && (block.epoch() > findListedSegmentNumber(block)
            || endOffset <= listedLengths.getOrDefault(blobName, 0L));
  }

  /**
   * Returns the segment through which the last listing is complete for the writer of {@code block}.
   */
  private long findListedSegmentNumber(Block block) {
    return listedSegmentNumbers == null
        ? listedEpoch
        : listedSegmentNumbers.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey().generation() == block.firstRow().generation()
                        && entry.getKey().vnodes().contains(block.vnodes().nextSetBit(0)))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(0);
  }

  private Map<Integer, Long> findLastIndexes() {
    Map<Integer, Long> indexesBySplit = new TreeMap<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      indexesBySplit.merge(
          (int) rows.getColumn(0).getLong(row), rows.getColumn(1).getLong(row), Math::max);
    }
    return indexesBySplit;
  }

  private void scanNewFrames(Path file, Contents contents) {
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(
              MoreFiles.asByteSource(file).slice(contents.scannedBytes, Integer.MAX_VALUE).read());
      for (int offset = 0; offset < bytes.limit(); ) {
        FrameHeader frame = Frames.verifyFrame(bytes, offset);
        if (frame.type() == FrameType.BLOCK) {
          rows.clear();
          BlockTag tag = decoder.decodeBlock(bytes, offset, rows).tag();
          BitSet vnodes = new BitSet();
          IntStream.range(0, rows.getRowCount()).map(rows::getVnode).forEach(vnodes::set);
          Block block =
              new Block(
                  tag.segmentNumber(),
                  frame.checksum(),
                  vnodes,
                  recordRows(tag.generation().value()),
                  findLastIndexes());
          if (contents.endOffsets.putIfAbsent(block, contents.scannedBytes + frame.getFrameBytes())
              == null) {
            copyCounts.add(block);
          }
        }
        offset += frame.getFrameBytes();
        contents.scannedBytes += frame.getFrameBytes();
      }
    } catch (IOException | CorruptDataException _) {
      // The file was deleted, or the frame is incomplete or damaged. Another replica continues.
    }
  }
}
