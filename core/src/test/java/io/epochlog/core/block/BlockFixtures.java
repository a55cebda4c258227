package io.epochlog.core.block;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Shared steps of the block tests. */
final class BlockFixtures {
  static final BlockTag TAG = new BlockTag(new LogId(new UUID(-7, 9)), new Generation(3), 412);
  static final VnodeRange VNODES = new VnodeRange(100, 110);

  private BlockFixtures() {}

  static List<EncodedBlock> encodeBlocks(RowBatch rows, int targetBlockBytes) {
    return new BlockEncoder()
        .encodeBlocks(rows, TAG, VNODES, new long[VNODES.getSize()], targetBlockBytes);
  }

  static RowBatch decodeBlocks(List<EncodedBlock> blocks, RowBatch target) {
    BlockDecoder decoder = new BlockDecoder();
    blocks.forEach(block -> decoder.decodeBlock(block.frame(), 0, target));
    return target;
  }

  /** Returns the exact contents of the rows in {@code vnodes}, sorted stably by vnode. */
  static List<List<Object>> listSortedRows(RowBatch rows, VnodeRange vnodes) {
    return IntStream.range(0, rows.getRowCount())
        .filter(row -> vnodes.contains(rows.getVnode(row)))
        .boxed()
        .sorted(Comparator.comparingInt(rows::getVnode))
        .map(row -> listFields(rows, row))
        .toList();
  }

  /** Returns the exact contents of all rows. */
  static List<List<Object>> listRows(RowBatch rows) {
    return IntStream.range(0, rows.getRowCount()).mapToObj(row -> listFields(rows, row)).toList();
  }

  private static List<Object> listFields(RowBatch rows, int row) {
    List<Object> fields = new ArrayList<>(List.of(rows.getVnode(row), rows.getOperation(row)));
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      fields.add(column.isNull(row));
      if (column.getLongVectorCount() == 0) {
        fields.add(HexFormat.of().formatHex(column.getBytes(row)));
      }
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        fields.add(column.getLongVector(vectorIndex)[row]);
      }
    }
    return fields;
  }
}
