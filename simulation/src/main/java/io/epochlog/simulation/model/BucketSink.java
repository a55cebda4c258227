package io.epochlog.simulation.model;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.query.GroupHash;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.simulation.model.BucketStore.Bucket;
import io.epochlog.simulation.model.BucketStore.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * A sink with {@code shard_by: group_key}, of {@code SELECT count(*), key, sum(amount)} with the
 * filter of {@link SimulatedQuery}. After each commit, a bucket must hold exactly the saved rows
 * through its epoch.
 */
public final class BucketSink implements Sink {
  static final int COUNT_COLUMN = 0;
  static final int KEY_COLUMN = 1;
  static final int TOTAL_COLUMN = 2;

  private final World world;
  private final SimulatedJob job;
  private final List<BucketStore> shards;
  private final int maxConnections;
  private final boolean combinesRows;
  private final boolean commitsVnodesTogether;
  private final long[] highestSequences;
  private double faultProbability;

  /** Draws the sink of {@code job}. */
  public BucketSink(World world, SimulatedJob job) {
    this.world = world;
    this.job = job;
    Draws draws = world.getDraws();
    shards =
        IntStream.range(0, draws.drawInt(1, Math.min(3, job.getVnodeCount())))
            .mapToObj(index -> new BucketStore(world, index, this::checkBucket))
            .toList();
    maxConnections = draws.drawInt(1, 3);
    combinesRows = draws.drawChance(0.9);
    commitsVnodesTogether = draws.drawChance(0.5);
    highestSequences = new long[job.getVnodeCount()];
  }

  /** Draws the sink's submission, and makes it take the place of the job's other sinks. */
  public NewSink drawSink() {
    job.setBucketSink(this);
    NewSink.Builder sink = job.drawSink().toBuilder();
    sink.getSpecBuilder()
        .setShardCount(shards.size())
        .setMaxConnections(maxConnections)
        .setCoordinated(false)
        .getConnectorBuilder()
        .setQuery(createPlan());
    return sink.build();
  }

  public List<BucketStore> getShards() {
    return shards;
  }

  /** Sets the chance of each kind of fault in a call. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Returns an empty string if every bucket now has all saved rows. */
  public String describeUndeliveredRows() {
    VnodeRange buckets = new VnodeRange(0, job.getVnodeCount());
    long lowest = Long.MAX_VALUE;
    for (int index = 0; index < shards.size(); index++) {
      VnodeRange part = buckets.getPart(index, shards.size());
      for (int bucket = part.start(); bucket < part.end(); bucket++) {
        lowest = Math.min(lowest, shards.get(index).getSequence(bucket));
      }
    }
    long savedCount = job.getSavedRows().getRowCount();
    return lowest == savedCount ? "" : "a bucket has %d of %d rows".formatted(lowest, savedCount);
  }

  /** Returns the highest sequence of any commit. */
  public long findHighestSequence() {
    return Longs.max(highestSequences);
  }

  /** Returns the sequence that every bucket has reached, counting the commits that were lost. */
  public long findLowestCommittedSequence() {
    return Longs.min(highestSequences);
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public int getMaxConnections() {
    return maxConnections;
  }

  @Override
  public Optional<CombiningRule> getCombiningRule() {
    return combinesRows ? Optional.of(Aggregation.fromPlan(createPlan())) : Optional.empty();
  }

  @Override
  public boolean commitsVnodesTogether() {
    return commitsVnodesTogether;
  }

  @Override
  public SinkConnection createConnection(SinkClaim claim) {
    return new BucketConnection(world, this, shards.get(claim.shardIndex()), claim);
  }

  boolean drawFault() {
    return world.getDraws().drawChance(faultProbability);
  }

  int findBucket(long key) {
    CRC32 hash = new CRC32();
    hash.update(Bytes.concat(new byte[] {1}, Longs.toByteArray(key)));
    return GroupHash.findBucket(hash.getValue(), shards.size(), job.getVnodeCount());
  }

  private void checkBucket(Bucket bucket) {
    VnodeProgress progress = bucket.progress();
    SavedRows saved = job.getSavedRows();
    Map<Long, Group> expected = new HashMap<>();
    long rowCount = 0;
    for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
      long end = saved.countRowsThrough(vnode, progress.epoch().value());
      rowCount += end;
      for (SourceRow row :
          saved.listRows(new ProgressUpdate(0, new VnodeProgress(vnode, new Epoch(0), end)))) {
        if (SimulatedQuery.GROUPED.selectsRow(row)
            && findBucket(row.getKey()) == progress.vnode()) {
          int sign = Operation.isRetraction(row.getOperation().getCode()) ? -1 : 1;
          expected.merge(row.getKey(), new Group(sign, sign * row.getAmount()), Group::addGroup);
        }
      }
    }
    if (rowCount != progress.nextSequence() || !expected.equals(bucket.groups())) {
      world.recordViolation(
          "BucketsMatchTheirRows: %s has the groups %s; expected %s at sequence %d"
              .formatted(progress, bucket.groups(), expected, rowCount));
    }
    highestSequences[progress.vnode()] =
        Math.max(highestSequences[progress.vnode()], progress.nextSequence());
  }

  private static QueryPlan createPlan() {
    QueryPlan.Builder plan = SimulatedQuery.GROUPED.createPlan().toBuilder().removeColumns(0);
    plan.getColumnsBuilder(COUNT_COLUMN)
        .setName("row_count")
        .clearValue()
        .setAggregate(Aggregate.COUNT);
    plan.getGroupingBuilder().setSpansVnodes(true).setShardsByGroupKey(true);
    return plan.build();
  }
}
