# Missing sink progress

## Problem

For one vnode, let D be the rows in the target, P the target's progress and T the coordinator's truncation point. A reader refused P < T and otherwise wrote from P, so rows are doubled if D > P ≥ T and skipped if D < P. Missing progress counted as the starting position, which passes while T is still there. T is recorded after the sink's commit, so a crash in a lane's first commit left D > 0 with T at the start. Any of these then doubled the rows: `sink update` to a copy without progress, to a table in another schema (which has its own default progress table) or to shards in another order, and a dropped progress table. Lanes without rows also accepted a wrong database while the others stopped, and committed there, after which neither database was complete.

## Options

| Option | Verdict |
|---|---|
| Refuse updates of certain options | Kept for `progress_table`. It cannot cover `url`, or a change inside the database. |
| Refuse missing progress once any lane of the sink has a recorded commit | Leaves the sink's first commit open, and stops lanes that merely connect late |
| Replicate an intent before every commit | A Raft round trip in each commit, and an intent cannot tell a failed commit from lost progress |
| Refuse a non-empty table without progress | Breaks sinks that are added to existing tables |
| Replicate each vnode's first claim before its first write | Chosen: one bit for each vnode, and one Raft command for each lane of a new sink |

The claim comes first, so a recorded claim implies stored progress; the record comes before the write, so a row implies a recorded claim. The command carries the generation, so a claim in the database before an update cannot be recorded after it.

A claim has to say that it found nothing. A flag in the interface would need code in every plug-in, and one that ignored it would be unsafe. Instead the `initial` progress is an invalid value from the second claim on, and a sink that stores and returns it as before stops the reader. The SQL sinks roll it back, so that the real rows can be inserted.

An Iceberg table had no trace of the sink before the first snapshot. The first claim now sets a property. It is separate from the progress property, because a REST catalog does not compare properties and a delayed first claim could overwrite later progress. Its value is the table's UUID, because a copy of a table may take the properties along.

The cost: a sink that has connected once can no longer be updated to an empty database, even if it has written nothing. `sink add` does that.

## What cannot be known

D ≠ P with P ≥ T, as when rows and progress are copied at different times. Only the rows could show it, and they do not: `_vnode` and `_seq` are optional, several sinks may share a table, users delete old rows, and keyed modes overwrite them. The runbook states this limit.

## A SQLite table that is restored alone

An audit dropped the target table, loaded an older `.dump` of it, and lost 6,001 of 20,000 rows without an error. PostgreSQL shows that by a new OID. SQLite has no id: a dropped table's root page is reused, and `VACUUM` moves it.

| Option | Verdict |
|---|---|
| Check the last committed row whenever `schema_version` changes | Not built. `DELETE` followed by `VACUUM` is ordinary pruning, and would stop the sink. |
| A constant trigger on the table | Not built. A dump that includes triggers brings it back. |
| The order of two objects in `sqlite_schema` | Not built. Tools dump a whole database in different orders. |
| A trigger whose name holds ids and the sum of the committed sequences, renamed in each commit | Chosen (`TableMarkers`). The ids go into `StoreIdentity`, so the verdicts and `--trust-target` are PostgreSQL's. |

The cost is a schema change in each commit, after which every connection prepares its statements again. That is once a second for the sink's one connection. I overlooked the digest sink, whose 12 lanes share a file: their CPU time for a nearly empty checkpoint rose from 15 ms to 33-38 ms. It now turns the markers off, since its checker compares every row anyway.

`TRUNCATE` with a data-only restore in PostgreSQL, or `DELETE` and `INSERT` in either database, stays undetected. The rows' `xmin` would tell it from `VACUUM FULL`, but not from pruning: to save some rows, truncate and load them again is the same sequence of statements, and between the two steps of a restore the table is one that was emptied on purpose. Which rows are missing would show only in `_epoch`, which is optional and has no index.
