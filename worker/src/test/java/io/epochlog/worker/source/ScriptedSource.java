package io.epochlog.worker.source;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.MemoryReservation;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Each split holds rows whose ids count from 0. A split's offset is its next id. */
final class ScriptedSource implements Source, SourceFactory {
  final List<String> splitIds = new ArrayList<>();
  long rowsPerSplit;

  /** The split of vnode 0 holds this multiple of {@link #rowsPerSplit}. */
  long firstSplitFactor = 1;

  boolean bounded;
  boolean hasBlockedInput;
  boolean canAddSplits;
  int maxRowsPerPoll = Integer.MAX_VALUE;
  List<SplitError> errors = List.of();

  /** What the factory returns. */
  Source createdSource = this;

  Runnable beforeCreation = () -> {};
  Consumer<RowBatch> afterPoll = output -> {};
  Runnable inputListener = () -> {};
  long readerBytes;
  int pollCount;
  int openReaderCount;
  int creationCount;
  private MemoryAccount account = MemoryAccount.UNLIMITED;

  static ByteString formatOffset(long nextId) {
    return ByteString.copyFromUtf8(Long.toString(nextId));
  }

  @Override
  public String getType() {
    return "scripted";
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    beforeCreation.run();
    creationCount++;
    return createdSource;
  }

  @Override
  public List<String> discoverSplits() {
    return List.copyOf(splitIds);
  }

  @Override
  public boolean canAddSplits() {
    return canAddSplits;
  }

  @Override
  public void setMemoryAccount(MemoryAccount newAccount) {
    account = newAccount;
  }

  @Override
  public SourceReader createReader(List<Split> splits) {
    openReaderCount++;
    return new Reader(splits);
  }

  private final class Reader implements SourceReader {
    private final List<Split> splits;
    private final long[] nextIds;
    private final MemoryReservation memory = account.reserveBytes(readerBytes);

    Reader(List<Split> splits) {
      this.splits = splits;
      nextIds =
          splits.stream()
              .mapToLong(split -> Long.parseLong("0" + split.offset().toStringUtf8()))
              .toArray();
    }

    @Override
    public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
      if (!memory.isGranted()) {
        return;
      }
      pollCount++;
      long remainingCount =
          Math.min(Math.min(maxRowCount, maxRowsPerPoll), Math.ceilDiv(maxBytes, 8));
      for (int index = 0; index < nextIds.length; index++) {
        int vnode = splits.get(index).vnodes().start();
        long endId = rowsPerSplit * (vnode == 0 ? firstSplitFactor : 1);
        for (; nextIds[index] < endId && remainingCount > 0; remainingCount--) {
          output.beginRow().setLong(0, nextIds[index]++).endRow(Operation.INSERT, vnode);
        }
      }
      afterPoll.accept(output);
    }

    @Override
    public boolean hasBlockedInput() {
      return hasBlockedInput;
    }

    @Override
    public void setInputListener(Runnable listener) {
      inputListener = listener;
    }

    @Override
    public Map<String, ByteString> getOffsets() {
      Map<String, ByteString> offsets = new TreeMap<>();
      for (int index = 0; index < nextIds.length; index++) {
        if (nextIds[index] > 0) {
          offsets.put(splits.get(index).id(), formatOffset(nextIds[index]));
        }
      }
      return offsets;
    }

    @Override
    public int getUnfinishedSplitCount() {
      return (int) Arrays.stream(nextIds).filter(id -> !bounded || id < rowsPerSplit).count();
    }

    @Override
    public List<SplitError> getErrors() {
      return errors;
    }

    @Override
    public void close() {
      openReaderCount--;
      memory.close();
    }
  }
}
