package io.epochlog.coordinator.state.sink;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.SinkRecord;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** What the claims of a sink's sink tasks have shown of its stores, and which vnodes may rewind. */
public final class SinkClaims {
  /** The store has had progress for these vnodes, so missing progress means lost progress. */
  private final BitSet claimed;

  /** The store has contradicted the log, or may, and no later claim has been accepted. */
  private final BitSet unverified;

  /** The next claim may be behind, because the store's timeline has risen. */
  private final BitSet failedOver;

  /** The next claim may be behind, because of {@link #lastRewind}. */
  private final BitSet rewinding;

  /** The sink's options have changed, and no claim with the new ones has been accepted. */
  private final BitSet unchecked;

  /** These vnodes count as unclaimed only until {@link #lastRewind} is replaced. */
  private final BitSet trusted;

  /** The shards with a failover that the sender of {@link #lastRewind} cannot have known of. */
  private final BitSet shardsPromotedSinceRewind;

  /**
   * For each vnode, where the log ended when a loss of checkpoints was accepted or a claim was
   * ahead, or {@code Long.MAX_VALUE} once a claim has been accepted since. A store beyond it holds
   * lost rows. Empty if no vnode has a limit.
   */
  private long[] sequenceLimits;

  private final VnodeRange allVnodes;
  private final List<StoreIdentityMessage> stores;
  private RewindSinkRequest lastRewind;

  SinkClaims(SinkRecord stored) {
    claimed = BitSet.valueOf(stored.getClaimedVnodes().toByteArray());
    unverified = BitSet.valueOf(stored.getUnverifiedVnodes().toByteArray());
    failedOver = BitSet.valueOf(stored.getFailedOverVnodes().toByteArray());
    rewinding = BitSet.valueOf(stored.getRewindingVnodes().toByteArray());
    unchecked = BitSet.valueOf(stored.getUncheckedVnodes().toByteArray());
    trusted = BitSet.valueOf(stored.getTrustedVnodes().toByteArray());
    shardsPromotedSinceRewind = BitSet.valueOf(stored.getShardsPromotedSinceRewind().toByteArray());
    sequenceLimits = Longs.toArray(stored.getSequenceLimitsList());
    allVnodes = new VnodeRange(0, stored.getTruncation().getEpochsCount());
    stores = new ArrayList<>(stored.getStoresList());
    while (stores.size() < stored.getSpec().getShardCount()) {
      stores.add(StoreIdentityMessage.getDefaultInstance());
    }
    lastRewind = stored.getLastRewind();
  }

  void writeTo(SinkRecord.Builder record) {
    record
        .setClaimedVnodes(encodeClaimedVnodes(allVnodes))
        .setUnverifiedVnodes(ByteString.copyFrom(unverified.toByteArray()))
        .setFailedOverVnodes(ByteString.copyFrom(failedOver.toByteArray()))
        .setRewindingVnodes(ByteString.copyFrom(rewinding.toByteArray()))
        .setUncheckedVnodes(ByteString.copyFrom(unchecked.toByteArray()))
        .setTrustedVnodes(ByteString.copyFrom(trusted.toByteArray()))
        .setShardsPromotedSinceRewind(ByteString.copyFrom(shardsPromotedSinceRewind.toByteArray()))
        .addAllSequenceLimits(Longs.asList(sequenceLimits))
        .addAllStores(stores)
        .setLastRewind(lastRewind);
  }

  /** The successor has the same servers. See {@link #copyTableIds} for its tables. */
  void writeToSuccessor(SinkRecord.Builder record) {
    BitSet all = new BitSet();
    all.set(0, allVnodes.end());
    record
        .setClaimedVnodes(encodeClaimedVnodes(allVnodes))
        .addAllSequenceLimits(Longs.asList(sequenceLimits))
        .setUncheckedVnodes(ByteString.copyFrom(all.toByteArray()));
    stores.forEach(
        store ->
            record.addStores(store.toBuilder().clearTableName().clearTableId().clearProgressId()));
  }

  /**
   * Makes the first claim of {@code successor} notice a table that was replaced since the last
   * claim of this sink.
   */
  @StateMachineOnly
  public void copyTableIds(SinkRecord.Builder successor, boolean hasSameProgressTable) {
    successor.clearStores();
    for (StoreIdentityMessage store : stores) {
      successor.addStores(
          hasSameProgressTable ? store : store.toBuilder().clearProgressId().build());
    }
  }

