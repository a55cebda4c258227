package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/**
 * The record in the server that a sink writes, or has written, a key space.
 *
 * @param field the record's field in {@link #RECORDS_KEY} and in {@link #INPUTS_KEY}
 */
record RecordedWriter(String field, WriterRecord record) {
  static final String RECORDS_KEY = KeySpace.RESERVED_PREFIX + "writers";

  /** Holds the detailed {@link JobRecord} of each writer. */
  static final String INPUTS_KEY = KeySpace.RESERVED_PREFIX + "inputs";

  static String formatField(SinkId sinkId, KeySpace keySpace) {
    return keySpace.keyColumnCount() + " " + sinkId + " " + keySpace.prefix();
  }

  /** Returns the writers of every space that overlaps {@code keySpace}. */
  static List<RecordedWriter> readWriters(Jedis client, KeySpace keySpace) throws IOException {
    return readHash(client, RECORDS_KEY, keySpace);
  }

  /** Is {@link #readWriters} for the records in the hash {@code key}. */
  static List<RecordedWriter> readHash(Jedis client, String key, KeySpace keySpace)
      throws IOException {
    List<RecordedWriter> writers = readAllWriters(client, key);
    writers.removeIf(writer -> !writer.getKeySpace().overlaps(keySpace));
    return writers;
  }

  /** Returns every record in the hash {@code key}. */
  static List<RecordedWriter> readAllWriters(Jedis client, String key) throws IOException {
    List<RecordedWriter> writers = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> entry : client.hgetAll(key.getBytes(UTF_8)).entrySet()) {
      writers.add(
          new RecordedWriter(
              new String(entry.getKey(), UTF_8), WriterRecord.parseFrom(entry.getValue())));
    }
    return writers;
  }

  KeySpace getKeySpace() {
    return new KeySpace(record.getTableName(), Integer.parseInt(field.split(" ", 2)[0]));
  }

  String getProgressKey() {
    return getKeySpace().formatProgressKey(record.getSinkId());
  }

  String describeSink() {
    return "sink %s of job %s".formatted(record.getSinkName(), record.getJobName());
  }

  /**
   * The job counts as dropped, because an engine that writes two clusters reads its input twice.
   */
  Optional<JobRecord> readInput(Jedis client) throws IOException {
    byte[] input = client.hget(INPUTS_KEY.getBytes(UTF_8), field.getBytes(UTF_8));
    return input == null
        ? Optional.empty()
        : Optional.of(JobRecord.parseFrom(input).toBuilder().setDropped(true).build());
  }

  boolean isListedIn(List<JobRecord> catalog) {
    return catalog.stream().anyMatch(job -> job.getLogId().equals(record.getLogId()));
  }

  boolean hasEndedIn(List<JobRecord> catalog) {
    return isListedIn(catalog) && !isPresentIn(catalog);
  }

  /** Returns whether {@code catalog} has this sink, and it has not ended. */
  boolean isPresentIn(List<JobRecord> catalog) {
    return streamPresentSinkIds(catalog).anyMatch(record.getSinkId()::equals);
  }

  /** Returns whether a sink of this one's job, other than {@code ignoredId}, writes its prefix. */
  boolean hasSuccessorIn(List<JobRecord> catalog, SinkId ignoredId) {
    return streamPresentSinkIds(catalog).anyMatch(id -> !id.equals(ignoredId.toString()));
  }

  private Stream<String> streamPresentSinkIds(List<JobRecord> catalog) {
    return catalog.stream()
        .filter(job -> !job.getDropped() && job.getLogId().equals(record.getLogId()))
        .flatMap(job -> job.getTargetsList().stream())
        .filter(
            target ->
                !target.hasLastEpoch()
                    && new ConnectorOptions(target.getSpec().getConnector())
                        .getString("key_prefix", "")
                        .equals(record.getTableName()))
        .map(TargetRecord::getSinkId);
  }
}
