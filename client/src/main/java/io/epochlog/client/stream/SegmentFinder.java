package io.epochlog.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.client.blob.SegmentRuns;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentRun;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segment indexes that one poll of the log refers to, a window of epochs at a time. A
 * blob is opened by reading its last index, which lists the earlier ones of its page, may hold
 * copies of them, and names the earlier pages. Those are opened in the same way. Confined to the
 * reader loop.
 */
final class SegmentFinder {
  private static final int BLOBS_OPENED_AT_ONCE = 16;
  private static final int MAX_SEGMENTS_PER_WINDOW = 1024;

  /** The indexes of one epoch are read together up to this size, however small the target is. */
  private static final long MIN_EPOCH_PART_BYTES = 1 << 20;

  /** A committed segment and the location of its index. */
  static final class EpochSegment {
    private static final Comparator<EpochSegment> LOG_ORDER =
        Comparator.<EpochSegment>comparingLong(segment -> segment.epoch)
            .thenComparingLong(segment -> segment.blob.getGeneration())
            .thenComparingLong(segment -> segment.location.getSegmentNumber())
            .thenComparingLong(segment -> segment.blob.getBlobId());

    final long epoch;
    private final BlobLocation blob;
    private final IndexLocation location;
    private @Nullable SegmentIndex index;

    /** In the last listed segment of a page, the size of that page's kept copies. */
    private long copiedBytes;

    private EpochSegment(BlobLocation blob, IndexLocation location) {
      this.epoch = SegmentRuns.findEpoch(blob, location.getSegmentNumber());
      this.blob = blob;
      this.location = location;
    }

    SegmentIndex getIndex() {
      return Objects.requireNonNull(index);
    }
  }

  /**
   * Every remaining segment up to {@code throughEpoch}, and some of the next epoch, in log order.
   */
  record Window(List<EpochSegment> segments, long throughEpoch) {}

  /**
   * A blob, or one of its earlier pages, with indexes above {@code afterEpoch}. None of those is
   * below {@code firstEpoch}.
   */
  private record UnopenedBlob(
      EpochSegment lastSegment, long afterEpoch, long firstEpoch, boolean isEarlierPage) {
    private static final Comparator<UnopenedBlob> LOG_ORDER =
        Comparator.comparingLong(UnopenedBlob::firstEpoch)
            .thenComparing(UnopenedBlob::lastSegment, EpochSegment.LOG_ORDER);
  }

  private final FrameFetcher fetcher;
  private final ParsedIndexes parsedIndexes;
  private final String logId;
  private final long throughEpoch;
  private final Map<Long, StoredBlob> blobsById = new HashMap<>();
  private final PriorityQueue<UnopenedBlob> unopenedBlobs =
      new PriorityQueue<>(UnopenedBlob.LOG_ORDER);
  private final PriorityQueue<EpochSegment> segments = new PriorityQueue<>(EpochSegment.LOG_ORDER);
  private long copiedBytes;

  /** Ignores what {@code position} has passed, because that may have been deleted. */
  SegmentFinder(
      FrameFetcher fetcher,
      ParsedIndexes parsedIndexes,
      String logId,
      PollLogResponse response,
      LogPosition position) {
    this.parsedIndexes = parsedIndexes;
    this.fetcher = fetcher;
    this.logId = logId;
    this.throughEpoch = response.getThroughEpoch();
    for (BlobLocation blob : response.getBlobsList()) {
      blobsById.put(blob.getBlobId(), new StoredBlob(blob.getBlobId(), blob.getReplicasList()));
      long afterEpoch = position.getLowestEpoch(VnodeRanges.fromMessage(blob.getVnodes()));
      if (blob.hasLastIndex()) {
        addUnopenedBlob(
            new UnopenedBlob(
                new EpochSegment(blob, blob.getLastIndex()),
                afterEpoch,
                Math.max(afterEpoch + 1, findFirstEpoch(blob)),
                /* isEarlierPage= */ false));
      }
    }
  }

  private void addUnopenedBlob(UnopenedBlob blob) {
    if (blob.lastSegment().epoch > blob.afterEpoch() && blob.firstEpoch() <= throughEpoch) {
      unopenedBlobs.add(blob);
    }
  }

  long getThroughEpoch() {
    return throughEpoch;
  }

