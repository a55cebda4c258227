package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * Makes a claim's sink a recorded writer of its key space, unless another writer has the same
 * input. The comparison reads files and calls the coordinator, so it runs under WATCH and not in a
 * script.
 */
final class KeySpaceOwnership {
  /** The field of a progress hash that makes every claim and commit fail. */
  static final String FENCED_FIELD = "fenced";

  /** The field of a progress hash that cancels the remaining parts of a large commit. */
  private static final String DISPLACED_FIELD = "displaced";

  private final Jedis client;
  private final KeySpace keySpace;
  private final SinkClaim claim;
  private final OwnershipContext context;
  private final String ownField;
  private final ValkeyOptions options;
  private final Consumer<String> stepListener;
  private final String progressKey;

  KeySpaceOwnership(
      Jedis client, ValkeyOptions options, SinkClaim claim, Consumer<String> stepListener) {
    this.client = client;
    keySpace = options.keySpace();
    this.options = options;
    this.stepListener = stepListener;
    this.claim = claim;
    context = claim.ownershipContext().orElseThrow();
    ownField = RecordedWriter.formatField(claim.sinkId(), keySpace);
    progressKey = keySpace.formatProgressKey(claim.sinkId().toString());
  }

  /**
   * Records the sink, unless its record is current.
   *
   * @param start the progress that stands in for the sink's own
   * @throws SinkException of kind {@code REJECTED} if the sink may not write the keys
   */
  void acquireKeySpace(List<VnodeProgress> start) throws SinkException, IOException {
    boolean isAcquired = false;
    while (!isAcquired) {
      client.watch(RecordedWriter.RECORDS_KEY);
      boolean wasRecorded = client.hexists(RecordedWriter.RECORDS_KEY, ownField);
      try {
        isAcquired = tryAcquireKeySpace(start);
      } catch (SinkException e) {
        // A scan may have found the keys of another task of this sink.
        if (wasRecorded || !client.hexists(RecordedWriter.RECORDS_KEY, ownField)) {
          throw e;
        }
      }
      client.unwatch();
    }
  }

  /**
   * Returns false if another connection has changed a record, a displaced sink has committed, or
   * the job has more input than the permit that was recorded.
   */
  private boolean tryAcquireKeySpace(List<VnodeProgress> start) throws SinkException, IOException {
    List<RecordedWriter> others = RecordedWriter.readWriters(client, keySpace);
    Optional<RecordedWriter> own =
        others.stream().filter(writer -> writer.field().equals(ownField)).findFirst();
    if (own.isPresent()) {
      others.remove(own.get());
      checkShardIndex(own.get().record());
    }
    WriterRecord record = own.map(RecordedWriter::record).orElse(WriterRecord.getDefaultInstance());
    if (context.adoption().getReplayPermitCount() > record.getAdoption().getReplayPermitCount()) {
      JobRecord job = OwnershipChecks.fetchExemptJob(claim);
      List<JobRecord> catalog = others.isEmpty() ? List.of() : context.catalog().listJobs();
      List<RecordedWriter> displaced =
          own.isPresent() ? List.of() : listEndedWithoutKeys(others, catalog);
      List<RecordedWriter> replayed = KeyList.listReplayedWriters(claim, others, catalog);
      boolean isOnlyWriter = own.isEmpty() && displaced.size() == others.size();
      ClearedWriters cleared =
          own.isPresent() || isOnlyWriter
              ? ClearedWriters.NONE
              : ClearedWriters.findClearedWriters(
                  client,
                  keySpace,
                  replayed,
                  writer -> findConflict(writer, job, Optional.empty(), true).isPresent(),
                  stepListener);
      return tryStoreRecord(job, displaced, replayed, cleared, isOnlyWriter)
          && OwnershipChecks.hasAllInput(claim, job);
    }
    if (client.hexists(progressKey, FENCED_FIELD)) {
      throw OwnershipChecks.createStop(
          claim,
          "another sink has taken over %s while it had no keys; remove one of the two sinks"
              .formatted(describeKeys()),
          SharingRules.REPLAY_OPTION);
    }
    if (own.isPresent()
        && record.getInputDigest()
            == OwnershipContext.computeInputDigest(context.job(), context.splitCount())) {
      checkPredecessors(others, start);
      return true;
    }
    JobRecord job = OwnershipChecks.fetchJob(claim);
    Optional<RecordedWriter> continued = own.or(() -> findReplacedWriter(others));
    Optional<JobRecord> accepted =
        continued.isPresent() ? continued.get().readInput(client) : Optional.empty();
    List<JobRecord> catalog = others.isEmpty() ? List.of() : context.catalog().listJobs();
    List<RecordedWriter> displaced = listEndedWithoutKeys(others, catalog);
    others.removeAll(displaced);
    for (RecordedWriter other : others) {
      boolean hasEnded = other.hasEndedIn(catalog);
      // A live sink of another cluster stays a writer if its input is disjoint.
      Optional<String> conflict = findConflict(other, job, accepted, hasEnded);
      if (conflict.isPresent()) {
        client.watch(other.getProgressKey());
        if (other.isListedIn(catalog) || hasKeys(other.getKeySpace())) {
          throw createStop(conflict.get());
        }
        displaced.add(other);
      }
    }
    others.removeAll(displaced);
    checkPredecessors(others, start);
    return tryStoreRecord(
        job, displaced, List.of(), ClearedWriters.NONE, own.isEmpty() && others.isEmpty());
  }

