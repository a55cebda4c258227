package io.epochlog.worker.shuffle;

import io.epochlog.client.query.GroupHash;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.core.id.LogId;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunCodec;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * What the producer and the owner of one sink task share.
 *
 * @param executor runs the steps that decode, combine and encode rows
 * @param memoryLimit returns the heap bytes for both together, on the reader loop
 */
public record ShuffleContext(
    ReaderContext reader,
    SinkTaskClient log,
    ReaderAssignment assignment,
    SinkQuery query,
    TableDefinition definition,
    ShuffleTransport transport,
    Executor executor,
    LongSupplier memoryLimit) {
  int getBucketCount() {
    return assignment.getJob().getVnodeCount();
  }

  /** Returns the function from a row's index in {@code rows} to its bucket, for one thread. */
  IntUnaryOperator createBucketFinder(RowBatch rows) {
    GroupHash hash =
        new GroupHash(
            definition.getSchema(),
            GroupSharding.listShardKey(assignment.getSink().getConnector()));
    int shardCount = assignment.getSink().getShardCount();
    int bucketCount = getBucketCount();
    return row -> GroupHash.findBucket(hash.computeHash(rows, row), shardCount, bucketCount);
  }

  RunCodec createCodec() {
    return createCodec(definition.getSchema());
  }

  RunCodec createFailedRowCodec() {
    return createCodec(query.getInputColumns().getSchema());
  }

  private RunCodec createCodec(Schema schema) {
    return new RunCodec(LogId.parse(assignment.getStartPhase().getLogId()), schema, log::loadKey);
  }
}
