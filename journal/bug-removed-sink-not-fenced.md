# A removed sink was never fenced in its target

**Found by** a model's review of the code.

**Symptom.** A reader of a removed sink that was frozen kept its locks, and could commit old values over those of a
new sink in the same table.

**Cause.** Generations and session names belong to one sink id, so a successor fenced and evicted only its own readers.

**Fix.** A lane's assignment names the removed and replaced sinks whose table had the same name. Before its first claim
in a store, a SQL sink ends their sessions and raises the generation of their progress beyond any reader's.

An independent model tester found that the first version stopped a sink on another role's table of the same name, with
"permission denied". A name without a schema is now resolved before the comparison, and a missing right stops only a sink that
continues from that progress.

**Cost.** A first claim has one update for each former sink, of which the last 16 removed and 16 dropped ones are
named. Progress that the new sink's user may not update is not fenced.

**Test.** `SqlSuccessionContract.fencesAFrozenReaderOfARemovedSink`.

**Not fixed.** A successor that may not update the former progress cannot fence it, and cannot tell a dead sink from a frozen one
(`PostgresTableContract.fencesARemovedSinkWhoseProgressOnlyAnotherRoleMayUpdate`).
 Without a successor, a commit that is already on its way can still complete after `--discard-undelivered`.
Only a write to the target can stop it, and that flag exists for targets that the cluster cannot reach. The replay guard
counts such a job's table as written. The expected failure is `SinkSuccessionIT.commitsNothingAfterItsJobIsDropped`.
