# A replacement missed its predecessor's progress, or trusted an outdated one

**Found by** an independent model tester of the operator's tools, in [the inheritance of progress](replace-then-failover.md), before its release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore across two replacements, the advised `--trust-target` gave 2,000 of 3,000 rows, with no error | Superseded progress was refused only in place of missing progress, and the flag makes it count as a first start | Such a start deletes the superseded rows that no later progress follows. Merely skipping them would not do: once one reader has stored progress, they look valid to the next. | `SqlSuccessionContract.startsEveryReaderAnewIfOnlySupersededProgressIsLeft` |
| A successor that named `app.events` in place of `currentSchema=app` stopped, and the advised `--trust-target` gave 5,745 rows for 4,000 | It looked for the former progress table in its own search path | It takes the one with that sink's rows, beside the table or in the predecessor's path; the first table of that name, as tried first, can be another job's. The advice names the predecessors' rows too. | `PostgresRejectionContract.continuesFromAPredecessorWithAnotherSearchPath` |
| A standby from before both a restore and a replacement stopped the sink with "table was replaced" | The failover recorded the standby's progress id, and kept the primary's table id | It keeps both if the table's id differs | `SinkRemovalTest.rewindsASuccessorOnAStandbyThatPrecedesARestoreToo` |

**Cost.** A few catalog queries in a successor's claim.

`continuesFromAPredecessorWithAnotherSearchPath` fails if the sink does not look in its target's schema.
