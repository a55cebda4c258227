package io.epochlog.core.block;

import static io.epochlog.core.block.BlockFixtures.TAG;
import static io.epochlog.core.block.BlockFixtures.VNODES;
import static io.epochlog.core.block.BlockFixtures.listRows;
import static io.epochlog.core.block.BlockFixtures.listSortedRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnSelection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class BlockRoundTripTest {
  // Shared by all tries, so that stale scratch memory is part of every property.
  private final BlockEncoder encoder = new BlockEncoder(ByteBuffer::allocateDirect);
  private final BlockDecoder decoder = new BlockDecoder();
  private final RowBatch decoded = new RowBatch(RandomRows.ALL_TYPES);

  @Property(tries = 1000)
  void decodesEveryRowInVnodeOrderWithGaplessSequences(
      @ForAll long seed,
      @ForAll @IntRange(max = 2500) int rowCount,
      @ForAll @IntRange(min = 1, max = 600) int vnodeCount,
      @ForAll @IntRange(min = 8, max = 24) int targetBits) {
    VnodeRange vnodes = new VnodeRange(32_768 - vnodeCount, 32_768);
    RowBatch rows = RandomRows.createBatch(seed, rowCount, vnodes);
    long[] expectedSequences = new Random(seed).longs(vnodeCount, 0, 1L << 40).toArray();
    long[] nextSequences = expectedSequences.clone();

    decoded.clear();
    for (EncodedBlock block :
        encoder.encodeBlocks(rows, TAG, vnodes, nextSequences, 1 << targetBits)) {
      BlockHeader header = decoder.decodeBlock(block.frame(), 0, decoded);
      assertThat(header.tag()).isEqualTo(TAG);
      assertThat(header.vnodes()).isEqualTo(block.header().vnodes());
    }

    assertThat(listRows(decoded)).isEqualTo(listSortedRows(rows, vnodes));
    long[] sequences = new long[rowCount];
    Arrays.setAll(sequences, row -> expectedSequences[decoded.getVnode(row) - vnodes.start()]++);
    assertThat(Arrays.copyOf(decoded.getSequences(), rowCount)).isEqualTo(sequences);
    assertThat(nextSequences).isEqualTo(expectedSequences);
  }

  @Property(tries = 200)
  void decodesOnlyTheRequestedVnodes(
      @ForAll long seed,
      @ForAll @IntRange(min = 98, max = 111) int start,
      @ForAll @IntRange(max = 8) int size) {
    RowBatch rows = RandomRows.createBatch(seed, 300, VNODES);
    VnodeRange requested = new VnodeRange(start, start + size);

    decoded.clear();
    for (EncodedBlock block : BlockFixtures.encodeBlocks(rows, 20_000)) {
      decoder.decodeBlock(
          block.frame(), 0, requested, ColumnSelection.selectAll(RandomRows.ALL_TYPES), decoded);
    }

    assertThat(listRows(decoded)).isEqualTo(listSortedRows(rows, requested));
  }

  @Property(tries = 200)
  void outputDoesNotDependOnEarlierBlocks(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 1500) int rowCount) {
    RowBatch rows = RandomRows.createBatch(seed, rowCount, VNODES);

    List<EncodedBlock> blocks = encoder.encodeBlocks(rows, TAG, VNODES, new long[10], 1 << 22);

    assertThat(blocks.get(0).frame())
        .isEqualTo(BlockFixtures.encodeBlocks(rows, 1 << 22).get(0).frame());
  }

  @Property(tries = 2000)
  void packsEveryWidth(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 64) int width,
      @ForAll @IntRange(max = 70) int count) {
    long[] values = new Random(seed).longs(count).map(v -> seed + (v >>> (64 - width))).toArray();
    ByteWriter output = new ByteWriter();
    BitPacking.writePacked(values, count, output);
    ByteReader input = new ByteReader();
    input.loadBytes(ByteBuffer.wrap(output.reserveBytes(0)), 0, output.getPosition());

    long[] unpacked = new long[count + 3];
    BitPacking.readPacked(input, unpacked, 3, count);

    assertThat(Arrays.copyOfRange(unpacked, 3, count + 3)).isEqualTo(values);
    assertThat(input.getRemainingBytes()).isZero();
  }
}
