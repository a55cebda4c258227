package io.epochlog.simulation.model;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One shard of a {@link BucketSink}. It checks only the compare-and-set. */
public final class BucketStore {
  /** The aggregates of one group. */
  record Group(long rowCount, long total) {
    Group addGroup(Group other) {
      return new Group(rowCount + other.rowCount, total + other.total);
    }
  }

  /** Immutable. */
  record Bucket(VnodeProgress progress, long generation, Map<Long, Group> groups) {}

  /** The buckets that a write has replaced at {@code endNanos}. */
  private record Version(long endNanos, Map<Integer, Bucket> buckets) {}

  private final World world;
  private final int shardIndex;
  private final Consumer<Bucket> commitListener;
  private final List<Version> versions = new ArrayList<>();
  private Map<Integer, Bucket> buckets = new TreeMap<>();
  private long timeline = 1;

  /** Rises whenever the server loses its connections. */
  private long incarnation;

  private int outageCount;

  BucketStore(World world, int shardIndex, Consumer<Bucket> commitListener) {
    this.world = world;
    this.shardIndex = shardIndex;
    this.commitListener = commitListener;
  }

  /** Refuses calls until the returned action runs. */
  public Runnable startOutage() {
    outageCount++;
    incarnation++;
    return () -> outageCount--;
  }

  /** Loses some of the writes of the last {@code maxAge}, with a new timeline or by a restore. */
  public void loseWrites(Duration maxAge, boolean isFailover) {
    long sinceNanos = world.getCluster().getNanoTime() - maxAge.toNanos();
    versions.removeIf(version -> version.endNanos() < sinceNanos);
    if (!versions.isEmpty()) {
      List<Version> lost =
          versions.subList(world.getDraws().drawInt(0, versions.size() - 1), versions.size());
      buckets = lost.getFirst().buckets();
      lost.clear();
    }
    timeline += isFailover ? 1 : 0;
    incarnation++;
  }

  /** Returns the sequence of {@code bucket}, or 0 before its first claim. */
  public long getSequence(int bucket) {
    Bucket stored = buckets.get(bucket);
    return stored == null ? 0 : stored.progress().nextSequence();
  }

  boolean isUp() {
    return outageCount == 0;
  }

  long getIncarnation() {
    return incarnation;
  }

  StoreIdentity getIdentity() {
    return new StoreIdentity("shard-" + shardIndex, timeline, "groups", "table", "progress", "");
  }

  /** A claim that is lost finds no progress. The first of each bucket is therefore kept. */
  List<VnodeProgress> claimBuckets(SinkClaim claim, List<VnodeProgress> initial)
      throws SinkException {
    long generation = claim.generation().value();
    Map<Integer, Bucket> claimed = new TreeMap<>();
    for (VnodeProgress progress : initial) {
      Bucket stored = buckets.get(progress.vnode());
      if (stored == null) {
        stored = new Bucket(progress, 0, Map.of());
        buckets.put(progress.vnode(), stored);
        for (Version version : versions) {
          version.buckets().put(progress.vnode(), stored);
        }
      }
      if (stored.generation() > generation) {
        throw new SinkException(SinkException.Kind.FENCED, "a later generation has claimed", null);
      }
      claimed.put(progress.vnode(), new Bucket(stored.progress(), generation, stored.groups()));
    }
    writeBuckets(claimed);
    return claimed.values().stream().map(Bucket::progress).toList();
  }

  VnodeProgress readProgress(int bucket) {
    return buckets
        .getOrDefault(bucket, new Bucket(new VnodeProgress(bucket, new Epoch(0), 0), 0, Map.of()))
        .progress();
  }

  /** Returns false, and changes nothing, if the compare-and-set fails. */
  boolean commitBuckets(
      SinkClaim claim,
      List<ProgressUpdate> updates,
      Map<Integer, Map<Long, Group>> changesByBucket) {
    Map<Integer, Bucket> committed = new TreeMap<>();
    for (ProgressUpdate update : updates) {
      int bucket = update.progress().vnode();
      Bucket stored = buckets.get(bucket);
      if (stored == null
          || stored.generation() != claim.generation().value()
          || stored.progress().nextSequence() != update.expectedSequence()) {
        return false;
      }
      Map<Long, Group> groups = new HashMap<>(stored.groups());
      changesByBucket
          .getOrDefault(bucket, Map.of())
          .forEach((key, change) -> groups.merge(key, change, Group::addGroup));
      committed.put(bucket, new Bucket(update.progress(), stored.generation(), groups));
    }
    writeBuckets(committed);
    committed.values().forEach(commitListener);
    return true;
  }

  private void writeBuckets(Map<Integer, Bucket> changed) {
    versions.add(new Version(world.getCluster().getNanoTime(), buckets));
    buckets = new TreeMap<>(buckets);
    buckets.putAll(changed);
  }
}
