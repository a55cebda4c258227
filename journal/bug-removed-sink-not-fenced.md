# A removed sink was never fenced in its target

**Found by** a model's review of the code.

**Symptom.** A reader of a removed sink that was frozen kept its locks, and could commit old values over those of a
new sink in the same table.

**Cause.** Generations and session names belong to one sink id, so a successor fenced and evicted only its own readers.

**Fix.** A lane's assignment names the removed and replaced sinks whose table had the same name. Before its first claim
in a store, a SQL sink ends their sessions and raises the generation of their progress to the maximum.

**Cost.** A first claim has one update for each former sink, of which the last 16 removed and 16 dropped ones are
named. The new sink's user needs the right to update their progress table.

**Test.** `SqlSuccessionContract.fencesAFrozenReaderOfARemovedSink`.

**Not fixed.** Without a successor, a commit that is already on its way can still complete after `--discard-undelivered`.
Only a write to the target can stop it, and that flag exists for targets that the cluster cannot reach. The replay guard
counts such a job's table as written. The expected failure is `SinkSuccessionIT.commitsNothingAfterItsJobIsDropped`.
