package io.epochlog.worker.sink.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.client.blob.CutRuns;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.CutIndex;
import io.epochlog.rpc.proto.CutRun;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.PollLogResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * Reads the cut indexes that one poll of the log refers to, a window of epochs at a time. A blob is
 * opened by reading its last index, which lists the earlier ones and may hold copies of them.
 * Confined to the reader loop.
 */
final class CutFinder {
  private static final int BLOBS_OPENED_AT_ONCE = 16;
  private static final int MAX_CUTS_PER_WINDOW = 1024;

  /** The indexes of one epoch are read together up to this size, however small the target is. */
  private static final long MIN_EPOCH_PART_BYTES = 1 << 20;

  /** A committed cut and the location of its index. */
  static final class Cut {
    private static final Comparator<Cut> LOG_ORDER =
        Comparator.<Cut>comparingLong(cut -> cut.epoch)
            .thenComparingLong(cut -> cut.blob.getGeneration())
            .thenComparingLong(cut -> cut.location.getCutNumber())
            .thenComparingLong(cut -> cut.blob.getBlobId());

    final long epoch;
    private final BlobLocation blob;
    private final IndexLocation location;
    private @Nullable CutIndex index;

    private Cut(BlobLocation blob, IndexLocation location) {
      this.epoch = CutRuns.findEpoch(blob, location.getCutNumber());
      this.blob = blob;
      this.location = location;
    }

    CutIndex getIndex() {
      return Objects.requireNonNull(index);
    }
  }

  /** Every remaining cut up to {@code throughEpoch}, and some of the next epoch, in log order. */
  record Window(List<Cut> cuts, long throughEpoch) {}

  /** A blob with indexes above {@code afterEpoch}, none of them below {@code firstEpoch}. */
  private record UnopenedBlob(Cut lastCut, long afterEpoch, long firstEpoch) {}

  private final FrameFetcher fetcher;
  private final String logId;
  private final long throughEpoch;
  private final Map<Long, StoredBlob> blobsById = new HashMap<>();
  private final ArrayDeque<UnopenedBlob> unopenedBlobs;
  private final PriorityQueue<Cut> cuts = new PriorityQueue<>(Cut.LOG_ORDER);
  private long copiedBytes;

  /** Ignores what {@code position} has passed, because that may have been deleted. */
  CutFinder(FrameFetcher fetcher, String logId, PollLogResponse response, LogPosition position) {
    this.fetcher = fetcher;
    this.logId = logId;
    this.throughEpoch = response.getThroughEpoch();
    List<UnopenedBlob> blobs = new ArrayList<>();
    for (BlobLocation blob : response.getBlobsList()) {
      blobsById.put(blob.getBlobId(), new StoredBlob(blob.getBlobId(), blob.getReplicasList()));
      long afterEpoch = position.getLowestEpoch(VnodeRanges.fromMessage(blob.getVnodes()));
      Cut lastCut = new Cut(blob, blob.getLastIndex());
      if (blob.hasLastIndex() && lastCut.epoch > afterEpoch) {
        long firstEpoch = Math.max(afterEpoch + 1, findFirstEpoch(blob));
        if (firstEpoch <= throughEpoch) {
          blobs.add(new UnopenedBlob(lastCut, afterEpoch, firstEpoch));
        }
      }
    }
    blobs.sort(Comparator.comparingLong(UnopenedBlob::firstEpoch));
    unopenedBlobs = new ArrayDeque<>(blobs);
  }

  long getThroughEpoch() {
    return throughEpoch;
  }

  /** A blob that the poll left out has no replicas, so reading it polls again or names it. */
  StoredBlob getBlob(long blobId) {
    return blobsById.computeIfAbsent(blobId, id -> new StoredBlob(id, List.of()));
  }

  /**
   * Reads one epoch, or a part of one with many cuts, and more while the indexes are below {@code
   * targetIndexBytes}.
   */
  CompletableFuture<Window> readNextWindow(long targetIndexBytes) {
    return openBlobs(targetIndexBytes, /* keepsIndexes= */ true)
        .thenCompose(opened -> readWindow(targetIndexBytes));
  }

  /** Returns the last epoch whose cuts have all been listed. */
  private long getListedEpoch() {
    return unopenedBlobs.isEmpty() ? throughEpoch : unopenedBlobs.element().firstEpoch() - 1;
  }

