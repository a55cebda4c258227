package io.epochlog.connector.valkey;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.rpc.proto.JobRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import redis.clients.jedis.Transaction;

/**
 * The hashes with which {@code key-list.lua} notices that another client has deleted the fields of
 * a grouped sink. Those of a sink whose rows are loaded again may be deleted.
 */
final class KeyList {
  private static final int TAG_LENGTH = 12;

  private KeyList() {}

  static String formatListKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("keys", Integer.toString(keySpace.keyColumnCount()));
  }

  /**
   * Returns the name of the hash whose fields are the tags of the replayed sinks. The value is
   * empty, except for {@link ClearedWriters}.
   */
  static String formatReplayedKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("replayed", Integer.toString(keySpace.keyColumnCount()));
  }

  /** Returns the random end of a sink's id, which stands for it in each key's entry. */
  static String formatTag(String sinkId) {
    return sinkId.substring(sinkId.length() - TAG_LENGTH);
  }

  /** Returns the ended writers that no sink continues, for a claim with a new replay permit. */
  static List<RecordedWriter> listReplayedWriters(
      SinkClaim claim, List<RecordedWriter> others, List<JobRecord> catalog) {
    Set<String> replacedIds =
        claim.predecessors().stream()
            .filter(sink -> sink.kind().isReplaced())
            .map(sink -> sink.sinkId().toString())
            .collect(Collectors.toSet());
    return others.stream()
        .filter(writer -> writer.hasEndedIn(catalog))
        .filter(writer -> !writer.hasSuccessorIn(catalog, claim.sinkId()))
        .filter(writer -> !replacedIds.contains(writer.record().getSinkId()))
        .toList();
  }

  static void markReplayed(Transaction transaction, RecordedWriter writer) {
    transaction.hsetnx(
        formatReplayedKey(writer.getKeySpace()), formatTag(writer.record().getSinkId()), "");
  }
}
