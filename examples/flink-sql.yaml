# flink-write.sql writes this job's log, and flink-read.sql reads it.
name: card-totals
parallelism: 2
backlog_cap: 1GiB
schema:
  key: [card_id]
  columns:
    - {name: card_id, type: int64}
    - {name: payment_count, type: int64}
    - {name: total, type: int64}
source: {type: external}
sinks:
  - {name: local, type: sqlite, path: card-totals.db, table: card_totals, mode: upsert}
  - {name: flink, type: consumer}