  /** Returns whether the last claim of every vnode of {@code range} was accepted. */
  public boolean isAccepted(VnodeRange range) {
    return isClaimed(range) && isVerified(range);
  }

  @StateMachineOnly
  public boolean isClaimed(VnodeRange range) {
    return claimed.nextClearBit(range.start()) >= range.end();
  }

  /** Returns whether the present store is known to hold the committed rows of {@code range}. */
  public boolean isVerified(VnodeRange range) {
    return !mayLackRows(range) && !hasAny(unchecked, range);
  }

  /** Returns whether anything suggests that the store lacks committed rows of {@code range}. */
  boolean mayLackRows(VnodeRange range) {
    return hasContradiction(range) || hasAny(failedOver, range) || hasAny(rewinding, range);
  }

  /** Returns whether a claim of some vnode of {@code range} has stopped its sink task. */
  public boolean hasContradiction(VnodeRange range) {
    return hasAny(unverified, range);
  }

  /** Follows a change of the sink's options, which may name another store. */
  @StateMachineOnly
  public void requireNewClaims() {
    unchecked.set(0, allVnodes.end());
  }

  /** Refuses each vnode's claims beyond {@code sequences}, until one has been accepted. */
  @StateMachineOnly
  public void limitSequences(List<Long> sequences) {
    limitSequences(allVnodes, sequences);
    requireNewClaims();
  }

  /** Limits only {@code range}, whose sink task is stopped. {@code sequences} start there. */
  void limitSequences(VnodeRange range, List<Long> sequences) {
    sequenceLimits =
        IntStream.range(0, allVnodes.end())
            .mapToLong(
                vnode ->
                    range.contains(vnode)
                        ? Math.min(getSequenceLimit(vnode), sequences.get(vnode - range.start()))
                        : getSequenceLimit(vnode))
            .toArray();
  }

  long getSequenceLimit(int vnode) {
    return sequenceLimits.length == 0 ? Long.MAX_VALUE : sequenceLimits[vnode];
  }

  /** Returns the number of rewinds that an administrator has requested. */
  public long getRewindCount() {
    return lastRewind.getRewindNumber();
  }

  /** Returns the vnodes with a recorded claim, as a bit set that starts at {@code range}. */
  public ByteString encodeClaimedVnodes(VnodeRange range) {
    return ByteString.copyFrom(claimed.get(range.start(), range.end()).toByteArray());
  }

  @StateMachineOnly
  public boolean isVerifiedVnode(int vnode) {
    return !unverified.get(vnode) && !failedOver.get(vnode) && !rewinding.get(vnode);
  }

  boolean hasFailedOver(int vnode) {
    return failedOver.get(vnode);
  }

  /**
   * Returns whether a vnode of {@code range} has had no accepted claim since a requested rewind.
   */
  public boolean isRewindRequested(VnodeRange range) {
    return !rewinding.get(range.start(), range.end()).isEmpty();
  }

  boolean isRewindRequested(int vnode) {
    return rewinding.get(vnode);
  }

  /** Returns the request whose flags apply to a vnode of {@code range}, or an empty one. */
  RewindSinkRequest getPendingRewind(VnodeRange range) {
    return hasAny(rewinding, range) && isFlagged(findShardIndex(range))
        ? lastRewind
        : RewindSinkRequest.getDefaultInstance();
  }

  /** Returns whether {@code accept_gap} or {@code trust_target} applies to the next claim. */
  public boolean hasPendingFlags(VnodeRange range) {
    RewindSinkRequest rewind = getPendingRewind(range);
    return rewind.getAcceptGap() || rewind.getTrustTarget();
  }

  /** Takes those flags from the vnodes of {@code shardIndexes} that have not used them. */
  @StateMachineOnly
  public void withdrawFlags(List<Integer> shardIndexes) {
    lastRewind = lastRewind.toBuilder().addAllUnflaggedShardIndexes(shardIndexes).build();
    for (int index : shardIndexes) {
      VnodeRange shard = allVnodes.getPart(index, stores.size());
      trusted.stream().filter(shard::contains).forEach(claimed::set);
      trusted.clear(shard.start(), shard.end());
    }
  }

  /** Follows the raise to feature level 0.5. Nothing has recorded the failovers before it. */
  @StateMachineOnly
  public void recordPossiblePromotions() {
    if (isRewindRequested(allVnodes)) {
      shardsPromotedSinceRewind.set(0, stores.size());
    }
  }