  /** A blob that the poll left out has no replicas, so reading it polls again or names it. */
  StoredBlob getBlob(long blobId) {
    return blobsById.computeIfAbsent(blobId, id -> new StoredBlob(id, List.of()));
  }

  /**
   * Reads one epoch, or a part of one with many segments, and more while the indexes are below
   * {@code targetIndexBytes}.
   */
  CompletableFuture<Window> readNextWindow(long targetIndexBytes) {
    return openBlobs(targetIndexBytes, /* keepsIndexes= */ true)
        .thenCompose(opened -> readWindow(targetIndexBytes));
  }

  /** Returns the last epoch whose segments have all been listed. */
  private long getListedEpoch() {
    return unopenedBlobs.isEmpty() ? throughEpoch : unopenedBlobs.element().firstEpoch() - 1;
  }

  private boolean needsBlobs() {
    return !unopenedBlobs.isEmpty()
        && (segments.isEmpty() || segments.element().epoch > getListedEpoch());
  }

  /** An epoch with many blobs takes several rounds, and only the first keeps its indexes. */
  private CompletableFuture<Void> openBlobs(long targetIndexBytes, boolean keepsIndexes) {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    long listedEpoch = getListedEpoch();
    boolean needsBlobs = needsBlobs();
    long indexBytes = 0;
    while (needsBlobs
        && !unopenedBlobs.isEmpty()
        && indexBytes < Math.max(targetIndexBytes, MIN_EPOCH_PART_BYTES)
        && (getListedEpoch() == listedEpoch
            || (reads.size() < BLOBS_OPENED_AT_ONCE && indexBytes < targetIndexBytes))) {
      UnopenedBlob blob = unopenedBlobs.remove();
      indexBytes += blob.lastSegment().location.getLength();
      reads.add(
          readIndexes(List.of(blob.lastSegment()), blob.firstEpoch())
              .thenRun(() -> listSegments(blob, targetIndexBytes, keepsIndexes)));
    }
    CompletableFuture<Void> opened =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    return needsBlobs && getListedEpoch() == listedEpoch && !unopenedBlobs.isEmpty()
        ? opened.thenCompose(ignored -> openBlobs(targetIndexBytes, /* keepsIndexes= */ false))
        : opened;
  }

  /** Copies of earlier indexes are kept up to {@code maxCopiedBytes} for all open pages. */
  private void listSegments(UnopenedBlob blob, long maxCopiedBytes, boolean keepsIndex) {
    EpochSegment lastSegment = blob.lastSegment();
    List<EpochSegment> candidates = new ArrayList<>(List.of(lastSegment));
    SegmentIndex lastIndex = lastSegment.getIndex();
    lastSegment.index = keepsIndex ? lastIndex.toBuilder().clearEarlierSegments().build() : null;
    if (!blob.isEarlierPage()) {
      addEarlierPages(blob, lastIndex);
    }
    boolean keepsCopies =
        lastIndex.getEarlierSegmentsCount() == lastIndex.getEarlierIndexesCount()
            && copiedBytes + lastSegment.location.getLength() <= maxCopiedBytes;
    for (int position = 0; position < lastIndex.getEarlierIndexesCount(); position++) {
      EpochSegment segment =
          new EpochSegment(lastSegment.blob, lastIndex.getEarlierIndexes(position));
      segment.index =
          keepsCopies ? checkIndex(segment, lastIndex.getEarlierSegments(position)) : null;
      candidates.add(segment);
    }
    candidates.removeIf(
        segment -> segment.epoch <= blob.afterEpoch() || segment.epoch > throughEpoch);
    if (keepsCopies && !candidates.isEmpty()) {
      Collections.max(candidates, EpochSegment.LOG_ORDER).copiedBytes =
          lastSegment.location.getLength();
      copiedBytes += lastSegment.location.getLength();
    }
    segments.addAll(candidates);
  }

  /** An outside engine's epoch can have several segments, so a page may share one with the next. */
  private void addEarlierPages(UnopenedBlob blob, SegmentIndex lastIndex) {
    long firstEpoch = blob.firstEpoch();
    for (IndexLocation location : lastIndex.getEarlierPagesList()) {
      EpochSegment pageEnd = new EpochSegment(blob.lastSegment().blob, location);
      addUnopenedBlob(
          new UnopenedBlob(pageEnd, blob.afterEpoch(), firstEpoch, /* isEarlierPage= */ true));
      firstEpoch = Math.max(firstEpoch, pageEnd.epoch);
    }
  }

