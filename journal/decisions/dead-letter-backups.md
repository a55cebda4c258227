# A dead letter's content is durable before its record is passed

A checkpoint holds only the offsets of rejected records, and their letters are written seconds later. A record that Kafka removed in between, or that was too large, gave a letter without content. Each record must also stay one row or one letter; see `kafka-dead-letters-and-lag.md`.

The options were judged by counterexamples. Only the last was built.

| Option | Verdict |
|---|---|
| Write the letter before passing the record | Doubles letters at each recovery. |
| The same, with the set of written offsets in the group's metadata | Needs a fenced producer for each partition before its first row, at every recovery. A stale reader that starts late fences its successor, and can write a letter for a record that new options have made a row. |
| The content in the split's offset | Puts records of up to 32 MiB, and card data, into every Raft entry until the letter is written. |
| The content in a blob | Needs a second kind of frame, and a reclamation rule that does not follow the sinks. |
| A second topic for backups | A new manual step and new permissions for every job. |
| A backup in an aborted transaction of the dead-letter topic | Chosen. It is replicated like a letter, `read_committed` consumers never see it, and so it may be repeated. The checkpoint still decides, and the offset format is unchanged, so no feature level gates it. |

The publisher still reads the source topic first. So the usual case needs no new permission, letters that 0.3.0 left pending are written, and no checkpoint has to locate a backup. Only a removed record costs a search of the dead-letter topic from its end.

The broker alone decides whether a record is too large, since the limit may be unreadable. Its refusal fails every unsent record of the transaction, so a large backup is sent alone.

**Cost.** The topic stores each rejected record twice, and a `read_uncommitted` consumer sees the backups, as records without a value. A chunk with a rejected record is decoded twice, and waits for one produce request. A partition now waits at its first rejected record while the topic is unavailable. A killed worker can leave a transaction open, which delays the topic's consumers until its timeout of 15 s is enforced.

**Test.** `DeadLetterTest`, of which every case failed before the change. Its seeded test mixes recoveries, updates that change which records are valid, and retention.

**Under faults.** Backups add many short transactions, which raises the exposure to a broker's bug; see `../bugs/kafka/dead-letters-stall.md`.
