package io.epochlog.client.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.ShardListCheck.ShardWriters;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WriterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResumableRegistryTest {
  private static final int SHARD_COUNT = 80;
  private static final int CALLS_PER_ATTEMPT = 7;

  private final SinkClaim claim =
      new SinkClaim(
          new LogId(UUID.randomUUID()),
          new SinkId(UUID.randomUUID()),
          new Generation(1),
          0,
          new VnodeRange(0, 1),
          List.of(),
          0,
          false,
          Optional.empty());
  private final List<Integer> visitedIndexes = new ArrayList<>();

  @Test
  void visitsEachOfManyShardsOnceAlthoughEveryAttemptTimesOut() {
    boolean isComplete = false;
    for (int attempt = 0; attempt < SHARD_COUNT && !isComplete; attempt++) {
      isComplete = tryCheck();
    }

    assertThat(isComplete).isTrue();
    assertThat(visitedIndexes).isEqualTo(IntStream.range(0, SHARD_COUNT).boxed().toList());
  }

  /** Reads the even shards, and writes the odd ones. */
  private boolean tryCheck() {
    ResumableRegistry registry = new ResumableRegistry(new ExpiringRegistry(), claim, true);
    try {
      for (int index = 0; index < SHARD_COUNT; index += 2) {
        assertThat(registry.readWriters(index).logIds()).containsExactly("log-" + index);
        registry.writeRegistration(
            WriterRecord.newBuilder().setShardIndex(index + 1).build(), true);
      }
      return true;
    } catch (SinkException timeout) {
      registry.saveAnswers();
      return false;
    }
  }

  private final class ExpiringRegistry implements ShardListCheck.Registry {
    private int callCount;

    @Override
    public void writeRegistration(WriterRecord record, boolean isComplete) throws SinkException {
      visitShard(record.getShardIndex());
    }

    @Override
    public ShardWriters readWriters(int shardIndex) throws SinkException {
      visitShard(shardIndex);
      return new ShardWriters(Set.of("log-" + shardIndex), List.of());
    }

    private void visitShard(int shardIndex) throws SinkException {
      if (++callCount > CALLS_PER_ATTEMPT) {
        throw new SinkException(SinkException.Kind.RETRYABLE, "the claim has timed out", null);
      }
      visitedIndexes.add(shardIndex);
    }
  }
}