  private CompletableFuture<Window> readWindow(long targetIndexBytes) {
    List<EpochSegment> window = new ArrayList<>();
    Map<Long, List<EpochSegment>> unreadSegmentsByBlobId = new LinkedHashMap<>();
    long lastEpoch = getListedEpoch();
    long indexBytes = 0;
    while (!segments.isEmpty() && segments.element().epoch <= lastEpoch) {
      EpochSegment segment = segments.remove();
      window.add(segment);
      copiedBytes -= segment.copiedBytes;
      if (segment.index == null) {
        unreadSegmentsByBlobId
            .computeIfAbsent(segment.blob.getBlobId(), id -> new ArrayList<>())
            .add(segment);
      }
      indexBytes += segment.location.getLength();
      if (!segments.isEmpty()
          && (indexBytes >= targetIndexBytes || window.size() >= MAX_SEGMENTS_PER_WINDOW)) {
        boolean endsWithinEpoch =
            segments.element().epoch == segment.epoch
                && (indexBytes >= Math.max(targetIndexBytes, MIN_EPOCH_PART_BYTES)
                    || window.size() >= MAX_SEGMENTS_PER_WINDOW);
        lastEpoch = endsWithinEpoch ? segment.epoch - 1 : segment.epoch;
      }
    }
    Window result = new Window(window, lastEpoch);
    return CompletableFuture.allOf(
            unreadSegmentsByBlobId.values().stream()
                .map(unread -> readIndexes(unread, unread.get(0).epoch))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(read -> result);
  }

  private CompletableFuture<Void> readIndexes(List<EpochSegment> segmentsOfBlob, long firstEpoch) {
    List<FrameRange> ranges =
        segmentsOfBlob.stream()
            .map(
                segment ->
                    new FrameRange(segment.location.getOffset(), segment.location.getLength()))
            .toList();
    EpochSegment lastSegment = segmentsOfBlob.get(segmentsOfBlob.size() - 1);
    return fetcher
        .readFrames(
            getBlob(lastSegment.blob.getBlobId()),
            ranges,
            index -> true,
            firstEpoch,
            lastSegment.epoch)
        .thenAccept(
            frames -> {
              try {
                segmentsOfBlob.forEach(segment -> segment.index = parseIndex(segment, frames));
              } finally {
                frames.release();
              }
            });
  }

  private SegmentIndex parseIndex(EpochSegment segment, ByteBuf frames) {
    ByteBuf frame = frames.readSlice(segment.location.getLength());
    return checkIndex(
        segment,
        parsedIndexes.getIndex(
            segment.blob.getBlobId(), segment.location, () -> parseFrame(segment, frame)));
  }

  private static SegmentIndex parseFrame(EpochSegment segment, ByteBuf frame) {
    try {
      return SegmentIndex.parseFrom(
          Frames.readPayload(frame.nioBuffer(), 0, FrameType.SEGMENT_INDEX));
    } catch (InvalidProtocolBufferException | CorruptDataException failure) {
      throw createIndexFailure(segment, String.valueOf(failure.getMessage()));
    }
  }

  private SegmentIndex checkIndex(EpochSegment segment, SegmentIndex index) {
    if (!index.getLogId().equals(logId)
        || index.getGeneration() != segment.blob.getGeneration()
        || index.getSegmentNumber() != segment.location.getSegmentNumber()) {
      throw createIndexFailure(
          segment,
          "it is segment %d of generation %d of log %s; expected segment %d of generation %d of log %s"
              .formatted(
                  index.getSegmentNumber(),
                  index.getGeneration(),
                  index.getLogId(),
                  segment.location.getSegmentNumber(),
                  segment.blob.getGeneration(),
                  logId));
    }
    return index;
  }

  private static SinkTaskFailure createIndexFailure(EpochSegment segment, String reason) {
    return SinkTaskFailure.createStopped(
        "blob %d, offset %d, epoch %d: invalid index: %s"
            .formatted(
                segment.blob.getBlobId(), segment.location.getOffset(), segment.epoch, reason));
  }

  private static long findFirstEpoch(BlobLocation blob) {
    return blob.getSegmentRunsList().stream()
        .mapToLong(SegmentRun::getFirstEpoch)
        .min()
        .orElseThrow();
  }
}