  /** Returns whether the pending rewind lets {@code range} return to a former primary. */
  boolean mayReturnToFormerPrimary(VnodeRange range) {
    return getPendingRewind(range).getTrustTarget()
        && !shardsPromotedSinceRewind.get(findShardIndex(range));
  }

  /** Keeps the pending rewind from returning the shard of {@code range} to its former primary. */
  void recordPromotion(VnodeRange range) {
    shardsPromotedSinceRewind.set(findShardIndex(range));
  }

  /** Returns the recorded store of the shard that holds {@code range}. */
  public StoreIdentityMessage getStore(VnodeRange range) {
    return stores.get(findShardIndex(range));
  }

  @StateMachineOnly
  public List<String> listTableIds() {
    return listShardTableIds().stream().filter(id -> !id.isEmpty()).toList();
  }

  /** Returns the id of each shard's table, which is empty if it is unknown. */
  List<String> listShardTableIds() {
    return stores.stream()
        .map(
            store ->
                store.getTableId().isEmpty() ? "" : store.getSystemId() + "/" + store.getTableId())
        .toList();
  }

  VnodeRange getShardRange(VnodeRange range) {
    return allVnodes.getPart(findShardIndex(range), stores.size());
  }

  /**
   * Lets the next claim of each vnode be behind.
   *
   * @param replacesTrust whether the next request withdraws {@code trust_target} from the vnodes
   *     that have not followed this one
   */
  void requestRewind(RewindSinkRequest request, boolean replacesTrust) {
    lastRewind = request;
    rewinding.set(0, allVnodes.end());
    claimed.or(trusted);
    trusted.clear();
    for (int index = 0; index < stores.size(); index++) {
      VnodeRange shard = allVnodes.getPart(index, stores.size());
      trusted.set(shard.start(), shard.end(), request.getTrustTarget() && isFlagged(index));
    }
    shardsPromotedSinceRewind.clear();
    trusted.and(claimed);
    claimed.andNot(trusted);
    if (!replacesTrust) {
      trusted.clear();
    }
  }

  private boolean isFlagged(int shardIndex) {
    return !lastRewind.getUnflaggedShardIndexesList().contains(shardIndex);
  }

  /**
   * Lets the shard of {@code range} rewind. The new primary may lack even the first claim. A vnode
   * that was contradicted before is left out, because the failover does not explain its progress.
   */
  void recordFailover(VnodeRange range, StoreIdentityMessage store) {
    stores.set(findShardIndex(range), store);
    BitSet affected = new BitSet();
    affected.set(getShardRange(range).start(), getShardRange(range).end());
    affected.andNot(unverified);
    failedOver.or(affected);
    claimed.andNot(affected);
  }

  /** Makes {@code range} need a requested rewind, because a restore has changed its store too. */
  void cancelFailover(VnodeRange range) {
    failedOver.clear(range.start(), range.end());
  }

  boolean isContradicted(VnodeRange range) {
    return unverified.nextClearBit(range.start()) >= range.end();
  }

  void recordContradiction(VnodeRange range) {
    unverified.set(range.start(), range.end());
  }

  @StateMachineOnly
  public void recordClaim(VnodeRange range) {
    claimed.set(range.start(), range.end());
  }

  void recordVerification(VnodeRange range) {
    for (BitSet pending : List.of(unverified, failedOver, rewinding, unchecked, trusted)) {
      pending.clear(range.start(), range.end());
    }
    if (sequenceLimits.length > 0) {
      Arrays.fill(sequenceLimits, range.start(), range.end(), Long.MAX_VALUE);
      if (Longs.min(sequenceLimits) == Long.MAX_VALUE) {
        sequenceLimits = new long[0];
      }
    }
  }

  void setStore(VnodeRange range, StoreIdentityMessage store) {
    stores.set(findShardIndex(range), store);
  }

  /** Returns the index of the shard that holds {@code range}. */
  public int findShardIndex(VnodeRange range) {
    int index = 0;
    while (!allVnodes.getPart(index, stores.size()).contains(range.start())) {
      index++;
    }
    return index;
  }

  private static boolean hasAny(BitSet vnodes, VnodeRange range) {
    int first = vnodes.nextSetBit(range.start());
    return first >= 0 && first < range.end();
  }
}