  /** Returns the last replaced sink that has written these keys as the same shard. */
  private Optional<RecordedWriter> findReplacedWriter(List<RecordedWriter> writers) {
    return claim.predecessors().stream()
        .filter(former -> former.kind().isReplaced())
        .map(former -> RecordedWriter.formatField(former.sinkId(), keySpace))
        .flatMap(field -> writers.stream().filter(writer -> writer.field().equals(field)))
        .filter(
            writer ->
                writer.record().getShardIndex() == claim.shardIndex()
                    && writer.record().getShardCount() == context.sink().getShardCount())
        .findFirst();
  }

  /** Another shard's server lacks this shard's progress, which would look like lost writes. */
  private void checkShardIndex(WriterRecord record) throws SinkException {
    if (record.getShardIndex() != claim.shardIndex()
        || record.getShardCount() != context.sink().getShardCount()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "the server that url lists as shard %d of %d holds shard %d of %d of this sink; list each server once, and in the original order"
              .formatted(
                  claim.shardIndex(),
                  context.sink().getShardCount(),
                  record.getShardIndex(),
                  record.getShardCount()),
          null);
    }
  }

  /** Fences the ended sinks first, whose readers may still be running. */
  private List<RecordedWriter> listEndedWithoutKeys(
      List<RecordedWriter> writers, List<JobRecord> catalog) {
    List<RecordedWriter> ended = new ArrayList<>(writers);
    ended.removeIf(writer -> !writer.hasEndedIn(catalog));
    ended.forEach(writer -> client.hset(writer.getProgressKey(), FENCED_FIELD, ""));
    Map<KeySpace, Boolean> hasKeysBySpace = new HashMap<>();
    ended.removeIf(writer -> hasKeysBySpace.computeIfAbsent(writer.getKeySpace(), this::hasKeys));
    return ended;
  }

  private boolean hasKeys(KeySpace scanned) {
    return ServerChecks.hasKeys(client, scanned, stepListener);
  }

  private Optional<String> findConflict(
      RecordedWriter writer, JobRecord job, Optional<JobRecord> accepted, boolean hasEnded)
      throws SinkException, IOException {
    if (isSameLog(writer)) {
      return hasEnded
          ? Optional.empty()
          : Optional.of(
              "%s already writes %s, which would get each row twice"
                  .formatted(writer.describeSink(), describeKeys()));
    }
    Optional<JobRecord> known = context.catalog().findJob(writer.record().getLogId());
    Optional<JobRecord> otherJob = known.isPresent() ? known : writer.readInput(client);
    if (otherJob.isEmpty()) {
      return Optional.of(
          "%s has written %s, and the record of its input is missing"
              .formatted(writer.describeSink(), describeKeys()));
    }
    SharingRules rules = context.rules();
    SharingRules.OtherWriter other =
        new SharingRules.OtherWriter(
            otherJob.get(),
            !hasEnded,
            writer.record().getShardCount(),
            describeKeys(),
            writer.record().getSinkId(),
            writer.record().getShardKeyList());
    Optional<String> input =
        accepted.isPresent()
            ? rules.findAddedReplay(
                other,
                accepted.get(),
                job.getSpec(),
                OwnershipChecks.listAddedSplitIds(accepted.get(), job))
            : rules.findReplayedInput(other, job.getSpec(), SharingRules.listSplitIds(job));
    if (input.isPresent()
        || accepted.isPresent()
        || !SharingRules.needsSameShards(context.sink())) {
      return input.map(
          name ->
              OwnershipChecks.describeReplay(
                  job, name, keySpace.prefix() + "*", writer.describeSink()));
    }
    return other.shardCount() == context.sink().getShardCount()
            && writer.record().getShardIndex() != claim.shardIndex()
        ? Optional.of(SharingRules.describeShardOrderConflict(other, job.getSpec()))
        : rules.findShardConflict(
            other,
            job.getSpec(),
            SharingRules.countSplitRanges(job),
            context.sink(),
            context.adoption().getRowsMoved());
  }

  /** Two sinks of one log have the same sequences, so their progress shows any common row. */
  private void checkPredecessors(List<RecordedWriter> others, List<VnodeProgress> start)
      throws SinkException {
    for (RecordedWriter other : others) {
      if (!isSameLog(other)
          || !OwnershipChecks.hasComparableProgress(claim, other.record())
          || context.adoption().getReplayPermitCount() > 0) {
        continue;
      }
      List<VnodeProgress> own = ValkeyConnection.readProgress(client, progressKey, claim.vnodes());
      List<VnodeProgress> written =
          ValkeyConnection.readProgress(client, other.getProgressKey(), claim.vnodes());
      for (int index = 0; index < own.size(); index++) {
        VnodeProgress next = own.get(index).isMissing() ? start.get(index) : own.get(index);
        if (!next.isMissing() && next.nextSequence() < written.get(index).nextSequence()) {
          throw createStop(
              "this sink would replay rows into %s: it starts at sequence %d of vnode %d, and %s has written the rows below %d"
                  .formatted(
                      describeKeys(),
                      next.nextSequence(),
                      next.vnode(),
                      other.describeSink(),
                      written.get(index).nextSequence()));
        }
      }
    }
  }

  private boolean tryStoreRecord(
      JobRecord job,
      List<RecordedWriter> displaced,
      List<RecordedWriter> replayed,
      ClearedWriters cleared,
      boolean isOnlyWriter)
      throws SinkException, IOException {
    StaleMetadata stale =
        isOnlyWriter && !displaced.isEmpty()
            ? StaleMetadata.readMetadata(client, options, claim, stepListener)
            : null;
    String sinkId = claim.sinkId().toString();
    Optional<String> separateCountsKey =
        isOnlyWriter || client.hexists(RecordedWriter.RECORDS_KEY, ownField)
            ? Optional.empty()
            : CountLayouts.findSeparateCountsKey(
                client, options, claim, context.catalog().listJobs());
    WriterRecord record =
        OwnershipChecks.describeWriter(claim)
            .setShardCount(context.sink().getShardCount())
            .setTableName(keySpace.prefix())
            .setInputDigest(OwnershipChecks.computeDigest(job))
            .setAdoption(context.adoption())
            .build();
    JobRecord input =
        job.toBuilder()
            .clearTargets()
            .addAllTargets(
                job.getTargetsList().stream()
                    .filter(target -> target.getSinkId().equals(sinkId) && !target.hasLastEpoch())
                    .toList())
            .build();
    try (Transaction transaction = client.multi()) {
      for (RecordedWriter other : displaced) {
        transaction.hset(other.getProgressKey(), Map.of(FENCED_FIELD, "", DISPLACED_FIELD, ""));
        transaction.hdel(RecordedWriter.RECORDS_KEY, other.field());
        transaction.hdel(RecordedWriter.INPUTS_KEY, other.field());
      }
      replayed.forEach(writer -> KeyList.markReplayed(transaction, writer));
      cleared.markCleared(transaction);
      separateCountsKey.ifPresent(
          key -> transaction.hset(CountLayouts.formatAssignmentsKey(keySpace), sinkId, key));
      if (stale != null) {
        stale.deleteMetadata(transaction);
      }
      transaction.hdel(progressKey, FENCED_FIELD, DISPLACED_FIELD);
      transaction.hset(
          RecordedWriter.RECORDS_KEY.getBytes(UTF_8),
          ownField.getBytes(UTF_8),
          record.toByteArray());
      transaction.hset(
          RecordedWriter.INPUTS_KEY.getBytes(UTF_8), ownField.getBytes(UTF_8), input.toByteArray());
      return transaction.exec() != null;
    }
  }

  private boolean isSameLog(RecordedWriter writer) {
    return writer.record().getLogId().equals(claim.logId().toString());
  }

  private SinkException createStop(String reason) {
    return OwnershipChecks.createStop(
        claim,
        reason,
        reason.contains(SharingRules.ROWS_MOVED_OPTION)
            ? SharingRules.ROWS_MOVED_OPTION
            : SharingRules.REPLAY_OPTION);
  }

  private String describeKeys() {
    return "key_prefix \"" + keySpace.prefix() + "\"";
  }
}
