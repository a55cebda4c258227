package io.epochlog.benchmarks.connectors;

import com.google.common.base.Preconditions;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.KeyedRows;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Compares ways to combine one lane's backlog when its keys need about ten times the memory. Each
 * prints the changes that a sink would get, after checking that they count every row.
 */
final class KeysBeyondMemory {
  private static final int VNODE_COUNT = 256;
  private static final int EPOCH_COUNT = 50;
  private static final int ROWS_PER_VNODE = 488;
  private static final int KEYS_PER_VNODE = 2441;
  private static final long LIMIT_BYTES = 3 << 20;
  private static final int SPILLED_CHANGE_BYTES = 24;
  private static final CombiningRule RULE = new CombiningRule.Increment(Set.of(1));
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Column("card", ColumnType.UUID), new Column("count", ColumnType.INT64)),
          List.of("card"));

  private record Change(UUID key, long count) {}

  private record SpilledRun(long offset, int byteCount) {}

  private final double skew;
  private final Map<Integer, ChangeTable> tables = new HashMap<>();
  private final KeyedRows keyedRows = new KeyedRows(SCHEMA);
  private final RowBatch rows = new RowBatch(SCHEMA);
  private final ListMultimap<Integer, SpilledRun> runsByVnode = ArrayListMultimap.create();
  private long usedBytes;
  private long readRowCount;
  private long writtenChangeCount;
  private long writtenRowCount;

  private KeysBeyondMemory(double skew) {
    this.skew = skew;
  }

  static void main() throws IOException {
    for (int repeat = 0; repeat < 3; repeat++) {
      for (double skew : new double[] {0, 0.8}) {
        for (String strategy : List.of("flush", "keep-hot", "spill", "passes")) {
          try (FileChannel file =
              FileChannel.open(
                  Files.createTempFile("spill", ""),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE)) {
            new KeysBeyondMemory(skew).printResult(strategy, file);
          }
        }
      }
    }
  }

  private void printResult(String strategy, FileChannel file) throws IOException {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int start = 0, width = VNODE_COUNT; start < VNODE_COUNT; start += width) {
      width = runPass(strategy, start, Math.min(start + width, VNODE_COUNT), file) - start;
    }
    Preconditions.checkState(writtenRowCount == (long) VNODE_COUNT * EPOCH_COUNT * ROWS_PER_VNODE);
    System.out.printf(
        "Zipf %.1f, %s: %d rows read, %d changes written, %d bytes spilled, %d ms of CPU%n",
        skew,
        strategy,
        readRowCount,
        writtenChangeCount,
        file.size(),
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1_000_000);
  }

  /** Returns the end of the vnodes that the pass has covered. */
  private int runPass(String strategy, int start, int initialEnd, FileChannel file)
      throws IOException {
    int end = initialEnd;
    for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      for (int vnode = start; vnode < end; vnode++) {
        addChanges(vnode, readRows(vnode, epoch));
        while (usedBytes > LIMIT_BYTES && strategy.equals("passes")) {
          int previousEnd = end;
          end -= Math.ceilDiv(end - start, 8);
          IntStream.range(end, previousEnd).forEach(this::removeTable);
        }
        if (usedBytes > LIMIT_BYTES) {
          freeMemory(strategy, file);
        }
      }
    }
    for (int vnode = start; vnode < end; vnode++) {
      for (SpilledRun run : runsByVnode.get(vnode)) {
        addChanges(vnode, readRun(run, file));
      }
      takeChanges(vnode).forEach(this::writeChange);
    }
    return end;
  }

  private void freeMemory(String strategy, FileChannel file) throws IOException {
    for (int vnode : List.copyOf(tables.keySet())) {
      List<Change> changes = takeChanges(vnode);
      if (strategy.equals("spill")) {
        ByteBuffer bytes = ByteBuffer.allocate(SPILLED_CHANGE_BYTES * changes.size());
        changes.forEach(
            change ->
                bytes
                    .putLong(change.key().getMostSignificantBits())
                    .putLong(change.key().getLeastSignificantBits())
                    .putLong(change.count()));
        runsByVnode.put(vnode, new SpilledRun(file.position(), file.write(bytes.flip())));
        continue;
      }
      int keptCount = 0;
      if (strategy.equals("keep-hot")) {
        changes.sort(Comparator.comparingLong(Change::count).reversed());
        keptCount =
            (int)
                changes.stream()
                    .limit(changes.size() / 3)
                    .filter(change -> change.count() > 1)
                    .count();
        addChanges(vnode, changes.subList(0, keptCount));
      }
      changes.subList(keptCount, changes.size()).forEach(this::writeChange);
    }
  }

  private List<Change> readRows(int vnode, int epoch) {
    SplittableRandom random = new SplittableRandom((long) epoch * VNODE_COUNT + vnode);
    readRowCount += ROWS_PER_VNODE;
    return random
        .doubles(ROWS_PER_VNODE)
        .mapToObj(
            draw ->
                new Change(
                    new UUID(vnode, (long) (KEYS_PER_VNODE * Math.pow(draw, 1 / (1 - skew)))), 1))
        .toList();
  }

  private static List<Change> readRun(SpilledRun run, FileChannel file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(run.byteCount());
    file.read(bytes, run.offset());
    List<Change> changes = new ArrayList<>();
    for (bytes.flip(); bytes.hasRemaining(); ) {
      changes.add(new Change(new UUID(bytes.getLong(), bytes.getLong()), bytes.getLong()));
    }
    return changes;
  }

  private void addChanges(int vnode, List<Change> changes) {
    ChangeTable table = tables.get(vnode);
    long sequence = table == null ? 0 : table.getEndSequence();
    rows.clear();
    rows.setEpoch(new Epoch(1));
    for (Change change : changes) {
      rows.beginRow()
          .setUuid(0, change.key())
          .setLong(1, change.count())
          .endRow(Operation.INSERT, vnode);
      rows.getSequences()[rows.getRowCount() - 1] = sequence++;
    }
    usedBytes +=
        keyedRows
            .addRows(rows, _ -> tables.computeIfAbsent(vnode, _ -> new ChangeTable(RULE, rows, 0)))
            .allocatedBytes();
  }

  private List<ChangeTable> removeTable(int vnode) {
    ChangeTable table = tables.remove(vnode);
    usedBytes -= table == null ? 0 : table.getSize().allocatedBytes();
    return table == null ? List.of() : List.of(table);
  }

  private List<Change> takeChanges(int vnode) {
    List<Change> changes = new ArrayList<>();
    for (ChangeReader reader = new ChangeReader(SCHEMA, removeTable(vnode));
        reader.hasChanges(); ) {
      RowBatch batch = reader.readChanges(Long.MAX_VALUE, LIMIT_BYTES).getRows();
      for (int row = 0; row < batch.getRowCount(); row++) {
        changes.add(new Change(batch.getColumn(0).getUuid(row), batch.getColumn(1).getLong(row)));
      }
    }
    return changes;
  }

  private void writeChange(Change change) {
    writtenChangeCount++;
    writtenRowCount += change.count();
  }
}
