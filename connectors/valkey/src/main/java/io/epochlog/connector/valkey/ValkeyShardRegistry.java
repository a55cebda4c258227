package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.ShardListCheck.ShardWriters;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;

/** Keeps the registrations of a {@link ShardListCheck} in two hashes of each server. */
record ValkeyShardRegistry(
    Jedis ownClient, ValkeyOptions options, SinkClaim claim, Consumer<String> stepListener)
    implements ShardListCheck.Registry, ShardListCheck.SinkProgress {
  private static final String REGISTERED_KEY = KeySpace.RESERVED_PREFIX + "registrations";
  private static final String COMPLETE_KEY = KeySpace.RESERVED_PREFIX + "complete-registrations";

  @Override
  public boolean hasCompleteRegistration() {
    return ownClient.hexists(
        COMPLETE_KEY, RecordedWriter.formatField(claim.sinkId(), options.keySpace()));
  }

  @Override
  public boolean hasProgress(int shardIndex) throws SinkException {
    String progressKey = options.keySpace().formatProgressKey(claim.sinkId().toString());
    stepListener.accept("reading the progress in " + options.shards().get(shardIndex));
    return runCall(
        shardIndex, client -> client.hexists(progressKey, ValkeyConnection.SEQUENCE_SUM_FIELD));
  }

  @Override
  public void writeRegistration(WriterRecord record, boolean isComplete) throws SinkException {
    byte[] key = (isComplete ? COMPLETE_KEY : REGISTERED_KEY).getBytes(UTF_8);
    byte[] field = RecordedWriter.formatField(claim.sinkId(), options.keySpace()).getBytes(UTF_8);
    byte[] value =
        record.toBuilder().setTableName(options.keySpace().prefix()).build().toByteArray();
    stepListener.accept("registering in " + options.shards().get(record.getShardIndex()));
    runCall(record.getShardIndex(), client -> client.hset(key, field, value));
  }

  @Override
  public ShardWriters readWriters(int shardIndex) throws SinkException {
    stepListener.accept("reading the writers of " + options.shards().get(shardIndex));
    return runCall(shardIndex, this::readServer);
  }

  private <T> T runCall(int shardIndex, ValkeySession.Call<T> call) throws SinkException {
    if (shardIndex != claim.shardIndex()) {
      return ValkeySession.runOnce(options, shardIndex, call);
    }
    try {
      return call.runCommands(ownClient);
    } catch (IOException e) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          options.shards().get(shardIndex) + ": " + e.getMessage(),
          e);
    }
  }

  private ShardWriters readServer(Jedis client) throws IOException, SinkException {
    KeySpace keySpace = options.keySpace();
    List<RecordedWriter> complete = RecordedWriter.readHash(client, COMPLETE_KEY, keySpace);
    Set<String> logIds = new HashSet<>();
    Set<String> recordedFields = new HashSet<>();
    for (RecordedWriter writer : RecordedWriter.readHash(client, REGISTERED_KEY, keySpace)) {
      logIds.add(writer.record().getLogId());
    }
    for (RecordedWriter writer : RecordedWriter.readWriters(client, keySpace)) {
      logIds.add(writer.record().getLogId());
      recordedFields.add(writer.field());
      if (writer.record().getShardCount() == 1) {
        complete.add(writer);
      }
    }
    complete.removeIf(writer -> writer.record().getLogId().equals(claim.logId().toString()));
    List<JobRecord> catalog =
        complete.isEmpty()
            ? List.of()
            : claim.ownershipContext().orElseThrow().catalog().listJobs();
    List<WriterRecord> compared = new ArrayList<>();
    for (RecordedWriter writer : complete) {
      boolean hasEnded =
          writer.hasEndedIn(catalog)
              || client.hexists(writer.getProgressKey(), KeySpaceOwnership.FENCED_FIELD);
      if (!hasEnded
          || (recordedFields.contains(writer.field())
              && ServerChecks.hasKeys(client, writer.getKeySpace(), stepListener))) {
        compared.add(writer.record());
      }
    }
    return new ShardWriters(logIds, compared);
  }
}
