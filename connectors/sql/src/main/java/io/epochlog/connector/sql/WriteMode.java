package io.epochlog.connector.sql;

/** How rows change the target table. */
public enum WriteMode {
  /** Inserts every row. */
  APPEND,
  /** Keeps the latest row of each key, and deletes the key on a retraction. */
  UPSERT,
  /** Adds numeric columns to the row of each key, and subtracts them on a retraction. */
  INCREMENT
}
