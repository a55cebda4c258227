package io.epochlog.simulation.model;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.simulation.model.BucketStore.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A connection to a {@link BucketStore}, with the faults of a network between them. */
final class BucketConnection implements SinkConnection {
  private final World world;
  private final BucketSink sink;
  private final BucketStore store;
  private final SinkClaim claim;
  private final long incarnation;
  private final Map<Integer, Map<Long, Group>> changesByBucket = new HashMap<>();
  private final Set<Boolean> writtenKinds = new HashSet<>();
  private long lastRowEpoch;
  private boolean broken;

  BucketConnection(World world, BucketSink sink, BucketStore store, SinkClaim claim) {
    this.world = world;
    this.sink = sink;
    this.store = store;
    this.claim = claim;
    incarnation = store.getIncarnation();
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    injectFaults();
    return store.claimBuckets(claim, initial);
  }

  @Override
  public StoreIdentity identifyStore() {
    return store.getIdentity();
  }

  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    injectFaults();
    return IntStream.range(claim.vnodes().start(), claim.vnodes().end())
        .mapToObj(store::readProgress)
        .toList();
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    injectFaults();
    world.recordCoverage(Coverage.BUCKET_GOT_SINGLE_ROWS);
    require(rows.getEpoch().value() >= lastRowEpoch, "single rows go back to an earlier epoch");
    lastRowEpoch = rows.getEpoch().value();
    addGroups(rows, /* areSingleRows= */ true);
  }

  @Override
  public boolean writeChanges(ChangeBatch changes) throws SinkException {
    injectFaults();
    if (sink.drawFault()) {
      discardChanges();
      if (world.getDraws().drawChance(0.2)) {
        throw breakConnection(SinkException.Kind.REJECTED);
      }
      return false;
    }
    addGroups(changes.getRows(), /* areSingleRows= */ false);
    return true;
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    injectFaults();
    require(
        updates.stream()
            .map(update -> update.progress().vnode())
            .toList()
            .containsAll(changesByBucket.keySet()),
        "a bucket has changes and no update");
    boolean isPartial = !sink.commitsVnodesTogether() && sink.drawFault();
    List<ProgressUpdate> applied =
        isPartial ? updates.subList(0, world.getDraws().drawInt(0, updates.size())) : updates;
    if (!store.commitBuckets(claim, applied, changesByBucket)) {
      throw breakConnection(SinkException.Kind.FENCED);
    }
    discardChanges();
    if (isPartial || sink.drawFault()) {
      throw breakConnection(SinkException.Kind.RETRYABLE);
    }
  }

  @Override
  public void abort() {
    broken = true;
  }

  @Override
  public void close() {
    broken = true;
  }

  private void addGroups(RowBatch rows, boolean areSingleRows) {
    writtenKinds.add(areSingleRows);
    require(writtenKinds.size() == 1, "a transaction has both changes and rows");
    for (int row = 0; row < rows.getRowCount(); row++) {
      long key = rows.getColumn(BucketSink.KEY_COLUMN).getLong(row);
      int bucket = sink.findBucket(key);
      require(
          sink.commitsVnodesTogether() || rows.getVnode(row) == bucket,
          "a row's vnode is not its bucket");
      int sign = areSingleRows && Operation.isRetraction(rows.getOperationCodes()[row]) ? -1 : 1;
      Group change =
          new Group(
              sign * rows.getColumn(BucketSink.COUNT_COLUMN).getLong(row),
              sign * rows.getColumn(BucketSink.TOTAL_COLUMN).getLong(row));
      changesByBucket
          .computeIfAbsent(bucket, _ -> new HashMap<>())
          .merge(key, change, Group::addGroup);
    }
  }

  private void discardChanges() {
    changesByBucket.clear();
    writtenKinds.clear();
    lastRowEpoch = 0;
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      world.recordViolation("BucketsMatchTheirRows: " + message);
    }
  }

  private void injectFaults() throws SinkException {
    if (broken || !store.isUp() || store.getIncarnation() != incarnation || sink.drawFault()) {
      throw breakConnection(SinkException.Kind.RETRYABLE);
    }
    if (sink.drawFault()) {
      world.getCluster().delayCurrentTask(world.getDraws().drawMillis(1, 2000));
    }
  }

  private SinkException breakConnection(SinkException.Kind kind) {
    broken = true;
    return new SinkException(kind, SimulatedSource.INJECTED_FAULT, null);
  }
}
