# ConsumerJob reads this job.
name: totals
parallelism: 2
backlog_cap: 1GiB
source: {type: generator, row_count: 100000}
sinks:
  - {name: reader, type: consumer, query: SELECT amount_cents FROM log}
