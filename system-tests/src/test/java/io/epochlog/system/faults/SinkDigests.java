package io.epochlog.system.faults;

import com.google.common.collect.Maps;
import io.epochlog.connector.digest.DigestAccumulator;
import io.epochlog.connector.digest.DigestTable;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A digest sink, which must hold the digests of {@code reference}, another sink of the log. */
record SinkDigests(SinkShards shards, RecordedSink reference) implements RecordedSink {
  @Override
  public String formatJobFields() {
    return "type: digest, " + shards.formatJobFields();
  }

  @Override
  public void createTables() {
    // The sink creates its table.
  }

  @Override
  public Observation.SinkProgress readProgress() throws SQLException {
    return shards.readProgress();
  }

  @Override
  public void readRows(Consumer<SinkRow> consumer) throws SQLException, IOException {
    DigestAccumulator accumulator =
        new DigestAccumulator(new VnodeRange(0, RecordedJob.VNODE_COUNT));
    RowBatch batch = new RowBatch(ChainedSourceFactory.SCHEMA);
    Map<Integer, VnodeDigest> expected = new HashMap<>();
    reference.readRows(
        consumer.andThen(
            row -> {
              batch.clear();
              batch
                  .beginRow()
                  .setLong(0, row.split())
                  .setLong(1, row.splitIndex())
                  .setLong(2, row.attempt())
                  .setLong(3, row.digest())
                  .setString(4, row.payload())
                  .endRow(Operation.INSERT, row.vnode());
              batch.getSequences()[0] = row.sequence();
              accumulator.addRows(batch);
              expected.merge(
                  row.vnode(), accumulator.takeDigest(row.vnode()), VnodeDigest::addSpan);
            }));
    Map<Integer, VnodeDigest> actual = new HashMap<>();
    shards.visitShards(
        connection ->
            DigestTable.readDigests(connection, DigestTable.DEFAULT_NAME)
                .forEach((vnode, digest) -> actual.merge(vnode, digest, VnodeDigest::addSpan)));
    if (!actual.equals(expected)) {
      throw new AssertionError("digests: " + Maps.difference(expected, actual));
    }
  }
}
