# A SQL target records its writers

## Problem

Who had written a table was inferred from the cluster's catalog, table names, table ids and the existence of key tables. Thirteen
fixes of that inference still left five bugs:

- The replay guard missed another cluster's rows if the command line could not reach the table, or a known sink had written it too.
- A sink that was replaced back into its refilled first table adopted an outdated key table, and deleted keys returned.
- A retry between the two statements that moved a key table created an empty one.
- A role without `USAGE` on a former schema stopped with "permission denied".
- A dropped digest sink without `table` stopped every later one, because its options were parsed as those of a SQL sink.

## Decision

Each sink stores a `WriterRecord` and its job's input in its progress table. A claim whose record is missing or outdated reads all
readable progress tables, and checks without a lock. One transaction then takes a lock for the table, fences the ended writers, reads
the facts again, takes over the key table and stores the record. `sink adopt` replaces the SQL statements that errors asked for.

## Options

None of these was timed. They were compared by the cases that they break.

| Question | Option | Result |
|---|---|---|
| Where | A new table of owners | An upgraded sink's role may lack `CREATE`, a second role needs a grant, and existing dumps of single tables omit it. |
| | Rows of the progress table | Chosen. Two roles that cannot read each other's progress table see only `_vnode`, or their own cluster's catalog. |
| Transaction | That of the vnodes' claim | The row writer must see the adopted key table earlier, and the check of a truncated table must precede the claim. |
| | One before the claim, and a confirmation after it | Chosen. No row precedes either. The confirmation sees a fence that missed the new progress row. |
| Key table | Never renamed | Release 0.3.0 and the runbook's change of shards find it by the sink's id, so both ways would have stayed. |
| | Renamed in the takeover's transaction | Chosen. The records decide whose it is. |
| `--allow-replay` | A flag of the sink | It would also cover input that is added later. |
| | A count that the record stores | Chosen. It applies once in each shard, and again if a failover loses that record. |
| Same input in another cluster, and no row | Stop the new sink | Loading a dropped table from a new cluster would stop, because no cluster knows that the other has ended. |
| | Fence the other sink | Chosen. Exactly one of them writes. |

The command line's guard stays, although the plan was to delete most of it: plug-ins have no records, and a refusal is more
useful than a stop. Both apply `SharingRules`. `KnownSinks` derives records from the catalog for the sinks of earlier releases.

## Shards

- Two file jobs on one sharded table were refused within a cluster, and another cluster's table was refused as unknown. Once its
  input was known, that refusal would have gone, so a claim compares the layouts too (`comparesTheShardsOfJobsInDifferentClusters`).
- An emptied shard counted a live key as its own by that key's vnode, which means nothing after a job with other vnodes. The record now
  says whether the key table was copied between shards. Only then does a live key leave a doubt, and the sink stops.

## Discarded sinks

A commit could arrive after `--discard-undelivered` had succeeded with a warning. Refusing whenever the command cannot fence would stop two
ordinary cases: a server that is down, and a command line without the sink's password. The first version accepted a refused connection or a missing database
as proof, but a closed proxy before a running server gives the same answers. Now, in both cases, the command pauses the sink, and each
sink task reports whether every commit since its claim was answered. A task for workers that outlives its job was not built.

## Wrong guesses

- SQLite's table ids were expected after the claim, but only `identifyStore` creates them. The records had none, and three tests of renamed or swapped tables failed.
- The first version ignored another job's key table if the job's own removed sink was newer. An existing test showed that both can have deletes.

## Iceberg

| Option | Result |
|---|---|
| A file for the input | Not built: the removal of orphan files would delete it. A compressed property is copied into every metadata file instead. Its cost with many splits was not measured. |
| A commit of properties before the first rows | Not built: a REST catalog compares only the head, so two such commits both succeed. |
| The record in the commit of the first snapshot | Chosen. The check of the base is atomic with the rows, and the loser of a race needs no fence (`WriterCheckTest`). |

## Unrecorded and unreadable writers

Progress of a cluster below level 0.4 does not name its table. A stop at any such progress would last for ever, also for a cluster that is gone.
So a record stores each unrecorded sink's sequence sum from when the table was empty, checked or adopted, and a new sink stops only if a sum has changed.
That also stops it if those commits went to another table of the schema, or if the table's only records are from upgraded sinks.

Two cases stayed open until a [later change](../bugs/sql/writers-without-a-visible-record.md):

- The sink below level 0.4 starts later. It may run release 0.3.0, which reads no record, and it has no progress row yet that could be fenced.
- The other progress table is unreadable. A stop at every unreadable progress table in the schema was built. It stopped the replay, but it also stopped
  every further job of a role that only shares the schema (`sharesATableBesideTheUnreadableProgressOfAnotherTable` failed), so it was removed.
  Privileges do not tell the two apart either: a superuser has all of them, and a grant can be revoked after the rows were written.
