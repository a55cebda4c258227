package io.epochlog.client.connector;

import java.util.Objects;
import java.util.stream.Stream;

/**
 * Identifies the copy of a shard's data that a connection has reached. An empty string stands for
 * an unknown value.
 *
 * @param systemId equal for a server and its physical replicas, and for no other server
 * @param timeline rises when a replica of the system takes over. That replica may lack the last
 *     transactions, but has each of them whole or not at all.
 * @param tableName the table that holds the rows
 * @param tableId changes when that table is replaced by another of its name
 * @param progressId changes when the table that holds the progress is replaced
 * @param timelineId differs between replicas that have each taken over with the same {@code
 *     timeline}
 */
public record StoreIdentity(
    String systemId,
    long timeline,
    String tableName,
    String tableId,
    String progressId,
    String timelineId) {
  /** The identity of a store that cannot tell its copies apart. It never rewinds by itself. */
  public static final StoreIdentity UNKNOWN = new StoreIdentity("", 0, "", "", "");

  /** Refuses null strings. */
  public StoreIdentity {
    Stream.of(systemId, tableName, tableId, progressId, timelineId)
        .forEach(Objects::requireNonNull);
  }

  /** Creates an identity without a timeline id. */
  public StoreIdentity(
      String systemId, long timeline, String tableName, String tableId, String progressId) {
    this(systemId, timeline, tableName, tableId, progressId, "");
  }
}
