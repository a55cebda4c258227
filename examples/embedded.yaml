# EmbeddedJob writes this job.
name: embedded
parallelism: 1
backlog_cap: 1GiB
schema:
  columns:
    - {name: number, type: int64}
source: {type: external}
sinks:
  - {name: local, type: sqlite, path: embedded.db, table: numbers}