  private boolean needsBlobs() {
    return !unopenedBlobs.isEmpty() && (cuts.isEmpty() || cuts.element().epoch > getListedEpoch());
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
      indexBytes += blob.lastCut().location.getLength();
      reads.add(
          readIndexes(List.of(blob.lastCut()), blob.firstEpoch())
              .thenRun(() -> listCuts(blob, targetIndexBytes, keepsIndexes)));
    }
    CompletableFuture<Void> opened =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    return needsBlobs && getListedEpoch() == listedEpoch && !unopenedBlobs.isEmpty()
        ? opened.thenCompose(_ -> openBlobs(targetIndexBytes, /* keepsIndexes= */ false))
        : opened;
  }

  /** Copies of earlier indexes are kept up to {@code maxCopiedBytes} for all blobs of the poll. */
  private void listCuts(UnopenedBlob blob, long maxCopiedBytes, boolean keepsIndex) {
    Cut lastCut = blob.lastCut();
    List<Cut> candidates = new ArrayList<>(List.of(lastCut));
    CutIndex lastIndex = lastCut.getIndex();
    lastCut.index = keepsIndex ? lastIndex.toBuilder().clearEarlierCuts().build() : null;
    boolean keepsCopies =
        lastIndex.getEarlierCutsCount() == lastIndex.getEarlierIndexesCount()
            && copiedBytes + lastCut.location.getLength() <= maxCopiedBytes;
    copiedBytes += keepsCopies ? lastCut.location.getLength() : 0;
    for (int position = 0; position < lastIndex.getEarlierIndexesCount(); position++) {
      Cut cut = new Cut(lastCut.blob, lastIndex.getEarlierIndexes(position));
      cut.index = keepsCopies ? checkIndex(cut, lastIndex.getEarlierCuts(position)) : null;
      candidates.add(cut);
    }
    candidates.stream()
        .filter(cut -> cut.epoch > blob.afterEpoch() && cut.epoch <= throughEpoch)
        .forEach(cuts::add);
  }

  private CompletableFuture<Window> readWindow(long targetIndexBytes) {
    List<Cut> window = new ArrayList<>();
    Map<Long, List<Cut>> unreadCutsByBlobId = new LinkedHashMap<>();
    long lastEpoch = getListedEpoch();
    long indexBytes = 0;
    while (!cuts.isEmpty() && cuts.element().epoch <= lastEpoch) {
      Cut cut = cuts.remove();
      window.add(cut);
      if (cut.index == null) {
        unreadCutsByBlobId.computeIfAbsent(cut.blob.getBlobId(), id -> new ArrayList<>()).add(cut);
      }
      indexBytes += cut.location.getLength();
      if (!cuts.isEmpty()
          && (indexBytes >= targetIndexBytes || window.size() >= MAX_CUTS_PER_WINDOW)) {
        boolean endsWithinEpoch =
            cuts.element().epoch == cut.epoch
                && (indexBytes >= Math.max(targetIndexBytes, MIN_EPOCH_PART_BYTES)
                    || window.size() >= MAX_CUTS_PER_WINDOW);
        lastEpoch = endsWithinEpoch ? cut.epoch - 1 : cut.epoch;
      }
    }
    Window result = new Window(window, lastEpoch);
    return CompletableFuture.allOf(
            unreadCutsByBlobId.values().stream()
                .map(unread -> readIndexes(unread, unread.get(0).epoch))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(read -> result);
  }

  private CompletableFuture<Void> readIndexes(List<Cut> cutsOfBlob, long firstEpoch) {
    List<FrameRange> ranges =
        cutsOfBlob.stream()
            .map(cut -> new FrameRange(cut.location.getOffset(), cut.location.getLength()))
            .toList();
    Cut lastCut = cutsOfBlob.get(cutsOfBlob.size() - 1);
    return fetcher
        .readFrames(getBlob(lastCut.blob.getBlobId()), ranges, firstEpoch, lastCut.epoch)
        .thenAccept(
            frames -> {
              try {
                cutsOfBlob.forEach(cut -> cut.index = parseIndex(cut, frames));
              } finally {
                frames.release();
              }
            });
  }

  private CutIndex parseIndex(Cut cut, ByteBuf frames) {
    ByteBuf frame = frames.readSlice(cut.location.getLength());
    try {
      return checkIndex(
          cut, CutIndex.parseFrom(Frames.readPayload(frame.nioBuffer(), 0, FrameType.CUT_INDEX)));
    } catch (InvalidProtocolBufferException | CorruptDataException failure) {
      throw createIndexFailure(cut, String.valueOf(failure.getMessage()));
    }
  }

  private CutIndex checkIndex(Cut cut, CutIndex index) {
    if (!index.getLogId().equals(logId)
        || index.getGeneration() != cut.blob.getGeneration()
        || index.getCutNumber() != cut.location.getCutNumber()) {
      throw createIndexFailure(
          cut,
          "it is cut %d of generation %d of log %s; expected cut %d of generation %d of log %s"
              .formatted(
                  index.getCutNumber(),
                  index.getGeneration(),
                  index.getLogId(),
                  cut.location.getCutNumber(),
                  cut.blob.getGeneration(),
                  logId));
    }
    return index;
  }

  private static LaneFailure createIndexFailure(Cut cut, String reason) {
    return LaneFailure.createStopped(
        "blob %d, offset %d, epoch %d: invalid index: %s"
            .formatted(cut.blob.getBlobId(), cut.location.getOffset(), cut.epoch, reason));
  }

  private static long findFirstEpoch(BlobLocation blob) {
    return blob.getCutRunsList().stream().mapToLong(CutRun::getFirstEpoch).min().orElseThrow();
  }
}
