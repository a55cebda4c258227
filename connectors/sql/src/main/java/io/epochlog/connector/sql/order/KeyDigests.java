package io.epochlog.connector.sql.order;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Identifies keys as the log compares them, whatever the target table treats as equal. */
public final class KeyDigests {
  /** ASCII fits every database encoding. */
  private static final JsonMapper JSON_MAPPER =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private final int[] keyIndexes;
  private final KeyHasher hasher;

  public KeyDigests(Schema schema) {
    keyIndexes = schema.getKeyIndexes();
    hasher = new KeyHasher(schema);
  }

  /** Returns 128 bits that {@code PositionTable} stores, so this function never changes. */
  UUID computeDigest(RowBatch rows, int row) {
    // The lowest bit keeps every key apart from the header.
    return new UUID(hasher.computeHash(rows, row), hasher.computeSecondHash(rows, row) | 1);
  }

  List<UUID> listDigests(RowBatch rows, int[] rowIndexes) {
    return Arrays.stream(rowIndexes).mapToObj(row -> computeDigest(rows, row)).toList();
  }

  /** Returns the distinct high halves of the rows' digests, in ascending order. */
  long[] listHighHalves(RowBatch rows, int[] rowIndexes) {
    long[] halves =
        Arrays.stream(rowIndexes).mapToLong(row -> hasher.computeHash(rows, row)).toArray();
    Arrays.sort(halves);
    int count = 0;
    for (long half : halves) {
      if (count == 0 || halves[count - 1] != half) {
        halves[count++] = half;
      }
    }
    return Arrays.copyOf(halves, count);
  }

  String formatKey(RowBatch rows, int row) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int index : keyIndexes) {
      values.put(rows.getSchema().getColumn(index).name(), rows.getColumn(index).getObject(row));
    }
    return JSON_MAPPER.writeValueAsString(values);
  }

  /** Returns whether two of the rows have equal 64-bit key hashes and different vnodes. */
  boolean mayHaveKeyInTwoVnodes(RowBatch rows, int[] rowIndexes) {
    long[] hashes = new long[rowIndexes.length];
    // An open-addressing table of indexes into hashes, plus one.
    int[] slots = new int[Integer.highestOneBit(rowIndexes.length) * 4];
    int mask = slots.length - 1;
    for (int index = 0; index < rowIndexes.length; index++) {
      hashes[index] = hasher.computeHash(rows, rowIndexes[index]);
      int slot = (int) hashes[index] & mask;
      while (slots[slot] != 0 && hashes[slots[slot] - 1] != hashes[index]) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        slots[slot] = index + 1;
      } else if (rows.getVnode(rowIndexes[slots[slot] - 1]) != rows.getVnode(rowIndexes[index])) {
        return true;
      }
    }
    return false;
  }
}
