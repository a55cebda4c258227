package io.epochlog.worker.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.stream.HistoricalReads;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.RunSection;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads sections of several runs side by side, with one chunk of each run in memory. Cursors may be
 * used on any thread, and {@link #fetchChunks} is called on the reader loop between such uses.
 */
public final class RunReader {
  private record Chunk(long offset, ByteBuffer bytes) {}

  private record ChunkRead(RunSection section, RunRange range) {}

  private final RunClient client;
  private final RunCodec codec;
  private final HistoricalReads admission;
  private final long chunkBytes;

  /** A chunk also covers the following sections that will be read, up to this offset. */
  private final Map<Long, Long> endOffsetsByRunId = new HashMap<>();

  private final Map<Long, Chunk> chunksByRunId = new HashMap<>();
  private final Map<Long, ChunkRead> readsByRunId = new LinkedHashMap<>();

  /** Creates a reader of {@code sections}, which is fastest if each run is read in order. */
  public RunReader(
      RunClient client,
      RunCodec codec,
      HistoricalReads admission,
      List<RunSection> sections,
      long chunkBytes) {
    this.client = client;
    this.codec = codec;
    this.admission = admission;
    this.chunkBytes = Math.min(chunkBytes, admission.getMaxReadBytes());
    sections.forEach(
        section -> endOffsetsByRunId.merge(getRunId(section), getEndOffset(section), Math::max));
  }

  /** Opens sections of different runs, and frees the chunks of all other runs. */
  public List<Cursor> openSections(List<RunSection> sections) {
    chunksByRunId.keySet().retainAll(Set.copyOf(Lists.transform(sections, RunReader::getRunId)));
    return sections.stream().map(Cursor::new).toList();
  }

  /** Fetches the chunks that cursors have lacked, or fails with a {@link RunException}. */
  public CompletableFuture<Void> fetchChunks() {
    List<ChunkRead> reads = List.copyOf(readsByRunId.values());
    readsByRunId.clear();
    return CompletableFuture.allOf(
        reads.stream().map(this::fetchChunk).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> fetchChunk(ChunkRead read) {
    RunSection section = read.section();
    RunRange range = read.range();
    chunksByRunId.remove(getRunId(section));
    return admission
        .admitRead(
            range.getLength(),
            section.getFirstEpoch(),
            () -> client.readBytes(section.getRun(), range))
        .thenAccept(
            bytes ->
                chunksByRunId.put(
                    getRunId(section), new Chunk(range.getOffset(), ByteBuffer.wrap(bytes))));
  }

  private static long getRunId(RunSection section) {
    return section.getRun().getRunId();
  }

  private static long getEndOffset(RunSection section) {
    return section.getRange().getOffset() + section.getRange().getLength();
  }

  /** A position in one section. */
  public final class Cursor {
    private final RunSection section;
    private long offset;
    private long changeCount;

    private Cursor(RunSection section) {
      this.section = section;
      offset = section.getRange().getOffset();
    }

    /** Returns whether any change is unread. */
    public boolean hasChanges() {
      return changeCount < section.getChangeCount();
    }

    /**
     * Returns the next block, or null if {@link #fetchChunks} must be called first.
     *
     * @throws RunException if the run is damaged
     */
    public @Nullable ChangeBatch pollChanges() {
      try {
        if (!hasBytes(Frames.HEADER_BYTES)) {
          return null;
        }
        Chunk chunk = requireNonNull(chunksByRunId.get(getRunId(section)));
        int index = (int) (offset - chunk.offset());
        int frameBytes = Frames.readHeader(chunk.bytes(), index).getFrameBytes();
        if (!hasBytes(frameBytes)) {
          return null;
        }
        ChangeBatch changes =
            codec.decodeChanges(
                chunk.bytes(),
                index,
                new RunCodec.BlockPosition(getRunId(section), section.getVnode(), changeCount));
        offset += frameBytes;
        changeCount += changes.getRows().getRowCount();
        return changes;
      } catch (CorruptDataException damage) {
        throw RunException.createLost(getRunId(section), String.valueOf(damage.getMessage()));
      }
    }

    /** Returns whether the next {@code byteCount} bytes are in memory, and requests them if not. */
    private boolean hasBytes(int byteCount) {
      if (offset + byteCount > getEndOffset(section)) {
        throw new CorruptDataException("the frame at offset " + offset + " exceeds its section");
      }
      Chunk chunk = chunksByRunId.get(getRunId(section));
      if (chunk != null
          && offset >= chunk.offset()
          && offset + byteCount <= chunk.offset() + chunk.bytes().limit()) {
        return true;
      }
      long remainingBytes = requireNonNull(endOffsetsByRunId.get(getRunId(section))) - offset;
      RunRange range =
          RunRange.newBuilder()
              .setOffset(offset)
              .setLength(Math.min(Math.max(byteCount, chunkBytes), remainingBytes))
              .build();
      readsByRunId.put(getRunId(section), new ChunkRead(section, range));
      return false;
    }
  }
}
