package io.epochlog.core.block;

import static io.epochlog.core.block.BlockFixtures.TAG;
import static io.epochlog.core.block.BlockFixtures.VNODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PartialFrameTest {
  private static final Schema SCHEMA = RandomRows.ALL_TYPES;

  // Shared by all tries, so that stale scratch memory is part of every property.
  private final BlockDecoder decoder = new BlockDecoder();

  @Property(tries = 600)
  void decodesTheSelectedColumnsOfEitherFormat(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 1500) int rowCount,
      @ForAll FeatureLevel level) {
    EncodedBlock block = encodeBlock(seed, rowCount, level);
    Random random = new Random(seed);
    List<Column> logColumns = new ArrayList<>(SCHEMA.columns());
    logColumns.add(new Column("added", SCHEMA.getColumn(0).type()));
    Schema logSchema = new Schema(logColumns, SCHEMA.key());
    List<String> names =
        logColumns.stream().map(Column::name).filter(name -> random.nextInt(3) == 0).toList();
    ColumnSelection columns = ColumnSelection.selectColumns(logSchema, names);
    VnodeRange vnodes = new VnodeRange(VNODES.start() + random.nextInt(3), VNODES.end() - 1);
    RowBatch all = new RowBatch(logSchema);
    decoder.decodeBlock(block.frame(), 0, vnodes, ColumnSelection.selectAll(logSchema), all);

    RowBatch selected = new RowBatch(columns.getSchema());
    decoder.decodeBlock(block.frame(), 0, vnodes, columns, selected);
    assertSameValues(selected, all);

    Optional<PartialFrame> frame = selectSections(block, columns);
    if (frame.isPresent()) {
      selected.clear();
      decoder.decodePartialBlock(
          frame.get().copyExtents(block.frame(), 0), frame.get(), vnodes, selected);
      assertSameValues(selected, all);
    }
  }

  @Test
  void readsLittleMoreThanEachColumn() {
    EncodedBlock block = encodeBlock(1, 2000, FeatureLevel.LATEST);
    int totalBytes = 0;
    for (Column column : SCHEMA.columns()) {
      ColumnSelection columns = ColumnSelection.selectColumns(SCHEMA, List.of(column.name()));
      totalBytes += selectSections(block, columns).orElseThrow().getByteCount();
    }

    assertThat(totalBytes).isLessThan(block.frame().remaining() + SCHEMA.getColumnCount() * 1500);
  }

  @Test
  void detectsAChangeOfEveryByteThatItUses() {
    EncodedBlock block = encodeBlock(2, 600, FeatureLevel.LATEST);
    PartialFrame frame = selectLastColumn(block).orElseThrow();
    ByteBuffer extents = frame.copyExtents(block.frame(), 0);
    BlockLayout layout = frame.getLayout();
    int checksumsOffset = Frames.HEADER_BYTES + layout.getEncoded().length;
    for (int index = 0; index < extents.limit(); index++) {
      int section = Math.floorDiv(index - checksumsOffset, Integer.BYTES);
      boolean isChecksum = section >= 0 && section < layout.getSectionCount();
      if (isChecksum && !layout.isNeeded(section, frame.getColumns())) {
        continue;
      }
      frame.verifyExtents(extents);
      byte original = extents.get(index);
      extents.put(index, (byte) (original ^ (1 << (index % 8))));
      assertThatThrownBy(() -> frame.verifyExtents(extents))
          .isInstanceOf(CorruptDataException.class);
      extents.put(index, original);
    }
  }

  @Test
  void rejectsAnotherBlockWithTheSameLayout() {
    RowBatch rows = RandomRows.createBatch(2, 600, VNODES);
    EncodedBlock block = BlockFixtures.encodeBlocks(rows, 1 << 23).get(0);
    BlockTag otherTag = new BlockTag(TAG.logId(), TAG.generation(), TAG.segmentNumber() + 1);
    EncodedBlock other =
        new BlockEncoder().encodeBlocks(rows, otherTag, VNODES, new long[10], 1 << 23).get(0);
    PartialFrame frame = selectLastColumn(block).orElseThrow();

    assertThat(other.layout()).isEqualTo(block.layout());
    assertThatThrownBy(() -> frame.verifyExtents(frame.copyExtents(other.frame(), 0)))
        .hasMessageContaining("differs from its index");
  }

  @Test
  void writesFormatVersionOneBelowTheFeatureLevel() {
    EncodedBlock block = encodeBlock(1, 2000, FeatureLevel.V0_3);

    assertThat(block.frame().get(Frames.HEADER_BYTES)).isEqualTo((byte) 1);
    assertThat(selectLastColumn(block)).isEmpty();
  }

  private static EncodedBlock encodeBlock(long seed, int rowCount, FeatureLevel level) {
    BlockEncoder encoder = new BlockEncoder();
    encoder.setFeatureLevel(level);
    RowBatch rows = RandomRows.createBatch(seed, rowCount, VNODES);
    return encoder.encodeBlocks(rows, TAG, VNODES, new long[VNODES.getSize()], 1 << 23).get(0);
  }

  private static Optional<PartialFrame> selectLastColumn(EncodedBlock block) {
    String name = SCHEMA.getColumn(SCHEMA.getColumnCount() - 1).name();
    return selectSections(block, ColumnSelection.selectColumns(SCHEMA, List.of(name)));
  }

  private static Optional<PartialFrame> selectSections(
      EncodedBlock block, ColumnSelection columns) {
    return PartialFrame.selectSections(
        block.layout(), block.frame().remaining(), block.checksum(), columns);
  }

  private static void assertSameValues(RowBatch actual, RowBatch all) {
    assertThat(listValues(actual, actual.getSchema()))
        .isEqualTo(listValues(all, actual.getSchema()));
  }

  private static List<String> listValues(RowBatch rows, Schema schema) {
    List<String> values = new ArrayList<>();
    for (Column column : schema.columns()) {
      ColumnVector vector = rows.getColumn(rows.getSchema().findColumnIndex(column.name()));
      values.add(
          Arrays.deepToString(
              IntStream.range(0, rows.getRowCount()).mapToObj(vector::getObject).toArray()));
    }
    for (int row = 0; row < rows.getRowCount(); row++) {
      values.add(rows.getVnode(row) + " " + rows.getSequence(row) + " " + rows.getOperation(row));
    }
    return values;
  }
}
