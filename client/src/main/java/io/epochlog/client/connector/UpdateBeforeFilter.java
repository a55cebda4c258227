package io.epochlog.client.connector;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.core.row.Operation;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Drops each {@code UPDATE_BEFORE} of a transaction whose key's next row is an {@code
 * UPDATE_AFTER}, so that a sink can apply every remaining retraction as a delete. The rows of one
 * key keep their order. Not thread-safe.
 *
 * <p>If the unpaired rows exceed the heap limit, the rest of the transaction is partitioned by key
 * into temporary files, each of which is paired by itself.
 *
 * @param <R> the sink's encoding of a row
 */
public final class UpdateBeforeFilter<R> implements Closeable {
  private static final int PARTITION_COUNT = 16;
  private static final int ENTRY_HEAP_BYTES = 96;

  /** Describes and serializes rows. */
  public interface RowCodec<R> {
    /** Returns the bytes that are equal for both rows of an update. */
    ByteString getKey(R row);

    Operation getOperation(R row);

    long estimateHeapBytes(R row);

    void writeRow(R row, DataOutput output) throws IOException;

    R readRow(DataInputStream input) throws IOException;
  }

  /** Receives the rows that remain. */
  public interface RowConsumer<R> {
    void acceptRow(R row) throws IOException;
  }

  private record Partition(FileChannel file, DataOutputStream output) {}

  private final RowCodec<R> codec;
  private final RowConsumer<R> consumer;
  private final long limitBytes;
  private final int hashSeed;
  private final Map<ByteString, R> unpairedRows = new LinkedHashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private long heapBytes;

  /** Creates a filter that keeps about {@code limitBytes} of rows in the heap. */
  public UpdateBeforeFilter(RowCodec<R> codec, long limitBytes, RowConsumer<R> consumer) {
    this(codec, limitBytes, consumer, 0);
  }

  private UpdateBeforeFilter(
      RowCodec<R> codec, long limitBytes, RowConsumer<R> consumer, int hashSeed) {
    this.codec = codec;
    this.limitBytes = limitBytes;
    this.consumer = consumer;
    this.hashSeed = hashSeed;
  }

  /** Adds the transaction's next row. */
  public void addRow(R row) throws IOException {
    if (!partitions.isEmpty()) {
      spillRow(row);
      return;
    }
    Operation operation = codec.getOperation(row);
    R unpaired = unpairedRows.isEmpty() ? null : unpairedRows.remove(codec.getKey(row));
    if (unpaired != null) {
      heapBytes -= ENTRY_HEAP_BYTES + codec.estimateHeapBytes(unpaired);
      if (operation != Operation.UPDATE_AFTER) {
        consumer.acceptRow(unpaired);
      }
    }
    if (operation != Operation.UPDATE_BEFORE) {
      consumer.acceptRow(row);
      return;
    }
    unpairedRows.put(codec.getKey(row), row);
    heapBytes += ENTRY_HEAP_BYTES + codec.estimateHeapBytes(row);
    if (heapBytes > limitBytes && unpairedRows.size() > 1) {
      createPartitions();
    }
  }

  /** Ends the transaction, and passes on its remaining rows. */
  public void flushRows() throws IOException {
    for (R row : unpairedRows.values()) {
      consumer.acceptRow(row);
    }
    for (Partition partition : partitions) {
      partition.output.writeBoolean(false);
      partition.output.flush();
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(partition.file.position(0))));
      try (UpdateBeforeFilter<R> updateFilter =
          new UpdateBeforeFilter<>(codec, limitBytes, consumer, hashSeed + 1)) {
        while (input.readBoolean()) {
          updateFilter.addRow(codec.readRow(input));
        }
        updateFilter.flushRows();
      }
    }
    close();
  }

  /** Drops the transaction's remaining rows, and deletes its files. */
  @Override
  public void close() throws IOException {
    unpairedRows.clear();
    heapBytes = 0;
    while (!partitions.isEmpty()) {
      partitions.remove(0).file.close();
    }
  }

  private void createPartitions() throws IOException {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      FileChannel file =
          FileChannel.open(
              Files.createTempFile("epochlog-updates", ".rows"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      partitions.add(
          new Partition(
              file,
              new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)))));
    }
    for (R row : unpairedRows.values()) {
      spillRow(row);
    }
    unpairedRows.clear();
  }

  private void spillRow(R row) throws IOException {
    int hash =
        Hashing.murmur3_32_fixed(hashSeed)
            .hashBytes(codec.getKey(row).asReadOnlyByteBuffer())
            .asInt();
    DataOutputStream output = partitions.get(Math.floorMod(hash, PARTITION_COUNT)).output;
    output.writeBoolean(true);
    codec.writeRow(row, output);
  }
}
