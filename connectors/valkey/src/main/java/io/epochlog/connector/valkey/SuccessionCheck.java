package io.epochlog.connector.valkey;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.rpc.GroupSharding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;

/**
 * Checks that a sink without progress finds the keys of its job's earlier sinks where it continues
 * them.
 *
 * @param claim has an ownership context
 * @param wasAccepted whether the log has accepted an earlier claim of the shard
 */
record SuccessionCheck(
    ValkeyOptions options, SinkClaim claim, boolean wasAccepted, Consumer<String> stepListener) {
  /** The field of a progress hash that replaces one which the server has lost entirely. */
  private static final String LOST_FIELD = "lost_first_claim";

  /**
   * Stops a new sink that lists a server as another shard than the job's previous sink did. A
   * server without keys does not show that the others do, so a new list of addresses is read in
   * full.
   */
  void checkShards(Jedis client) throws SinkException, IOException {
    List<PredecessorSink> predecessors =
        claim.predecessors().stream()
            .filter(sink -> sink.kind().isSameJob() && hasSamePrefix(sink))
            .toList();
    if (wasAccepted || predecessors.isEmpty() || getContext().adoption().getRowsMoved()) {
      return;
    }
    checkShard(client, claim.shardIndex(), predecessors);
    if (hasSameAddresses(predecessors.getFirst())) {
      return;
    }
    for (int shardIndex : ShardListCheck.listShardIndexes(claim, options.shards().size())) {
      if (shardIndex != claim.shardIndex()) {
        stepListener.accept("reading the writers of " + options.shards().get(shardIndex));
        ValkeySession.runOnce(
            options,
            shardIndex,
            other -> {
              checkShard(other, shardIndex, predecessors);
              return true;
            });
      }
    }
  }

  /**
   * Lowers the starting position of a replacement to the progress that the server has of the
   * replaced sinks. The log then treats their lost rows like those of the sink itself.
   *
   * @param hasProgress whether the server has this sink's progress for any vnode
   */
  List<VnodeProgress> limitStart(Jedis client, List<VnodeProgress> start, boolean hasProgress)
      throws SinkException {
    List<PredecessorSink> replaced =
        claim.predecessors().stream()
            .takeWhile(
                sink ->
                    sink.kind().isReplaced() && hasSamePrefix(sink) && hasComparableProgress(sink))
            .toList();
    if (replaced.isEmpty() || start.stream().allMatch(VnodeProgress::isMissing)) {
      return start;
    }
    // The log accepts a shard's sink tasks one by one, so an acceptance alone shows no loss.
    String ownKey = options.keySpace().formatProgressKey(claim.sinkId().toString());
    if (wasAccepted && !hasProgress) {
      client.hset(ownKey, LOST_FIELD, "");
    }
    boolean isFirstClaimLost = client.hexists(ownKey, LOST_FIELD);
    if (!isFirstClaimLost && getContext().adoption().getRowsMoved()) {
      return start;
    }
    // A missing entry has a negative sequence.
    List<Long> sequences = new ArrayList<>(Collections.nCopies(start.size(), -1L));
    for (PredecessorSink sink : replaced) {
      String progressKey = options.keySpace().formatProgressKey(sink.sinkId().toString());
      List<VnodeProgress> written =
          ValkeyConnection.readProgress(client, progressKey, claim.vnodes());
      for (int index = 0; index < start.size(); index++) {
        sequences.set(index, Math.max(sequences.get(index), written.get(index).nextSequence()));
      }
    }
    long missingSequence =
        Collections.min(sequences) < 0 && isExpectedInServer(replaced, isFirstClaimLost)
            ? 0
            : Long.MAX_VALUE;
    sequences.replaceAll(sequence -> sequence < 0 ? missingSequence : sequence);
    List<VnodeProgress> limited = new ArrayList<>();
    for (int index = 0; index < start.size(); index++) {
      VnodeProgress entry = start.get(index);
      long sequence = Math.min(entry.nextSequence(), sequences.get(index));
      limited.add(new VnodeProgress(entry.vnode(), entry.epoch(), sequence));
    }
    return limited;
  }

  /**
   * A replacement may start in empty servers with a new list of addresses. Once its own first claim
   * is lost too, nothing shows that it did.
   */
  private boolean isExpectedInServer(List<PredecessorSink> replaced, boolean isFirstClaimLost)
      throws SinkException {
    if (!isFirstClaimLost && !hasSameAddresses(replaced.getFirst())) {
      return false;
    }
    List<String> replacedIds = replaced.stream().map(sink -> sink.sinkId().toString()).toList();
    return OwnershipChecks.fetchJob(claim).getTargetsList().stream()
        .anyMatch(target -> replacedIds.contains(target.getSinkId()) && target.getLastEpoch() > 0);
  }

  private void checkShard(Jedis client, int shardIndex, List<PredecessorSink> predecessors)
      throws SinkException, IOException {
    List<RecordedWriter> writers = RecordedWriter.readWriters(client, options.keySpace());
    Optional<RecordedWriter> newest =
        predecessors.stream()
            .flatMap(
                sink ->
                    writers.stream()
                        .filter(
                            writer -> writer.record().getSinkId().equals(sink.sinkId().toString())))
            .findFirst()
            .filter(
                writer ->
                    writer.record().getShardIndex() != shardIndex
                        || writer.record().getShardCount() != options.shards().size());
    // Another task of this sink deletes that record before its first key, if it has found none.
    if (newest.isPresent()
        && ServerChecks.hasKeys(client, newest.get().getKeySpace(), stepListener)
        && client.hexists(RecordedWriter.RECORDS_KEY, newest.get().field())) {
      throw OwnershipChecks.createStop(
          claim,
          "url lists %s as shard %d of %d, but it holds shard %d of %d of %s, so keys would be stored in two shards. List the servers of that sink in their order, or move each key to its new shard"
              .formatted(
                  options.shards().get(shardIndex),
                  shardIndex,
                  options.shards().size(),
                  newest.get().record().getShardIndex(),
                  newest.get().record().getShardCount(),
                  newest.get().describeSink()),
          SharingRules.ROWS_MOVED_OPTION);
    }
  }

  private boolean hasComparableProgress(PredecessorSink sink) {
    return GroupSharding.listShardKey(sink.options().toSpec()).isEmpty()
        != GroupSharding.isEnabled(getContext().sink());
  }

  private boolean hasSamePrefix(PredecessorSink sink) {
    return sink.options().getString("key_prefix", "").equals(options.keySpace().prefix());
  }

  private boolean hasSameAddresses(PredecessorSink sink) {
    return ValkeyOptions.parseShards(sink.options()).equals(options.shards());
  }

  private OwnershipContext getContext() {
    return claim.ownershipContext().orElseThrow();
  }
}
