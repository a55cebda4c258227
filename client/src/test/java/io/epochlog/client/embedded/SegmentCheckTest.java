package io.epochlog.client.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.WriterId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks of embedded writers, up to the creation of a checkpoint. */
class SegmentCheckTest {
  private static final Schema SCHEMA =
      new Schema(List.of(new Column("id", ColumnType.parse("int64"))), List.of("id"));
  private static final VnodeRange ALL_VNODES = new VnodeRange(0, 8);
  private static final DescribeLogResponse WITH_UPSERT_SINK =
      DescribeLogResponse.newBuilder()
          .setRequiresKeyOrder(true)
          .setRequiresPairedUpdates(true)
          .build();

  private SinkRequirements requirements =
      new SinkRequirements(WITH_UPSERT_SINK, () -> WITH_UPSERT_SINK);
  private Checkpoint last = new Checkpoint("log", CheckpointId.getDefaultInstance());
  private final List<Writer> writers = new ArrayList<>();
  private int attemptCount;

  @Test
  void openUpdateIsRefusedAtEveryAttemptAfterSurplusRows() throws IOException {
    openWriters(2);
    writeRow(Operation.UPDATE_AFTER, 0);
    createCheckpoint();
    writeRow(Operation.UPDATE_BEFORE, 0);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(this::createCheckpoint).hasMessageContaining("write its UPDATE_AFTER");
    }
    writeRow(Operation.UPDATE_AFTER, 0);
    createCheckpoint();

    assertThat(last.getEpoch()).isEqualTo(2);
  }

  @Test
  void refusedCutHidesNoOpenUpdateAndADeleteEndsIt() throws IOException {
    openWriters(2);
    writeRow(Operation.UPDATE_BEFORE, 0);
    assertThatThrownBy(this::stageCuts).hasMessageContaining("write its UPDATE_AFTER");

    assertThatThrownBy(this::createCheckpoint).hasMessageContaining("write its UPDATE_AFTER");
    writeRow(Operation.DELETE, 0);
    createCheckpoint();

    assertThat(last.getEpoch()).isOne();
  }

  @Test
  void updateAfterOfAnotherKeyEndsNoUpdate() {
    for (int writerCount = 1; writerCount <= 2; writerCount++) {
      openWriters(writerCount);
      writeRow(Operation.UPDATE_BEFORE, 0);
      writeRow(Operation.UPDATE_AFTER, 1);

      assertThatThrownBy(this::createCheckpoint).hasMessageContaining("write DELETE instead");
    }
  }

  @Test
  void cutWithinAnUpdateIsRefusedRightAfterAnUpsertSinkWasAdded() {
    requirements =
        new SinkRequirements(DescribeLogResponse.getDefaultInstance(), () -> WITH_UPSERT_SINK);
    openWriters(1);

    writeRow(Operation.UPDATE_BEFORE, 0);

    assertThatThrownBy(this::createCheckpoint).hasMessageContaining("write its UPDATE_AFTER");
  }

  @Test
  void oneRowOutsideItsHashedVnodeEndsTheProof() {
    SegmentCheck check = new SegmentCheck(ALL_VNODES, ALL_VNODES, false, requirements);
    VnodeMapper mapper = new VnodeMapper(SCHEMA, ALL_VNODES);
    int vnode = mapper.computeVnode(row -> row.setLong(0, 1));

    check.addRows(createRow(Operation.INSERT, 1, vnode), /* hasCallerVnodes= */ true);
    assertThat(check.hasHashedVnodes()).isTrue();
    check.addRows(createRow(Operation.INSERT, 1, vnode ^ 1), /* hasCallerVnodes= */ true);
    check.addRows(createRow(Operation.INSERT, 1, vnode), /* hasCallerVnodes= */ true);

    assertThat(check.hasHashedVnodes()).isFalse();
  }

  @Test
  void hashingIntoANewRangeIsRefusedOnlyUnderShards() {
    DescribeLogResponse log = WITH_UPSERT_SINK.toBuilder().setRequiresFixedVnodes(true).build();
    VnodeRange vnodes = ALL_VNODES.getPart(0, 2);
    new SegmentCheck(vnodes, ALL_VNODES, /* hasNewRange= */ true, requirements)
        .checkRangeIsUnchanged();

    SegmentCheck sharded =
        new SegmentCheck(
            vnodes, ALL_VNODES, /* hasNewRange= */ true, new SinkRequirements(log, () -> log));

    assertThatThrownBy(sharded::checkRangeIsUnchanged)
        .hasMessageContaining("pass each key's vnode");
  }

  private static RowBatch createRow(Operation operation, long key, int vnode) {
    RowBatch rows = new RowBatch(SCHEMA);
    rows.beginRow().setLong(0, key).endRow(operation, vnode);
    return rows;
  }

  private void openWriters(int writerCount) {
    writers.clear();
    for (int index = 0; index < writerCount; index++) {
      writers.add(new Writer(ALL_VNODES.getPart(index, writerCount)));
    }
  }

  private void writeRow(Operation operation, int key) {
    writers.get(key % writers.size()).writeRow(operation, key);
  }

  private List<StagedCut> stageCuts() throws IOException {
    List<StagedCut> cuts = new ArrayList<>();
    for (Writer writer : writers) {
      cuts.add(StagedCut.fromBytes(writer.stageCut().toBytes()));
    }
    return cuts;
  }

  private void createCheckpoint() throws IOException {
    last = last.createNext(stageCuts(), ALL_VNODES.getSize());
  }

  /** Writes every row to its first vnode. */
  private final class Writer {
    private final VnodeRange vnodes;
    private final SegmentCheck check;
    private final int attempt = ++attemptCount;
    private long segmentNumber;

    Writer(VnodeRange vnodes) {
      this.vnodes = vnodes;
      check = new SegmentCheck(vnodes, ALL_VNODES, false, requirements);
    }

    void writeRow(Operation operation, long key) {
      check.addRows(createRow(operation, key, vnodes.start()), /* hasCallerVnodes= */ true);
    }

    StagedCut stageCut() {
      check.checkSegment();
      return new StagedCut(
          StagedCutMessage.newBuilder()
              .setWriter(WriterId.newBuilder().setGeneration(attempt))
              .setVnodes(VnodeRanges.toMessage(vnodes))
              .setSegmentNumber(++segmentNumber)
              .build());
    }
  }
}
