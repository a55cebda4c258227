package io.epochlog.core.block;

import static io.epochlog.core.block.BlockFixtures.TAG;
import static io.epochlog.core.block.BlockFixtures.VNODES;
import static io.epochlog.core.block.BlockFixtures.decodeBlocks;
import static io.epochlog.core.block.BlockFixtures.encodeBlocks;
import static io.epochlog.core.block.BlockFixtures.listRows;
import static io.epochlog.core.block.BlockFixtures.listSortedRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
  record EncodingCase(
      Encoding encoding,
      String typeName,
      double maxBytesPerRow,
      ObjIntConsumer<RowBuilder> setter) {}

  private static Schema createSchema(String... typeNames) {
    return new Schema(
        IntStream.range(0, typeNames.length)
            .mapToObj(index -> new Column("c" + index, ColumnType.parse(typeNames[index])))
            .toList(),
        List.of());
  }

  private static RowBatch createRows(
      String typeName, int rowCount, ObjIntConsumer<RowBuilder> setter) {
    RowBatch rows = new RowBatch(createSchema(typeName));
    for (int row = 0; row < rowCount; row++) {
      RowBuilder builder = rows.beginRow();
      setter.accept(builder, row);
      builder.endRow(Operation.INSERT, VNODES.start() + row % VNODES.getSize());
    }
    return rows;
  }

  static Stream<EncodingCase> listEncodingCases() {
    Random random = new Random(1);
    long[] ids = random.longs(16).toArray();
    return Stream.of(
        new EncodingCase(
            Encoding.PATCHED,
            "int64",
            1.4,
            (row, i) -> row.setLong(0, i == 1999 ? Long.MIN_VALUE : random.nextInt(200))),
        new EncodingCase(
            Encoding.DELTA,
            "timestamp",
            0.7,
            (row, i) -> row.setLong(0, i * 1001L + random.nextInt(7))),
        new EncodingCase(
            Encoding.SPARSE,
            "int32",
            1.9,
            (row, i) -> row.setLong(0, random.nextInt(10) < 4 ? random.nextInt() : 0)),
        new EncodingCase(
            Encoding.SCALED,
            "timestamp",
            2.1,
            (row, i) -> row.setLong(0, 1_000_000L * random.nextInt(1 << 16))),
        new EncodingCase(
            Encoding.DICTIONARY, "int64", 0.7, (row, i) -> row.setLong(0, ids[random.nextInt(16)])),
        new EncodingCase(
            Encoding.DICTIONARY,
            "uuid",
            0.7,
            (row, i) -> row.setUuid(0, new UUID(ids[random.nextInt(4)], ids[random.nextInt(4)]))),
        new EncodingCase(
            Encoding.DICTIONARY,
            "string",
            0.8,
            (row, i) -> row.setString(0, "value" + ids[random.nextInt(16)])),
        new EncodingCase(
            Encoding.DECIMAL_FLOAT,
            "float64",
            2.1,
            (row, i) -> row.setDouble(0, random.nextInt(1 << 16) / 100.0)),
        new EncodingCase(
            Encoding.ROTATED_FLOAT,
            "float32",
            3.7,
            (row, i) -> row.setFloat(0, (float) random.nextGaussian())),
        new EncodingCase(
            Encoding.POSITIONAL,
            "string",
            2.6,
            (row, i) -> row.setString(0, "order-" + (10_000 + random.nextInt(90_000)))),
        new EncodingCase(
            Encoding.ZSTD,
            "json",
            8,
            (row, i) ->
                row.setString(0, "{\"a_long_field_name\":" + random.nextInt(1 << 20) + "}")));
  }

  private static double measureBytesPerRow(RowBatch rows, Set<Encoding> encodings) {
    List<EncodedBlock> blocks =
        new BlockEncoder(ByteBuffer::allocate, encodings)
            .encodeBlocks(rows, TAG, VNODES, new long[10], 1 << 20);
    assertThat(listRows(decodeBlocks(blocks, new RowBatch(rows.getSchema()))))
        .isEqualTo(listSortedRows(rows, VNODES));
    return (double) blocks.get(0).frame().remaining() / rows.getRowCount();
  }

  @ParameterizedTest
  @MethodSource("listEncodingCases")
  void choosesTheEncodingThatSuitsTheValues(EncodingCase example) {
    RowBatch rows = createRows(example.typeName(), 2000, example.setter());

    assertThat(measureBytesPerRow(rows, EnumSet.allOf(Encoding.class)))
        .isLessThan(example.maxBytesPerRow())
        .isLessThan(measureBytesPerRow(rows, EnumSet.complementOf(EnumSet.of(example.encoding()))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesRowsOfTheMaximumSizeInTheirOwnBlocks(boolean compressible) {
    byte[] value = new byte[RowBatch.MAX_ROW_BYTES];
    if (!compressible) {
      new Random(1).nextBytes(value);
    }
    RowBatch rows =
        createRows("bytes", 3, (row, i) -> row.setBytes(0, value, 0, i == 1 ? 5 : value.length));

    List<EncodedBlock> blocks = encodeBlocks(rows, Integer.MAX_VALUE);

    assertThat(blocks).hasSize(3);
    assertThat(blocks.get(0).frame().remaining())
        .isLessThan(compressible ? 4096 : value.length + 100);
    RowBatch decoded = decodeBlocks(blocks, new RowBatch(rows.getSchema()));
    assertThat(Arrays.equals(decoded.getColumn(0).getBytes(2), value)).isTrue();
  }

  @Test
  void endsBlocksAtVnodeBoundaries() {
    RowBatch rows = createRows("int64", 1000, (row, i) -> row.setLong(0, i));

    assertThat(encodeBlocks(rows, 350 * Long.BYTES))
        .extracting(block -> block.header().getVnodeRange())
        .containsExactly(
            new VnodeRange(100, 103), new VnodeRange(103, 106), new VnodeRange(106, 110));
  }

  @Test
  void splitsBlocksAtTheRowLimit() {
    RowBatch rows = createRows("int8", 200_000, (row, i) -> row.setLong(0, i % 100));

    RowBatch decoded = decodeBlocks(encodeBlocks(rows, 1 << 20), new RowBatch(rows.getSchema()));

    assertThat(listRows(decoded)).isEqualTo(listSortedRows(rows, VNODES));
  }

  @Test
  void decodesAddedColumnsAsNullAndRejectsUnknownColumns() {
    List<EncodedBlock> blocks =
        encodeBlocks(createRows("int64", 5, (row, i) -> row.setLong(0, i)), 1000);

    RowBatch wider = decodeBlocks(blocks, new RowBatch(createSchema("int64", "string", "uuid")));

    assertThat(IntStream.range(0, 3).mapToObj(column -> wider.getColumn(column).getObject(4)))
        .containsExactly(4L, null, null);
    assertThatThrownBy(
            () -> decodeBlocks(encodeBlocks(wider, 1000), new RowBatch(createSchema("int64"))))
        .hasMessageContaining("schema id is 3");
  }

  @Test
  void rejectsRowOutsideTheVnodeRange() {
    RowBatch rows = createRows("int64", 5, (row, i) -> row.setLong(0, i));
    rows.getVnodes()[2] = VNODES.end();

    assertThatThrownBy(() -> encodeBlocks(rows, 1000))
        .hasMessageContaining("expected vnodes in [100, 110)");
  }

  @Test
  void rejectsExcessiveLengthsBeforeAllocating() {
    ByteWriter output = new ByteWriter();
    output.writeVarint(1);
    HeaderCodec.writeHeader(
        new BlockHeader(TAG, 1, 60_000, new int[] {0}, new int[] {60_000}, new long[1]), output);
    BitPacking.writePacked(new long[1], 1, output);
    output.writeVarint(0);
    Encoding.PLAIN.writeTag(output);
    Encoding.PLAIN.writeTag(output);
    BitPacking.writePacked(new long[] {30_000}, 1, output);
    ByteBuffer frame =
        Frames.createFrame(
            FrameType.BLOCK, ByteBuffer.wrap(output.reserveBytes(0), 0, output.getPosition()));
    RowBatch rows = new RowBatch(createSchema("string"));

    assertThatThrownBy(() -> new BlockDecoder().decodeBlock(frame, 0, rows))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("column c0 string: total length of values is 1800000000");
    assertThat(rows.getAllocatedBytes()).isLessThan(2 << 20);
  }
}
