# The fraud pipeline at full size

## Questions

Only separate machines answer these:

1. Does the gate hold through leader changes with 120 workers on a real network?
2. How long do the features of 300 million cards take to catch up?

The rehearsal on one machine (12 nodes, 50,000 rows/s) passed, but left the sizing open. The test machines' traffic passes through tunnels that use their cores, so: does one broker of 8 cores carry a sixth of the load, and does a one-core worker carry 16,700 Kafka rows a second? A pilot with 15% of the load and the same load for each machine answers that first: 18 workers, 12 PostgreSQL and 3 Valkey shards, 9 blob nodes, 8 producers and one broker.

## Attempts
