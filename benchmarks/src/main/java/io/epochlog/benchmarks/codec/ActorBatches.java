package io.epochlog.benchmarks.codec;

import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What the actors of a 400-actor job buffer between two flushes. */
final class ActorBatches {
  static final VnodeRange ALL_VNODES = new VnodeRange(0, 4096);

  private static final int ACTOR_COUNT = 400;
  private static final int MAX_BATCH_COUNT = 40;
  private static final int MAX_TOTAL_BYTES = 16 << 20;
  private static final int POLL_COUNT = 20;

  private ActorBatches() {}

  /**
   * Returns batches of about {@code rowCount} rows from different actors: enough that branch
   * predictors cannot learn them and that they do not stay in the L2 cache.
   *
   * @param sorted whether rows are in vnode order, and not interleaved as by repeated polls
   */
  static List<RowBatch> createBatches(RowShape shape, int rowCount, boolean sorted) {
    GeneratorOptions options = GeneratorOptions.createUnlimited(1, shape);
    Schema schema = new RowGenerator(options, 1).getSchema();
    GeneratorSource source =
        new GeneratorSource(options, schema, ALL_VNODES.end(), InstantSource.system());
    List<RowBatch> batches = new ArrayList<>();
    long totalBytes = 0;
    for (int actor = 0; actor < MAX_BATCH_COUNT && totalBytes < MAX_TOTAL_BYTES; actor++) {
      RowBatch batch =
          createBatch(
              source, ALL_VNODES.getPart(actor, ACTOR_COUNT), rowCount, sorted ? 1 : POLL_COUNT);
      batches.add(batch);
      totalBytes += batch.getValueBytes();
    }
    return batches;
  }

  private static RowBatch createBatch(
      GeneratorSource source, VnodeRange vnodes, int rowCount, int pollCount) {
    RowBatch batch = new RowBatch(source.getGenerator().getSchema());
    double actorShare =
        IntStream.range(vnodes.start(), vnodes.end())
            .mapToDouble(source.getSchedule()::getShare)
            .sum();
    for (int poll = 0; poll < pollCount; poll++) {
      for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
        double share = source.getSchedule().getShare(vnode);
        int vnodeRowCount = (int) Math.max(1, Math.round(rowCount * share / actorShare));
        int from = vnodeRowCount * poll / pollCount;
        int to = vnodeRowCount * (poll + 1) / pollCount;
        // All vnodes are at the same point of the schedule, a billion rows into the job.
        source.getGenerator().appendRows(batch, vnode, (long) (share * 1e9) + from, to - from);
      }
    }
    return batch;
  }
}
