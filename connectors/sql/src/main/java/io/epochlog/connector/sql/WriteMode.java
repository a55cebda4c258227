package io.epochlog.connector.sql;

/** How rows change the target table. */
public enum WriteMode {
  /** Inserts every row. */
  APPEND,
  /** Keeps the latest row of each key, and deletes the key on a retraction. */
  UPSERT,
  /** Merges each row into the aggregates of its key. A query with GROUP BY has this mode too. */
  INCREMENT
}
