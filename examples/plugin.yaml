# The source and the sink of this job come from the examples' jar.
name: plugin
parallelism: 1
vnodes: 16
backlog_cap: 1GiB
schema:
  columns:
    - {name: number, type: int64}
source: {type: counter, limit: 100000}
sinks:
  - {name: total, type: sum, path: sum.properties}
