package io.epochlog.client.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.proto.WriterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Stops a new keyed sink that has only some shards in common with another one.
 *
 * <p>Addresses do not identify a shard, and each shard is claimed separately. So before its first
 * row in any shard, a sink registers in all of them, and then marks each registration as complete.
 * A sink with a complete registration in one shard and none in another does not list the latter.
 * Each write precedes a read, so at least one of two concurrent sinks sees the other. One pass
 * serves the whole sink, and its progress in the first shard shows that it has passed.
 */
public final class ShardListCheck {
  /**
   * The writers of one shard.
   *
   * @param logIds the log of every registration and writer record
   * @param comparedSinks the sinks whose shard list a new sink must have. Each has a complete
   *     registration or only one shard.
   */
  public record ShardWriters(Set<String> logIds, List<WriterRecord> comparedSinks) {}

  /** Shows whether another sink task has passed the check. */
  public interface SinkProgress {
    /** Returns whether the shard of the claim has a complete registration of the sink's table. */
    boolean hasCompleteRegistration() throws SinkException;

    /** Returns whether the sink has stored progress in one shard. */
    boolean hasProgress(int shardIndex) throws SinkException;
  }

  /** The registrations in the shards of one sink. */
  public interface Registry {
    /** Stores {@code record} in its shard. A complete registration stays complete. */
    void writeRegistration(WriterRecord record, boolean isComplete) throws SinkException;

    /** Reads the writers of the sink's table in one shard. */
    ShardWriters readWriters(int shardIndex) throws SinkException;
  }

  private final SinkClaim claim;
  private final OwnershipContext context;
  private final ResumableRegistry registry;
  private final boolean comparesLists;
  private final int shardCount;

  /**
   * Creates the check for {@code claim}, which has an ownership context.
   *
   * @param comparesLists see {@link #isComparisonRequired}
   */
  public ShardListCheck(SinkClaim claim, int shardCount, Registry registry, boolean comparesLists) {
    this.claim = claim;
    this.shardCount = shardCount;
    this.registry = new ResumableRegistry(registry, claim, comparesLists);
    this.comparesLists = comparesLists;
    context = claim.ownershipContext().orElseThrow();
  }

  /** Returns false for a sink that continues earlier rows, or that the operator has admitted. */
  public static boolean isComparisonRequired(SinkClaim claim, boolean wasAccepted) {
    return !wasAccepted
        && claim.predecessors().stream().noneMatch(former -> former.kind().isReplaced())
        && claim.ownershipContext().orElseThrow().adoption().getReplayPermitCount() == 0;
  }

  /**
   * Registers the sink in all shards, before it stores progress in one, unless {@code progress}
   * shows that another sink task has done that.
   *
   * @throws SinkException only with {@code comparesLists}: of kind {@code REJECTED} if the lists
   *     differ, or the failure of a shard
   */
  public void registerSink(SinkProgress progress) throws SinkException {
    try {
      if (claim.shardIndex() > 0 && progress.hasCompleteRegistration() && progress.hasProgress(0)) {
        return;
      }
      // A sink that stops here leaves no registration that would stop the other sink.
      if (comparesLists) {
        compareLists();
      }
      if (shardCount > 1) {
        writeRegistrations(/* isComplete= */ false);
        writeRegistrations(/* isComplete= */ true);
        if (comparesLists) {
          compareLists();
        }
      }
    } catch (SinkException e) {
      if (e.getKind() == SinkException.Kind.RETRYABLE) {
        registry.saveAnswers();
      }
      // Otherwise the first claim of the failed shard repeats the registration.
      if (comparesLists) {
        throw e;
      }
    }
  }

  private void writeRegistrations(boolean isComplete) throws SinkException {
    WriterRecord.Builder record = OwnershipChecks.describeWriter(claim).setShardCount(shardCount);
    for (int shardIndex : listShardIndexes(claim, shardCount)) {
      registry.writeRegistration(record.setShardIndex(shardIndex).build(), isComplete);
    }
  }

  private void compareLists() throws SinkException {
    List<ShardWriters> shards = readShards();
    List<WriterRecord> others =
        shards.stream()
            .flatMap(shard -> shard.comparedSinks().stream())
            .filter(other -> !other.getLogId().equals(claim.logId().toString()))
            .toList();
    // A shard may have been read before another sink completed its registrations.
    Optional<WriterRecord> partial =
        findPartialSink(others, shards).isEmpty()
            ? Optional.empty()
            : findPartialSink(others, readShards());
    if (partial.isPresent()) {
      throw OwnershipChecks.createStop(
          claim,
          "sink %s of job %s lists only some of this sink's shards, so a key could be stored in two shards. List that sink's shards, unless the jobs have no key in common"
              .formatted(partial.get().getSinkName(), partial.get().getJobName()),
          SharingRules.REPLAY_OPTION);
    }
    for (WriterRecord other : others) {
      if (other.getShardCount() > shardCount && !context.adoption().getRowsMoved()) {
        throw OwnershipChecks.createStop(
            claim,
            "this sink lists %d of the %d shards of sink %s of job %s, so it would miss the keys in the others. List all shards, or move their rows"
                .formatted(
                    shardCount, other.getShardCount(), other.getSinkName(), other.getJobName()),
            SharingRules.ROWS_MOVED_OPTION);
      }
    }
  }

  private List<ShardWriters> readShards() throws SinkException {
    List<ShardWriters> shards = new ArrayList<>();
    for (int shardIndex : listShardIndexes(claim, shardCount)) {
      shards.add(registry.readWriters(shardIndex));
    }
    return shards;
  }

  /** Sink tasks start at different shards, so that they do not all connect to one at once. */
  public static int[] listShardIndexes(SinkClaim claim, int shardCount) {
    return IntStream.range(0, shardCount)
        .map(offset -> (claim.vnodes().start() + offset) % shardCount)
        .toArray();
  }

  private static Optional<WriterRecord> findPartialSink(
      List<WriterRecord> sinks, List<ShardWriters> shards) {
    return sinks.stream()
        .filter(
            sink -> shards.stream().anyMatch(shard -> !shard.logIds().contains(sink.getLogId())))
        .findFirst();
  }
}
