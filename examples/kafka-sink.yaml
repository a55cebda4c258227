# Create the topic first. Consumers need isolation.level=read_committed.
name: payments
parallelism: 2
backlog_cap: 1GiB
source: {type: generator, row_count: 100000}
sinks:
  - name: large
    type: kafka
    bootstrap_servers: localhost:9092
    topic: large-payments
    query: SELECT * FROM log WHERE amount_cents >= 10000
