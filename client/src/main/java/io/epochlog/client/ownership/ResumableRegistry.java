package io.epochlog.client.ownership;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.ShardListCheck.ShardWriters;
import io.epochlog.rpc.proto.WriterRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Lets the retry of a claim continue its {@link ShardListCheck} at the call that failed. The check
 * visits every shard four times, so with many shards a single attempt often fails. Its calls depend
 * only on the answers, so the retries together equal one slow check.
 */
final class ResumableRegistry implements ShardListCheck.Registry {
  /** By claim, the answers of the completed calls. A retry has a new connection. */
  private static final Cache<List<Object>, List<ShardWriters>> ANSWERS =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();

  private static final ShardWriters WRITE_ANSWER = new ShardWriters(Set.of(), List.of());

  private final ShardListCheck.Registry delegate;
  private final List<Object> claimKey;
  private final List<ShardWriters> answers;
  private int callIndex;

  ResumableRegistry(ShardListCheck.Registry delegate, SinkClaim claim, boolean comparesLists) {
    this.delegate = delegate;
    claimKey = List.of(claim.sinkId(), claim.generation(), claim.vnodes(), comparesLists);
    answers = Objects.requireNonNullElseGet(ANSWERS.asMap().remove(claimKey), ArrayList::new);
  }

  @Override
  public void writeRegistration(WriterRecord record, boolean isComplete) throws SinkException {
    if (callIndex == answers.size()) {
      delegate.writeRegistration(record, isComplete);
      answers.add(WRITE_ANSWER);
    }
    callIndex++;
  }

  @Override
  public ShardWriters readWriters(int shardIndex) throws SinkException {
    if (callIndex == answers.size()) {
      answers.add(delegate.readWriters(shardIndex));
    }
    return answers.get(callIndex++);
  }

  /** Keeps the answers for the claim's next attempt. */
  void saveAnswers() {
    ANSWERS.put(claimKey, answers);
  }
}
