package io.epochlog.core.block;

import static io.epochlog.core.block.BlockFixtures.TAG;
import static io.epochlog.core.block.BlockFixtures.VNODES;
import static io.epochlog.core.block.BlockFixtures.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnSelection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BlockEncryptionTest {
  private static final BlockKey KEY = new BlockKey(new byte[32], 0);

  private final BlockEncoder encoder = createEncoder();
  private final BlockDecoder decoder = new BlockDecoder();

  @Property(tries = 300)
  void decodesLikeAPlaintextBlock(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2500) int rowCount) {
    RowBatch rows = RandomRows.createBatch(seed, rowCount, VNODES);
    Random random = new Random(seed);
    List<String> names =
        rows.getSchema().columns().stream()
            .map(Column::name)
            .filter(name -> random.nextBoolean())
            .toList();
    ColumnSelection columns = ColumnSelection.selectColumns(rows.getSchema(), names);
    RowBatch expected = new RowBatch(columns.getSchema());
    ByteBuffer plaintext = BlockFixtures.encodeBlocks(rows, 1 << 23).get(0).frame();
    new BlockDecoder().decodeBlock(plaintext, 0, VNODES, columns, expected);
    EncodedBlock block = encodeBlock(encoder, rows);
    decoder.setKey(KEY);

    RowBatch actual = new RowBatch(columns.getSchema());
    decoder.decodeBlock(block.frame(), 0, VNODES, columns, actual);
    assertThat(listRows(actual)).isEqualTo(listRows(expected));

    Optional<PartialFrame> frame =
        PartialFrame.selectSections(
            block.layout(), block.frame().limit(), block.checksum(), columns);
    if (frame.isPresent()) {
      actual.clear();
      decoder.decodePartialBlock(
          frame.get().copyExtents(block.frame(), 0), frame.get(), VNODES, actual);
      assertThat(listRows(actual)).isEqualTo(listRows(expected));
    }
  }

  @Test
  void givesRepeatedRowsOfARestartedWriterNewBlockIds() {
    RowBatch rows = RandomRows.createBatch(1, 1, VNODES);
    Set<ByteBuffer> blockIds = new HashSet<>();
    for (BlockEncoder writer : List.of(encoder, createEncoder())) {
      // More blocks than one derived key covers.
      for (int index = 0; index < 66_000; index++) {
        EncodedBlock block = encodeBlock(writer, rows);
        blockIds.add(ByteBuffer.wrap(readLayout(block).getBlockId()));
        assertThat(decodeFrame(block.frame(), KEY).getRowCount()).isOne();
      }
    }
    assertThat(blockIds.size()).isEqualTo(132_000);
  }

  @Test
  void detectsEveryChangedByteBehindValidChecksums() {
    EncodedBlock block = encodeBlock(encoder, RandomRows.createBatch(2, 60, VNODES));
    BlockLayout layout = readLayout(block);
    byte[] frame = block.frame().array();
    byte[] sections =
        Arrays.copyOfRange(frame, Frames.HEADER_BYTES + layout.getPrefixBytes(), frame.length);
    for (int index = 0; index < sections.length; index++) {
      ByteBuffer payload = ByteBuffer.allocate(layout.getPayloadBytes());
      sections[index] ^= 1;
      layout.writePayload(sections, payload);
      sections[index] ^= 1;
      ByteBuffer forged = Frames.createFrame(FrameType.BLOCK, payload.flip());

      assertThatThrownBy(() -> decodeFrame(forged, KEY))
          .hasMessageContaining("fails authentication");
    }
  }

  @Test
  void refusesABlockThatDoesNotMatchTheKey() {
    RowBatch rows = RandomRows.createBatch(3, 10, VNODES);
    ByteBuffer encrypted = encodeBlock(encoder, rows).frame();
    ByteBuffer plaintext = BlockFixtures.encodeBlocks(rows, 1 << 23).get(0).frame();

    assertThatThrownBy(() -> decodeFrame(encrypted, null)).hasMessageContaining("has no key");
    assertThatThrownBy(() -> decodeFrame(encrypted, new BlockKey(new byte[] {1}, 0)))
        .hasMessageContaining("fails authentication");
    assertThatThrownBy(() -> decodeFrame(plaintext, KEY)).hasMessageContaining("is not encrypted");
    long generation = BlockFixtures.TAG.generation().value();
    assertThatThrownBy(() -> decodeFrame(plaintext, new BlockKey(new byte[32], generation)))
        .hasMessageContaining("is not encrypted");
    assertThat(decodeFrame(plaintext, new BlockKey(new byte[32], generation + 1)).getRowCount())
        .isEqualTo(10);
  }

  private static BlockEncoder createEncoder() {
    BlockEncoder created = new BlockEncoder();
    created.setKey(KEY);
    return created;
  }

  private static EncodedBlock encodeBlock(BlockEncoder writer, RowBatch rows) {
    return writer.encodeBlocks(rows, TAG, VNODES, new long[VNODES.getSize()], 1 << 23).get(0);
  }

  private static BlockLayout readLayout(EncodedBlock block) {
    ByteReader input = new ByteReader();
    input.loadBytes(block.layout(), 0, block.layout().limit());
    return BlockLayout.readLayout(input, block.frame().limit() - Frames.HEADER_BYTES);
  }

  private RowBatch decodeFrame(ByteBuffer frame, @Nullable BlockKey key) {
    RowBatch rows = new RowBatch(RandomRows.ALL_TYPES);
    decoder.setKey(key);
    decoder.decodeBlock(frame, 0, rows);
    return rows;
  }
}
