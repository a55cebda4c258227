package io.epochlog.client.connector;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A type of sink, found with {@link java.util.ServiceLoader}. */
public interface SinkFactory {
  /** Returns the value of {@code type} in a job file. */
  String getType();

  /**
   * Validates the options and creates the sink, without I/O. Every supported key must be read from
   * {@code options} here, because a key that is never read is reported as unknown.
   *
   * @throws InvalidOptionException if an option is missing or wrong
   */
  Sink createSink(ConnectorOptions options, Schema schema);

  /**
   * Returns whether the sink supports {@code shard_by: group_key}. Its claims and its progress then
   * name hash buckets instead of vnodes, and a bucket's sequence counts the rows of the whole log.
   */
  default boolean canShardByGroupKey() {
    return false;
  }

  /**
   * Returns ids for the tables that a sink with these options writes. Two sinks of this type write
   * the same table if their sets intersect, so an id does not depend on how the options spell the
   * table; see {@link Locations}. Ids are shown to the user and hold no secret. This runs in the
   * command line and must not connect to the target, which may be down.
   *
   * <p>By default sinks write the same table if they have options, and all of them are equal.
   */
  default Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    // The connector's getters record which options are paths.
    createSink(options, schema);
    Map<String, List<String>> normalized = Locations.normalizeOptions(options);
    // A digest, because any option of a plug-in may be a secret.
    HashCode digest = Hashing.sha256().hashString(normalized.toString(), StandardCharsets.UTF_8);
    return normalized.isEmpty()
        ? Set.of()
        : Set.of("the %s target with options digest %x".formatted(getType(), digest.asLong()));
  }

  /**
   * Returns the ids of {@link #identifyTargets} for each shard, in order. By default every shard
   * has them all.
   */
  default List<Set<String>> identifyShardTargets(ConnectorOptions options, Schema schema) {
    return Collections.nCopies(
        createSink(options, schema).getShardCount(), identifyTargets(options, schema));
  }
}
