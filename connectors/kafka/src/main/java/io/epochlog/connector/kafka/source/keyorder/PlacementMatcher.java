package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.format.KeyLayout;
import io.epochlog.connector.format.KeyLayoutReader;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.Partitioner;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Compares records with {@link PlacementRules}. Not thread-safe. */
public final class PlacementMatcher {
  private static final Partitioner[] PARTITIONERS = Partitioner.values();
  private static final int MAX_KEY_BUFFER_BYTES = 1024;

  private final KeyLayoutReader layouts;
  private final int[] integerKeyColumns;
  private final int partitionCount;
  private final List<Long> formerEndOffsets;

  /** Kafka's hash takes a whole array, and most keys have the length of the previous one. */
  private byte[] keyBuffer = new byte[0];

  /** Creates a matcher for the partition count of {@code options}. */
  public PlacementMatcher(Schema schema, KafkaOptions options) {
    this(schema, options, List.of());
  }

  /** The records before {@code formerEndOffsets} may also follow the size of that list. */
  public PlacementMatcher(Schema schema, KafkaOptions options, List<Long> formerEndOffsets) {
    this.formerEndOffsets = formerEndOffsets;
    layouts = new KeyLayoutReader(schema, options.format());
    partitionCount = options.getPartitionCount();
    Set<Kind> integers = EnumSet.of(Kind.INT8, Kind.INT16, Kind.INT32, Kind.INT64);
    integerKeyColumns =
        Arrays.stream(schema.getKeyIndexes())
            .filter(column -> integers.contains(schema.getColumn(column).type().kind()))
            .limit(Long.SIZE - 1)
            .toArray();
  }

  /** Returns whether each of {@code rules} places {@code record}, which has given {@code row}. */
  boolean matchesAllRules(PlacementRules rules, SourceRecord record, RowBatch rows, int row) {
    if (rules.moduloMask() != 0 && (rules.moduloMask() & ~matchModulo(record, rows, row)) != 0) {
      return false;
    }
    KeyLayout layout = rules.layout();
    int mask = rules.partitionerMask();
    return mask == 0
        || (layout != null
            && layouts.matchesLayout(layout, record, rows, row)
            && matchPartitioners(mask, record) == mask);
  }

  /** Returns those of {@code rules} that place {@code record}, which has given {@code row}. */
  PlacementRules filterRules(PlacementRules rules, SourceRecord record, RowBatch rows, int row) {
    if (matchesAllRules(rules, record, rows, row)) {
      return rules;
    }
    KeyLayout layout = rules.partitionerMask() == 0 ? null : layouts.findLayout(record, rows, row);
    return rules.intersectWith(
        new PlacementRules(
            layout == null ? 0 : matchPartitioners(rules.partitionerMask(), record),
            layout,
            matchModulo(record, rows, row)));
  }

  /** The former count divides the present one, so it also places what that places there. */
  private int getPartitionCount(SourceRecord record) {
    return record.getPartition() < formerEndOffsets.size()
            && record.getOffset() < formerEndOffsets.get(record.getPartition())
        ? formerEndOffsets.size()
        : partitionCount;
  }

  private int matchPartitioners(int candidateMask, SourceRecord record) {
    int length = record.getKeyLength();
    byte[] key = keyBuffer.length == length ? keyBuffer : new byte[length];
    keyBuffer = length <= MAX_KEY_BUFFER_BYTES ? key : keyBuffer;
    System.arraycopy(record.getData(), record.getKeyStart(), key, 0, length);
    int mask = 0;
    for (int index = 0; index < PARTITIONERS.length; index++) {
      if ((candidateMask & (1 << index)) != 0
          && PARTITIONERS[index].selectPartition(key, getPartitionCount(record))
              == record.getPartition()) {
        mask |= 1 << index;
      }
    }
    return mask;
  }

  private long matchModulo(SourceRecord record, RowBatch rows, int row) {
    long mask = 0;
    for (int index = 0; index < integerKeyColumns.length; index++) {
      long value = rows.getColumn(integerKeyColumns[index]).getLong(row);
      mask |=
          Math.floorMod(value, getPartitionCount(record)) == record.getPartition()
              ? 1L << index
              : 0;
    }
    return mask;
  }
}
