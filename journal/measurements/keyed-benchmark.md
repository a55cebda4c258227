# Comparing the keyed job with a Kafka consumer

Both benchmarks create, fill and check the table with the same code, so only the delivery differs.

- **Poll size.** The consumer's gain from combining grows with its poll, so Kafka's default of 500 records would be an unfair peer. It polls 32 MiB, about a million rows, with 12 GiB of heap for 16 consumers. Other sizes were not measured.
- **Statement.** `INSERT ... ON CONFLICT`, which [../decisions/sql-small-commits.md](../decisions/sql-small-commits.md) found faster than an update followed by an insert. It was not measured again with large batches.
- **A paused source** has no schedule, so its catch-up ends at the last row, and not 2 s before the head.
- **A restart** of our readers also stops our writers, which no gate could pass. So the time limits end at the kill; the check of the rows does not. Kafka's consumers are only reopened, since they hold nothing but offsets.

One small run each into one PostgreSQL 15 server, at a load average of 150 to 250: 4.4M rows over 500,000 keys caught up in 1.41 s, and in 1.90 s through Kafka. A backlog this small fits one poll for each consumer, so both apply each key about once. A difference can appear only well above 16M rows.
